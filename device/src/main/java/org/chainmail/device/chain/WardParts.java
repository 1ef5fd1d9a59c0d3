package org.chainmail.device.chain;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.UserId;

/**
 * The parts into which restores have divided a ward, as far as this device knows: their order,
 * where it goes on, and whose sends go first.
 */
public record WardParts(KnownDecrees decrees, DeviceStore store) {
  /** A proved fork is never passed off as a restore. */
  public Optional<RestoreNotice> noticeFor(View view) {
    return decrees.notice(view.id()).filter(_ -> !view.standing().isForked());
  }

  public Optional<ConversationId> successorOf(ConversationId id) {
    return decrees.notice(id).flatMap(_ -> KnownSuccessor.of(id, store).successor());
  }

  /** The conversations that this one continues, oldest first. */
  public List<ConversationId> before(ConversationId id) {
    return Stream.iterate(
            predecessorOf(id), Optional::isPresent, it -> it.flatMap(this::predecessorOf))
        .map(Optional::orElseThrow)
        .toList()
        .reversed();
  }

  private Optional<ConversationId> predecessorOf(ConversationId id) {
    return Optional.ofNullable(decrees.noticesVersion() == 0 ? null : store.view(id))
        .flatMap(view -> view.access().charter().restored())
        .map(Charter.Restored::predecessor)
        .filter(old -> successorOf(old).equals(Optional.of(id)));
  }

  /** The conversation, and those that have continued it in turn. */
  public List<ConversationId> line(ConversationId first) {
    return Stream.iterate(
            Optional.of(first), Optional::isPresent, id -> id.flatMap(this::successorOf))
        .map(Optional::orElseThrow)
        .toList();
  }

  public boolean hasKeyAfter(ConversationId part) {
    return line(part).stream()
        .skip(1)
        .map(store::view)
        .anyMatch(later -> later != null && !later.keyring().keys().isEmpty());
  }

  boolean isRestored(ConversationId id) {
    return decrees.notice(id).isPresent();
  }

  /** Whether a user was seated in a later part, and so reads all of this one. */
  boolean wasJoinedLater(View old, UserId user) {
    return likeliestAfter(old)
        .map(store::view)
        .filter(next -> next.lateAdmissionOf(user).isPresent() || wasJoinedLater(next, user))
        .isPresent();
  }

  /**
   * The successor, or while the device has nothing to check them by, the first that claims to be.
   */
  public Optional<ConversationId> likeliestAfter(View old) {
    KnownSuccessor known = KnownSuccessor.of(old.id(), store);
    return known
        .successor()
        .or(() -> claimsOn(old.id()).findFirst().filter(_ -> old.chain().isEmpty()));
  }

  /**
   * Whether the user may have a seat beyond a founding that the device has yet to check. Without
   * one it is never served the entries to check that by, so nothing may wait for the check.
   */
  public boolean mayBeSeatedAfter(ConversationId old, UserId user) {
    return claimsOn(old).anyMatch(next -> isSeatedFrom(next, user));
  }

  private boolean isSeatedFrom(ConversationId part, UserId user) {
    View view = store.view(part);
    return view == null
        || view.chain().isEmpty()
        || view.access().isMember(user)
        || Stream.concat(successorOf(part).stream(), claimsOn(part))
            .anyMatch(next -> isSeatedFrom(next, user));
  }

  private Stream<ConversationId> claimsOn(ConversationId old) {
    return KnownSuccessor.of(old, store).claims().stream().map(KnownSuccessor.Claim::id);
  }

  /** Whether sends that may have been queued in an earlier part have yet to move on. */
  public boolean followsPendingSends(View part) {
    return Seam.allBefore(part, store).stream()
        .map(Seam::old)
        .anyMatch(
            old ->
                !store.pending(old.id(), 1).isEmpty()
                    || (old.chain().isEmpty() && mayHaveSendsBefore(old.id(), part)));
  }

  /**
   * For a part that has yet to be fetched. None goes on in its own shard. The other must also date
   * from an earlier restore, so that no two wait for each other.
   */
  private boolean mayHaveSendsBefore(ConversationId missing, View waiter) {
    return store.withPendingSends().stream()
        .filter(other -> other.shard() != missing.shard() && isRestored(other))
        .map(store::view)
        .anyMatch(
            other ->
                other != null
                    && !other.standing().isForked()
                    && announcedAtMillis(other) < announcedAtMillis(waiter));
  }

  /** When the restore that led to a part was announced. The first part comes before all. */
  public static long announcedAtMillis(View part) {
    return part.origin()
        .predecessor()
        .flatMap(Control.Predecessor::notice)
        .map(RestoreNotice::atMillis)
        .orElse(Long.MIN_VALUE);
  }

  /** Whether one part is later than another, or may yet turn out to be. */
  public boolean mayFollow(ConversationId later, ConversationId part) {
    View view = store.view(later);
    return view == null
        || view.chain().isEmpty()
        || Seam.allBefore(view, store).stream()
            .map(Seam::old)
            .anyMatch(old -> old.id().equals(part) || old.chain().isEmpty());
  }
}
