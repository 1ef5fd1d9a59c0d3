package org.chainmail.device.heads;

import java.util.List;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Kind;

/** What the witness keeps of a conversation so that it outlasts a fork or a restore, checked. */
public record Kept(List<RosterChange> removals, List<Ruling> rulings) {
  public static final Kept NOTHING = new Kept(List.of(), List.of());

  /** Without those that are {@linkplain #byHand by hand}. */
  public List<Ruling> of(Kind kind) {
    return rulings.stream().filter(ruling -> ruling.kind() == kind && !ruling.isByHand()).toList();
  }

  public List<Ruling> byHand() {
    return rulings.stream().filter(Ruling::isByHand).toList();
  }

  /** The index of the newest legal hold, or -1. */
  public long holdIndex() {
    return of(Kind.HOLD).stream().mapToLong(hold -> hold.head().index()).max().orElse(-1);
  }
}
