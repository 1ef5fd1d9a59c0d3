package org.chainmail.relay.trace;

import org.jspecify.annotations.Nullable;

/** The moments at which nodes stamp a message, in the order in which it passes them. */
public enum Step {
  /** The sender's gateway has read it. */
  ARRIVED(0),
  /** It has left the turnstile. */
  ADMITTED(1),
  /** Its signatures are checked, and it is handed to the link. */
  FORWARDED(2),
  REACHED_LEADER(3),
  PROPOSED(4),
  /** A majority has synced it, and the leader begins to apply it. */
  COMMITTED(5),
  /** It is applied, and its receipt is signed. */
  APPLIED(6),
  /** The witnesses have its commit, so its pushes leave. */
  WITNESSED(7),
  /** Stamped by each gateway that has a recipient. */
  REACHED_GATEWAY(8),
  /** Stamped for each recipient, as the push is written to its socket. */
  WRITTEN(9);

  private static final Step[] BY_NUMBER = values();

  private final int number;

  Step(int number) {
    this.number = number;
  }

  /** Null for a step of a later release. */
  public static @Nullable Step of(int number) {
    return number >= 0 && number < BY_NUMBER.length ? BY_NUMBER[number] : null;
  }

  /** As a {@link TracePage} has it. */
  public int number() {
    return number;
  }

  /** Null for the last. */
  public @Nullable Step next() {
    return of(number + 1);
  }
}
