package org.chainmail.device;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.chainmail.client.Message;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.AlertRemarks;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Content;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;

/** Takes alerts and gives them back, under the rules of {@link DeviceCore}. */
public final class AlertAnswers {
  /** Someone who pressed in an outage may have moved on, and their take would end the call. */
  private static final Duration TAKE_EXPIRY = Duration.ofMinutes(1);

  private final DeviceParts parts;

  AlertAnswers(DeviceParts parts) {
    this.parts = parts;
  }

  /** By what the device holds. Empty unless it is an alert. */
  public Optional<AlertState> stateOf(Message message) {
    return new Reaching(parts).annotationsOf(message).alertOf(message);
  }

  /** See {@link OwnAlerts#follow(BiConsumer)}. */
  public void follow(BiConsumer<Message, AlertState> follower) {
    parts.background.ownAlerts().follow(follower);
  }

  /** Whether a role has yet to be sent something about one of the user's own alerts. */
  public boolean isTellingRoles() {
    return parts.background.ownAlerts().isTellingRoles();
  }

  /** Gives the state once the ward's order has decided, which may name another taker. */
  public void take(Message alert, Callback<AlertState> result) {
    whenCurrent(
        alert,
        result.after(
            state -> {
              if (alert.author().equals(parts.user())) {
                result.fail("you cannot take your own alert");
              } else if (state.isOpen()) {
                offerToTake(alert, thenState(alert, "you have NOT taken it", result));
              } else {
                result.accept(state);
              }
            }));
  }

  /** That it is saved does not mean that it won. */
  public void offerToTake(Message alert, SendWatcher watcher) {
    post(AlertRemarks.taking(alert), alert, TAKE_EXPIRY, watcher);
  }

  /** Gives the state once that is saved. Repeating it does no harm. */
  public void giveBack(Message alert, Callback<AlertState> result) {
    whenCurrent(
        alert,
        result.after(
            state -> {
              Optional<String> objection = objectionToGivingBack(alert, state);
              if (objection.isEmpty()) {
                postGivingBack(alert, thenState(alert, "you still have it", result));
              } else if (state
                      .givenBack()
                      .filter(it -> it.author().equals(parts.user()))
                      .isPresent()
                  && !state.isWith(parts.user())) {
                result.accept(state);
              } else {
                result.fail(objection.get());
              }
            }));
  }

  /** For its sender. Gives the state once that is saved, which a taker may have come before. */
  public void callOff(Message own, Callback<AlertState> result) {
    whenCurrent(
        own,
        result.after(
            state -> {
              if (!own.author().equals(parts.user())) {
                result.fail("only its sender can end an alert");
              } else if (state.isOpen()) {
                new ConversationCore(own.conversation(), parts)
                    .callOff(own, thenState(own, "it is still calling", result));
              } else {
                result.accept(state);
              }
            }));
  }

  public Optional<String> objectionToGivingBack(Message alert, AlertState state) {
    if (state.taker().isEmpty() || !state.taking().orElseThrow().mayBeUndoneBy(parts.user())) {
      return Optional.of("you do not have that alert to give back");
    }
    return Optional.of("that alert is over 12 hours old and would call nobody, so send a new one")
        .filter(_ -> OwnAlerts.isOld(alert, parts));
  }

  public void postGivingBack(Message alert, SendWatcher watcher) {
    post(AlertRemarks.givingBack(alert), alert, RecentMessages.SHIFT, watcher);
  }

  private void post(Content remark, Message alert, Duration expiry, SendWatcher watcher) {
    new ConversationCore(alert.conversation(), parts)
        .send(remark.toPayload(), SendOptions.DEFAULT.withExpiry(expiry), watcher);
  }

  /** A saved remark follows all that it could have lost to. */
  private SendWatcher thenState(Message alert, String otherwise, Callback<AlertState> result) {
    Callback<ConversationId> onSaved =
        result.after(
            _ ->
                parts.steps.run(
                    parts.steps.nowMillis(),
                    parts.steps.wallMillis(),
                    () -> parts.steps.task(() -> answer(alert, result)).inNextStep()));
    return SendWatcher.untilSaved(otherwise, onSaved);
  }

  /** Its state, once the device has caught up. */
  public void whenCurrent(Message alert, Callback<AlertState> result) {
    ConversationId newest = parts.wardParts.line(alert.conversation()).getLast();
    new ConversationCore(newest, parts)
        .catchUp(result.after(_ -> parts.steps.task(() -> answer(alert, result)).inNextStep()));
  }

  private void answer(Message alert, Callback<AlertState> result) {
    stateOf(alert)
        .ifPresentOrElse(
            result::accept, () -> result.fail("#" + alert.index() + " is not an alert"));
  }
}
