package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Database;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.Wrap;

/** What is stored beside the chains: wrapped keys, wishes for keys, chunks and read marks. */
public final class Annex {
  /** Keeps a reply within a frame, whatever members have stored. */
  private static final int REPLY_BYTES = Limits.FRAME_BYTES / 4;

  private final Database database;

  Annex(Database database) {
    this.database = database;
  }

  /** A device's wraps for some epochs, or for all if none is given. */
  public List<Wrap> wraps(ConversationId conversation, Hash device, List<Hash> epochs) {
    Supplier<Encoder> own = () -> Table.WRAP.key(conversation).hash(device);
    List<byte[]> prefixes =
        epochs.isEmpty()
            ? List.of(own.get().toBytes())
            : epochs.stream().map(epoch -> own.get().hash(epoch).toBytes()).toList();
    return parseAll(Wrap.parser(), values(Table.WRAP, prefixes));
  }

  public List<KeysWanted> wishes(ConversationId conversation) {
    return parseAll(KeysWanted.parser(), values(Table.WISH, conversation));
  }

  public List<ByteString> marks(ConversationId conversation) {
    return values(Table.MARK, conversation);
  }

  public Optional<ByteString> mark(ConversationId conversation, UserId user) {
    byte[] key = Table.MARK.key(conversation).name(user.name()).toBytes();
    return Optional.ofNullable(database.get(Table.MARK, key)).map(Protos::bytes);
  }

  public Optional<ByteString> chunk(ConversationId conversation, Hash digest) {
    return Optional.ofNullable(database.get(Table.CHUNK, chunkKey(conversation, digest)))
        .map(Protos::bytes);
  }

  static byte[] chunkKey(ConversationId conversation, Hash digest) {
    return Table.CHUNK.key(conversation).hash(digest).toBytes();
  }

  /** The devices that wait for keys. */
  Set<Hash> wishers(ConversationId conversation) {
    byte[] prefix = Table.WISH.key(conversation).toBytes();
    Set<Hash> devices = new HashSet<>();
    database.scan(
        Table.WISH,
        prefix,
        (key, _) -> devices.add(Hash.of(Arrays.copyOfRange(key, prefix.length, key.length))));
    return devices;
  }

  private List<ByteString> values(Table table, ConversationId conversation) {
    return values(table, List.of(table.key(conversation).toBytes()));
  }

  private List<ByteString> values(Table table, List<byte[]> prefixes) {
    List<ByteString> values = new ArrayList<>();
    AtomicLong room = new AtomicLong(REPLY_BYTES);
    for (byte[] prefix : prefixes) {
      database.scan(
          table,
          prefix,
          (_, value) -> room.addAndGet(-value.length) >= 0 && values.add(Protos.bytes(value)));
    }
    return values;
  }

  private static <T> List<T> parseAll(com.google.protobuf.Parser<T> parser, List<ByteString> all) {
    List<T> parsed = new ArrayList<>();
    for (ByteString value : all) {
      try {
        parsed.add(parser.parseFrom(value));
      } catch (InvalidProtocolBufferException e) {
        throw new StorageException(StorageException.Cause.DAMAGE, "a stored record: " + e);
      }
    }
    return parsed;
  }
}
