package org.chainmail.device.restoring;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.client.Item;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.View;
import org.chainmail.device.content.Chunks;
import org.chainmail.device.content.KeptChunks;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/** Gives a restored relay the chunks that it lacks, except those of erased messages. */
record LostFiles(
    ActiveConversations conversations,
    Requests requests,
    Steps steps,
    KeptChunks chunks,
    GivenFiles given) {
  private static final int ENTRIES_PER_STEP = 256;

  boolean areKept(ConversationId id) {
    return !chunks.of(id).isEmpty() || !chunks.perhapsErased(id).isEmpty();
  }

  /** {@code then} hears whether the relay has them all. */
  void give(ConversationId id, Consumer<Boolean> then) {
    Map<Hash, KeptChunks.Kept> doubtful = new HashMap<>();
    chunks.perhapsErased(id).forEach(kept -> doubtful.put(kept.digest(), kept));
    List<KeptChunks.Kept> owed = new ArrayList<>(chunks.of(id));
    long newest = conversations.get(id).state.view().shown();
    clearThoseCited(id, newest, doubtful, owed, () -> give(owed.iterator(), then));
  }

  /** Goes back through the messages that stand, since a later one may have the same file. */
  private void clearThoseCited(
      ConversationId id,
      long through,
      Map<Hash, KeptChunks.Kept> doubtful,
      List<KeptChunks.Kept> owed,
      Runnable then) {
    ActiveConversation part = conversations.get(id);
    View view = part.state.view();
    long oldest = Math.max(view.origin().oldest(), part.state.erasedBefore());
    if (doubtful.isEmpty() || through < oldest) {
      then.run();
      return;
    }
    long from = Math.max(oldest, through - ENTRIES_PER_STEP + 1);
    Item.messagesIn(part.timeline().stored(from, through).orElseThrow()).stream()
        .flatMap(message -> message.payload().stream())
        .flatMap(payload -> Content.chunksIn(payload).stream())
        .forEach(digest -> Optional.ofNullable(doubtful.remove(digest)).ifPresent(owed::add));
    steps.task(() -> clearThoseCited(id, from - 1, doubtful, owed, then)).in(0);
  }

  /** One chunk at a time, and only those that the relay says that it lacks. */
  private void give(Iterator<KeptChunks.Kept> left, Consumer<Boolean> then) {
    if (!left.hasNext()) {
      then.accept(true);
      return;
    }
    KeptChunks.Kept kept = left.next();
    ConversationId id = kept.conversation();
    requests.askInBackground(
        id.shard(),
        Chunks.getting(id, kept.digest()),
        reply -> {
          Optional<byte[]> lost = reply.hasChunk() ? Optional.empty() : chunks.data(kept);
          lost.ifPresentOrElse(data -> put(id, data, left, then), () -> give(left, then));
        });
  }

  private void put(
      ConversationId id, byte[] data, Iterator<KeptChunks.Kept> left, Consumer<Boolean> then) {
    Consumer<Boolean> onPut =
        taken -> {
          if (taken) {
            give(left, then);
          } else {
            conversations.get(id).gap.refresh(); // The answer says if the part has been erased.
            then.accept(false);
          }
        };
    given.mark(
        id,
        marked -> {
          if (marked) {
            requests.askInBackground(
                id.shard(),
                Chunks.putting(id, data, /* draft= */ false),
                reply -> onPut.accept(reply.hasDone()));
          } else {
            onPut.accept(false);
          }
        });
  }
}
