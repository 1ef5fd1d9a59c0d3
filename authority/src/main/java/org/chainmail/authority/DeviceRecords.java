package org.chainmail.authority;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DeviceRecord;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What tells a user's devices apart: a label, and when each was enrolled and last used. Use is the
 * relay's word, changes all the time and decides nothing, so it is kept outside the directory.
 */
final class DeviceRecords {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceRecords.class);
  private static final String FILE_NAME = "last-used";
  private static final int FILE_BYTES = 1 << 30;

  /** A certificate that the directory has listed. There is one for each, so it is kept small. */
  static final class Known {
    final UserId user;
    final boolean isDevice;
    final boolean isSpareKey;
    final String label;
    final long enrolledMillis;
    volatile long lastUsedMillis;
    volatile boolean exposed;

    Known(Certificate certificate, DirectoryChange change) {
      user = certificate.subject();
      isDevice = certificate.role() == Role.DEVICE;
      isSpareKey = certificate.isSpareKey();
      label = change.getLabel();
      enrolledMillis = change.getAtMs();
    }
  }

  private final Path file;
  private final Map<Hash, Known> records = new ConcurrentHashMap<>();
  private final Map<ByteString, ByteString> spareKeys = new ConcurrentHashMap<>();
  private final Multimap<UserId, Hash> spareKeysOf = ArrayListMultimap.create();
  private final AtomicBoolean unsaved = new AtomicBoolean();

  DeviceRecords(Path folder) {
    this.file = folder.resolve(FILE_NAME);
  }

  void apply(DirectoryChange change) {
    for (ByteString encoded : change.getCertificatesList()) {
      Certificate certificate = Certificate.decode(encoded.toByteArray());
      Hash id = certificate.id();
      if (certificate.isSpareKey()) {
        spareKeys.putIfAbsent(Protos.bytes(certificate.claims().encryptionKey()), encoded);
        spareKeysOf.put(certificate.subject(), id);
      }
      records.put(id, new Known(certificate, change));
    }
    change.getRevocationsList().forEach(it -> onRevoked(Revocation.decode(it.toByteArray())));
    change.getRetiredList().forEach(it -> expose(Certificate.decode(it.toByteArray()).id()));
  }

  /** A phrase can be typed into any device, so each one may have held every spare key there was. */
  private void onRevoked(Revocation revocation) {
    Known revoked = records.get(revocation.certificate());
    if (revoked != null && revoked.isDevice && !revoked.isSpareKey) {
      spareKeysOf.removeAll(revocation.subject()).forEach(this::expose);
    }
  }

  private void expose(Hash spare) {
    Optional.ofNullable(records.get(spare)).ifPresent(known -> known.exposed = true);
  }

  /** The spare keys that were retired, or were there when a device of their user was revoked. */
  List<Certificate> exposed() {
    return spareKeys.values().stream()
        .map(it -> Certificate.decode(it.toByteArray()))
        .filter(it -> of(it).getExposed())
        .toList();
  }

  /** Whether the directory has ever listed this certificate, of whatever role. */
  boolean knows(Hash id) {
    return records.containsKey(id);
  }

  DeviceRecord of(Certificate device) {
    DeviceRecord.Builder record = DeviceRecord.newBuilder().setId(Protos.bytes(device.id()));
    Known known = records.get(device.id());
    if (known != null) {
      record
          .setSpareKey(known.isSpareKey)
          .setLabel(known.label)
          .setEnrolledMs(known.enrolledMillis)
          .setLastUsedMs(known.lastUsedMillis)
          .setExposed(known.exposed);
    }
    return record.build();
  }

  /** Revoked ones too. */
  void forEach(BiConsumer<Hash, Known> action) {
    records.forEach(action);
  }

  /** The first that had this encryption key, even if it has been revoked. */
  Optional<Certificate> spareKey(ByteString encryptionKey) {
    return Optional.ofNullable(spareKeys.get(encryptionKey))
        .map(it -> Certificate.decode(it.toByteArray()));
  }

  void onUsed(Hash device, long atMillis) {
    Optional.ofNullable(records.get(device)).ifPresent(known -> known.lastUsedMillis = atMillis);
    unsaved.set(true);
  }

  /** After the directory has been replayed. */
  void load() {
    if (Files.exists(file)) {
      try {
        PrivateFiles.read(
                file, "list of uses", FILE_BYTES, in -> in.list(d -> Map.entry(d.hash(), d.u64())))
            .forEach(use -> onUsed(use.getKey(), use.getValue()));
      } catch (IOException e) {
        LOG.warn("Forgetting when devices were last used: {}", e.getMessage());
      }
    }
  }

  synchronized void save() {
    if (unsaved.getAndSet(false)) {
      List<Map.Entry<Hash, Known>> used =
          records.entrySet().stream().filter(it -> it.getValue().lastUsedMillis > 0).toList();
      Encoder out = new Encoder().version();
      out.list(used, (it, o) -> o.hash(it.getKey()).u64(it.getValue().lastUsedMillis));
      try {
        PrivateFiles.write(file, out.toBytes());
      } catch (IOException e) {
        LOG.warn("Cannot store when devices were last used: {}", e.toString());
      }
    }
  }
}
