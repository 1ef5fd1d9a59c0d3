package org.chainmail.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.DeferredRecords;
import org.chainmail.wire.relay.GetMarks;
import org.chainmail.wire.relay.Marks;
import org.chainmail.wire.relay.PutMark;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredMarksTest {
  private static final ConversationId WARD = new ConversationId(0, new Hash(1, 0, 0, 0));
  private static final ConversationId NEXT_DOOR = new ConversationId(0, new Hash(2, 0, 0, 0));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1000, 5000, -1})
  void pagesGiveEveryMarkOnceThoughTheyFillNoOneReply(int limit, @TempDir Path folder)
      throws IOException {
    try (Database database = new Tuning(16 << 20).databases.open(folder)) {
      Changes changes = new Changes();
      List<ByteString> all = new ArrayList<>();
      for (int i = 0; i < 5000; i++) {
        all.add(ByteString.copyFromUtf8(Strings.padEnd("" + i, Limits.MARK_BYTES, ' ')));
        StoredMarks.put("u" + i, mark(WARD, all.getLast()), changes);
      }
      StoredMarks.put("u1", mark(NEXT_DOOR, ByteString.copyFromUtf8("another's")), changes);
      DeferredRecords facts = new DeferredRecords(database);
      facts.write(changes);

      List<ByteString> found = new ArrayList<>();
      GetMarks.Builder request = GetMarks.newBuilder().setLimit(limit);
      do {
        Marks page = new StoredMarks(facts).page(WARD, request.build());
        assertThat(page.getSerializedSize()).isLessThan(Limits.FRAME_BYTES / 2);
        found.addAll(page.getMarksList());
        request.setFrom(page.getNext());
      } while (!request.getFrom().isEmpty());

      assertThat(found).hasSameSizeAs(all);
      assertThat(new HashSet<>(found).equals(new HashSet<>(all))).isTrue();
    }
  }

  private static PutMark mark(ConversationId conversation, ByteString mark) {
    return PutMark.newBuilder().setConversation(Protos.bytes(conversation)).setMark(mark).build();
  }
}
