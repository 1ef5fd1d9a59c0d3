package org.chainmail.device.restoring;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.NewConversation;
import org.chainmail.client.SendId;
import org.chainmail.client.Status;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Sequel;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Founder;
import org.chainmail.device.conversation.Sequels;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.sending.Founding;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;
import org.chainmail.wire.Protos;
import org.chainmail.wire.heads.RosterChange;
import org.chainmail.wire.relay.Directory;

/**
 * Carries conversations on after a restore that the authority has announced. The first member who
 * has something to send founds the successor, so a conversation that nobody writes in needs none.
 */
public final class Restoration implements ActiveConversation.Restorer {
  private static final long RETRY_MILLIS = 1000;

  private final ActiveConversations conversations;
  private final Steps steps;
  private final DeviceStore store;
  private final KnownDecrees decrees;
  private final Revocations revocations;
  private final HeadChecks heads;
  private final Founder founder;

  private final Sequels sequels;
  private final Set<ConversationId> preparing = new HashSet<>(0);

  public Restoration(
      ActiveConversations conversations,
      Steps steps,
      DeviceStore store,
      KnownDecrees decrees,
      Revocations revocations,
      HeadChecks heads,
      Founder founder) {
    this.conversations = conversations;
    this.steps = steps;
    this.store = store;
    this.decrees = decrees;
    this.revocations = revocations;
    this.heads = heads;
    this.founder = founder;
    sequels = new Sequels(decrees, store);
  }

  /** The device has met a founding with a notice, which may have come before the notice itself. */
  @Override
  public void onSuccessorMet(Control.Predecessor cited) {
    decrees.learn(
        Directory.newBuilder()
            .addRestoreNotices(Protos.bytes(cited.notice().orElseThrow().encode()))
            .build());
    ActiveConversation old = conversations.get(cited.conversation());
    if (old.state.view().head().index() < cited.lastAgreed().index()) {
      old.gap.refresh();
    }
    review(old);
  }

  /** Whenever a restored conversation has taken something in. */
  @Override
  public void review(ActiveConversation old) {
    ConversationId id = old.state.id();
    Sequel before = Sequel.of(id, store);
    if (!before.claims().isEmpty()
        && !old.state.view().chain().isEmpty()
        && old.state.view().roster().isVerified()) {
      judgeClaims(old, before);
    }
    Sequel sequel = Sequel.of(id, store);
    sequel
        .founding()
        .filter(
            own ->
                sequel.refuted()
                    || sequel.successor().filter(next -> !next.equals(own)).isPresent())
        .filter(own -> conversations.headIndex(own) < 0)
        .ifPresent(own -> conversations.get(own).outbox().abandonFounding());
    sequel.successor().ifPresent(next -> noteLosses(old.state, conversations.get(next)));
  }

  private void judgeClaims(ActiveConversation old, Sequel sequel) {
    long head = old.state.view().head().index();
    List<Sequel.Claim> ready =
        sequel.claims().stream().filter(claim -> claim.lastAgreed().index() <= head).toList();
    if (ready.isEmpty()) {
      return;
    }
    Optional<ConversationId> found =
        sequel
            .successor()
            .or(
                () ->
                    ready.stream()
                        .filter(claim -> SuccessorSeats.bearOut(claim, old.state))
                        .map(Sequel.Claim::id)
                        .findFirst());
    sequel
        .judged(
            found,
            sequel.claims().stream().filter(claim -> !ready.contains(claim)).toList(),
            found.isEmpty())
        .withHeld(
            sequel.successor().isEmpty()
                ? old.state.view().access().charter().held()
                : sequel.held())
        .save(old.state.id(), store);
    old.state.markChanged();
    old.waiters.wake();
    old.outboxInUse().ifPresent(Outbox::wake);
    found.ifPresent(next -> conversations.get(next).state.markChanged());
  }

  /** Entries can be handed back long after the successor was founded. */
  private void noteLosses(ConversationState old, ActiveConversation next) {
    long cited =
        next.state
            .view()
            .access()
            .charter()
            .restored()
            .map(Charter.Restored::lastAgreed)
            .orElse(Long.MAX_VALUE);
    Sequel sequel = Sequel.of(old.id(), store);
    long head = old.view().head().index();
    List<Warrant.LostRemoval> removals =
        new ArrayList<>(
            sequel.removals().stream().filter(it -> it.head().index() >= head).toList());
    for (RosterStep step : old.roster().steps()) {
      if (step.index() > cited
          && step.warrant().isEmpty()
          && step.control() instanceof Control.Members change
          && !change.removed().stream().allMatch(old.view().access()::isMember)) {
        old.entries(step.index(), step.index())
            .forEach(
                stored ->
                    removals.add(
                        new Warrant.LostRemoval(
                            new Head(step.index() - 1, stored.previous()), stored.entry())));
      }
    }
    Set<UserId> changed = SuccessorSeats.changedAfter(cited, old);
    List<Control.Seat> seats =
        SuccessorSeats.of(old).stream().filter(seat -> changed.contains(seat.user())).toList();
    if (!removals.isEmpty() || !sequel.removals().isEmpty() || !seats.equals(sequel.seats())) {
      sequel.withLost(removals, seats).save(old.id(), store);
    }
    next.inspect();
  }

