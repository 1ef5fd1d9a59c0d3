package org.chainmail.device;

import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.CallState;
import org.chainmail.device.sending.Called;
import org.chainmail.device.sending.Wakes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.Wake;

/** Puts a {@link CallState} in the authority's terms. */
record CallStatements(DeviceParts parts) {
  /** All that the authority need know of a call, whatever it has heard before. */
  Wake of(Message message, Annotations annotations, long ageMillis) {
    CallState call = annotations.callOf(message);
    Wake.Builder statement = ofItsRole(message, annotations);
    AlertState alert =
        call.alert().filter(it -> it.stage() != AlertState.Stage.REPLACED).orElse(null);
    if (alert == null && call.over() && !mayCallAgain(message, annotations)) {
      Wakes.namesOf(message).forEach(name -> statement.addAnswered(Protos.bytes(name)));
      return statement.build();
    }
    long earlierMillis =
        annotations.versionsOfOneCall(message).stream()
            .mapToLong(version -> message.newsSinceMillis() - version.newsSinceMillis())
            .reduce(0, Math::max);
    Summons.Builder summons =
        Summons.newBuilder()
            .setMessage(Protos.bytes(message.hash()))
            .setConversation(Protos.bytes(message.conversation()))
            .setIndex(message.index())
            .setCaller(message.author().name())
            .setAsOf(position(message.conversation(), newest(message.conversation()).shown()))
            .setAgeMs(ageMillis)
            .setEarlierMs(earlierMillis)
            .setSend(Protos.bytes(Wakes.namesOf(message).getLast()))
            .setReporter(parts.user().name())
            .addAllUsers(Lists.transform(call.named(), UserId::name))
            .setRole(call.role().map(UserId::name).orElse(""))
            .addAllBound(
                call.role().isEmpty() && alert == null
                    ? List.of()
                    : Lists.transform(call.bound(), UserId::name))
            .setOverdue(call.escalated());
    if (alert != null) {
      long waitedMillis = parts.clock.ageMillis(alert.sinceMillis());
      summons
          .setAlert(of(alert, call, newest(message.conversation())))
          .setAgeMs(waitedMillis)
          .setEarlierMs(Math.max(0, ageMillis - waitedMillis));
    }
    return statement.addSummonses(summons).build();
  }

  /**
   * One that is taken is still stated, since it can be given back and older statements must lose.
   */
  private static Summons.Alert.Builder of(AlertState alert, CallState call, Summary ward) {
    Summons.Alert.Builder stated = Summons.Alert.newBuilder().setRound(alert.round());
    Set<UserId> named = new HashSet<>(call.named());
    ward.members().keySet().stream()
        .filter(user -> !named.contains(user))
        .forEach(user -> stated.addSpared(user.name()));
    if (alert.isOpen()) {
      stated
          .setPhoneAfterMs(alert.phoneAtMillis() - alert.sinceMillis())
          .setRole(alert.terms().role().filter(_ -> alert.copy().isEmpty()).orElse(""))
          .setRoleAfterMs(alert.terms().patience().toMillis());
    }
    return stated;
  }

  /** Whether no more need be said of its call, unless that changes. */
  static boolean isLast(Wake statement) {
    return statement.getSummonsesList().stream()
        .allMatch(
            it -> it.hasAlert() && it.getUsersCount() == 0 && it.getAlert().getPhoneAfterMs() == 0);
  }

  /** For a device that cannot read the calls which newcomers may owe an answer. */
  Wake joined(ConversationId part, long index, List<UserId> newcomers) {
    List<ConversationId> ward = new ConversationHistory(part, parts).parts();
    Wake.Builder statement = Wake.newBuilder();
    for (int i = 0; i <= ward.indexOf(part); i++) {
      statement.addJoined(
          Wake.Joined.newBuilder()
              .setConversation(Protos.bytes(ward.get(i)))
              .setAsOf(CallState.position(ward.indexOf(part) - i, index))
              .addAllUsers(Lists.transform(newcomers, UserId::name)));
    }
    return statement.build();
  }

  /** Whoever yet acknowledges an earlier version of a call on a role will owe this an answer. */
  private boolean mayCallAgain(Message message, Annotations annotations) {
    return annotations.predecessorOf(message).isPresent()
        && annotations.successorOf(message).isEmpty()
        && newest(message.conversation()).duty().isPresent();
  }

  /** Empty unless it may have called a role, and no longer does. */
  Wake.Builder ofItsRole(Message message, Annotations annotations) {
    Wake.Builder statement = Wake.newBuilder();
    Duty duty = newest(message.conversation()).duty().orElse(null);
    if (duty == null || annotations.callOf(message).role().isPresent()) {
      return statement;
    }
    // Its patience is carried on first, in case the device that corrected it has yet to say so.
    annotations
        .unansweredAs(message)
        .filter(standing -> annotations.callOf(standing).role().isPresent())
        .ifPresent(
            standing ->
                statement.addCalls(Called.corrected(duty.role(), message.hash(), standing.hash())));
    Wakes.namesOf(message)
        .forEach(
            name -> statement.addCalls(Wakes.call(duty.role(), name, Wake.Call.Stage.ANSWERED)));
    return statement;
  }

  /** That this user is to be left alone, until a later statement names them. */
  Wake withdrawalFrom(Summons call) {
    if (call.getConversation().isEmpty()) { // It goes by its send, and no statement names that.
      return Wake.newBuilder().addAnswered(call.getMessage()).build();
    }
    ConversationId part = Protos.conversation(call.getConversation());
    return Wake.newBuilder()
        .addSummonses(
            call.toBuilder()
                .setWithdrawn(true)
                .setAsOf(position(part, newest(part).head().index())))
        .build();
  }

  /** The newest part that continues one, and that this device has anything of. */
  Summary newest(ConversationId part) {
    return Lists.reverse(parts.wardParts.line(part)).stream()
        .map(id -> new ConversationHistory(id, parts).summary())
        .filter(it -> it.head().index() >= 0 || it.id().equals(part))
        .findFirst()
        .orElseThrow();
  }

  private long position(ConversationId part, long indexInNewest) {
    return CallState.position(parts.wardParts.line(part).indexOf(newest(part).id()), indexInNewest);
  }
}
