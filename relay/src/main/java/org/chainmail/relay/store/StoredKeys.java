package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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

  StoredKeys(Records facts) {
    this.facts = facts;
  }

  /** A device's wraps for some epochs, or for all if none is given. */
  public List<Wrap> wraps(ConversationId conversation, Hash device, List<Hash> epochs) {
    Supplier<Encoder> own = () -> Table.WRAP.key(conversation).hash(device);
    List<byte[]> prefixes =
        epochs.isEmpty()
            ? List.of(own.get().toBytes())
            : epochs.stream().map(epoch -> own.get().hash(epoch).toBytes()).toList();
    return parseAll(Wrap.parser(), Table.WRAP.someValues(facts, prefixes));
  }

  public List<KeysWanted> wishes(ConversationId conversation) {
    List<byte[]> all = List.of(Table.WISH.key(conversation).toBytes());
    return parseAll(KeysWanted.parser(), Table.WISH.someValues(facts, all));
  }

  boolean hasWish(ConversationId conversation) {
    AtomicBoolean found = new AtomicBoolean();
    facts.scan(Table.WISH, Table.WISH.key(conversation).toBytes(), (_, _) -> found.getAndSet(true));
    return found.get();
  }

  /** A stored wrap is never replaced. A conversation that is being founded has none. */
  void put(
      ConversationId conversation,
      Hash granter,
      List<Wrap> wraps,
      boolean founds,
      Changes changes) {
    Set<ByteString> added = new HashSet<>();
    for (Wrap wrap : wraps) {
      Encoder own = Table.WRAP.key(conversation).hash(Protos.hash(wrap.getDevice()));
      byte[] key = own.hash(Protos.hash(wrap.getEpoch())).hash(granter).toBytes();
      if (added.add(Protos.bytes(key)) && (founds || facts.get(Table.WRAP, key) == null)) {
        changes.put(Table.WRAP, key, wrap.toByteArray());
      }
    }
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

  static <T> List<T> parseAll(com.google.protobuf.Parser<T> parser, List<ByteString> all) {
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
