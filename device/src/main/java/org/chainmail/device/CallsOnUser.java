package org.chainmail.device;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Notice;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.CallState;
import org.chainmail.device.host.Callback;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.Wake;

/** The calls for which the authority is waking this device's user. */
record CallsOnUser(DeviceParts parts) {
  /** Time for a member who is online to let a newcomer in, and give her the key. */
  private static final long ARRIVING_MILLIS = 10_000;

  /**
   * Compares the calls for which the authority wakes this user with what the user is shown. They
   * may have been removed, say, or the authority may never have heard of their acknowledgement.
   */
  void review() {
    parts.askAuthority(
        AuthorityRequest.newBuilder().setOwnSummonses(true),
        Callback.of(reply -> reply.getSummonses().getOpenList().forEach(this::review), _ -> {}));
  }

  private void review(Summons call) {
    Task judge = parts.steps.task(() -> reply(call).ifPresent(parts.background.wakes()::add));
    parts.readiness.whenCaughtUp(
        () -> {
          if (call.getConversation().isEmpty()) {
            judge.inNextStep();
          } else {
            new ConversationCore(Protos.conversation(call.getConversation()), parts)
                .catchUp(Callback.of(_ -> judge.inNextStep(), _ -> {}));
          }
          parts.steps.task(() -> explainIfUnseen(call)).in(ARRIVING_MILLIS);
        });
  }

  private void explainIfUnseen(Summons call) {
    if (call.getCaller().isEmpty() || hasLeft(call) || messageOf(call).isPresent()) {
      return;
    }
    // The authority can vouch only for who told it.
    boolean isReported = !call.getReporter().isEmpty();
    UserId teller = new UserId(isReported ? call.getReporter() : call.getCaller());
    String what =
        isReported
            ? "'s device called you to an urgent message"
            : " called you urgently, with a message";
    String label = parts.loadedColleagues().of(List.of(teller)).getFirst().label();
    String text =
        call.hasAlert()
            ? "Nobody has taken an alert, so it has come to you as “%s”, but without its words. Phone %s, who %s it."
                .formatted(call.getAlert().getRole(), label, isReported ? "can read" : "sent")
            : "%s%s that had not reached this device. If you cannot see it, phone them."
                .formatted(label, what);
    parts.listeners.notice(
        new Notice(
            Protos.hash(call.getMessage()).toString(),
            Notice.Kind.CALLED,
            text,
            parts.steps.wallMillis()));
    if (call.getConversation().isEmpty()) { // It may never have been saved.
      parts.background.wakes().add(Wake.newBuilder().addAnswered(call.getMessage()).build());
    }
  }

  /** Whether the user was in its conversation when it was sent or later, and no longer is. */
  private boolean hasLeft(Summons call) {
    if (call.getConversation().isEmpty()) {
      return false;
    }
    ConversationId id = Protos.conversation(call.getConversation());
    return new ConversationCore(id, parts)
            .summary()
            .filter(it -> it.head().index() >= call.getIndex())
            .isPresent()
        && !new CallStatements(parts).newest(id).members().containsKey(parts.user());
  }

  /** Empty until it can be shown. With no conversation, the call goes by its send. */
  private Optional<Message> messageOf(Summons call) {
    Hash name = Protos.hash(call.getMessage());
    if (call.getConversation().isEmpty()) {
      return parts.background.openCalls().sentAs(name, new UserId(call.getCaller()));
    }
    ConversationCore part =
        new ConversationCore(Protos.conversation(call.getConversation()), parts);
    return part.summary()
        .filter(it -> it.shown() >= call.getIndex())
        .flatMap(_ -> part.history().tryBetween(call.getIndex(), call.getIndex()))
        .flatMap(items -> Item.messagesIn(items).stream().findAny())
        .filter(it -> it.hash().equals(name) && it.legibility() != Message.Legibility.AWAITING_KEY);
  }

  /** Empty if it is to go on calling, as for a message that has not arrived and may be withheld. */
  private Optional<Wake> reply(Summons call) {
    return hasLeft(call)
        ? Optional.of(new CallStatements(parts).withdrawalFrom(call))
        : messageOf(call).flatMap(message -> reply(call, message));
  }

  private Optional<Wake> reply(Summons call, Message message) {
    CallStatements statements = new CallStatements(parts);
    Summary newest = statements.newest(message.conversation());
    Annotations annotations = new Reaching(parts).annotationsOf(message);
    CallState state = annotations.callOf(message);
    if (state.alert().filter(it -> it.stage() != AlertState.Stage.REPLACED).isPresent()
        && !newest.status().isStopped()) {
      // An answer would be for good, and an alert can be given back.
      long ageMillis = parts.clock.ageMillis(message.newsSinceMillis());
      return Optional.of(statements.of(message, annotations, ageMillis));
    }
    if (state.over()
        || state.answers().given().stream().anyMatch(it -> it.author().equals(parts.user()))
        || newest.status().state() == Status.State.FORKED) {
      return Optional.of(
          statements.ofItsRole(message, annotations).addAnswered(call.getMessage()).build());
    }
    if ((newest.status().isStopped() && newest.successor().isEmpty())
        || (state.role().isEmpty() && !state.named().contains(parts.user()))) {
      return Optional.of(statements.withdrawalFrom(call));
    }
    // The authority has woken the backup by its own clock, so she is asked now, whatever others
    // say.
    if (call.getOverdue()
        && annotations.awaitsHolder(message)
        && newest.duty().filter(it -> it.nextCalled().contains(parts.user())).isPresent()) {
      parts.background.escalate(message);
    }
    return Optional.empty();
  }
}
