package org.chainmail.client.engine;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.View;

/** Describes a conversation to its user. */
final class Summaries {
  static final long OVERDUE_MILLIS = 15_000;

  private Summaries() {}

  static Summary of(Room room) {
    View view = room.view();
    return new Summary(
        room.id,
        view.keyring().title(),
        view.access().members(),
        room.roster().cutoffs().unconfirmed(),
        room.roster().cutoffs().revision(),
        Partners.in(view, room.engine.user(), room.engine.store),
        view.head(),
        Optional.ofNullable(view.receipt()),
        view.shown(),
        view.origin().oldest(),
        view.origin().predecessor(),
        status(room, view));
  }

  private static Status status(Room room, View view) {
    Standing standing = view.standing();
    long head = view.head().index();
    long now = room.engine.wallMillis();
    Optional<Confirmation> confirmation = room.engine.exchange.heads.confirmation(room.id);
    Optional<Status.Missing> missing =
        Optional.ofNullable(standing.owed())
            .filter(owed -> owed.through() > head && !standing.isForked())
            .map(
                owed ->
                    new Status.Missing(
                        head + 1,
                        owed.through(),
                        owed.sinceMillis(),
                        now - owed.sinceMillis() >= OVERDUE_MILLIS));
    Status.State state;
    if (standing.isForked()) {
      state = Status.State.FORKED;
    } else if (standing.acknowledged() < standing.alarms().size()) {
      state = Status.State.BROKEN_LINK;
    } else if (missing.isPresent()) {
      state = Status.State.BEHIND;
    } else {
      state =
          confirmation.isPresent() && view.isTrusted() && !room.engine.rolledBack.contains(room.id)
              ? Status.State.CONFIRMED
              : Status.State.UNCONFIRMED;
    }
    return new Status(
        state,
        standing.alarms(),
        confirmation,
        missing,
        waits(room, view),
        view.origin().signers(),
        room.engine.revocationWatch.staleAsOfMillis());
  }

  private static Set<Status.Wait> waits(Room room, View view) {
    Set<Status.Wait> waits = EnumSet.noneOf(Status.Wait.class);
    if (!room.engine.uplink.isOnline()) {
      waits.add(Status.Wait.RELAY);
    }
    if (!view.keyring().unopened().isEmpty() && room.isMember()) {
      waits.add(Status.Wait.KEY);
    }
    if (view.standing().provisional() && room.isMember()) {
      waits.add(Status.Wait.CONFIRMATION);
    }
    if (room.roster().cutoffs().isUnconfirmed(room.engine.user())) {
      waits.add(Status.Wait.ADMIN);
    }
    if (RosterCheck.isNeeded(room)) {
      waits.add(Status.Wait.ROSTER);
    }
    if (room.outbox.lacksRevocations()
        || (room.engine.revocationWatch.isBlocking() && room.isMember())) {
      waits.add(Status.Wait.REVOCATION_LIST);
    }
    if (room.outbox.lacksDiskSpace()) {
      waits.add(Status.Wait.DISK_SPACE);
    }
    if (room.outbox.isFrozen()
        || room.engine.rolledBack.contains(room.id)
        || room.engine.nodes.isClosed(room.id.slot())) {
      waits.add(Status.Wait.SUCCESSOR);
    }
    return Collections.unmodifiableSet(waits);
  }
}
