package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogManager;
import java.lang.reflect.Field;
import java.time.Duration;

/**
 * Keeps a follower's log up to date while its machine is far behind, so that it still counts
 * towards a majority. JRaft holds entries in memory until they are applied, and takes no more once
 * that is full. So it is told that the committed ones are, and later reads them from the disk.
 */
final class UnappliedLog {
  /**
   * JRaft queues some 24 commits a second behind the machine, and has room for 4,096. A follower
   * that is further behind is left to fill its memory, and in the end gets a snapshot.
   */
  private static final Duration LONGEST = Duration.ofSeconds(90);

  private final NodeImpl node;
  private final Lag hopeless = new Lag(LONGEST);
  private volatile long committed;
  private volatile long leftOnDisk;

  UnappliedLog(NodeImpl node) {
    this.node = node;
    hopeless.onTick(0, System.nanoTime());
  }

  /** A leader has called this index committed, and this log matches its log that far. */
  void onCommitted(long index) {
    committed = Math.max(committed, index);
  }

  /** JRaft replaces no entry up to this one. */
  long leftOnDisk() {
    return leftOnDisk;
  }

  /** For one thread. */
  void onTick(boolean behind, long applying, long nowNanos) {
    long index = committed;
    hopeless.onTick(index, nowNanos);
    if (behind && index > leftOnDisk && !hopeless.trails(applying)) {
      LogManager log = logOf(node);
      long term = log.getTerm(index);
      if (term != 0) { // Or a snapshot has taken its place.
        leftOnDisk = index;
        log.setAppliedId(new LogId(index, term));
      }
    }
  }

  private static LogManager logOf(NodeImpl node) {
    try {
      Field field = NodeImpl.class.getDeclaredField("logManager");
      field.setAccessible(true);
      return (LogManager) field.get(node);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of JRaft keeps its log elsewhere", e);
    }
  }
}
