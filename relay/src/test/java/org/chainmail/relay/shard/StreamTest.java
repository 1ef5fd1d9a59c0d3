package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.relay.shard.Happenstance.USERS;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.frames.HeadDigests;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.relay.Staff;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Resumed;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.store.Tuning;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two real replicas apply one log and take turns to lead, for gateways that the test plays. */
class StreamTest implements Replica {
  private static final List<String> GATEWAYS = List.of("g0", "g1", "g2");
  private static final int PLENTY = 64 << 20;

  private final Staff staff = new Staff();
  private final List<Shard> replicas = new ArrayList<>();
  private final Set<String> fullLinks = new HashSet<>();
  private final Map<String, Long> positions = new HashMap<>();
  private final Set<String> toldToSync = new HashSet<>();
  private final List<Map<ConversationId, Long>> pushedTo = new ArrayList<>();
  private final List<Resumed> answers = new ArrayList<>();
  @TempDir private Path folder;
  private SimulatedScheduler scheduler;
  private SplittableRandom random;
  private ChainStore empty;
  private Happenstance log;
  private Shard leader;
  private long position;
  private long heldBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aGatewayGetsEveryEntryInOrderThroughHandoversAndFullLinks(int seed) throws IOException {
    start(seed, PLENTY);
    GATEWAYS.forEach(this::follow);
    toldToSync.clear();

    disturb(400);

    assertThat(toldToSync).isEmpty();
    for (int user = 0; user < USERS.size(); user++) {
      assertThat(pushedTo.get(user)).isEqualTo(log.headsOf(USERS.get(user)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void oneThatFallsOutOfMemoryIsToldSoAndHoldsUpNoOther(int seed) throws IOException {
    start(seed, 20_000);
    GATEWAYS.forEach(this::follow);
    toldToSync.clear();
    fullLinks.add("g0");

    for (int i = 0; i < 200; i++) {
      apply(false);
      scheduler.runFor(Duration.ofMillis(20));
    }

    assertThat(toldToSync).containsExactly("g0");
    assertThat(pushedTo.get(1)).isEqualTo(log.headsOf(USERS.get(1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aReplicaThatNeverLedGivesEachDeviceJustWhatItMissed(int seed) throws IOException {
    start(seed, PLENTY);
    List<Map<ConversationId, Long>> past = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      apply(false);
      past.add(log.headsOf("nurse1"));
      if (i == 20) {
        replicas.forEach(Shard::learnDigests);
      }
    }

    handOver();

    for (Map<ConversationId, Long> held : past) {
      assertThat(resume("nurse1", held)).isEqualTo(log.headsOf("nurse1"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void everyMarkThatIsAcceptedAgreesWithAFullSync(int seed) throws IOException {
    start(seed, seed % 2 == 0 ? PLENTY : 20_000);
    List<Map<String, Map<ConversationId, Long>>> past = new ArrayList<>();
    int movedOn = 0;
    for (int i = 0; i < 300; i++) {
      apply(true);
      past.add(new HashMap<>());
      USERS.forEach(user -> past.getLast().put(user, log.headsOf(user)));
      replicas.get(random.nextInt(2)).learnDigests();
      if (random.nextInt(10) == 0) {
        handOver();
      }
      for (String user : USERS) {
        var held = past.get(Math.max(0, i - random.nextInt(1 << random.nextInt(6)))).get(user);
        held = random.nextInt(3) == 0 ? afterALie(held) : held;
        Map<ConversationId, Long> after = resume(user, held);
        if (after != null) {
          assertThat(after).isEqualTo(log.headsOf(user));
          assertThat(log.isAskedForKeys(user)).isFalse();
          movedOn += after.equals(held) ? 0 : 1;
        }
      }
    }
    assertThat(movedOn).isGreaterThan(20);
  }

  @Test
  void aShortWaitForTheWitnessesLeavesNoGatewayBehind() throws IOException {
    start(1, PLENTY);
    GATEWAYS.forEach(this::follow);
    heldBytes = 6 << 20;

    apply(false);
    scheduler.runFor(Duration.ofMillis(20));

    assertThat(pushedTo.getFirst()).isNotEmpty().isEqualTo(log.headsOf(USERS.getFirst()));
  }

  @Test
  void aGatewayComesLevelThoughACommandIsAppliedDuringEveryStretch() throws IOException {
    start(1, PLENTY);
    ShardServices services = OverloadTest.servicesOf(cluster(), scheduler, staff);
    Whereabouts whereabouts = new Whereabouts();
    var arrived = Presence.Connection.newBuilder().setUser(USERS.getFirst());
    whereabouts.update("g0", Presence.newBuilder().addArrived(arrived).build());
    Path own = Files.createDirectory(folder.resolve("busy"));
    try (ChainStore store = new ChainStore(0, own, new Tuning(64 << 20))) {
      var busy =
          new Object() {
            final Publisher feed =
                new Publisher(
                    0,
                    services,
                    new Outlet(services.cluster(), StreamTest.this),
                    whereabouts,
                    new Recent(services, whereabouts, () -> PLENTY),
                    scheduler.newWorker("catch-up"),
                    this::serve);
            int stretches;

            void serve(Consumer<ChainStore> stretch) {
              if (!Thread.holdsLock(feed) && ++stretches < 100) {
                IntStream.range(0, 5).forEach(_ -> apply());
              }
              stretch.accept(store);
            }

            void apply() {
              try {
                var command = ParsedCommand.parse(ByteBuffer.wrap(log.nextCommand(false)));
                var outcome = Transaction.apply(store, ++position, List.of(command), _ -> false);
                feed.publish(position, outcome, store);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }
          };
      IntStream.range(0, 10).forEach(_ -> busy.apply());

      busy.feed.follow("g0", Follow.newBuilder().setAfter(0).build());
      scheduler.runFor(Duration.ofSeconds(1));

      assertThat(busy.stretches).isOne();
      assertThat(pushedTo.getFirst()).isNotEmpty().isEqualTo(log.headsOf(USERS.getFirst()));
    }
  }

  /** A push was withheld, or the device holds one that the shard has lost. */
  private Map<ConversationId, Long> afterALie(Map<ConversationId, Long> held) {
    Map<ConversationId, Long> changed = new HashMap<>(held);
    held.keySet().stream()
        .skip(random.nextInt(held.size() + 1))
        .findFirst()
        .ifPresent(id -> changed.merge(id, random.nextBoolean() ? 1L : -1L, Long::sum));
    changed.values().removeIf(index -> index < 0);
    return changed;
  }

  private void disturb(int commands) throws IOException {
    Set<String> lost = new HashSet<>();
    for (int i = 0; i < commands; i++) {
      apply(false);
      String gateway = GATEWAYS.get(random.nextInt(GATEWAYS.size()));
      switch (random.nextInt(30)) {
        case 0 -> {
          handOver();
          lost.addAll(GATEWAYS);
        }
        case 1, 2 -> fullLinks.add(gateway);
        case 3, 4 -> fullLinks.remove(gateway);
        case 5, 6, 7, 8 -> {
          lost.remove(gateway);
          follow(gateway);
        }
        default -> scheduler.runFor(Duration.ofMillis(random.nextInt(8)));
      }
    }
    fullLinks.clear();
    lost.forEach(this::follow);
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private void start(int seed, long recentBytes) throws IOException {
    scheduler = new SimulatedScheduler(seed);
    random = new SplittableRandom(seed);
    empty = new ChainStore(0, Files.createDirectory(folder.resolve("empty")), new Tuning(64 << 20));
    log = new Happenstance(staff, random, empty);
    ShardServices services = OverloadTest.servicesOf(cluster(), scheduler, staff);
    USERS.forEach(_ -> pushedTo.add(new HashMap<>()));
    for (String name : List.of("a", "b")) {
      Whereabouts whereabouts = new Whereabouts();
      for (int user = 0; user < USERS.size(); user++) {
        var arrived = Presence.Connection.newBuilder().setUser(USERS.get(user)).setSession(user);
        whereabouts.update(
            GATEWAYS.get(user % 3), Presence.newBuilder().addArrived(arrived).build());
      }
      Path own = Files.createDirectory(folder.resolve(name));
      replicas.add(
          new Shard(
              0,
              own,
              this,
              services,
              whereabouts,
              () -> recentBytes,
              scheduler.newWorker(name),
              _ -> {}));
    }
    leader = replicas.getFirst();
    leader.onLeaderStart(1);
  }

  @AfterEach
  void close() {
    replicas.forEach(Shard::close);
    empty.close();
  }

  private void handOver() {
    leader.onLeaderStop();
    leader = replicas.get(1 - replicas.indexOf(leader));
    leader.onLeaderStart(position);
  }

  private void apply(boolean anything) throws IOException {
    byte[] command = log.nextCommand(anything);
    position += random.nextInt(1, 3);
    for (Shard replica : replicas) {
      replica.apply(position, ByteBuffer.wrap(command));
    }
  }

  private void follow(String gateway) {
    Follow.Builder follow = Follow.newBuilder();
    if (positions.containsKey(gateway)) {
      follow.setAfter(positions.get(gateway));
    }
    assertThat(leader.follow(gateway, follow.build())).isTrue();
  }

  /** The heads that a device has after the answer, or null if it must sync in full. */
  private Map<ConversationId, Long> resume(String user, Map<ConversationId, Long> held) {
    HeadDigests digests = new HeadDigests(1);
    held.forEach(digests::add);
    var device = Resume.Device.newBuilder().setUser(user).setId(Protos.bytes(Hash.ZERO));
    device.setMark(HeadDigests.whole(digests.digests()));
    assertThat(leader.resume("g0", Resume.newBuilder().addDevices(device).build())).isTrue();
    scheduler.runFor(Duration.ofMillis(100));
    Resumed answer = answers.removeLast();
    assertThat(answer.getAnswered()).isOne();
    Map<ConversationId, Long> after = new HashMap<>(held);
    for (Push push : answer.getMissed().getPushesList()) {
      Delivery missed = deliveryIn(push);
      ConversationId id = Protos.conversation(missed.getConversation());
      assertThat(missed.getIndex()).isEqualTo(after.getOrDefault(id, -1L) + 1);
      after.put(id, missed.getHead());
    }
    return answer.getUnknownCount() == 0 ? after : null;
  }

  private void onMessage(String gateway, PeerMessage message) {
    if (message.hasResumed()) {
      answers.add(message.getResumed());
    } else if (message.hasFollowing()) {
      positions.put(gateway, message.getFollowing().getPosition());
      if (!message.getFollowing().getComplete()) {
        toldToSync.add(gateway);
      }
    } else if (message.getPushes().getPosition() > 0) {
      positions.put(gateway, message.getPushes().getPosition());
    }
    for (Push push : message.getPushes().getPushesList()) {
      Delivery pushed = deliveryIn(push);
      ConversationId id = Protos.conversation(pushed.getConversation());
      for (long session : push.getSessionsList()) {
        Map<ConversationId, Long> heads = pushedTo.get((int) session);
        assertThat(pushed.getIndex()).isLessThanOrEqualTo(heads.getOrDefault(id, -1L) + 1);
        heads.merge(id, pushed.getHead(), Math::max);
      }
    }
  }

  /** Whether it was kept or made again, its receipt must be for its entries. */
  private Delivery deliveryIn(Push push) {
    try {
      Delivery delivery = RelayFrame.parseFrom(push.getFrame()).getDelivery();
      Receipt receipt = Receipt.decode(delivery.getReceipt().toByteArray());
      Head head = Protos.headBefore(delivery.getIndex(), delivery.getPrevious());
      for (var entry : Protos.entries(receipt.conversation(), delivery.getEntriesList())) {
        head = entry.headAfter(head);
      }
      assertThat(receipt.head()).isEqualTo(head);
      assertThat(receipt.isAuthentic(staff.trust())).isTrue();
      return delivery;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Cluster cluster() {
    return Reflection.newProxy(
        Cluster.class,
        (_, method, given) -> {
          switch (method.getName()) {
            case "send" -> onMessage((String) given[0], (PeerMessage) given[1]);
            case "writeAfter" -> ((Runnable) given[0]).run();
            default -> {}
          }
          return switch (method.getName()) {
            case "self" -> "n1";
            case "shardCount" -> 1;
            case "unsentBytes" -> fullLinks.contains((String) given[0]) ? Long.MAX_VALUE / 2 : 0L;
            default -> false;
          };
        });
  }

  @Override
  public CompletableFuture<Void> propose(long term, byte[] command) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    return CompletableFuture.allOf();
  }

  @Override
  public long heldBytes() {
    return heldBytes;
  }

  @Override
  public boolean mayHaveLostData() {
    return false;
  }

  @Override
  public void reportDamage(Throwable cause) {
    throw new AssertionError(cause);
  }
}
