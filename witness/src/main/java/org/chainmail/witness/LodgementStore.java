package org.chainmail.witness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.storage.Database;
import org.chainmail.wire.identity.PrivateFiles;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Lodgements;

/**
 * Keeps each relay node's last word on how far its shards have come, so that nodes which return
 * from old copies of their disks can find that out. Each word is in two files of its own, apart
 * from the heads, so that no one damaged file loses it. Nodes check a word's signature, and so skip
 * a damaged copy. For one thread, and another that syncs.
 */
final class LodgementStore {
  /** Enough for a node that has led every shard of the largest cluster. */
  private static final int MOST_BYTES = 128 * 1024;

  private static final byte[] OLD_PREFIX =
      Arrays.copyOf(new byte[] {'l'}, WitnessTuning.GROUP_BYTES);

  private final Path folder;
  private final Counter stored;
  private final Consumer<RuntimeException> onFailure;
  private final Set<Path> unsynced = ConcurrentHashMap.newKeySet();

  LodgementStore(Path folder, Counter stored, Consumer<RuntimeException> onFailure)
      throws IOException {
    PrivateFiles.createFolder(folder);
    this.folder = folder;
    this.stored = stored;
    this.onFailure = onFailure;
  }

  /** Release 0.3.0 kept them among the heads. */
  void moveFrom(Database database) {
    database.scan(
        WitnessTuning.RECORDS,
        OLD_PREFIX,
        (key, lodgement) -> {
          keep(Arrays.copyOfRange(key, OLD_PREFIX.length, key.length), lodgement);
          return true;
        });
    if (!unsynced.isEmpty()) {
      force();
      database.deleteAll(WitnessTuning.RECORDS, OLD_PREFIX);
      database.sync();
    }
  }

  FrameHandler serve(Connection connection, Certificate node) {
    onDisk(() -> connection.send(all()));
    byte[] name = new Encoder().name(node.subject().name()).toBytes();
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) {
        MalformedException.requireAtMost(
            frame.readableBytes(), MOST_BYTES, "a lodgement's size in bytes");
        onDisk(
            () -> {
              keep(name, ByteBufUtil.getBytes(frame));
              stored.increment();
              connection.send(Lodgements.newBuilder().setAcknowledges(true).build());
            });
      }

      @Override
      public void onClose(Disconnect why) {}
    };
  }

  /** Makes the words so far survive a loss of power, and not only a crash. */
  void sync() {
    onDisk(this::force);
  }

  private void force() {
    try {
      List<Path> files = List.copyOf(unsynced);
      for (Path file : files) {
        unsynced.remove(file);
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
          channel.force(false);
        }
      }
      if (!files.isEmpty()) {
        PrivateFiles.syncFolder(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** In place, since receipts wait for this and a new file would wait for the disk. */
  private void keep(byte[] node, byte[] lodgement) {
    for (String copy : List.of(".a", ".b")) {
      Path file = folder.resolve(Hash.digest(node) + copy);
      try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
        for (ByteBuffer rest = ByteBuffer.wrap(lodgement); rest.hasRemaining(); ) {
          channel.write(rest);
        }
        channel.truncate(lodgement.length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      unsynced.add(file);
    }
  }

  private Lodgements all() {
    Set<ByteString> all = new LinkedHashSet<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        try (var in = Files.newInputStream(file)) {
          all.add(ByteString.copyFrom(in.readNBytes(MOST_BYTES)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Lodgements.newBuilder().setAcknowledges(true).addAllLodgements(all).build();
  }

  private void onDisk(Runnable work) {
    try {
      work.run();
    } catch (UncheckedIOException e) {
      onFailure.accept(e);
    }
  }
}
