package org.chainmail.connectors.hl7;

import java.util.List;
import java.util.stream.Stream;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/** What is known of one result without its words. */
record Result(Subject subject, Stage stage, Effect effect, boolean critical) {
  /** Each can replace those before it. */
  enum Stage {
    AWAITED,
    PRELIMINARY,
    /** Final, in a report that is not. */
    PARTIAL,
    FINAL,
    CORRECTED
  }

  enum Effect {
    GIVES_A_VALUE,
    VOIDS,
    /** It makes an earlier value final, or stands for a report that has no results. */
    LEAVES_ALL,
    CANCELS_THE_ORDER,
    /** Its value is empty, which in HL7 may mean that it has not changed. */
    GIVES_NO_VALUE,
    /** It adds to an earlier value. */
    APPENDS;

    boolean leavesAll() {
      return this == LEAVES_ALL || this == APPENDS;
    }

    boolean isAResult() {
      return this == GIVES_A_VALUE || this == GIVES_NO_VALUE;
    }
  }

  /**
   * What was measured.
   *
   * @param group OBX-4
   * @param taken when, from which site, and from which of several specimens
   * @param oldCode what release 0.5.0 knew it by
   * @param hasSuffix whether its code has a second part, which that release did not see
   */
  record Subject(
      Names code,
      Names name,
      Names group,
      Names taken,
      long oldCode,
      boolean hasSuffix,
      boolean isProse) {
    static final Subject NONE =
        new Subject(Names.NONE, Names.NONE, Names.NONE, Names.NONE, 0, false, false);
    static final String SPECIMEN = "specimen";
    static final String SITE = "site";

    Subject without(Names time) {
      Names rest = new Names(taken.all().stream().filter(it -> !time.all().contains(it)).toList());
      return new Subject(code, name, group, rest, oldCode, hasSuffix, isProse);
    }

    boolean isFromElsewhereThan(Subject other) {
      return Stream.of(SPECIMEN, SITE)
          .anyMatch(it -> taken.from(it).with(other.taken.from(it)) == Names.Agreement.DIFFERENT);
    }
  }

  static Result read(Decoder in) {
    return new Result(
        new Subject(
            Names.read(in),
            Names.read(in),
            Names.read(in),
            Names.read(in),
            in.u64(),
            in.bool(),
            in.bool()),
        in.choice(List.of(Stage.values())),
        in.choice(List.of(Effect.values())),
        in.bool());
  }

  void write(Encoder out) {
    List.of(subject.code, subject.name, subject.group, subject.taken).forEach(it -> it.write(out));
    out.u64(subject.oldCode)
        .bool(subject.hasSuffix)
        .bool(subject.isProse)
        .u8(List.of(Stage.values()).indexOf(stage))
        .u8(List.of(Effect.values()).indexOf(effect))
        .bool(critical);
  }
}
