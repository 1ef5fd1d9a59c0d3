package org.chainmail.device.sending;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Refusal;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Fault;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Makes the next run from the front of the outbox, on the verified head. */
final class Sealer {
  /** More than a body adds to its payload. */
  static final int MESSAGE_OVERHEAD_BYTES = 768;

  /** A user who has only just enrolled may be missing from a node's directory for a moment. */
  private static final int LOOKUPS_FOR_A_STRANGER = 3;

  /** In one run. */
  private static final int MOST_REMOVALS = Limits.RUN_ENTRIES / 2;

  /** More than the body of an epoch's entry. */
  private static final int EPOCH_BYTES = 2048;

  /** A relay that lies could keep the rest for ever. */
  private static final long REST_OF_RUN_MILLIS = 3000;

  final Rekeyer rekeyer;
  private final Task task;
  private final ConversationState state;
  private final SendingServices services;
  private final SendOutcomes outcomes;

  /** The last run of changes, if it held several. */
  private @Nullable Run removals;

  private long restDueMillis = Long.MAX_VALUE;

  Sealer(
      ConversationState state,
      Task task,
      SendingServices services,
      SendOutcomes outcomes,
      Rekeyer rekeyer) {
    this.state = state;
    this.task = task;
    this.services = services;
    this.outcomes = outcomes;
    this.rekeyer = rekeyer;
  }

  /** Null if something must happen first. That has been set in motion, and will wake the outbox. */
  @Nullable Run seal(List<Outgoing> sends) {
    if (awaitsRestOfRemovals(sends)) {
      return null;
    }
    Run run = new Run(state.view().chain(), services.signer(), state::pledge);
    if (sends.isEmpty()) {
      return rekeyer.doChores(run) ? run : null;
    }
    Outgoing first = sends.getFirst();
    if (first.stopReason() != null) {
      addVoid(run, sends);
    } else if (first.intent() instanceof Outgoing.Change(Control control)) {
      if (control instanceof Control.Voided || rekeyer.isRosterUpToDate(run)) {
        addChange(run, sends, control);
      }
    } else {
      EpochKey key = rekeyer.keyForSending(run);
      if (key != null && first.intent() instanceof Outgoing.Retitle(String title)) {
        addChange(
            run,
            sends,
            Sealing.sealTitle(key, run.access().closings(), title, state.steps().secrets()));
      } else if (key != null) {
        addMessages(run, key, sends);
      }
    }
    return run.entries.isEmpty() ? null : run;
  }

  private void addChange(Run run, List<Outgoing> sends, Control control) {
    Outgoing send = sends.getFirst();
    Access before = run.access();
    if (!services.revocations().hasAllOf(Seats.usersAddedBy(control))) {
      return;
    }
    if (!(control instanceof Control.Voided) && !rekeyer.areReturnsSettled(run, control)) {
      return;
    }

    Fault fault =
        run.add(
            control instanceof Control.Members change
                ? change.with(services.revocations().ofNewcomers(change.added(), before))
                : control);
    if (fault != null) {
      reject(send, refusalFor(fault));
      return;
    }
    if (control.kind() == Kind.ERASE && LostHolds.isOwedIn(state.view(), state.store())) {
      run.entries.clear();
      reject(send, Refusal.ON_HOLD);
      return;
    }
    if (!send.exposed()
        && isChosenGrowth(control, before, run.access())
        && services.warrants().shutOutKeeper(run.access())) {
      run.entries.clear();
      reject(send, Refusal.TOO_MANY_MEMBERS);
      return;
    }
    SeatCheck check =
        new SeatCheck(state.user(), state.roster().cutoffs(), before, control, run.access());
    boolean closes =
        run.access().closings() > before.closings() && run.access().isMember(state.user());
    Set<UserId> members = run.access().members().keySet();
    List<Outgoing> behind = closes ? addRemovals(run, sends.subList(1, sends.size())) : List.of();
    Set<UserId> wanted =
        (closes && rekeyer.prepareRemoval(send.id(), run)) || before.members().isEmpty()
            ? members
            : check.concerned();
    List<Certificate> devices = wanted.isEmpty() ? List.of() : rekeyer.devicesOfMembers(wanted);
    if (devices == null
        || !passes(send, check.objection(devices, services.directory()::isAwaited))) {
      run.entries.clear();
      return;
    }
    if (closes && !rekeyer.followRemoval(send.id(), run, devices)) {
      run.entries.clear();
      return;
    }
    // Removals can come faster than a distant member could fetch each key.
    run.pushesWraps |= run.opens != null;
    run.sends.add(send);
    run.sends.addAll(behind);
    removals = behind.isEmpty() ? null : run;
    restDueMillis = Long.MAX_VALUE;
    if (control instanceof Control.Found found) {
      EpochKey key = Objects.requireNonNull(state.view().keyring().keys().get(found.commitment()));
      Optional<Control> returned =
          Returns.missedBy(found, run.access(), services.revocations())
              .settle(devices, services.directory());
      if (!rekeyer.wrapFounding(run, key, devices)) {
        run.entries.clear();
      } else if (returned.isPresent()) {
        run.add(returned.get());
      } else if (services.revocations().ofNewcomers(found.members(), before).stream()
          .allMatch(
              each ->
                  each.isDeparture()
                      || found.revoked().stream()
                          .anyMatch(carried -> carried.certificate().equals(each.certificate())))) {
        // Otherwise the record was made on an old list, and its key must seal nothing more.
        addMessages(run, key, sends.subList(1, sends.size()));
      }
    }
  }

