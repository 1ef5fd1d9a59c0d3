package org.chainmail.relay.store;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;
import org.chainmail.wire.relay.GetMarks;
import org.chainmail.wire.relay.Marks;
import org.chainmail.wire.relay.PutMark;

/** Members' read marks, which only members can interpret. */
public final class StoredMarks {
  private final Records facts;

  StoredMarks(Records facts) {
    this.facts = facts;
  }

  /** Former members' too, so there can be any number. */
  public Marks page(ConversationId conversation, GetMarks request) {
    byte[] prefix = Table.MARK.key(conversation).toBytes();
    long limit =
        request.getLimit() == 0 ? Long.MAX_VALUE : Integer.toUnsignedLong(request.getLimit());
    Marks.Builder page = Marks.newBuilder();
    AtomicLong room = new AtomicLong(Table.REPLY_BYTES);
    facts.scan(
        Table.MARK,
        prefix,
        Bytes.concat(prefix, request.getFrom().toByteArray()),
        (key, mark) -> {
          if (page.getMarksCount() == limit || room.addAndGet(-mark.length) < 0) {
            page.setNext(ByteString.copyFrom(key, prefix.length, key.length - prefix.length));
            return false;
          }
          page.addMarks(Protos.bytes(mark));
          return true;
        });
    return page.build();
  }

  public Optional<ByteString> mark(ConversationId conversation, UserId user) {
    return Optional.ofNullable(facts.get(Table.MARK, key(conversation, user.name())))
        .map(Protos::bytes);
  }

  static void put(String user, PutMark mark, Changes changes) {
    byte[] key = key(Protos.conversation(mark.getConversation()), user);
    changes.put(Table.MARK, key, mark.getMark().toByteArray());
  }

  private static byte[] key(ConversationId conversation, String user) {
    return Table.MARK.key(conversation).name(user).toBytes();
  }
}
