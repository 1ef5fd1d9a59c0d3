package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Names.hashOf;

import java.util.List;
import java.util.regex.Pattern;
import org.chainmail.connectors.hl7.Chat.Fate;
import org.chainmail.protocol.Hash;

/** Recognises a repeat of what release 0.5.0 posted, which put some reports in other words. */
record OldPostings(Chat chat, Hash control) {
  boolean showAll(List<Received> reports) throws Rejection, InterruptedException {
    for (int i = 0; i < reports.size(); i++) {
      if (!show(i, reports.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** Whether it posted that report of the message, with the values that it has now. */
  boolean show(int number, Received report) throws Rejection, InterruptedException {
    Hash cause = hashOf(control, number);
    for (Hash each : List.of(cause, hashOf(cause, "replaces"))) {
      Fate fate = chat.fateOf(ResultPoster.idFor(chat, each));
      if (fate == Fate.Unsaved.PENDING) {
        throw Rejection.noReceiptYet();
      }
      if (fate instanceof Fate.Saved saved && hasValuesOf(report, saved.text())) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasValuesOf(Received report, String text) {
    return report.oldValues().stream()
        .allMatch(
            it -> Pattern.compile("(?m): " + Pattern.quote(it) + "( |$)").matcher(text).find());
  }
}
