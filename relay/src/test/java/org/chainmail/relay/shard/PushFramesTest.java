package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.relay.Staff;
import org.chainmail.relay.store.Saved;
import org.junit.jupiter.api.Test;

class PushFramesTest {
  @Test
  void shortMessagesToAHugeWardStayWithinTheBudget() {
    long budget = 1 << 20;
    PushFrames frames = new PushFrames(new Staff().node("n1"), () -> budget);
    Saved saved = new Saved(new ConversationId(0, Hash.ZERO), 1, 1, List.of(), 100);
    List<Change> changes =
        IntStream.range(0, 200).mapToObj(n -> new Change(n, n, 0, saved, 10_000)).toList();

    changes.forEach(change -> frames.keep(change, ByteString.copyFrom(new byte[100])));

    assertThat(changes.stream().filter(it -> it.frame != null).mapToLong(Change::memoryBytes).sum())
        .isBetween(budget / 2, budget);
  }
}
