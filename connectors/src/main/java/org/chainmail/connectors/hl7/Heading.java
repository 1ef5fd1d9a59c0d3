package org.chainmail.connectors.hl7;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.content.Patient;
import org.chainmail.protocol.MalformedException;

/**
 * The first two lines of a posted report, read back. What it did not give is empty.
 *
 * @param who the patient's name, number, birth and bed, of which any may be left out
 */
record Heading(boolean isTest, List<String> who, String test, String taken, String number) {
  private static final Splitter FIELDS = Splitter.on(ReportReader.DOT);
  private static final List<String> STATUSES = List.of("CANCELLED", "CORRECTED", "PRELIMINARY");
  private static final String IN_THE_TEXT = "see the result";

  static Heading of(String text) {
    List<String> lines = Splitter.on('\n').limit(3).splitToList(text + "\n");
    List<String> who = FIELDS.splitToList(lines.get(Piece.PATIENT));
    List<String> title =
        FIELDS.splitToStream(lines.get(Piece.TITLE)).dropWhile(STATUSES::contains).toList();
    boolean isTest = who.getFirst().equals(ReportReader.TEST);
    return new Heading(
        isTest,
        who.subList(isTest ? 1 : 0, who.size()),
        after("", title),
        after(ReportReader.TAKEN, title),
        after(ReportReader.ORDER, title));
  }

  private static String after(String label, List<String> fields) {
    return fields.stream()
        .filter(it -> it.startsWith(label))
        .map(it -> it.substring(label.length()))
        .findFirst()
        .orElse("");
  }

  /** Two headings that may be of one order share one of these, or one of its {@link Order#keys}. */
  List<String> keys() {
    List<String> patient = who.stream().limit(2).toList();
    return Stream.concat(
            patient.stream()
                .filter(_ -> !number.isEmpty())
                .map(it -> Order.key(Names.numberOf(it), Names.numberOf(number))),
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
