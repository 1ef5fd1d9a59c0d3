package org.chainmail.device.heads;

import java.util.List;
import java.util.Optional;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Kind;

/**
 * What the witnesses keep of a conversation so that it outlasts a fork or a restore, checked.
 *
 * @param isPartial whether one of its two owners was silent. That one may have confirmed more while
 *     it was cut off from the other.
 * @param mayLackLosses whether that one has also been silent towards the other since the restore
 * @param sizeAtRestore how many entries they knew of when a restore closed it, or 0 if they cannot
 *     say
 */
public record Kept(
    List<RosterChange> removals,
    List<Ruling> rulings,
    boolean isPartial,
    boolean mayLackLosses,
    long sizeAtRestore) {
  public static final Kept NOTHING = new Kept(List.of(), List.of(), false, false, 0);

  /** Without those that are {@linkplain #byHand by hand}, and the {@link #lifting}. */
  public List<Ruling> of(Kind kind) {
    return rulings.stream()
        .filter(ruling -> ruling.kind() == kind && !ruling.isByHand() && !ruling.isLifting())
        .toList();
  }

  public List<Ruling> byHand() {
    return rulings.stream().filter(Ruling::isByHand).toList();
  }

  public Optional<Ruling> lifting() {
    return rulings.stream().filter(Ruling::isLifting).findAny();
  }

  /** The index of the newest legal hold, or -1. */
  public long holdIndex() {
    return of(Kind.HOLD).stream().mapToLong(hold -> hold.head().index()).max().orElse(-1);
  }
}
