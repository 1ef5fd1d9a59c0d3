package org.chainmail.cli.hl7;

import static org.chainmail.cli.hl7.Names.Agreement.DIFFERENT;
import static org.chainmail.cli.hl7.Names.Agreement.SAME;
import static org.chainmail.cli.hl7.Names.Agreement.UNKNOWN;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.cli.hl7.Names.Agreement;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * All that tells one of a sender's orders from another.
 *
 * @param person the patient's name and birth, which may outlast their number
 * @param parent the result that it follows up, such as an organism
 * @param sample its numbers, type, site and so on, of which any may be left out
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

  Agreement with(Order other) {
    return with(other, test.withOptional(other.test));
  }

  /** A correction may name its analyte as the test, where the report named a panel. */
  Agreement asCorrectionOf(Order other) {
    return test.with(other.test) == DIFFERENT && numbersWith(other) == SAME
        ? with(other, UNKNOWN)
        : with(other);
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
    return Streams.zip(sample.stream(), other.sample.stream(), Names::with)
        .anyMatch(DIFFERENT::equals);
  }

  List<Long> patientKeys() {
    return valuesOf(patient, person).toList();
  }

  /** Its reports are filed under each, so that one which shares any is found. */
  List<String> keys() {
    List<Object> numbers =
        Stream.<Object>concat(
                valuesOf(filler, placer),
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
