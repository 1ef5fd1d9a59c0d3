package org.chainmail.lab.browser;

import java.util.List;
import org.chainmail.protocol.ConversationId;

/** Text that a browser's buffers have altered, or that has overflowed its stack. */
final class AwkwardText {
  /** One of two runs that differ by a character has half an emoji at any buffer's edge. */
  private static final String EMOJI = "💉".repeat(290);

  static final String TYPED = EMOJI + "5" + EMOJI + "15 units";

  /** Two messages have it: one with no space in 10,000 characters, and then {@link #DOSE}. */
  static final String SOUGHT = "复查";

  static final String DOSE = "肝素12500单位" + "每".repeat(22) + SOUGHT;

  /** The second corrects the first. */
  static final List<String> SHOWN =
      List.of(
          "Give " + "7,".repeat(5000) + " today",
          "Stop " + "7,".repeat(5000) + " tonight",
          "病".repeat(10_000) + SOUGHT,
          DOSE,
          "药".repeat(171) + "5",
          EMOJI,
          "x" + EMOJI);

  private AwkwardText() {}

  static void post(Clinician author, ConversationId ward) {
    author.correct(ward, author.say(ward, SHOWN.getFirst()), SHOWN.get(1));
    SHOWN.stream().skip(2).forEach(text -> author.say(ward, text));
  }
}
