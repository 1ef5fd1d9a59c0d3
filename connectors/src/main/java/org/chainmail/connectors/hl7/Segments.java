package org.chainmail.connectors.hl7;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Cuts a message's text into its segments, and refuses it if a cut may lie within a value. */
final class Segments {
  private static final int MOST = 10_000;
  private static final int RESULT_STATUS = 11;
  private static final Pattern NAME = Pattern.compile("[A-Z][A-Z\\d]{2}");

  /** Those of an ORU^R01 in any version, and those that senders commonly add. */
  private static final List<String> KNOWN =
      Splitter.on(' ')
          .splitToList(
              "MSH SFT UAC EVN PID PD1 PRT OH1 OH2 OH3 OH4 GSP GSR GSC NK1 ARV PV1 PV2 ORC OBR NTE TQ1 TQ2"
                  + " CTD OBX TXA FT1 CTI SPM SAC TCD SID ROL GT1 IN1 IN2 IN3 AL1 DG1 ADD DSC");

  private Segments() {}

  /** A local segment, whose name begins with Z, means nothing to anyone but its sender. */
  static boolean isUnknown(Fields segment) {
    return !KNOWN.contains(segment.name()) && !segment.name().startsWith("Z");
  }

  /** Those after the header. */
  static List<Fields> of(String text, Marks marks) throws Rejection {
    List<Fields> segments = new ArrayList<>();
    for (StringBuilder line : linesOf(text, marks)) {
      Fields segment = new Fields(line.toString(), marks);
      boolean followsHalfAResult =
          !segments.isEmpty()
              && segments.getLast().name().equals("OBX")
              && !segments.getLast().reaches(RESULT_STATUS);
      if (!NAME.matcher(segment.name()).matches()
          || segment.name().equals("MSH") != segments.isEmpty()
          || (followsHalfAResult && isUnknown(segment))) {
        throw Rejection.error("line %d is not one of its segments".formatted(segments.size() + 1));
      }
      if (segment.name().equals("ADD")
          || (segment.name().equals("DSC") && !segment.get(1).isEmpty())) {
        throw Rejection.error("it is only a part of a message. Send the whole in one");
      }
      segments.add(segment);
    }
    return segments.stream().skip(1).toList();
  }

  /** With whatever an ADD segment adds. */
  private static List<StringBuilder> linesOf(String text, Marks marks) throws Rejection {
    String continuation = "ADD" + marks.field();
    List<StringBuilder> lines = new ArrayList<>();
    for (String line : Splitter.on(endOfSegment(text.strip(), marks)).split(text.strip())) {
      if (lines.size() > 1 && line.startsWith(continuation)) {
        lines.getLast().append(line.substring(continuation.length()));
      } else if (!line.isBlank()) {
        if (lines.size() > MOST) {
          throw Rejection.error("it has over " + MOST + " segments");
        }
        lines.add(new StringBuilder(line));
      }
    }
    return lines;
  }

  /** Where carriage returns end segments, as they should, a line feed belongs to a value. */
  private static Pattern endOfSegment(String text, Marks marks) {
    boolean byLineFeeds = text.startsWith("\n", text.lines().findFirst().orElse("").length());
    String segment =
        "(?:%s)%s".formatted(String.join("|", KNOWN), Pattern.quote("" + marks.field()));
    return Pattern.compile(byLineFeeds ? "[\r\n]" : "\r\n*|\n[ \t]*(?=" + segment + ")");
  }
}
