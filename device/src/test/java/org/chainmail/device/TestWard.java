package org.chainmail.device;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Welcome;

/**
 * Devices and a {@link ScriptedRelay} in one thread. Frames take no time, and move only when the
 * test says.
 */
final class TestWard {
  static final List<HostAndPort> NODES =
      List.of(HostAndPort.fromString("n1:1"), HostAndPort.fromString("n2:1"));
  private static final long OPENED_AT_MILLIS = 1_800_000_000_000L;
  private static final RelayFrame WELCOME =
      RelayFrame.newBuilder()
          .setWelcome(
              Welcome.newBuilder()
                  .setLevel(Level.NEWEST.number())
                  .setShards(1)
                  .addAuthority("authority:1"))
          .build();

  final TestAuthority authority = new TestAuthority();
  private final List<TestDevice> devices = new ArrayList<>();
  final ScriptedRelay relay = new ScriptedRelay(authority, this::push, this::authorityMillis);

  /** How wrong the authority's clock is. */
  Duration authorityAhead = Duration.ZERO;

  /** Whether devices can ask it the time. */
  boolean authorityAnswers;

  private final long seed;
  private long nowMillis;
  private TestDevice asleep;

  TestWard(long seed) {
    this.seed = seed;
  }

  long nowMillis() {
    return nowMillis;
  }

  long wallMillis() {
    return OPENED_AT_MILLIS + nowMillis;
  }

  long authorityMillis() {
    return wallMillis() + authorityAhead.toMillis();
  }

  /** The relay passes on a head of the revocation list that was signed at some time. */
  void pushHead(long signedAtMillis) {
    byte[] head = authority.head(signedAtMillis).encode();
    push(
        _ -> true,
        RelayFrame.newBuilder()
            .setDirectory(Directory.newBuilder().setRevocationHead(Protos.bytes(head))));
    settle();
  }

  /** The device takes no step meanwhile. Its connection lasts, and keeps what is sent to it. */
  void whileAsleep(TestDevice sleeper, Runnable events) {
    asleep = sleeper;
    events.run();
    asleep = null;
    settle();
  }

  TestDevice enrol(String user) {
    return enrol(user, new MemoryStore());
  }

  TestDevice enrol(String user, DeviceStore store) {
    WrappingKey wrapping = new WrappingKey(authority.secret());
    Signer signer = authority.newSigner(Role.DEVICE, user, wrapping.publicKey());
    relay.enrolled.add(signer.certificate());
    Setup setup =
        new Setup(
            signer,
            wrapping,
            authority.trust(),
            NODES,
            List.of(),
            store,
            Duration.ofDays(1),
            null,
            Level.NEWEST);
    devices.add(new TestDevice(this, setup, 1000 * seed + devices.size()));
    settle();
    return devices.getLast();
  }

  /** Another process on a device's store. */
  TestDevice alsoOpen(TestDevice first) {
    devices.add(new TestDevice(this, first.setup, 1000 * seed + devices.size()));
    return devices.getLast();
  }

  ConversationId found(TestDevice founder, TestDevice... others) {
    return found("Ward 7", founder, others);
  }

  ConversationId found(String title, TestDevice founder, TestDevice... others) {
    NewConversation ward =
        NewConversation.of(title, Stream.of(others).map(TestDevice::user).toList());
    SendId send = founder.call(DeviceCore::newSendId);
    founder.step(() -> founder.core.found(ward, send, SendWatcher.NONE));
    settle();
    return ((Outcome.Saved) founder.outcomes.get(send)).receipt().conversation();
  }

  /** Moves frames, and fires the timers that are due, until nothing more happens. */
  void settle() {
    while (awake().map(this::serve).reduce(false, Boolean::logicalOr)) {}
  }

  void pass(Duration time) {
    long until = nowMillis + time.toMillis();
    for (settle(); nowMillis < until; settle()) {
      nowMillis =
          Math.min(
              until, awake().mapToLong(device -> device.host.wakeAtMillis).min().orElse(until));
    }
  }

  /** As if every device had slept. */
  void skip(Duration time) {
    nowMillis += time.toMillis();
    settle();
  }

  private Stream<TestDevice> awake() {
    return devices.stream().filter(device -> !device.equals(asleep));
  }

  private boolean tellTheTime(TestDevice device) {
    TestHost.Dialled dial =
        device.host.dialled.stream()
            .filter(it -> it.server == ServerRole.AUTHORITY && !it.closed)
            .findFirst()
            .orElse(null);
    if (dial == null || !authorityAnswers) {
      return false;
    }
    device.step(() -> dial.events.onOpen(Hash.ZERO));
    try {
      int request = AuthorityRequest.parseFrom(dial.written.remove()).getRequest();
      AuthorityReply reply =
          AuthorityReply.newBuilder().setRequest(request).setTimeMs(authorityMillis()).build();
      device.step(() -> dial.events.onFrame(reply.toByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  boolean serve(TestDevice device) {
    TestHost.Dialled dial =
        device.host.dialled.stream()
            .filter(
                it -> it.server == ServerRole.RELAY && !it.closed && !it.equals(device.connection))
            .findFirst()
            .orElse(null);
    if (dial != null && device.reachable) {
      device.connection = dial;
      device.inbox.clear();
      device.step(() -> dial.events.onFrame(WELCOME.toByteArray()));
    } else if (dial != null) {
      device.step(() -> dial.events.onClosed("there is no route", false));
    } else if (device.isConnected() && !device.connection.written.isEmpty()) {
      relay.onFrame(device.certificate(), parse(device.connection.written.remove()));
    } else if (!device.inbox.isEmpty()) {
      byte[] frame = device.inbox.remove().toByteArray();
      device.step(() -> device.connection.events.onFrame(frame));
    } else if (device.host.wakeAtMillis <= nowMillis) {
      device.host.wakeAtMillis = Long.MAX_VALUE;
      device.step(() -> {});
    } else {
      return tellTheTime(device);
    }
    return true;
  }

  private void push(Predicate<Certificate> to, RelayFrame.Builder frame) {
    for (TestDevice device : devices) {
      if (device.isConnected() && to.test(device.certificate())) {
        device.onTheWay.apply(frame.build()).ifPresent(device.inbox::add);
      }
    }
  }

  static DeviceFrame parse(byte[] frame) {
    try {
      return DeviceFrame.parseFrom(frame);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