  /** A successor must have the members that it continues. */
  private static boolean isChosenGrowth(Control control, Access before, Access after) {
    return after.members().size() > before.members().size()
        && !(control instanceof Control.Found found && found.predecessor().isPresent());
  }

  /**
   * Adds the removals at the front of the queue, so that one epoch follows them all. Any that could
   * be refused, or that needs the directory, is left for a run of its own.
   */
  private List<Outgoing> addRemovals(Run run, List<Outgoing> queued) {
    int added = 0;
    while (added < Math.min(queued.size(), MOST_REMOVALS - 1)
        && run.access().role().isEmpty()
        && queued.get(added).stopReason() == null
        && queued.get(added).intent() instanceof Outgoing.Change(Control.Members change)
        && onlyRemovesOthers(change)
        && run.hasRoomFor(change.encode().length + EPOCH_BYTES)
        && run.add(change) == null) {
      added++;
    }
    return queued.subList(0, added);
  }

  /** A run is delivered in pieces, of which each ends at a removal. */
  private boolean awaitsRestOfRemovals(List<Outgoing> sends) {
    Run run = removals;
    long head = state.view().head().index();
    if (run == null
        || sends.isEmpty()
        || run.sends.stream().noneMatch(send -> send.id().equals(sends.getFirst().id()))
        || state.entries(head, head).stream().noneMatch(stored -> run.holds(stored.entry()))) {
      return false;
    }
    restDueMillis = Math.min(restDueMillis, state.steps().nowMillis() + REST_OF_RUN_MILLIS);
    boolean awaits = state.steps().nowMillis() < restDueMillis;
    if (awaits) {
      task.at(restDueMillis);
    }
    return awaits;
  }

  private boolean onlyRemovesOthers(Control.Members change) {
    return change.equals(new Control.Members(change.removed(), List.of()))
        && !change.removed().isEmpty()
        && !change.removed().contains(state.user());
  }

  /** A send that has left passed this check then, and may land whatever is decided now. */
  private boolean passes(Outgoing send, @Nullable Refusal objection) {
    if (objection == null || send.exposed()) {
      return true;
    }
    if (rekeyer.lookUpAgain() > LOOKUPS_FOR_A_STRANGER) {
      reject(send, objection);
    }
    return false;
  }

  private void reject(Outgoing send, Refusal why) {
    rekeyer.resetLookups();
    if (SendOutcomes.isFounding(send)) {
      outcomes.refuse(send, why); // The rules would never take it.
    } else {
      outcomes.stop(send, why);
    }
  }

  private static Refusal refusalFor(Fault fault) {
    return switch (fault) {
      case NOT_AN_ADMIN -> Refusal.NOT_AN_ADMIN;
      case NO_LONGER_A_MEMBER -> Refusal.NO_LONGER_A_MEMBER;
      case REMOVES_KEEPER -> Refusal.REMOVES_KEEPER;
      case NOT_THE_KEEPER -> Refusal.NOT_THE_KEEPER;
      case ON_HOLD -> Refusal.ON_HOLD;
      case TOO_MANY_MEMBERS -> Refusal.TOO_MANY_MEMBERS;
      default -> Refusal.BREAKS_RULES;
    };
  }

  private boolean isDateUnchecked(Outgoing send) {
    return services.clock().mayBeFast(services.revocations().wholeAtMillis().orElse(0))
        && ClockErrors.at(send.id(), state.store()).isEmpty();
  }

  private void addMessages(Run run, EpochKey key, List<Outgoing> sends) {
    for (Outgoing send : sends) {
      if (send.stopReason() != null
          || !(send.intent() instanceof Outgoing.Post post)
          || !run.hasRoomFor(post.payload().bytes().length + MESSAGE_OVERHEAD_BYTES)
          || (!run.sends.isEmpty()
              && run.bytes() + post.payload().bytes().length > services.window().size.bytes())
          || (post.strict() && !run.entries.isEmpty())) {
        return;
      }
      run.add(
          Kind.MESSAGE, key.commitment(), outcomes.seal(send, post, key, isDateUnchecked(send)));
      run.sends.add(send);
      run.strict = post.strict();
      if (post.strict() || !post.chunks().isEmpty()) {
        return;
      }
    }
  }

  /** A removal that only shared a run with a stopped one is sent again. */
  private static void addVoid(Run run, List<Outgoing> sends) {
    run.add(Kind.VOID, Hash.ZERO, new Control.Voided().encode());
    sends.stream()
        .filter(
            send ->
                send.stopReason() != null
                    || (send.exposed() && send.intent() instanceof Outgoing.Post))
        .forEach(send -> run.victims.add(send.id()));
  }
}
