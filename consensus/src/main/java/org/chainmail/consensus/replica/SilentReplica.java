package org.chainmail.consensus.replica;

/** What replicas that restart do about one that stays down. The first is the default. */
public enum SilentReplica {
  /** They wait for it, or for an operator's word. */
  WAIT,

  /**
   * The witnesses {@linkplain StandIn stand in} for it, so chat resumes by itself after a power
   * cut. It is off because a saved message is then lost if a replica and two witnesses were all put
   * back from snapshots. Turn it on where that is never done. See journal/standing-in.md.
   */
  WITNESSES
}
