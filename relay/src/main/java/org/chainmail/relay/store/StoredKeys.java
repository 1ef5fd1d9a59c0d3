package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.Wrap;

/** Wrapped keys, and the wishes of devices that wait for them. */
public final class StoredKeys {

  private final Records facts;
  private final WrapRecords records;

  StoredKeys(StoreFiles files) {
    facts = files.facts();
    records = new WrapRecords(files);
  }

  /** A device's wraps for some epochs, or for all if none is given. */
  public List<Wrap> wraps(ConversationId conversation, Hash device, List<Hash> epochs) {
    Supplier<Encoder> own = () -> Table.WRAP.key(conversation).hash(device);
    List<byte[]> prefixes =
        epochs.isEmpty()
            ? List.of(own.get().toBytes())
            : epochs.stream().map(epoch -> own.get().hash(epoch).toBytes()).toList();
    return Table.WRAP.someValues(facts, prefixes, records::read);
  }

  public List<KeysWanted> wishes(ConversationId conversation) {
    List<byte[]> all = List.of(Table.WISH.key(conversation).toBytes());
    return Table.WISH.someValues(
        facts, all, (_, value) -> Optional.of(parse(KeysWanted.parser(), Protos.bytes(value))));
  }

  boolean hasWish(ConversationId conversation) {
    AtomicBoolean found = new AtomicBoolean();
    facts.scan(Table.WISH, Table.WISH.key(conversation).toBytes(), (_, _) -> found.getAndSet(true));
    return found.get();
  }

  /**
   * A stored wrap is never replaced. A conversation that is being founded has none. Gives the bytes
   * that the changes do not count.
   */
  long put(
      ConversationId conversation,
      Hash granter,
      List<Wrap> wraps,
      boolean founds,
      Changes changes) {
    Set<ByteString> added = new HashSet<>();
    long bytes = 0;
    for (Wrap wrap : wraps) {
      Encoder own = Table.WRAP.key(conversation).hash(Protos.hash(wrap.getDevice()));
      byte[] key = own.hash(Protos.hash(wrap.getEpoch())).hash(granter).toBytes();
      if (added.add(Protos.bytes(key)) && (founds || facts.get(Table.WRAP, key) == null)) {
        bytes += records.put(key, wrap, changes);
      }
    }
    return bytes;
  }

  static void putWish(ConversationId conversation, Hash device, KeysWanted wish, Changes changes) {
    changes.put(Table.WISH, wishKey(conversation, device), wish.toByteArray());
  }

  /** Deletes only what is there, since every deletion slows later scans until it is compacted. */
  void endWish(ConversationId conversation, Hash device, Changes changes) {
    byte[] key = wishKey(conversation, device);
    if (facts.get(Table.WISH, key) != null) {
      changes.delete(Table.WISH, key);
    }
  }

  private static byte[] wishKey(ConversationId conversation, Hash device) {
    return Table.WISH.key(conversation).hash(device).toBytes();
  }

  static <T> T parse(Parser<T> parser, ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new StorageException(StorageException.Cause.DAMAGE, "a stored record: " + e);
    }
  }
}
