package org.chainmail.device.content;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.List;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

class KeptChunksTest {
  @Test
  void aChunkIsKeptOnceForEachConversationThatHoldsIt() {
    KeptChunks chunks = new KeptChunks(new MemoryStore());
    byte[] data = {1, 2, 3};
    for (int shard : List.of(0, 1)) {
      ConversationId id = new ConversationId(shard, Hash.ZERO);
      chunks.onSent(id, Hash.digest(data), data, 0);
      chunks.onFetched(id, Hash.digest(data), data);

      assertThat(chunks.of(id)).hasSize(1);
      assertThat(chunks.data(chunks.of(id).getFirst())).contains(data);
    }
  }

  @Test
  void whatWasSentStaysForFiveWeeksHoweverMuchFollowsIt() {
    KeptChunks chunks = new KeptChunks(new OnDisk());
    ConversationId id = new ConversationId(0, Hash.ZERO);

    send(chunks, id, 0, 1000, Duration.ZERO);
    send(chunks, id, 1000, 2000, Duration.ofDays(34));
    assertThat(chunks.of(id)).hasSize(2000).allMatch(kept -> chunks.data(kept).isPresent());

    send(chunks, id, 2000, 2400, Duration.ofDays(100));
    assertThat(chunks.of(id)).hasSizeBetween(400, 400 + 2 * 256);
    assertThat(chunks.data(Hash.digest(Ints.toByteArray(0)))).isEmpty();
    assertThat(chunks.data(Hash.digest(Ints.toByteArray(2000)))).isPresent();
  }

  private static void send(KeptChunks chunks, ConversationId id, int from, int to, Duration at) {
    for (int i = from; i < to; i++) {
      byte[] data = Ints.toByteArray(i);
      chunks.onSent(id, Hash.digest(data), data, at.toMillis());
    }
  }

  private static final class OnDisk extends MemoryStore {
    @Override
    public boolean isDurable() {
      return true;
    }
  }
}
