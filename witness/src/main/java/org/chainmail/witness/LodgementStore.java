package org.chainmail.witness;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.function.Consumer;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Lodgements;

/**
 * Keeps each relay node's last word on how far its shards have come, so that nodes which return
 * from old copies of their disks can find that out. For the owner's thread.
 */
record LodgementStore(Database database, Counter stored, Consumer<RuntimeException> onFailure) {
  /** Enough for a node that has led every shard of the largest cluster. */
  private static final int MOST_BYTES = 128 * 1024;

  private static final byte[] PREFIX = Arrays.copyOf(new byte[] {'l'}, WitnessTuning.GROUP_BYTES);

  FrameHandler serve(Connection connection, Certificate node) {
    onDisk(() -> connection.send(all()));
    byte[] key = new Encoder().raw(PREFIX).name(node.subject().name()).toBytes();
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) {
        MalformedException.requireAtMost(
            frame.readableBytes(), MOST_BYTES, "a lodgement's size in bytes");
        onDisk(
            () -> {
              database.write(Changes.of(WitnessTuning.RECORDS, key, ByteBufUtil.getBytes(frame)));
              stored.increment();
            });
      }

      @Override
      public void onClose(Disconnect why) {}
    };
  }

  private Lodgements all() {
    Lodgements.Builder all = Lodgements.newBuilder();
    database.scan(
        WitnessTuning.RECORDS,
        PREFIX,
        (_, lodgement) -> {
          all.addLodgements(Protos.bytes(lodgement));
          return true;
        });
    return all.build();
  }

  private void onDisk(Runnable work) {
    try {
      work.run();
    } catch (StorageException e) {
      onFailure.accept(e);
    }
  }
}
