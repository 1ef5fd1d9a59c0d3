package org.chainmail.protocol.evidence;

/** Why passing more codes would not settle a comparison. Their order is their code in an answer. */
public enum Obstacle {
  /** The side that is ahead joined after the other's head, and the relay gave it no proof. */
  JOINED_LATER,
  /** As {@link #JOINED_LATER}, but what that side does hold differs from the other's head. */
  UNPROVABLE_DIFFERENCE,
  /** One side's receipt is from a revoked node, and counts for nothing. */
  REVOKED_NODE,
  /** The two have different members at the lower head, so a checkpoint was false. */
  DIFFERENT_MEMBERS;

  /** Whether it shows that somebody was lied to. */
  public boolean isAlarming() {
    return this == UNPROVABLE_DIFFERENCE || this == DIFFERENT_MEMBERS;
  }
}
