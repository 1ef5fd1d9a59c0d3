package org.chainmail.lab.chaos;

import java.util.EnumSet;
import java.util.List;

/** What a seeded run can do to the system. All of it is within what Chainmail must survive. */
public enum FaultKind {
  KILL,
  KILL_MAJORITY,
  KILL_ALL,
  FREEZE,
  ISOLATE_LEADER,
  UNPLUG,
  ONE_WAY_CUT,
  CUT_ONE_LINK,
  FULL_PARTITION,
  DELAY,
  CLOCK_SKEW,
  OLD_DISK,
  WIPED_DISK,
  FLIPPED_BIT,
  TRUNCATED_FILE,
  FULL_DISK,
  GROW,
  SHRINK,
  REPLACE,
  ADD_SHARD,
  ROLLING_RESTART,
  KILL_WITNESS,
  KILL_AUTHORITY,
  CRASH_DEVICES,
  RESTORE_DEVICE,
  ZONE_LOSS,
  SECOND_RESTART,
  SITE_LOSS,
  HUNG_DISK;

  /** What a run draws from unless told otherwise. Adding to it would change every seed's run. */
  public static final List<FaultKind> USUAL = List.copyOf(EnumSet.range(KILL, RESTORE_DEVICE));
}