  /** For a restored conversation in which sends wait: they move on, or a successor is founded. */
  @Override
  public void carryOn(ActiveConversation old) {
    ConversationId id = old.state.id();
    Sequel sequel = Sequel.of(id, store);
    if (sequel.successor().isPresent()) {
      // One that had left may be among the entries that have been handed back.
      if (old.outbox().hasExposed() && !isSettled(old)) {
        old.outbox().wakeIn(RETRY_MILLIS);
      } else {
        old.outbox().moveTo(conversations.review(sequels.line(id).getLast()).outbox());
      }
    } else if (!sequel.refuted()
        && sequel.claims().isEmpty()
        && !isFounding(sequel)
        && preparing.add(id)) {
      prepare(id);
    }
  }

  private boolean isFounding(Sequel sequel) {
    return sequel.founding().filter(own -> conversations.get(own).state.exists()).isPresent();
  }

  /**
   * Whether the device has all that is to be had, having waited a while for what the witness knows
   * of.
   */
  private boolean isSettled(ActiveConversation old) {
    Optional<Status.Missing> missing = old.summary().status().missing();
    return missing.map(Status.Missing::overdue).orElseGet(old.gap::isCurrent);
  }

  /** The witness first, as it may show entries or removals that nobody has handed back yet. */
  private void prepare(ConversationId id) {
    heads.removals(
        id,
        witnessed -> {
          ActiveConversation old = conversations.get(id);
          long ticket = old.gap.refresh();
          old.waiters.until(
              () -> {
                if (!old.gap.isAnswered(ticket) && !old.state.view().standing().isForked()) {
                  return false;
                }
                boolean informed = witnessed.isPresent() || !heads.hasWitness();
                boolean founded = informed && found(old, witnessed.orElse(List.of()));
                steps
                    .task(
                        () -> {
                          preparing.remove(id);
                          conversations.get(id).outboxInUse().ifPresent(Outbox::wake);
                        })
                    .in(founded ? 0 : steps.jittered(RETRY_MILLIS));
                return true;
              });
        });
  }

  private boolean found(ActiveConversation old, List<RosterChange> witnessed) {
    ConversationState state = old.state;
    View view = state.view();
    Sequel sequel = Sequel.of(state.id(), store);
    List<Warrant.LostRemoval> lost =
        witnessed.stream()
            .filter(
                change ->
                    change.index() > view.head().index()
                        && change.change().warrant().isEmpty()
                        && !change.removed().isEmpty())
            .map(change -> new Warrant.LostRemoval(change.previous(), change.entry()))
            .toList();
    List<Control.Seat> seats = SuccessorSeats.of(state);
    RestoreNotice notice = sequels.noticeFor(view).orElse(null);
    if (notice == null
        || sequel.successor().isPresent()
        || !sequel.claims().isEmpty()
        || sequel.refuted()
        || isFounding(sequel)
        || !isSettled(old)
        || old.gap.isRolledBack()
        || !view.isTrusted()
        || view.keyring().keys().isEmpty()
        || !state.isMember()
        || lost.stream().anyMatch(removal -> removal.removed().contains(state.user()))
        || seats.stream().noneMatch(seat -> seat.user().equals(state.user()))) {
      return false;
    }
    Control.Predecessor cited =
        new Control.Predecessor(state.id(), view.head(), Hash.ZERO, Optional.of(notice));
    Founding founding =
        Founding.of(
            new NewConversation(view.title(), seats, Optional.of(cited)),
            state.self(),
            steps.secrets());
    // A departure that the old chain had not acted on must still drop its leaver.
    List<Revocation> carried =
        revocations.ofNewcomers(seats, Access.NONE).stream()
            .filter(
                each -> !each.isDeparture() || view.access().revoked().contains(each.certificate()))
            .toList();
    ConversationId own =
        founder.queue(
            founding,
            carried,
            notice.successorShard(),
            SendId.random(steps.secrets()),
            SendWatcher.NONE);
    sequel.withFounding(Optional.of(own)).withLost(lost, List.of()).save(state.id(), store);
    return true;
  }
}
