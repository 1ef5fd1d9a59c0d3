package org.chainmail.connectors.hl7;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The segments of an ORU^R01 that bear on one order.
 *
 * @param control its ORC
 * @param earlier the patient's orders before it in the message
 */
record OrderSegments(
    Noted patient,
    Optional<Fields> visit,
    Optional<Fields> control,
    Noted request,
    List<Noted> results,
    List<Fields> specimens,
    List<OrderSegments> earlier) {
  private static final List<String> COMMENT_TYPES =
      List.of("PI", "AI", "GI", "1R", "2R", "RE", "GR", "DR");

  /** A segment, the notes that follow it, and the specimen that it follows. */
  record Noted(Fields fields, List<String> notes, Optional<Fields> specimen) {
    Noted(Fields fields, List<String> notes) {
      this(fields, notes, Optional.empty());
    }

    String notesAsShown() {
      return Phrases.joined("\n", notes.stream().flatMap(String::lines).map(it -> "  Note: " + it));
    }
  }

  static List<OrderSegments> in(List<Fields> segments) throws Rejection {
    List<OrderSegments> orders = new ArrayList<>();
    List<String> general =
        segments.stream()
            .takeWhile(it -> !it.name().equals("PID"))
            .flatMap(it -> notesIn(it).stream())
            .toList();
    int start = 0;
    for (int i = 1; i <= segments.size(); i++) {
      if (i == segments.size() || segments.get(i).name().equals("PID")) {
        orders.addAll(ofOnePatient(segments.subList(start, i), general));
        start = i;
      }
    }
    if (orders.isEmpty()) {
      throw Rejection.error("it has no OBR segment");
    }
    return orders;
  }

  private static List<OrderSegments> ofOnePatient(List<Fields> segments, List<String> generalNotes)
      throws Rejection {
    List<OrderSegments> orders = new ArrayList<>();
    List<String> notes = new ArrayList<>(generalNotes);
    Noted patient = new Noted(segments.getFirst(), notes);
    Optional<Fields> visit = Optional.empty();
    Optional<Fields> control = Optional.empty();
    // What comes before the first order, such as the patient's weight, is shown with it.
    List<Noted> results = new ArrayList<>();
    List<Fields> specimens = new ArrayList<>();
    List<OrderSegments> cancellations = new ArrayList<>();
    Set<Fields> heads = new HashSet<>();
    for (int i = 0; i < segments.size(); i++) {
      Fields segment = segments.get(i);
      switch (segment.name()) {
        case "PV1" -> visit = Optional.of(segment);
        case "ORC" -> {
          List<Fields> rest = segments.subList(i + 1, segments.size());
          Optional<Fields> next = requestAtStartOf(rest);
          // Some senders put an ORC after its OBR.
          boolean isOfTheLast = !orders.isEmpty() && orders.getLast().mayBeUnder(segment);
          if (next.filter(it -> !namesAnother(segment, it) || !(isOfTheLast || cancels(segment)))
              .isPresent()) {
            control = Optional.of(segment);
            heads.add(segment);
            notes = new ArrayList<>();
          } else if (isOfTheLast && (hasANumber(segment) || orders.getLast().results.isEmpty())) {
            orders.add(orders.removeLast().under(segment));
          } else if (cancels(segment)) {
            notes = new ArrayList<>();
            cancellations.add(
                new OrderSegments(
                    patient,
                    visit,
                    Optional.of(segment),
                    new Noted(segment.renamed("OBR", 3), notes),
                    List.of(),
                    List.of(),
                    List.of()));
            // An OBR that says nothing of its own is there to name what is cancelled.
            if (next.isPresent() && saysNothing(next.get(), rest)) {
              control = Optional.of(segment);
            }
          }
        }
        case "OBR" -> {
          requireAPatient(patient.fields);
          notes = control.isPresent() ? notes : new ArrayList<>();
          results = orders.isEmpty() ? results : new ArrayList<>();
          specimens = orders.isEmpty() ? specimens : new ArrayList<>();
          orders.add(
              new OrderSegments(
                  patient,
                  visit,
                  control,
                  new Noted(segment, notes),
                  results,
                  specimens,
                  List.copyOf(orders)));
          control = Optional.empty();
        }
        case "OBX" -> {
          notes = new ArrayList<>();
          results.add(new Noted(segment, notes, specimens.reversed().stream().findFirst()));
        }
        case "SPM" -> {
          specimens.add(segment);
          notes = orders.isEmpty() ? notes : orders.getLast().request.notes;
        }
        default -> notes.addAll(notesIn(segment));
      }
    }
    if (orders.isEmpty() && !results.isEmpty()) {
      throw Rejection.error("an OBX segment comes before its OBR");
    }
    if (!cancellations.isEmpty() || patient.fields.name().equals("PID")) {
      requireAPatient(patient.fields);
    }
    spreadCancellations(orders, segments, heads);
    orders.addAll(cancellations);
    return orders;
  }

  /**
   * Some senders give one ORC for all the requests of an order.
   *
   * @param heads the ORCs that come before a request of theirs, and so speak only for what follows
   */
  private static void spreadCancellations(
      List<OrderSegments> orders, List<Fields> segments, Set<Fields> heads) {
    List<Fields> controls =
        segments.stream().filter(it -> it.name().equals("ORC") && cancels(it)).toList();
    for (int i = 0; i < orders.size(); i++) {
      OrderSegments order = orders.get(i);
      Fields request = order.request.fields;
      boolean hasStatus = !request.get(25).isEmpty();
      if (order.control.isPresent() || (hasStatus && !order.results.isEmpty())) {
        continue;
      }
      Optional<Fields> head =
          segments.subList(0, segments.indexOf(request)).reversed().stream()
              .filter(it -> it.name().equals("ORC") && !namesAnother(it, request))
              .findFirst();
      boolean isBare = head.isEmpty() && !hasStatus && order.results.isEmpty();
      Optional<Fields> control =
          controls.stream()
              .filter(it -> sharesANumber(it, request) && !namesAnother(it, request))
              .filter(it -> isBare || head.equals(Optional.of(it)) || !heads.contains(it))
              .findFirst();
      if (i > 0 && !hasANumber(request) && !hasStatus && order.results.isEmpty()) {
        control = orders.get(i - 1).control.filter(OrderSegments::cancels);
      }
      orders.set(i, control.map(order::under).orElse(order));
    }
  }

  /** An order that has an ORC takes a second only if that cancels it, and by no other number. */
  private boolean mayBeUnder(Fields laterControl) {
    if (namesAnother(laterControl, request.fields)) {
      return false;
    }
    return control.isEmpty()
        || (cancels(laterControl)
            && !namesAnother(laterControl, control.get())
            && (!hasANumber(laterControl)
                || sharesANumber(laterControl, control.get())
                || sharesANumber(laterControl, request.fields)));
  }

  private static boolean saysNothing(Fields request, List<Fields> rest) {
    return request.get(25).isEmpty()
        && rest.stream()
            .map(Fields::name)
            .filter(List.of("OBR", "OBX", "ORC")::contains)
            .skip(1)
            .limit(1)
            .noneMatch("OBX"::equals);
  }

  private OrderSegments under(Fields laterControl) {
    return new OrderSegments(
        patient, visit, Optional.of(laterControl), request, results, specimens, earlier);
  }

  static boolean cancels(Fields control) {
    return List.of("OC", "CR", "CA").contains(control.get(1)) || control.get(5).equals("CA");
  }

  private static boolean hasANumber(Fields control) {
    return !control.get(2).isEmpty() || !control.get(3).isEmpty();
  }

  private static boolean sharesANumber(Fields control, Fields other) {
    return Stream.of(3, 2)
        .anyMatch(
            field -> !control.get(field).isEmpty() && control.get(field).equals(other.get(field)));
  }

  /** By the filler's number, or else the placer's. */
  private static boolean namesAnother(Fields control, Fields request) {
    return Stream.of(3, 2)
        .filter(field -> !control.get(field).isEmpty() && !request.get(field).isEmpty())
        .findFirst()
        .filter(field -> !control.get(field).equals(request.get(field)))
        .isPresent();
  }

  private static List<String> notesIn(Fields segment) {
    if (segment.name().equals("NTE")) {
      // Anything but a comment's type shows that the note had a bar in it.
      return segment.from(4).isEmpty() || COMMENT_TYPES.contains(segment.get(4))
          ? Stream.concat(
                  segment.indented(3).stream(),
                  segment.repeats(9).stream().map(it -> Coded.of(it).inFull()))
              .toList()
          : List.of(segment.from(3));
    }
    return Segments.isUnknown(segment) ? List.of(segment.asItCame()) : List.of();
  }

  private static Optional<Fields> requestAtStartOf(List<Fields> rest) {
    return rest.stream()
        .filter(it -> List.of("OBR", "OBX", "ORC").contains(it.name()))
        .findFirst()
        .filter(it -> it.name().equals("OBR"));
  }

  private static void requireAPatient(Fields first) throws Rejection {
    if (!first.name().equals("PID")) {
      throw Rejection.error("it names no patient: a PID segment must come before OBR");
    }
    if (ReportReader.nameIn(first).isEmpty() && ReportReader.numbersIn(first).isEmpty()) {
      throw Rejection.error("PID has neither the patient's number nor their name");
    }
  }
}
