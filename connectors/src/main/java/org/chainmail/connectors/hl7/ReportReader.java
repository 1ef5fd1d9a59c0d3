package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Phrases.after;
import static org.chainmail.connectors.hl7.Phrases.bracketed;
import static org.chainmail.connectors.hl7.Phrases.firstOf;
import static org.chainmail.connectors.hl7.Phrases.joined;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.connectors.hl7.Fields.Value;

/** Reads one order of an ORU^R01. */
final class ReportReader {
  static final String TEST = "TEST MESSAGE";
  static final String DOT = " · ";
  static final String TAKEN = "taken ";
  static final String ORDER = "order ";
  static final String REPORTED = "reported ";
  static final String SENT = "sent ";
  static final String FOLLOWS = "follows order ";
  static final String SENT_WITH = "came with order ";

  private final Fields header;
  private final OrderSegments order;
  private final Fields patient;
  private final Fields request;
  private final List<ResultReader> results;
  private final boolean cancelled;
  private final boolean corrected;
  private final boolean preliminary;

  ReportReader(Fields header, OrderSegments order) {
    this.header = header;
    this.order = order;
    patient = order.patient().fields();
    request = order.request().fields();
    results = order.results().stream().map(ResultReader::new).toList();
    String status = request.get(25);
    cancelled = status.equals("X") || order.control().filter(OrderSegments::cancels).isPresent();
    corrected =
        List.of("X", "C", "M").contains(status)
            || results.stream().anyMatch(ResultReader::corrects);
    preliminary =
        List.of("A", "M", "O", "N").contains(status)
            || ResultReader.PRELIMINARY.contains(status)
            || results.stream().anyMatch(ResultReader::isPreliminary);
  }

  Received read() {
    boolean hasGroups = ResultReader.haveGroups(results);
    String body =
        joined(
            "\n",
            notes(),
            joined("\n", results.stream().map(it -> it.words(taken(), hasGroups, specimenOf(it)))));
    String heading =
        Stream.of(patientLine(), fullTitle())
            .map(it -> it.replaceAll("\\R", " "))
            .collect(Collectors.joining("\n"));
    return new Received(
        order.visit().map(it -> it.first(3).component(1).name()).orElse(""),
        identity(),
        joined("\n", heading, body),
        results.stream().anyMatch(ResultReader::isCritical),
        joined("\n", patientLine(), title(), body),
        results.stream().map(ResultReader::oldValue).toList());
  }

  static String nameIn(Fields patient) {
    Value name = patient.first(5);
    return joined(
        ", ", name.component(1).name(), joined(" ", name.get(2), name.get(3), name.get(4)));
  }

  static List<Value> numbersIn(Fields patient) {
    return Stream.of(3, 2)
        .flatMap(field -> patient.repeats(field).stream())
        .filter(it -> !it.get(1).isEmpty())
        .toList();
  }

  private boolean isTest() {
    return List.of("T", "D").contains(header.get(11));
  }

  private String born() {
    return Times.shown(patient.get(7)).replace(" 00:00", "");
  }

  private String taken() {
    return Times.shown(request.get(7));
  }

  private String patientLine() {
    return joined(
        DOT,
        isTest() ? TEST : "",
        nameIn(patient),
        numbersIn(patient).stream().findFirst().map(it -> it.get(1)).orElse(""),
        after("born ", born()),
        order
            .visit()
            .map(it -> it.first(3))
            .map(at -> joined(" ", at.component(1).name(), at.get(2), at.get(3)))
            .orElse(""));
  }

  private String title() {
    String ended = Times.shown(request.get(8));
    return joined(
        DOT,
        cancelled ? "CANCELLED" : corrected ? "CORRECTED" : preliminary ? "PRELIMINARY" : "",
        joined(" ", Coded.of(request.first(4)).label(), after("of ", parent())),
        after(TAKEN, joined(" to ", taken(), ended.equals(taken()) ? "" : ended)),
        after(ORDER, firstOf(number(3).get(1), number(2).get(1))),
        after(REPORTED, Times.shown(request.get(22))));
  }

  /** With what its marks go by. */
  private String fullTitle() {
    return joined(
        DOT,
        isFinal() ? "FINAL" : "",
        title(),
        request.get(22).isEmpty() ? after(SENT, Times.shown(header.get(7))) : "",
        hasParent() ? parentsOrder() : "");
  }

  private boolean isFinal() {
    boolean saysSo =
        request.get(25).isEmpty()
            ? !results.isEmpty() && results.stream().allMatch(ResultReader::isFinal)
            : request.get(25).equals("F");
    return saysSo && !cancelled && !corrected && !preliminary;
  }

  private boolean hasParent() {
    return !request.first(26).text().isEmpty();
  }

  private String parentsOrder() {
    Stream<String> sentWith =
        sentWith().map(it -> firstOf(number(it, 3).get(1), number(it, 2).get(1))).distinct();
    return firstOf(
        after(FOLLOWS, parentsNumber()),
        joined(DOT, sentWith.map(it -> after(SENT_WITH, it))),
        "follows an order that the laboratory does not name");
  }

