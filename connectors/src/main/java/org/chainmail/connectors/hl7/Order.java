package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Names.Agreement.DIFFERENT;
import static org.chainmail.connectors.hl7.Names.Agreement.SAME;
import static org.chainmail.connectors.hl7.Names.Agreement.UNKNOWN;

import java.util.List;
import java.util.stream.Stream;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * All that tells one of a sender's orders from another.
 *
 * @param person the patient's name and birth, which may outlast their number
 * @param parent the result that it follows up, such as an organism
 * @param parentsOrder the numbers of that result's order, by the two issuers below
 */
record Order(
    boolean isTest,
    Names patient,
    Names person,
    Names filler,
    Names placer,
    Names test,
    Names parent,
    Names taken,
    Names parentsOrder) {
  static final String PARENTS_FILLER = "parent's filler";
  static final String PARENTS_PLACER = "parent's placer";

  /** By the filler's number, or else the placer's, or else the test and its time. */
  boolean isNumberedAs(Order other) {
    return isOfPatientOf(other)
        && Stream.of(filler.with(other.filler), placer.with(other.placer))
            .filter(it -> it != UNKNOWN)
            .findFirst()
            .map(it -> it == SAME)
            .orElseGet(
                () ->
                    filler.and(placer).sharesAnyWith(other.filler.and(other.placer))
                        || (test.sharesAnyWith(other.test) && taken.sharesAnyWith(other.taken)));
  }

  /** Another test, or another sample of a standing order, which has only a placer's number. */
  boolean isAnotherPartThan(Order other) {
    return isAnotherTestThan(other)
        || (filler.with(other.filler) == UNKNOWN && taken.with(other.taken) == DIFFERENT);
  }

  boolean isAnotherTestThan(Order other) {
    return test.with(other.test) == DIFFERENT || parent.with(other.parent) == DIFFERENT;
  }

  /** As sensitivities do a culture. */
  boolean followsUp(Order other) {
    if (parent.isEmpty() || !other.parent.isEmpty() || !isOfPatientOf(other)) {
      return false;
    }
    if (filler.with(other.filler) == SAME) {
      return true;
    }
    Names fillers = parentsOrder.from(PARENTS_FILLER);
    if (!fillers.isEmpty() && !other.filler.isEmpty()) {
      return shareAValue(fillers, other.filler);
    }
    return shareAValue(
        parentsOrder.isEmpty() ? placer : parentsOrder, other.filler.and(other.placer));
  }

  /** Whether it follows up a result, and does not say of which order. */
  boolean isOrphan() {
    return !parent.isEmpty() && parentsOrder.isEmpty();
  }

  boolean isOfPatientOf(Order other) {
    return isTest == other.isTest
        && (patient.with(other.patient) == SAME || person.with(other.person) == SAME);
  }

  /** Its own, and its parent's. */
  Names numbers() {
    return filler.and(placer).and(parentsOrder);
  }

  List<Long> patientKeys() {
    return valuesOf(patient, person).toList();
  }

  /** Its reports are filed under each, so that one which shares any is found. */
  List<String> keys() {
    List<Object> numbers =
        Stream.<Object>concat(
                valuesOf(numbers()),
                valuesOf(taken).flatMap(at -> valuesOf(test).map(it -> it + "@" + at)))
            .toList();
    return patientKeys().stream().flatMap(who -> numbers.stream().map(it -> key(who, it))).toList();
  }

  static String key(long patient, Object number) {
    return patient + "/" + number;
  }

  private static boolean shareAValue(Names one, Names other) {
    return valuesOf(one).anyMatch(valuesOf(other).toList()::contains);
  }

  private static Stream<Long> valuesOf(Names... names) {
    return Stream.of(names).flatMap(it -> it.all().stream()).map(Names.Name::value).distinct();
  }

  static Order read(Decoder in) {
    return new Order(
        in.bool(),
        Names.read(in),
        Names.read(in),
        Names.read(in),
        Names.read(in),
        Names.read(in),
        Names.read(in),
        Names.read(in),
        // Release 0.6.0 listed the specimen here too.
        in.list(Names::read).stream()
            .flatMap(it -> Stream.of(it.from(PARENTS_FILLER), it.from(PARENTS_PLACER)))
            .reduce(Names.NONE, Names::and));
  }

  void write(Encoder out) {
    out.bool(isTest);
    List.of(patient, person, filler, placer, test, parent, taken).forEach(it -> it.write(out));
    out.list(List.of(parentsOrder), Names::write);
  }
}
