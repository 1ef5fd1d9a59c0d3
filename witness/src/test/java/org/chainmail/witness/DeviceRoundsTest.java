package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dispatches;
import org.chainmail.wire.witness.Post;
import org.junit.jupiter.api.Test;

/** The devices' side of a witness whose owner lists nobody. */
class DeviceRoundsTest {
  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final SigningKey authority = SigningKey.generate(Ed25519.portable());
  private final List<EmbeddedChannel> sockets = new ArrayList<>();
  private final ListMultimap<String, EmbeddedChannel> links = ArrayListMultimap.create();
  private Ownership ownership = among("w1");
  private final DeviceRounds rounds =
      new DeviceRounds(
          new WitnessConfig(
              Path.of("unused"),
              new InetSocketAddress(0),
              Optional.empty(),
              List.of(),
              0,
              WitnessConfig.LONGEST_ROUND,
              2000,
              0),
          new DirectoryState(),
          () -> ownership,
          clock.eventLoop(),
          this::dial,
          new Naps(),
          new SimpleMeterRegistry());

  @Test
  void aFewDevicesWaitForTheirListingsButACrowdIsGreetedWithinASecond() {
    clock.freezeTime();
    rounds.start();
    List<EmbeddedChannel> few = connect(0, 10);
    passASecond();
    assertThat(few).allMatch(it -> it.outboundMessages().isEmpty());

    List<EmbeddedChannel> crowd = connect(10, 300);
    passASecond();

    assertThat(crowd).noneMatch(it -> it.outboundMessages().isEmpty());
  }

  @Test
  void everyDeviceHearsOnceARoundThoughTheLoopComesRoundOnlyOnceASecond() {
    clock.freezeTime();
    rounds.start();
    List<EmbeddedChannel> crowd = connect(0, 300);
    passASecond();
    crowd.forEach(EmbeddedChannel::releaseOutbound);

    for (int second = 0; second < WitnessConfig.LONGEST_ROUND.toSeconds(); second++) {
      clock.advanceTimeBy(1, TimeUnit.SECONDS);
      rounds.tick();
      sockets.forEach(EmbeddedChannel::runPendingTasks);
    }

    assertThat(crowd).noneMatch(it -> it.outboundMessages().isEmpty());
  }

  @Test
  void inACrowdADeviceWithARemovalIsGreetedAtOnce() {
    clock.freezeTime();
    rounds.start();
    List<EmbeddedChannel> crowd = connect(0, 300);
    byte[] post = Post.newBuilder().setInquiryFollows(true).build().toByteArray();

    crowd.getLast().writeInbound(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(post)));
    clock.runPendingTasks();
    sockets.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(crowd).filteredOn(it -> !it.outboundMessages().isEmpty()).hasSize(1);
  }

  @Test
  void oneThatIsStoppedSendsItsCrowdAwayAtAThousandASecond() {
    ownership = among("w1", "w2");
    clock.freezeTime();
    var _ = connect(0, 2000);

    CompletableFuture<Void> gone = rounds.dismiss();
    passASecond();
    assertThat(rounds.devices()).isEqualTo(1000);
    assertThat(gone).isNotDone();

    passASecond();
    assertThat(gone).isDone();
  }

  @Test
  void theOnlyOneHasNowhereToSendThem() {
    var _ = connect(0, 300);

    CompletableFuture<Void> gone = rounds.dismiss();
    clock.runPendingTasks();

    assertThat(gone).isDone();
  }

  @Test
  void anOwnerThatWasCutOffServesAgainOnlyOnceItHasCaughtUp() {
    ownership = among("w1", "w2");
    Dispatch.Builder ready = Dispatch.newBuilder().setReady(ownership.owned().encode());
    clock.freezeTime();
    rounds.start();
    passSeconds(2, Map.of("w1", ready, "w2", ready));
    passSeconds(5, Map.of("w1", ready));
    assertThat(serverOfShardOne()).isEqualTo("w1");

    passSeconds(60, Map.of("w1", ready, "w2", ready.clone().setCatchingUp(true)));
    passSeconds(10, Map.of("w1", ready, "w2", ready));
    assertThat(serverOfShardOne()).isEqualTo("w1");

    passSeconds(7, Map.of("w1", ready, "w2", ready));
    assertThat(serverOfShardOne()).isEqualTo("w2");
  }

  private String serverOfShardOne() {
    return rounds.routes().linkFor(new ConversationId(1, Hash.ZERO)).route().server().name();
  }

  /** In each, the witnesses that are up say that on all their links. */
  private void passSeconds(int count, Map<String, Dispatch.Builder> answers) {
    for (int second = 0; second < count; second++) {
      passASecond();
      answers.forEach(
          (witness, answer) -> {
            byte[] frame = Dispatches.newBuilder().addDispatches(answer).build().toByteArray();
            links.get(witness).stream()
                .filter(EmbeddedChannel::isOpen)
                .forEach(
                    it -> it.writeInbound(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(frame))));
          });
    }
  }

  private CompletableFuture<Connection> dial(
      HostAndPort address, Function<Connection, FrameHandler> open) {
    EmbeddedChannel link = new EmbeddedChannel();
    link.freezeTime();
    links.put(address.getHost(), link);
    return CompletableFuture.completedFuture(Connection.over(link, open::apply));
  }

  private static Ownership among(String... names) {
    return new Ownership(
        Stream.of(names)
            .map(it -> new ListedWitness(it, HostAndPort.fromParts(it, 1), ""))
            .toList(),
        "w1");
  }

  private List<EmbeddedChannel> connect(int from, int until) {
    return IntStream.range(from, until).mapToObj(this::connect).toList();
  }

  private EmbeddedChannel connect(int user) {
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE, new UserId("user" + user), "phone", new byte[32], new byte[32]);
    EmbeddedChannel socket = new EmbeddedChannel();
    Connection.over(
        socket, connection -> rounds.admit(connection, Certificate.issue(claims, authority)));
    byte[] first = Post.newBuilder().setSupportedLevel(Level.NEWEST.number()).build().toByteArray();
    socket.writeInbound(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(first)));
    sockets.add(socket);
    return socket;
  }

  private void passASecond() {
    for (int i = 0; i < 20; i++) {
      clock.advanceTimeBy(50, TimeUnit.MILLISECONDS);
      clock.runPendingTasks();
      sockets.forEach(EmbeddedChannel::runPendingTasks);
      links.values().forEach(link -> link.advanceTimeBy(50, TimeUnit.MILLISECONDS));
      links.values().forEach(EmbeddedChannel::runPendingTasks);
    }
  }
}
