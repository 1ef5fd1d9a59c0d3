package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import java.lang.reflect.Field;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.chainmail.consensus.machine.Replica;

/** Stages moments that are too short to hit from outside. */
public final class ReplicaInsides {
  private ReplicaInsides() {}

  /** A read barrier that is past the check that its replica leads, and has no timeout. */
  public static CompletableFuture<Status> continueBarrier(Replica replica)
      throws ReflectiveOperationException {
    CompletableFuture<Status> ended = new CompletableFuture<>();
    RaftNode node = (RaftNode) field(field(replica, "running"), "node");
    node.readIndex(
        new byte[0],
        new ReadIndexClosure(-1) {
          @Override
          public void run(Status status, long index, byte[] unused) {
            ended.complete(status);
          }
        });
    return ended;
  }

  /** Has a follower take its disk for slow, and leave its syncs to that executor. */
  public static void syncOn(Replica replica, Executor slow) throws ReflectiveOperationException {
    ((LogAdapter) field(replica, "logAdapter")).syncOn(slow);
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
