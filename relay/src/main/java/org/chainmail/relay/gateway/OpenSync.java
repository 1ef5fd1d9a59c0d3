package org.chainmail.relay.gateway;

import java.util.function.IntConsumer;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.RelayFrame;

/** A device's sync, while its marks are with the shards. Used on its session's loop alone. */
final class OpenSync {
  private final Session session;
  private final int request;
  private final IntConsumer askInFull;
  private int shardsLeft;

  OpenSync(Session session, int request, int shards, IntConsumer askInFull) {
    this.session = session;
    this.request = request;
    this.askInFull = askInFull;
    shardsLeft = shards;
  }

  /** For any thread. */
  Session session() {
    return session;
  }

  /** Writes that the device lacks nothing there. Gives whether nothing else waited for a flush. */
  boolean onResumed(int shard) {
    shardsLeft--;
    RelayFrame.Builder answer = RelayFrame.newBuilder().setRequest(request);
    return session.write(
        answer.setHeads(Heads.newBuilder().setShard(shard)).build().toByteString());
  }

  void onUnknown(int shard) {
    shardsLeft--;
    askInFull.accept(shard);
  }

  boolean isAnswered() {
    return shardsLeft == 0;
  }
}
