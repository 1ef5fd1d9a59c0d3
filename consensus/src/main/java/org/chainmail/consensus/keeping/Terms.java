package org.chainmail.consensus.keeping;

import com.google.common.math.LongMath;
import java.math.RoundingMode;

/**
 * Lets the keepers bound the terms that a silent replica can have reached. Terms come in blocks,
 * and a replica campaigns for the first of a block only once it has fenced a quorum at the term
 * before. So none is more than a block past what the keepers have promised.
 */
public record Terms(int block) {
  public static final Terms OF_A_SHARD = new Terms(128);

  public boolean beginsABlock(long term) {
    return term % block == 0;
  }

  /**
   * A ballot that is a whole block past every term in use, and that no other voter can choose.
   *
   * @param heard the highest that the keepers have promised, or that a replica has told of
   */
  public long leap(long heard, int voter, int voters) {
    return LongMath.divide(heard + 2L * block, voters, RoundingMode.CEILING) * voters + voter;
  }

  /** Whether the keepers may have stood in for a replica between those two terms. */
  public boolean mayHaveLeapt(long from, long to) {
    return to - from >= block;
  }
}
