package org.chainmail.lab.bench.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.chainmail.client.Message;
import org.chainmail.frames.Protos;
import org.chainmail.lab.bench.control.TracedAttempt;
import org.chainmail.lab.bench.control.TracedDelivery;
import org.chainmail.lab.bench.control.TracedSend;
import org.chainmail.lab.link.EmulatedLink;
import org.chainmail.protocol.ConversationId;
import org.chainmail.relay.trace.TraceKeys;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/** Times the sampled entries that one device sends and receives. Confined to its loop. */
final class DeviceTrace {
  /** For a feed, which is never without unsettled sends. */
  private static final int MOST_REMEMBERED = 4096;

  /** A larger run traces only some of each sampled entry's recipients, to bound its memory. */
  private static final int DEVICES_FOR_ALL = 40_000;

  /** An entry's encoding begins with its version, and then its seq. */
  private static final int SEQ_AT = 1;

  /** With a seq for an entry that is being sent, and with an index for one that has come. */
  private record Numbered(ConversationId conversation, long number) {}

  private record FirstAttempt(long leftMicros, long heldUpMicros) {}

  /** One send, from its call until it has settled. */
  final class Sending {
    private long begunMicros;

    Sending() {
      unsettled++;
    }

    /** Run it on the loop, just ahead of the device's work on the send. */
    void onTurn() {
      begunMicros = stage.clock.nowMicros();
    }

    void onSettled(int number, int signatures) {
      if (hasSampledAttempt) {
        stage.traces.add(
            TracedSend.newBuilder()
                .setNumber(number)
                .setBegun(begunMicros)
                .setSignatures(signatures)
                .build());
      }
      if (--unsettled == 0) {
        firstAttempts = null;
        hasSampledAttempt = false;
      }
    }
  }

  private final int device;
  private final int thinning;
  private final WorkerContext stage;
  private final EmulatedLink link;
  private final LoopWatch watch;
  private @Nullable LinkedHashMap<Numbered, FirstAttempt> firstAttempts;
  private @Nullable Map<Numbered, TracedDelivery.Builder> unshown;
  private int unsettled;

  /** The latest unbroken time in which frames were due and waited for the device's thread. */
  private long waitFromMicros;

  private long waitUntilMicros;

  /**
   * Over all its runs, the waits that came last before each. Other waits may have held nothing up.
   */
  private long heldUpMicros;

  private boolean hasSampledAttempt;

  DeviceTrace(int device, WorkerContext stage, EmulatedLink link, LoopWatch watch) {
    this.device = device;
    thinning = Math.ceilDiv(stage.run.population().devices(), DEVICES_FOR_ALL);
    this.stage = stage;
    this.link = link;
    this.watch = watch;
  }

  /** Gives the promise with which to write a frame to the relay. */
  ChannelPromise onLeaving(byte[] frame, ChannelPromise promise) {
    if (unsettled == 0 || FrameCounts.kindOf(frame) != DeviceFrame.APPEND_FIELD_NUMBER) {
      return promise;
    }
    Append run;
    try {
      run = DeviceFrame.parseFrom(frame).getAppend();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the library wrote a frame that does not parse", e);
    }
    long now = stage.clock.nowMicros();
    heldUpMicros += Math.max(0, waitUntilMicros - waitFromMicros);
    waitFromMicros = waitUntilMicros;
    ChannelPromise written = promise;
    for (ByteString entry : run.getEntriesList()) {
      ByteBuffer bytes = entry.asReadOnlyByteBuffer().slice();
      FirstAttempt first =
          firstLeft(
              new Numbered(Protos.conversation(run.getConversation()), bytes.getLong(SEQ_AT)), now);
      long key = TraceKeys.of(entry);
      if (TraceKeys.isSampled(key)) {
        hasSampledAttempt = true;
        var attempt =
            TracedAttempt.newBuilder()
                .setKey(key)
                .setFirstLeft(first.leftMicros)
                .setHeldUp(heldUpMicros - first.heldUpMicros)
                .setLeft(now);
        link.onNextUp(dueNanos -> attempt.setDue(stage.clock.microsAt(dueNanos)));
        written = written.unvoid();
        written.addListener(
            _ -> stage.traces.add(attempt.setSent(stage.clock.nowMicros()).build()));
      }
    }
    return written;
  }

  private FirstAttempt firstLeft(Numbered entry, long nowMicros) {
    if (firstAttempts == null) {
      firstAttempts = new LinkedHashMap<>(2);
    } else if (firstAttempts.size() == MOST_REMEMBERED) {
      firstAttempts.pollFirstEntry();
    }
    return firstAttempts.computeIfAbsent(entry, _ -> new FirstAttempt(nowMicros, heldUpMicros));
  }

  /** The device is given a frame of the relay's, which its link let out at that time. */
  void onFrame(long dueNanos) {
    if (unsettled > 0) {
      long due = stage.clock.microsAt(dueNanos);
      waitFromMicros = due > waitUntilMicros ? due : waitFromMicros;
      waitUntilMicros = stage.clock.nowMicros();
    }
  }

  /** Call it as the frame is read. The result is to be run as the device is given it. */
  Runnable onRead(byte[] sampledFrame) {
    long readNanos = link.lastReadNanos();
    TracedDelivery times =
        TracedDelivery.newBuilder()
            .setBusySince(stage.clock.microsAt(watch.busySince(readNanos)))
            .setRead(stage.clock.microsAt(readNanos))
            .setDue(stage.clock.microsAt(link.lastDueDownNanos()))
            .build();
    return () -> onHanded(sampledFrame, times.toBuilder().setHanded(stage.clock.nowMicros()));
  }

  private void onHanded(byte[] frame, TracedDelivery.Builder times) {
    Delivery delivery;
    try {
      delivery = RelayFrame.parseFrom(Protos.inPlace(frame)).getDelivery();
    } catch (IOException _) {
      return; // The device will say what is wrong with it.
    }
    ConversationId conversation = Protos.conversation(delivery.getConversation());
    for (int i = 0; i < delivery.getEntriesCount(); i++) {
      long key = TraceKeys.of(delivery.getEntries(i));
      if (TraceKeys.isSampled(key) && (key / TraceKeys.SAMPLE + device) % thinning == 0) {
        unshown = unshown == null ? new HashMap<>(2) : unshown;
        unshown.putIfAbsent(
            new Numbered(conversation, delivery.getIndex() + i), times.clone().setKey(key));
      }
    }
  }

  void onShown(Message message, int send) {
    if (unshown != null) {
      var times = unshown.remove(new Numbered(message.conversation(), message.index()));
      unshown = unshown.isEmpty() ? null : unshown;
      if (times != null) {
        stage.traces.add(device, times.setSend(send).build());
      }
    }
  }
}
