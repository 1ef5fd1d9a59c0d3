package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * Whoever waits for something to happen in one conversation. What they wait for is fetched first.
 */
public final class Waiters {
  private final ConversationState state;
  private final Task catchUp;
  private final Set<ConversationId> sending;
  private final List<BooleanSupplier> waiting = new ArrayList<>(0);
  private @Nullable Task check;

  /** {@code sending} holds the device's conversations in which a send waits for the relay. */
  public Waiters(ConversationState state, Task catchUp, Set<ConversationId> sending) {
    this.state = state;
    this.catchUp = catchUp;
    this.sending = sending;
  }

  /** Tried whenever the conversation has taken something in, until it returns true. */
  public void until(BooleanSupplier done) {
    check = check == null ? state.task(this::check) : check;
    waiting.add(done);
    catchUp.soon();
  }

  public void wake() {
    if (check != null) {
      check.soon();
    }
  }

  /** For one that has more to do than fits in a step. */
  public void wakeInNextStep() {
    Objects.requireNonNull(check).in(0);
  }

  public boolean hasAny() {
    return !waiting.isEmpty();
  }

  public void setSending(boolean on) {
    if (!on) {
      sending.remove(state.id());
    } else if (sending.add(state.id())) {
      catchUp.soon();
    }
  }

  public boolean isAwaited() {
    return hasAny() || sending.contains(state.id());
  }

  private void check() {
    for (int i = 0; i < waiting.size(); i++) {
      if (waiting.get(i).getAsBoolean()) {
        waiting.remove(i--);
      }
    }
  }
}