  /** Where OBR-29 names no order, the parent may be in any before it. */
  private Stream<OrderSegments> sentWith() {
    return order.earlier().reversed().stream()
        .filter(_ -> parentsNumber().isEmpty())
        .filter(it -> it.request().fields().first(26).text().isEmpty());
  }

  private Names parentsNumbers(int field, String issuer) {
    return Stream.concat(
            Stream.of(parentsNumber(field)), sentWith().map(it -> number(it, field).get(1)))
        .map(it -> Names.of(it, issuer))
        .reduce(Names.NONE, Names::and);
  }

  /** The result that this order follows up, such as the organism whose sensitivities it gives. */
  private String parent() {
    Value link = request.first(26);
    Coded code = Coded.within(link.component(1));
    if (link.text().isEmpty() || !link.get(3).isEmpty()) {
      return link.get(3);
    }
    List<String> named =
        order.earlier().stream()
            .filter(this::mayBeTheParent)
            .flatMap(it -> it.results().stream())
            .map(ResultReader::new)
            .filter(it -> it.is(code.names(), link.get(2)))
            .map(ResultReader::value)
            .distinct()
            .toList();
    return named.size() == 1
        ? named.getFirst()
        : joined(
            " ",
            code.label(),
            bracketed(
                joined(", ", after("group ", link.get(2)), after("of order ", parentsNumber()))));
  }

  /** OBR-29 names it. Without that, only a number in common shows that it is no other culture. */
  private boolean mayBeTheParent(OrderSegments other) {
    return Stream.of(3, 2)
        .map(
            field ->
                List.of(
                    parentsNumber().isEmpty() ? number(field).get(1) : parentsNumber(field),
                    number(other, field).get(1)))
        .filter(both -> !both.contains(""))
        .findFirst()
        .filter(both -> both.getFirst().equals(both.getLast()))
        .isPresent();
  }

  private String parentsNumber() {
    return firstOf(parentsNumber(3), parentsNumber(2));
  }

  /** The placer's or the filler's, by its field in OBR. */
  private String parentsNumber(int field) {
    return request.first(29).component(field - 1).subcomponents().getFirst().text();
  }

  private String notes() {
    return joined(
        "\n",
        joined("\n", specimens().distinct().map(it -> after("Specimen: ", it))),
        after("Clinical details: ", joined(", ", request.whole(13).stream())),
        after(
            "Collector's note: ",
            joined(", ", request.repeats(39).stream().map(it -> Coded.of(it).inFull()))),
        request.get(25).matches("[OISAPCRFXMN]?")
            ? ""
            : "The report's status: " + request.whole(25).getFirst(),
        isDiscontinued() ? "The order has been discontinued." : "",
        order.patient().notesAsShown(),
        order.request().notesAsShown());
  }

  /** What it has reported still holds. */
  private boolean isDiscontinued() {
    return order
        .control()
        .filter(it -> List.of("DC", "OD", "DR").contains(it.get(1)) || it.get(5).equals("DC"))
        .isPresent();
  }

  private Stream<String> specimens() {
    Stream<String> source =
        request.first(15).components().stream().map(it -> Coded.within(it).labelOrWhole());
    return Stream.concat(
        Stream.of(joined(", ", source)), order.specimens().stream().map(this::describe));
  }

  private String specimenOf(ResultReader result) {
    return result
        .specimen()
        .filter(_ -> order.specimens().size() > 1)
        .map(it -> joined(", ", firstOf(it.first(2).get(2), it.get(2)), describe(it)))
        .orElse("");
  }

  /** Its type, method, site, description, reason for rejection, quality and condition. */
  private String describe(Fields specimen) {
    String at = Times.shown(specimen.first(17).component(1).subcomponents().getFirst().text());
    Stream<String> parts =
        Stream.of(4, 5, 7, 8, 9, 10, 14, 21, 22, 24)
            .flatMap(
                field ->
                    specimen.repeats(field).stream()
                        .map(it -> field == 14 ? it.text() : Coded.of(it).inFull()));
    return joined(", ", joined(", ", parts), at.equals(taken()) ? "" : after(TAKEN, at));
  }

  /** Either OBR or ORC may carry it. */
  private Value number(int field) {
    return number(order, field);
  }

  private static Value number(OrderSegments order, int field) {
    Fields request = order.request().fields();
    return order.control().filter(_ -> request.get(field).isEmpty()).orElse(request).first(field);
  }

  private Order identity() {
    Value link = request.first(26);
    String name = nameIn(patient);
    return new Order(
        isTest(),
        numbersIn(patient).stream()
            .map(it -> Names.of(it.get(1), it.component(4).name()))
            .reduce(Names.NONE, Names::and),
        Names.of(name.isEmpty() ? "" : name + DOT + born()),
        Names.of(number(3).get(1), number(3).get(2)),
        Names.of(number(2).get(1), number(2).get(2)),
        Coded.of(request.first(4)).names(),
        Names.of(
            firstOf(joined("|", Coded.within(link.component(1)).code(), link.get(2)), link.text())),
        Names.of(taken(), "minute"),
        hasParent()
            ? parentsNumbers(3, Order.PARENTS_FILLER).and(parentsNumbers(2, Order.PARENTS_PLACER))
            : Names.NONE);
  }
}
