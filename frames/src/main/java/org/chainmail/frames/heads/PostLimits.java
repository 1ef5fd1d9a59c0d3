package org.chainmail.frames.heads;

import java.time.Duration;
import org.chainmail.protocol.Limits;

/** The bounds on one post, which devices keep and witnesses enforce. */
public final class PostLimits {
  public static final int BYTES = 6 * 1024 * 1024;

  /** Room for the largest membership entry, after others of half that size and all proofs. */
  public static final int REPORT_BYTES = 2 * Limits.BODY_BYTES;

  /** Reports, pieces of evidence and asks, each. */
  public static final int ITEMS = 256;

  /** The heads that a witness holds for a conversation, and so the proofs in one report. */
  public static final int HEADS = 128;

  /** Roster entries in one report. */
  public static final int ROSTER_ENTRIES = 64;

  /** Removals in one dossier. */
  public static final int REMOVALS = 128;

  /** A device leaves this long between posts. */
  public static final Duration SPACING = Duration.ofMillis(100);

  /** In the question about one conversation. */
  public static final int REVOKED_DEVICES = 16;

  /** In one pledge. */
  public static final int PLEDGED_HEADS = 4;

  /** In one report. */
  public static final int RULINGS = 5;

  /** What allowed one order to erase. */
  public static final int GROUNDS_BYTES = 64 * 1024;

  /** Of one conversation, and as many again by hand. An honest relay takes one for each restore. */
  public static final int SUCCESSORS = 8;

  private PostLimits() {}
}
