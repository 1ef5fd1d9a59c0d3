package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Names.Agreement.DIFFERENT;
import static org.chainmail.connectors.hl7.Names.Agreement.SAME;
import static org.chainmail.connectors.hl7.Names.Agreement.UNKNOWN;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.connectors.hl7.Names.Agreement;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * All that tells one of a sender's orders from another.
 *
 * @param person the patient's name and birth, which may outlast their number
 * @param parent the result that it follows up, such as an organism
 * @param sample its numbers, type, site and so on, and then the parts of its link to a parent, of
 *     which any may be left out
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
    List<Names> sample) {
  static final String PARENTS_CODE = "parent's code";
  static final String PARENTS_GROUP = "parent's group";
  static final String PARENTS_FILLER = "parent's filler";
  static final String PARENTS_PLACER = "parent's placer";

  Agreement with(Order other) {
    return with(other, test.withOptional(other.test));
  }

  /** A correction may name its analyte as the test, where the report named a panel. */
  Agreement asCorrectionOf(Order other) {
    return test.with(other.test) == DIFFERENT && numbersWith(other) == SAME
        ? with(other, UNKNOWN)
        : with(other);
  }

  /** As sensitivities do a culture. */
  boolean mayFollowUp(Order other) {
    if (parent.isEmpty()
        || !other.parent.isEmpty()
        || isTest != other.isTest
        || patientWith(other) == DIFFERENT) {
      return false;
    }
    Agreement named = link(PARENTS_FILLER).with(other.filler);
    if (named != UNKNOWN) {
      return named == SAME;
    }
    return parentsNumbers().isEmpty()
        ? filler.with(other.filler) == SAME
            || (placer.with(other.placer) == SAME && !Times.differ(taken, other.taken))
        : parentsNumbers().sharesAnyWith(other.filler.and(other.placer));
  }

  /** Whether nothing shows that its parent is another result. */
  boolean mayHaveAsParent(Result.Subject result) {
    Names code = link(PARENTS_CODE);
    return (code.isEmpty()
            || result.code().isEmpty()
            || code.sharesAnyWith(result.code().and(result.name())))
        && link(PARENTS_GROUP).with(result.group()) != DIFFERENT;
  }

  private Names parentsNumbers() {
    return link(PARENTS_FILLER).and(link(PARENTS_PLACER));
  }

  private Names link(String part) {
    return new Names(
        valuesOf(sample.stream().map(it -> it.from(part)).toArray(Names[]::new))
            .map(it -> new Names.Name(it, 0))
            .toList());
  }

  private Agreement with(Order other, Agreement what) {
    Agreement who = patientWith(other);
    Agreement numbers = numbersWith(other);

    Agreement ofWhat = parent.withOptional(other.parent);
    List<Agreement> all = List.of(who, numbers, what, ofWhat);
    if (isTest != other.isTest || all.contains(DIFFERENT)) {
      return DIFFERENT;
    }
    return all.contains(UNKNOWN) ? UNKNOWN : SAME;
  }

  private Agreement patientWith(Order other) {
    Agreement numbers = patient.with(other.patient);
    if (numbers == SAME || person.with(other.person) != SAME) {
      return numbers == SAME ? SAME : DIFFERENT;
    }
    return patient.isEmpty() && other.patient.isEmpty() ? SAME : UNKNOWN;
  }

  /** A standing order has one placer's number for all its samples. */
  private Agreement numbersWith(Order other) {
    boolean isOtherTime = taken.with(other.taken) == DIFFERENT;
    // Some laboratories pad a time's seconds, and give them only later.
    boolean isOtherSample =
        (isOtherTime && !taken.sharesAnyWith(other.taken)) || hasAnotherSpecimenThan(other);
    Agreement placers = placer.with(other.placer);
    return switch (filler.with(other.filler)) {
      case SAME -> isOtherSample || isOtherTime ? UNKNOWN : SAME;
      case UNKNOWN ->
          isOtherSample ? DIFFERENT : isOtherTime && placers == SAME ? UNKNOWN : placers;
      case DIFFERENT -> DIFFERENT;
    };
  }

  boolean hasAnotherSpecimenThan(Order other) {
    return Streams.zip(
            sample.stream(),
            other.sample.stream(),
            (own, others) -> own.with(others) == DIFFERENT && !isOfTheLink(own))
        .anyMatch(it -> it);
  }

  private static boolean isOfTheLink(Names trait) {
    return Stream.of(PARENTS_CODE, PARENTS_GROUP, PARENTS_FILLER, PARENTS_PLACER)
        .anyMatch(it -> !trait.from(it).isEmpty());
  }

  List<Long> patientKeys() {
    return valuesOf(patient, person).toList();
  }

  /** Its reports are filed under each, so that one which shares any is found. */
  List<String> keys() {
    List<Object> numbers =
        Stream.<Object>concat(
                valuesOf(filler, placer, parentsNumbers()),
                valuesOf(taken).flatMap(at -> valuesOf(test).map(it -> it + "@" + at)))
            .toList();
    return patientKeys().stream().flatMap(who -> numbers.stream().map(it -> key(who, it))).toList();
  }

  static String key(long patient, Object number) {
    return patient + "/" + number;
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
        in.list(Names::read));
  }

  void write(Encoder out) {
    out.bool(isTest);
    List.of(patient, person, filler, placer, test, parent, taken).forEach(it -> it.write(out));
    out.list(sample, Names::write);
  }
}
