package org.chainmail.relay.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;
import org.chainmail.relay.Staff;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.directory.ActiveLevel;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Connection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One loop with Alice's connection, on a manual clock. */
class ShortageTest {
  private static final int PROMPT_MICROS = 50;
  private static final int LATE_MICROS = 2000;

  private final Staff staff = new Staff();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Long> written = new ArrayList<>();
  private int writes;
  private long pushed;
  private GatewayLoop loop;
  private Session alice;

  @BeforeEach
  void connect() throws IOException {
    channel.freezeTime();
    var meters = new SimpleMeterRegistry();
    var turnstiles = new Turnstiles(0, _ -> null, channel.eventLoop().ticker(), meters);
    loop =
        new GatewayLoop(
            channel.eventLoop(),
            new SessionTable<>(0, 0),
            turnstiles,
            1 << 20,
            meters,
            Trace.unread());
    Connection.over(channel, this::admit);
    alice.onFrame(Unpooled.EMPTY_BUFFER); // Nothing is written before her first frame.
    channel.pipeline().addLast(new Tap());
  }

  @Test
  void aLoopAtEaseHoldsNothingEvenForABusyConnection() {
    for (int i = 0; i < 200; i++) {
      push("bob", PROMPT_MICROS);
      assertAllWritten();
    }
  }

  @Test
  void aLateLoopWritesABusyConnectionsPushesTogetherAndSoon() {
    becomeShort();
    writes = 0;

    pushMany(100, LATE_MICROS);
    pass(40_000);

    assertThat(writes).isLessThan(20);
    assertAllWritten();
  }

  @Test
  void aSendersReceiptIsNotHeldAndOvertakesNothing() {
    becomeShort();
    for (int i = 0; i < 20; i++) {
      push("bob", LATE_MICROS);
      push("alice", LATE_MICROS);
      assertAllWritten();
    }
  }

  @Test
  void aPushThatWouldWaitAloneIsNotHeld() {
    for (int i = 0; i < 200; i++) {
      pass(200_000);
      push("bob", LATE_MICROS);
      assertAllWritten();
    }
  }

  @Test
  void holdingEndsWithTheShortage() {
    becomeShort();
    pushMany(300, PROMPT_MICROS);

    assertAllWritten();
    assertThat(loop.turnstiles().shortage().isAtEase()).isTrue();
  }

  @Test
  void onePauseIsNoShortage() {
    push("bob", 500_000);

    assertThat(loop.turnstiles().shortage().holdNanos()).isZero();
  }

  private void becomeShort() {
    pushMany(100, LATE_MICROS);
    assertThat(loop.turnstiles().shortage().isAtEase()).isFalse();
  }

  private void assertAllWritten() {
    assertThat(written).isEqualTo(LongStream.rangeClosed(1, pushed).boxed().toList());
  }

  private void pushMany(int count, int waitMicros) {
    for (int i = 0; i < count; i++) {
      push("bob", waitMicros);
    }
  }

  private void push(String sender, int waitMicros) {
    Push push = Push.newBuilder().setFrame(frame(sender, ++pushed).toByteString()).build();
    Mail.Deliveries mail = new Mail.Deliveries();
    mail.add(alice.id(), Mail.Pushed.of(push));
    loop.post(mail, 0);
    pass(waitMicros);
  }

  private void pass(int micros) {
    channel.advanceTimeBy(micros, MICROSECONDS);
    channel.runPendingTasks();
  }

  private RelayFrame frame(String sender, long index) {
    ConversationId id = new ConversationId(0, Hash.ZERO);
    var device = staff.device(sender).certificate();
    Entry entry =
        Entry.unsigned(ChainState.empty(id), device, 1, Kind.MESSAGE, Hash.ZERO, new byte[10]);
    Statement saved = new Statement(id, new Head(index, Hash.ZERO), Hash.ZERO, Hash.ZERO);
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setConversation(Protos.bytes(id))
            .setIndex(index)
            .setPrevious(Protos.bytes(Hash.ZERO))
            .addEntries(Protos.bytes(entry.encode()))
            .setReceipt(Protos.bytes(Receipt.sign(saved, staff.node("n1")).encode()))
            .setHead(index);
    return RelayFrame.newBuilder().setDelivery(delivery).build();
  }

  private Session admit(Connection connection) {
    var device = staff.device("alice").certificate();
    var allowance = new Allowance(loop.nanoTime());
    alice =
        loop.sessions()
            .add(id -> new Session(id, connection, device, loop, allowance, new NoGateway()));
    return alice;
  }

  private final class Tap extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
        throws IOException {
      var bytes = ((BinaryWebSocketFrame) message).content().nioBuffer();
      written.add(RelayFrame.parseFrom(bytes).getDelivery().getIndex());
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      writes++;
    }
  }

  private static final class NoGateway implements Session.Events {
    @Override
    public ActiveLevel activeLevel() {
      return new ActiveLevel();
    }

    @Override
    public void onIntroduced(Session session, Level supported) {}

    @Override
    public void onRequest(Session session, DeviceFrame frame) {}

    @Override
    public void onClose(Session session) {}
  }
}
