package org.chainmail.frames.heads;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.wire.witness.Dating;

/** Makes one dating of a revocation from those of two witnesses. */
public final class MergedDatings {
  /** Witnesses that follow the authority hear of a revocation within this long of each other. */
  private static final long TOGETHER_MILLIS = 2000;

  private MergedDatings() {}

  /**
   * A witness that heard late has later heads, among which a lying relay may have put the revoked
   * device's entries. So its word counts only if the other has none.
   */
  public static Dating of(Dating one, Dating other) {
    if ((one.getHeadsCount() == 0) != (other.getHeadsCount() == 0)) {
      return one.getHeadsCount() > 0 ? one : other;
    }
    boolean bothTimed = one.getBegunMs() != 0 && other.getBegunMs() != 0;
    if (bothTimed && Math.abs(one.getBegunMs() - other.getBegunMs()) > TOGETHER_MILLIS) {
      return one.getBegunMs() < other.getBegunMs() ? one : other;
    }
    return Dating.newBuilder()
        .setDevice(one.getDevice())
        .addAllHeads(union(one.getHeadsList(), other.getHeadsList()))
        .addAllPledged(union(one.getPledgedList(), other.getPledgedList()))
        .setOpen(one.getOpen() || other.getOpen())
        .setMissed(one.getMissed() && other.getMissed())
        .setBegunMs(
            bothTimed
                ? Math.min(one.getBegunMs(), other.getBegunMs())
                : Math.max(one.getBegunMs(), other.getBegunMs()))
        .build();
  }

  private static List<ByteString> union(List<ByteString> some, List<ByteString> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }
}
