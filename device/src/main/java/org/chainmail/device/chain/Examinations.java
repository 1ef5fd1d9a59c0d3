package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;

/**
 * Whether a device knows enough of what a restore lost to seal and grant. It asks the witness, and
 * while none answers it goes by others who must have asked before they wrote.
 */
public record Examinations(UserId user, DeviceStore store) {
  private static final int PAGE_ENTRIES = 16;
  private static final int SEARCHED_ENTRIES = 1024;

  /** A part before this one on which the device has yet to hear both of its owners. */
  public Optional<ConversationId> incompleteBefore(View successor) {
    return incomplete(successor).stream().findFirst();
  }

  /** The same, if that keeps it from acting. */
  public Optional<ConversationId> awaitedBefore(View successor) {
    return incomplete(successor).stream().filter(old -> !suffices(old, successor)).findFirst();
  }

  /** Whether it has asked about an earlier part, and lacks an owner's answer. */
  public boolean restsOnOneOwner(View successor) {
    return incomplete(successor).stream()
        .anyMatch(old -> WitnessedLosses.of(old, store).unanswered());
  }

  /** Whether sends may move on from a restored part. */
  public boolean mayLeave(ConversationId old) {
    Optional<View> next = successorOf(old);
    while (next.isPresent() && !suffices(old, next.get())) {
      next = successorOf(next.get().id());
    }
    return next.isPresent() || WitnessedLosses.of(old, store).complete();
  }

  private Optional<View> successorOf(ConversationId old) {
    return KnownSuccessor.of(old, store).successor().map(store::view);
  }

  /** The newest first. One who was added later has none until the device has fetched them. */
  private List<ConversationId> incomplete(View successor) {
    List<ConversationId> parts = new ArrayList<>(0);
    for (Seam seam : Seam.allBefore(successor, store)) {
      if (!seam.successor().access().isFoundingMember(user) && seam.old().chain().isEmpty()) {
        break;
      }
      if (!WitnessedLosses.of(seam.old().id(), store).complete()) {
        parts.add(seam.old().id());
      }
    }
    return parts;
  }

  private boolean suffices(ConversationId old, View later) {
    WitnessedLosses losses = WitnessedLosses.of(old, store);
    return losses.complete() || (losses.unanswered() && isVouchedFor(later));
  }

  /**
   * By whoever added the user, or by messages. One colleague's are not enough, since she may be the
   * one whose removal was lost.
   */
  private boolean isVouchedFor(View part) {
    if (part.isNewcomer(user)) {
      return true;
    }
    Set<UserId> writers = new HashSet<>();
    long first = Math.max(0, part.head().index() - SEARCHED_ENTRIES);
    for (long end = part.head().index(); end > first; end -= PAGE_ENTRIES) {
      for (StoredEntry stored :
          store.entries(part.id(), Math.max(0, end - PAGE_ENTRIES + 1), end)) {
        Entry entry = stored.entry();
        if (entry.header().kind() == Kind.MESSAGE
            && part.access().isFoundingMember(entry.sender().subject())
            && !part.roster().cutoffs().disowns(entry, stored.index())) {
          writers.add(entry.sender().subject());
        }
      }
      if (writers.size() > 1 || writers.contains(user)) {
        return true;
      }
    }
    return false;
  }
}
