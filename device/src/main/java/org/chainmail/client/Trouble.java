package org.chainmail.client;

import java.util.Optional;

/** Why a device is not online. Only the first mends with the network. */
public enum Trouble {
  NO_CONNECTION("There is no connection."),
  /** By the word of a relay node. */
  REVOKED(
      "This device has been revoked, and can neither send nor receive. Ask for a new invitation,"
          + " and enrol again."),
  /** By the word of a relay node. The device keeps dialling, and carries on once it is undone. */
  SUSPENDED(
      "Your account is suspended, so this device can neither send nor receive. Ask IT."
          + " What you have written is kept."),
  /** By the authority's signature. A later release carries on from the same store. */
  OUTDATED(
      "This version of Chainmail is too old for the hospital, and can neither send nor receive."
          + " Update it. What you have written is kept."),
  /** The device has stopped, and must be opened again. */
  DISK_FULL("This device's disk is full, so it can neither send nor receive. Free some space."),
  /** As for a full disk. {@code Device.connectionProblem} gives the cause. */
  STOPPED("This device has stopped, and can neither send nor receive.");

  private final String explanation;

  Trouble(String explanation) {
    this.explanation = explanation;
  }

  public boolean hasStopped() {
    return this == DISK_FULL || this == STOPPED;
  }

  /** Whole sentences, with the device's own account where the cause could be anything. */
  public String describe(Optional<String> connectionProblem) {
    boolean open = this == NO_CONNECTION || this == STOPPED;
    return explanation
        + connectionProblem.filter(_ -> open).map(why -> " (" + why + ")").orElse("");
  }
}
