package org.chainmail.device.conversation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import java.util.List;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;

/**
 * Dates a revoked device's additions by the chain alone, where the witnesses missed the revocation.
 * One stands if someone who was there before it built on it, or says that she saw it in time.
 */
final class UnvouchedSeats {
  private static final int PAGE_ENTRIES = 256;

  private final ConversationState state;
  private final Hash revoked;
  private final long recordedAt;

  private final Multimap<UserId, Long> admissions = ArrayListMultimap.create();
  private final List<RosterStep> additions;

  UnvouchedSeats(ConversationState state, Hash revoked) {
    this.state = state;
    this.revoked = revoked;
    recordedAt = state.roster().recordedAt(revoked).orElse(Long.MAX_VALUE);
    List<RosterStep> steps = state.roster().steps();
    steps.forEach(step -> step.admitted().forEach(user -> admissions.put(user, step.index())));
    boolean owesItsSeat = state.roster().presumedSeats(state.view().chain()).contains(state.user());
    long own = owesItsSeat ? firstAdmissionOf(state.user(), steps) : 0;
    additions =
        steps.stream()
            .filter(step -> step.device().equals(revoked) && step.index() > own)
            .filter(step -> !step.admitted().isEmpty())
            .toList();
  }

  /** Nobody doubts that one. A later one may be a thief's, who removed her first. */
  private static long firstAdmissionOf(UserId user, List<RosterStep> steps) {
    for (RosterStep step : steps) {
      if (step.control() instanceof Control.Members change && change.removed().contains(user)) {
        return 0;
      }
      if (step.admitted().contains(user)) {
        return step.index();
      }
    }
    return 0;
  }

  /** False too once an admin has seated those people again, or removed them. */
  boolean exist() {
    if (state.presumedSeats().isEmpty() || additions.isEmpty()) {
      return false;
    }
    long head = state.view().head().index();
    long from = Math.max(additions.getFirst().index() + 1, state.view().origin().oldest());
    int vouched = 0;
    for (; from <= head && vouched < additions.size(); from += PAGE_ENTRIES) {
      for (StoredEntry later : state.entries(from, Math.min(head, from + PAGE_ENTRIES - 1))) {
        while (vouched < additions.size() && vouchesFor(additions.get(vouched), later)) {
          vouched++;
        }
      }
    }
    return vouched < additions.size();
  }

  private boolean vouchesFor(RosterStep addition, StoredEntry later) {
    Entry entry = later.entry();
    Header header = entry.header();
    if (admissions.get(entry.sender().subject()).stream()
            .anyMatch(at -> at >= addition.index() && at < later.index())
        || header.device().equals(state.device())
        || state.revocationNews().isRevoked().test(header.device())) {
      return false;
    }
    if (header.kind() == Kind.REVOKE && Control.of(entry) instanceof Control.Revoke claim) {
      return claim.revocation().certificate().equals(revoked)
          && claim.cutoff().filter(it -> it.seen() >= addition.seq()).isPresent();
    }
    return header.kind() != Kind.VOID
        && later.index() < recordedAt
        && header.base().index() >= addition.index();
  }
}
