package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.frames.LodgementFrame;
import org.chainmail.frames.LodgementFrame.Care;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.monitor.SyncTimes;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It is here, and not beside the witness, because it is a known issue. */
class YoungSnapshotTest {
  private static final ByteString SAVED = ByteString.copyFromUtf8("what the lost future saved");

  @Test
  @KnownIssue(failsAt = "what the resumed node is told")
  void aLinkThatWasSilentForASecondIsToldWhatAnotherNodeLodgedMeanwhile(@TempDir Path folder)
      throws IOException {
    AtomicLong nanos = new AtomicLong();
    LodgementStore store =
        new LodgementStore(
            folder.resolve("positions"),
            new LodgedChanges(folder.resolve("changes")),
            Runnable::run,
            new JointWords.Overlap(() -> false, new SyncTimes(), Runnable::run),
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            },
            new SimpleMeterRegistry().counter("stored"),
            failure -> {
              throw failure;
            });
    EmbeddedChannel resumed = new EmbeddedChannel();
    FrameHandler old = connect(store, resumed, "n1");
    lodge(connect(store, new EmbeddedChannel(), "n2"), SAVED);

    nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    old.onPing();
    lodge(old, ByteString.copyFromUtf8("another entry at that index"));

    ByteArrayOutputStream told = new ByteArrayOutputStream();
    for (ByteBuf sent; (sent = resumed.readOutbound()) != null; sent.release()) {
      told.writeBytes(ByteBufUtil.getBytes(sent));
    }
    store.close();
    assertThat(told.toByteArray())
        .isNotEmpty()
        .as("what the resumed node is told")
        .containsSequence(SAVED.toByteArray());
  }

  private static void lodge(FrameHandler link, ByteString word) throws IOException {
    link.onFrame(Unpooled.wrappedBuffer(new LodgementFrame(Care.SYNC, word).encode()));
  }

  private static FrameHandler connect(LodgementStore store, EmbeddedChannel link, String name) {
    Certificate node = Issuer.generate().newIdentity(Role.RELAY, name).certificate();
    List<FrameHandler> handlers = new ArrayList<>();
    Connection.over(
        link,
        connection -> {
          handlers.add(store.serve(connection, node));
          return handlers.getFirst();
        });
    return handlers.getFirst();
  }
}
