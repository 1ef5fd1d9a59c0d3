package org.chainmail.device.conversation;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.RivalWards;
import org.chainmail.device.chain.WardParts;
import org.chainmail.device.content.Partners;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.directory.RevocationWatch;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.joining.RosterCheck;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.RelayNodes;
import org.chainmail.device.receiving.Intake;
import org.chainmail.device.receiving.ProofDebt;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.sending.Warrants;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/** Describes a conversation to its user. */
public record Summaries(
    Steps steps,
    RelayConnection relay,
    RelayNodes nodes,
    RevocationWatch revocationWatch,
    HeadChecks heads,
    KnownDecrees decrees,
    WardParts wardParts,
    Warrants warrants) {

  public Summary of(ActiveConversation conversation) {
    ConversationState state = conversation.state;
    View view = state.view();
    Optional<UserId> role = state.roster().cutoffs().roleIn(view.access());
    role.ifPresent(decrees::refresh);
    Optional<Duty> duty = role.flatMap(decrees::duty);
    return new Summary(
        state.id(),
        view.title(),
        duty.map(it -> view.access().members().minus(it.role())).orElse(view.access().members()),
        state.roster().cutoffs().unconfirmed(),
        state.roster().cutoffs().revision(),
        Partners.in(state),
        lastLeavers(view),
        view.head(),
        Optional.ofNullable(view.receipt()),
        view.shown(),
        view.origin().oldest(),
        view.origin().predecessor(),
        charterOf(view),
        duty,
        wardParts.noticeFor(view),
        wardParts.successorOf(view.id()),
        new RivalWards(state)
            .inUse().stream().map(it -> new Summary.Rival(it.rival(), it.admins())).toList(),
        status(conversation, view));
  }

  /** A hold is placed and lifted in the newest part, for all of them. */
  private Charter charterOf(View view) {
    Charter own = view.access().charter();
    return wardParts
        .successorOf(view.id())
        .map(next -> wardParts.store().view(wardParts.line(next).getLast()))
        .map(newest -> own.withHeld(LostHolds.binds(newest, wardParts.store())))
        .orElse(own);
  }

  private static List<UserId> lastLeavers(View view) {
    if (view.chosenMembers().size() > 1) {
      return List.of();
    }
    return view.roster().steps().reversed().stream()
        .flatMap(step -> step.warrant().stream())
        .flatMap(
            warrant ->
                warrant instanceof Warrant.Departures gone
                    ? Stream.of(gone.change().removed())
                    : Stream.empty())
        .findFirst()
        .orElse(List.of());
  }

  private Status status(ActiveConversation conversation, View view) {
    Standing standing = view.standing();
    long head = view.head().index();
    long now = steps.wallMillis();
    Optional<Confirmation> confirmation = heads.confirmation(view.id());
    Optional<Status.Missing> missing =
        Optional.ofNullable(standing.owed())
            .filter(
                owed ->
                    owed.through() > head
                        || ProofDebt.arisesFor(owed.receipt(), conversation.state))
            .filter(_ -> !standing.isForked())
            .map(
                owed ->
                    new Status.Missing(
                        Math.min(head + 1, owed.through()),
                        owed.through(),
                        owed.sinceMillis(),
                        now - owed.sinceMillis() >= Intake.OVERDUE_MILLIS));
    Status.State verdict;
    if (standing.isForked()) {
      verdict = Status.State.FORKED;
    } else if (standing.acknowledged() < standing.alarms().size()) {
      verdict = Status.State.BROKEN_LINK;
    } else if (missing.isPresent()) {
      verdict = Status.State.BEHIND;
    } else {
      verdict =
          confirmation.isPresent() && view.isTrusted() && !conversation.gap.isRolledBack()
              ? Status.State.CONFIRMED
              : Status.State.UNCONFIRMED;
    }
    return new Status(
        verdict,
        standing.alarms(),
        confirmation,
        missing,
        waits(conversation, view),
        view.origin().signers(),
        revocationWatch.staleAsOfMillis());
  }

  private Set<Status.Wait> waits(ActiveConversation conversation, View view) {
    ConversationState state = conversation.state;
    Optional<Outbox> outbox = conversation.outboxInUse();
    Set<Status.Wait> waits = EnumSet.noneOf(Status.Wait.class);
    if (!relay.isOnline()) {
      waits.add(Status.Wait.RELAY);
    }
    if (conversation.gap.isWide()) {
      waits.add(Status.Wait.BACKLOG);
    }
    if (conversation.keys.isAnyNeeded()) {
      waits.add(Status.Wait.KEY);
    }
    if (view.standing().provisional() && state.isMember()) {
      waits.add(Status.Wait.CONFIRMATION);
    }
    if (state.roster().cutoffs().isUnconfirmed(state.user())) {
      waits.add(Status.Wait.ADMIN);
    }
    if (RosterCheck.isNeeded(state)) {
      waits.add(Status.Wait.ROSTER);
    }
    if (outbox.filter(Outbox::lacksRevocations).isPresent()
        || (revocationWatch.isBlocking() && state.isMember())) {
      waits.add(Status.Wait.REVOCATION_LIST);
    }
    if (outbox.filter(Outbox::lacksDiskSpace).isPresent()) {
      waits.add(Status.Wait.DISK_SPACE);
    }
    if (outbox.filter(Outbox::isBusy).isPresent() && warrants.awaitDecree(state)) {
      waits.add(Status.Wait.DECREE);
    }
    if (outbox.filter(Outbox::isBusy).isPresent()
        && (state.unexaminedPart().isPresent()
            || (state.isRestored() && !state.examinations().mayLeave(state.id())))) {
      waits.add(Status.Wait.WITNESS);
    }
    if (state.isMember() && !state.presumedSeats().isEmpty()) {
      waits.add(Status.Wait.WITNESS);
    }

    if (conversation.awaitsWitness()) {
      waits.add(Status.Wait.RECORD);
    }
    if (warrants.awaitAdmin(state)) {
      waits.add(Status.Wait.REMOVAL);
    }
    boolean closed =
        outbox.filter(Outbox::isFrozen).isPresent()
            || conversation.gap.isRolledBack()
            || nodes.isClosed(state.id().shard());
    if (wardParts.noticeFor(view).isPresent() ? conversation.hasFalseSuccessor() : closed) {
      waits.add(Status.Wait.SUCCESSOR);
    }
    if (nodes.isClosed(state.id().shard()) && !state.isRestored() && !view.standing().isForked()) {
      waits.add(Status.Wait.OPERATOR);
    }
    return Collections.unmodifiableSet(waits);
  }
}
