package org.chainmail.relay.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.GroupedLog;
import org.chainmail.wire.relay.Wrap;

/**
 * The values of {@link Table#WRAP}. One is an address in a log that is grouped by device, so that a
 * revocation rewrites only that device's files. Where {@link Relocation} has yet to move it, it is
 * the wrap itself, which never starts with a zero. Change them only within one of the store's
 * writes.
 */
final class WrapRecords {
  private static final int DEVICE = 1;
  private static final int EPOCH = 2;

  private final StoreFiles files;

  WrapRecords(StoreFiles files) {
    this.files = files;
  }

  /** Gives the bytes that the changes do not count. */
  long put(byte[] key, Wrap wrap, Changes changes) {
    if (!files.keepsPayloadsInLogs()) {
      changes.put(Table.WRAP, key, wrap.toByteArray());
      return 0;
    }
    byte[] rest = wrap.toBuilder().clearDevice().clearEpoch().build().toByteArray();
    changes.put(Table.WRAP, key, ChainStore.number(files.wraps().append(groupOf(key), rest)));
    return (long) wrap.getSerializedSize() - Long.BYTES;
  }

  /** Empty if it has been erased since the value was read. */
  Optional<Wrap> read(byte[] key, byte[] value) {
    if (!isAddress(value)) {
      return Optional.of(StoredKeys.parse(Wrap.parser(), Protos.bytes(value)));
    }
    return Optional.of(files.wraps().read(placeOf(key, value)))
        .filter(rest -> rest.hasRemaining() || files.facts().get(Table.WRAP, key) != null)
        .map(
            rest ->
                StoredKeys.parse(Wrap.parser(), ByteString.copyFrom(rest)).toBuilder()
                    .setDevice(Protos.bytes(Table.hashAt(key, DEVICE)))
                    .setEpoch(Protos.bytes(Table.hashAt(key, EPOCH)))
                    .build());
  }

  void delete(byte[] key, byte[] value, Changes changes) {
    changes.delete(Table.WRAP, key);
    if (isAddress(value)) {
      Erased.markWrap(placeOf(key, value), changes);
    }
  }

  /** Moves the wrap that has this key to the log, unless it is there or has gone. */
  void move(byte[] key) {
    byte[] value = files.facts().get(Table.WRAP, key);
    if (value != null && !isAddress(value)) {
      Changes changes = new Changes();
      put(key, StoredKeys.parse(Wrap.parser(), Protos.bytes(value)), changes);
      files.facts().write(changes);
    }
  }

  private static boolean isAddress(byte[] value) {
    return value[0] == 0;
  }

  private static GroupedLog.Place placeOf(byte[] key, byte[] value) {
    return new GroupedLog.Place(ChainStore.number(value), groupOf(key));
  }

  private static short groupOf(byte[] key) {
    return ByteBuffer.wrap(key).getShort(1 + DEVICE * Hash.BYTES);
  }
}
