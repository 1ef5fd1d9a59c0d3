package org.chainmail.relay.trace;

/** The moments at which nodes stamp a message, in the order in which it passes them. */
public enum Step {
  /** The sender's gateway has read it. */
  ARRIVED,
  /** It has left the turnstile. */
  ADMITTED,
  /** Its signatures are checked, and it is handed to the link. */
  FORWARDED,
  REACHED_LEADER,
  PROPOSED,
  /** A majority has synced it, and the leader begins to apply it. */
  COMMITTED,
  /** It is applied, and its receipt is signed. */
  APPLIED,
  /** The witnesses have its commit, so its pushes leave. */
  WITNESSED,
  /** Stamped by each gateway that has a recipient. */
  REACHED_GATEWAY,
  /** Stamped for each recipient, as the push is written to its socket. */
  WRITTEN
}
