package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Database;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.Wrap;

/** Wrapped keys, and the wishes of devices that wait for them. */
public final class StoredKeys {

  private final Database database;

  StoredKeys(Database database) {
    this.database = database;
  }

  /** A device's wraps for some epochs, or for all if none is given. */
  public List<Wrap> wraps(ConversationId conversation, Hash device, List<Hash> epochs) {
    Supplier<Encoder> own = () -> Table.WRAP.key(conversation).hash(device);
    List<byte[]> prefixes =
        epochs.isEmpty()
            ? List.of(own.get().toBytes())
            : epochs.stream().map(epoch -> own.get().hash(epoch).toBytes()).toList();
    return parseAll(Wrap.parser(), Table.WRAP.valuesForReply(database, prefixes));
  }

  public List<KeysWanted> wishes(ConversationId conversation) {
    List<byte[]> all = List.of(Table.WISH.key(conversation).toBytes());
    return parseAll(KeysWanted.parser(), Table.WISH.valuesForReply(database, all));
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
