package org.chainmail.device.chain;

import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.device.chain.WardHistory.Act;
import org.chainmail.device.chain.WardHistory.Ending;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * The author of a lost change, who is no admin now. One who was dismissed may have written it
 * afterwards, with a relay's help, unless this device held it before the restore. One who left
 * cannot have, if her going covers it.
 */
record GoneAuthor(WardHistory history, Act act) {
  /** {@code predatesRevocation}: the change is known to be older than its device's revocation. */
  boolean wasAdminUntilAfterIt(boolean predatesRevocation) {
    List<RosterStep> unseatings =
        IntStream.range(act.part() + 1, history.parts().size())
            .mapToObj(history::actsIn)
            .flatMap(List::stream)
            .map(Act::step)
            .filter(step -> step.deposed().contains(author()))
            .toList();
    return !unseatings.isEmpty()
        && (wasSeenInTime()
            || unseatings.stream().allMatch(step -> cameAfter(step, predatesRevocation)))
        && history.parts().stream()
            .skip(act.part())
            .flatMap(part -> part.ending().stream())
            .noneMatch(this::hidesDismissal);
  }

  /**
   * No unseating in a later part is older than the notice that the next cites. The witness must
   * agree, so that neither it nor a slow clock alone can help a former admin to add a reader.
   */
  private boolean wasSeenInTime() {
    Ending ending = history.parts().get(act.part()).ending().orElseThrow();
    Seam seam = ending.seam();
    long announced = WardParts.announcedAtMillis(seam.successor());
    return ending.formerRulers().isDated(act.step().index())
        && ChangeSeen.shows(seam.old().id(), act.step().index(), announced, seam.store());
  }

  private boolean cameAfter(RosterStep unseating, boolean predatesRevocation) {
    return switch (unseating.warrant().orElse(null)) {
      // Whoever leaves the hospital loses every device.
      case Warrant.Departures _ -> predatesRevocation;
      case Warrant.LostRemoval lost ->
          isHerOwn(lost) && covers(lost.removal().headAfter(lost.head()));
      case null, default -> false;
    };
  }

  private boolean covers(Head leaving) {
    Seam seam = history.parts().get(act.part()).ending().orElseThrow().seam();
    return leaving.index() > act.step().index()
        && seam.store().entries(seam.old().id(), leaving.index(), leaving.index()).stream()
            .anyMatch(stored -> stored.head().equals(leaving));
  }

  /** If only the witness shows it, her seat in the successor was never rightful. */
  private boolean hidesDismissal(Ending ending) {
    long held = ending.seam().lastHeld();
    return ending.witnessed().removalsAfter(held).stream()
            .anyMatch(lost -> lost.removed().contains(author()))
        || ending.witnessed().demotionsAfter(held).stream()
            .anyMatch(lost -> lost.user().equals(author()));
  }

  private boolean isHerOwn(Warrant.LostRemoval lost) {
    return lost.removal().sender().subject().equals(author());
  }

  private UserId author() {
    return act.step().sender();
  }
}
