package org.chainmail.device.content;

import static org.assertj.core.api.Assertions.assertThat;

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
      chunks.onSent(id, Hash.digest(data), data);
      chunks.onFetched(id, Hash.digest(data), data);

      assertThat(chunks.of(id)).hasSize(1);
      assertThat(chunks.data(chunks.of(id).getFirst())).contains(data);
    }
  }
}
