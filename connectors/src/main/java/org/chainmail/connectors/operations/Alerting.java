package org.chainmail.connectors.operations;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Message;
import org.chainmail.client.Patience;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.AlertState;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Alerts, as commands and programs send them, take them and are told of them. */
public final class Alerting {
  private Alerting() {}

  public static Alert terms(@Nullable Duration after, @Nullable String role) {
    Alert terms = after == null ? Alert.USUAL : Alert.USUAL.after(after);
    return role == null ? terms : terms.then(role);
  }

  /** {@code mine} is the one field by which a taker may act. */
  public static JsonObject json(Message alert, AlertState state, UserId user) {
    JsonObject fields =
        new JsonObject()
            .put("conversation", alert.conversation())
            .put("index", alert.index())
            .put("mine", state.isWith(user));
    state.fields().forEach(fields::put);
    return fields;
  }

  /** For a take or its undoing. With no answer in time, the stage is "pending". */
  public static Optional<AlertState> outcomeOf(Caller action, CompletableFuture<AlertState> work)
      throws InterruptedException, ExecutionException {
    return Patience.finishes(work, action.patience()) ? Optional.of(work.get()) : Optional.empty();
  }

  public static JsonObject json(Message alert, Optional<AlertState> outcome, UserId user) {
    return outcome
        .map(state -> json(alert, state, user))
        .orElseGet(
            () ->
                new JsonObject()
                    .put("conversation", alert.conversation())
                    .put("index", alert.index())
                    .put("mine", false)
                    .put("stage", "pending"));
  }
}
