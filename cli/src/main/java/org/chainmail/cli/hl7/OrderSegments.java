package org.chainmail.cli.hl7;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
    for (int i = 0; i < segments.size(); i++) {
      Fields segment = segments.get(i);
      switch (segment.name()) {
        case "PV1" -> visit = Optional.of(segment);
        case "ORC" -> {
          if (leadsToARequest(segments.subList(i + 1, segments.size()))) {
            control = Optional.of(segment);
            notes = new ArrayList<>();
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
    return orders;
  }

  private static List<String> notesIn(Fields segment) {
    if (segment.name().equals("NTE")) {
      return segment.whole(3);
    }
    return Segments.isUnknown(segment) ? List.of(segment.asItCame()) : List.of();
  }

  /** Some senders put an ORC after its OBR. */
  private static boolean leadsToARequest(List<Fields> rest) {
    return rest.stream()
        .map(Fields::name)
        .filter(List.of("OBR", "OBX", "ORC")::contains)
        .findFirst()
        .equals(Optional.of("OBR"));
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
