package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.store.Tuning;
import org.chainmail.wire.HeadDigests;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.HeldHeads;
import org.chainmail.wire.relay.Sync;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadListTest {
  private final Staff staff = new Staff();
  private final Map<ConversationId, Long> held = new HashMap<>();
  private ChainStore store;

  @BeforeEach
  void giveBobManyConversations(@TempDir Path folder) throws IOException {
    store = new ChainStore(0, folder, new Tuning(64 << 20));
    for (int i = 0; i < 400; i++) {
      held.put(found(), 0L);
    }
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aDeviceThatMissedNothingIsToldNothing() {
    assertThat(sync(2048)).isEmpty();
  }

  @Test
  void whatIsNewIsListedWithLittleElseOnPagesOfAnySize() {
    ConversationId active = held.keySet().iterator().next();
    var state = store.chain(active).state();
    append(state.head(), staff.message("alice", state, "stop dose"));
    ConversationId unknown = found();

    for (int limit : List.of(1, 3, 2048)) {
      assertThat(sync(limit)).containsEntry(active, 1L).containsEntry(unknown, 0L);
    }
    assertThat(sync(2048)).hasSizeLessThan(80);
  }

  @Test
  void aHeadThatTheRelayHasLostIsListed() {
    ConversationId ahead = held.keySet().iterator().next();
    held.put(ahead, 5L);
    assertThat(sync(2048)).containsEntry(ahead, 0L);
  }

  private Map<ConversationId, Long> sync(int limit) {
    HeadDigests digests = new HeadDigests(HeadDigests.rangesFor(held.size()));
    held.forEach(digests::add);
    Sync.Builder request =
        Sync.newBuilder()
            .setLimit(limit)
            .addHeld(HeldHeads.newBuilder().addAllDigests(digests.digests()));
    Map<ConversationId, Long> listed = new HashMap<>();
    ByteString next = ByteString.EMPTY;
    do {
      Heads page =
          HeadList.page(store, new UserId("bob"), 0, request.setFrom(next).build()).getHeads();
      page.getHeadsList()
          .forEach(
              head -> listed.put(Protos.conversation(head.getConversation()), head.getIndex()));
      next = page.getNext();
    } while (!next.isEmpty());
    return listed;
  }

  private ConversationId found() {
    Entry founding = staff.founding(List.of("alice", "bob"));
    append(Head.NONE, founding);
    return founding.header().conversation();
  }

  private void append(Head previous, Entry entry) {
    Operation.Builder append = Operation.newBuilder().setAppend(staff.run(previous, entry));
    Command command = Command.newBuilder().addOperations(append).build();
    Transaction.apply(
        store, store.appliedPosition() + 1, List.of(ParsedCommand.unjudged(command)), _ -> false);
  }
}
