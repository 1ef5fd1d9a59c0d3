package org.chainmail.device.spare;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.function.Supplier;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;

/**
 * Sees to the keys of conversations that nobody opens: for a new spare key, after a restore, which
 * may have lost wraps, and once after an upgrade.
 */
record SafekeepingSweep(
    ActiveConversations conversations, Supplier<List<Certificate>> spareKeys, KnownDecrees decrees)
    implements Sweep.Job {
  @Override
  public long version() {
    long version = decrees.noticesVersion();
    for (Certificate spare : spareKeys.get()) {
      version = 31 * version + Longs.fromByteArray(spare.id().bytes());
    }
    return 2 * version + 1;
  }

  @Override
  public void visit(ConversationId id, Runnable then) {
    conversations.get(id).safekeeping.renew();
    then.run();
  }
}
