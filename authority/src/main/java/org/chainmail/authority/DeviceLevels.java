package org.chainmail.authority;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.DeviceSupport;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.directory.LevelSupport;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest feature level that each device has said it supports. It is the relay's word and only
 * informs an operator, so it is kept outside the directory. Thread-safe.
 */
final class DeviceLevels {
  private static final Logger LOG = LoggerFactory.getLogger(DeviceLevels.class);
  private static final int FILE_BYTES = 1 << 30;

  private record Straggler(String user, long lastUsedMillis) {}

  private final Ledger ledger;
  private final Path file;
  private final Map<Hash, Level> levels = new ConcurrentHashMap<>();
  private final AtomicBoolean unsaved = new AtomicBoolean();

  DeviceLevels(Ledger ledger, Path folder) {
    this.ledger = ledger;
    file = folder.resolve("device-levels");
    if (Files.exists(file)) {
      try {
        PrivateFiles.read(
                file,
                "list of levels",
                FILE_BYTES,
                in -> in.list(d -> Map.entry(d.hash(), new Level(d.u8()))))
            .forEach(it -> levels.put(it.getKey(), it.getValue()));
      } catch (IOException e) {
        LOG.warn("Forgetting which levels devices support: {}", e.getMessage());
      }
    }
  }

  void note(DeviceSupport said) {
    Hash device = Protos.hash(said.getDevice());
    if (ledger.devices.knows(device)) {
      levels.merge(device, new Level(Math.clamp(said.getLevel(), 1, Byte.MAX_VALUE)), Level::max);
      unsaved.set(true);
    }
  }

  /** Those that are not known to support the newest level. */
  List<Levels.Devices> stragglers() {
    ListMultimap<Integer, Straggler> byLevel = MultimapBuilder.treeKeys().arrayListValues().build();
    // A use can go unrecorded, and before a rise it is safer to count too many.
    boolean mayRise = ledger.directory.level().isBelow(Level.NEWEST);
    ledger.devices.forEach(
        (id, known) -> {
          if (known.isDevice && !known.isSpareKey && (known.lastUsedMillis > 0 || mayRise)) {
            Level level = levels.getOrDefault(id, Level.ONE);
            if (level.isBelow(Level.NEWEST) && !ledger.directory.isRevoked(id)) {
              byLevel.put(level.number(), new Straggler(known.user.name(), known.lastUsedMillis));
            }
          }
        });
    return byLevel.keySet().stream().map(level -> describe(level, byLevel.get(level))).toList();
  }

  private static Levels.Devices describe(int level, List<Straggler> devices) {
    return Levels.Devices.newBuilder()
        .setSupported(level)
        .setCount(devices.size())
        .addAllUsers(
            devices.stream()
                .sorted(
                    Comparator.comparingLong(Straggler::lastUsedMillis)
                        .reversed()
                        .thenComparing(Straggler::user))
                .map(Straggler::user)
                .distinct()
                .limit(LevelSupport.USERS_NAMED)
                .toList())
        .build();
  }

  synchronized void save() {
    if (unsaved.getAndSet(false)) {
      Encoder out = new Encoder().version();
      out.list(
          List.copyOf(levels.entrySet()),
          (it, o) -> o.hash(it.getKey()).u8(it.getValue().number()));
      try {
        PrivateFiles.write(file, out.toBytes());
      } catch (IOException e) {
        LOG.warn("Cannot store which levels devices support: {}", e.toString());
      }
    }
  }
}
