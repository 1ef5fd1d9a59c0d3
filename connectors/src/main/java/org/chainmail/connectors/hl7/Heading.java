package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Phrases.firstOf;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.ReportLabel;
import org.chainmail.client.content.ReportLabel.Status;
import org.chainmail.protocol.MalformedException;

/**
 * The first two lines of a posted report, read back. What it did not give is empty.
 *
 * @param who the patient's name, number, birth and bed, of which any may be left out
 * @param numbers its order's, and then those of the orders that it may follow up
 */
record Heading(
    boolean isTest,
    List<String> who,
    String test,
    String taken,
    List<String> numbers,
    ReportLabel label) {
  private static final Splitter FIELDS = Splitter.on(ReportReader.DOT);
  private static final List<String> STATUSES =
      Stream.of(Status.values()).map(Status::name).toList();
  private static final String IN_THE_TEXT = "see the result";

  static Heading of(String text) {
    List<String> lines = Splitter.on('\n').limit(3).splitToList(text + "\n");
    List<String> who = FIELDS.splitToList(lines.get(0));
    List<String> title = FIELDS.splitToList(lines.get(1));
    boolean isTest = who.getFirst().equals(ReportReader.TEST);
    boolean hasStatus = STATUSES.contains(title.getFirst());
    Status status = hasStatus ? Status.valueOf(title.getFirst()) : Status.UNSTATED;
    boolean withdraws = status == Status.CORRECTED && text.contains("\n" + ResultReader.WITHDRAWN);
    String time = firstOf(after(ReportReader.REPORTED, title), after(ReportReader.SENT, title));
    return new Heading(
        isTest,
        who.subList(isTest ? 1 : 0, who.size()),
        after("", title.subList(hasStatus ? 1 : 0, title.size())),
        after(ReportReader.TAKEN, title),
        Stream.of(ReportReader.ORDER, ReportReader.FOLLOWS, ReportReader.SENT_WITH)
            .flatMap(label -> allAfter(label, title))
            .toList(),
        new ReportLabel(
            withdraws ? Status.WITHDRAWN : status, ReportLabel.isATime(time) ? time : ""));
  }

  private static String after(String label, List<String> fields) {
    return allAfter(label, fields).findFirst().orElse("");
  }

  private static Stream<String> allAfter(String label, List<String> fields) {
    return fields.stream()
        .filter(it -> it.startsWith(label))
        .map(it -> it.substring(label.length()));
  }

  /** For one that shares a key with it. */
  boolean mayBeOf(Order order) {
    return isTest == order.isTest()
        && (numbers.isEmpty()
            || order.numbers().isEmpty()
            || numbers.stream().anyMatch(order.numbers()::has));
  }

  /** Two headings that may be of one order share one of these, or one of its {@link Order#keys}. */
  List<String> keys() {
    List<String> patient = who.stream().limit(2).toList();
    return Stream.concat(
            patient.stream()
                .map(Names::numberOf)
                .flatMap(
                    it -> numbers.stream().map(number -> Order.key(it, Names.numberOf(number)))),
            Stream.of(Names.hashOf(patient, test, taken).toString()).filter(_ -> !taken.isEmpty()))
        .toList();
  }

  /** Only an order's own numbers show which field is one. */
  Patient patient(Order order) {
    String own = who.stream().filter(order.patient()::has).findFirst().orElse(IN_THE_TEXT);
    String name = who.isEmpty() || who.getFirst().equals(own) ? IN_THE_TEXT : who.getFirst();
    try {
      return new Patient(name, own);
    } catch (MalformedException _) {
      return new Patient(IN_THE_TEXT, IN_THE_TEXT);
    }
  }
}
