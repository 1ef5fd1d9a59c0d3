package org.chainmail.device.chain;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.device.chain.WardHistory.Act;
import org.chainmail.device.chain.WardHistory.Moment;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;

/**
 * A ward's last choice of title, which its newest part has yet to be given.
 *
 * @param text empty if this device cannot read it
 */
record LostTitle(Optional<String> text, Moment at, Act act) {
  static Optional<LostTitle> in(WardHistory history) {
    LostTitle last = null;
    boolean owed = false;
    Set<String> lost = new HashSet<>();
    for (int number = 0; number < history.parts().size(); number++) {
      WardHistory.Part part = history.parts().get(number);
      for (Act act : history.actsIn(number)) {
        RosterStep step = act.step();
        if (step.control() instanceof Control.Rename rename
            && part.view().roster().cutoffs().upholds(step)) {
          LostTitle next =
              new LostTitle(
                  Sealing.openTitle(part.view().keyring().keys(), rename),
                  history.decidedAt(number, step.index(), rename.catchUp()),
                  act);
          if (last != null && (next.at.isBefore(last.at) || (owed && next.mayRepeat(lost, last)))) {
            owed = true;
          } else {
            last = next;
            owed = part.lost(step.index());
            next.text.filter(_ -> part.lost(step.index())).ifPresent(lost::add);
          }
        }
      }
      // A title is secret, so it goes only to the true successor.
      if (part.ending().filter(ending -> !ending.isChosen()).isPresent()) {
        last = null;
      }
    }
    return owed ? Optional.ofNullable(last) : Optional.empty();
  }

  /**
   * At level 1 a repeat has no mark, so a title that was lost and then replaced is taken for one.
   */
  private boolean mayRepeat(Set<String> lost, LostTitle last) {
    return act.step().control().catchUp().isEmpty()
        && act.part() > last.act.part()
        && !text.equals(last.text)
        && text.filter(lost::contains).isPresent();
  }
}
