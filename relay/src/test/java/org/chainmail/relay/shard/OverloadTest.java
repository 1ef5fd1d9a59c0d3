package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.frames.HeadDigests;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Verdict;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.Following;
import org.chainmail.relay.peer.Forwarded;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Pushes;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Traffic;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Read;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Sync;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a shard's leader does when it could send a gateway more than the link can take. */
class OverloadTest {
  private static final String GATEWAY = "n2";

  private final Staff staff = new Staff();
  private final SlowLink link = new SlowLink();
  private final CompletableFuture<Void> barrier = new CompletableFuture<>();
  private final ThreadScheduler scheduler = new ThreadScheduler();
  private volatile Executor gate = Runnable::run;
  private Shards shards;
  private ShardMachine leader;
  private ChainState state;

  @BeforeEach
  void lead(@TempDir Path folder) throws IOException {
    shards = new Shards(servicesOf(link, scheduler, staff));
    leader = shards.open(0, folder, new HeldReplica(barrier, output -> gate.execute(output)));
    Entry founding = staff.founding(List.of("alice", "bob"));
    state = ChainState.empty(founding.header().conversation());
    commit(founding);
    leader.onLeaderStart(1);
    connectBob(GATEWAY);
  }

  static ShardServices servicesOf(Cluster link, Scheduler scheduler, Staff staff) {
    return new ShardServices(
        link,
        scheduler,
        staff.node("n1"),
        staff.trust(),
        new DirectoryState(),
        new Tuning(64 << 20),
        new DataDisk(() -> Long.MAX_VALUE, 0),
        new Budgets(Long.MAX_VALUE),
        Contention.Policy.OFFERS,
        new SimpleMeterRegistry(),
        Trace.unread(),
        Throwable::printStackTrace,
        Optional.empty());
  }

  private void connectBob(String gateway) {
    shards.onPresence(
        gateway,
        Presence.newBuilder()
            .addArrived(Presence.Connection.newBuilder().setUser("bob").setSession(1))
            .build());
  }

  @AfterEach
  void close() {
    leader.close();
    shards.close();
    scheduler.close();
  }

  @Test
  void aGatewayIsAnsweredAtOnceAndThenSentWhatItMissed() throws Exception {
    commitLargeMessages(3);

    shards.onFollow(GATEWAY, 0, Follow.newBuilder().setAfter(1).build());

    assertThat(indexesReplayed(link.sent)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aTakeoverIsNotReplayedOnTheThreadOfTheLinks() throws Exception {
    barrier.complete(null);
    ((Shard) leader).learnDigests();
    commit(staff.message("alice", state, "stop dose"));
    CompletableFuture<Thread> replayer = new CompletableFuture<>();
    gate =
        output -> {
          replayer.complete(Thread.currentThread());
          output.run();
        };

    resumeBob();

    assertThat(link.next().getResumed().getMissed().getPushesCount()).isOne();
    assertThat(replayer.get()).isNotEqualTo(Thread.currentThread());
  }

  private void resumeBob() {
    var bob =
        Resume.Device.newBuilder().setUser("bob").setMark(HeadDigests.of(state.conversation(), 0));
    bob.setId(Protos.bytes(staff.device("bob").certificate().id()));
    shards.onResume(GATEWAY, 0, Resume.newBuilder().addDevices(bob).build());
  }

  @Test
  void aGatewayThatReturnsWithNoDevicesIsTakenOnWithNoReplay() throws Exception {
    shards.onLinkDown(GATEWAY);
    commitLargeMessages(3);

    shards.onFollow(GATEWAY, 0, Follow.newBuilder().setAfter(1).build());

    assertThat(link.next().getFollowing()).isEqualTo(Following.newBuilder().setPosition(4).build());
  }

  @Test
  void askingAgainInMidReplayEndsTheFirstOne() throws Exception {
    commitLargeMessages(3);
    onceInMidRead(() -> shards.onFollow(GATEWAY, 0, Follow.newBuilder().setAfter(3).build()));

    shards.onFollow(GATEWAY, 0, Follow.newBuilder().setAfter(1).build());

    assertThat(link.next().getFollowing().getPosition()).isOne();
    assertThat(indexesReplayed(link.sent)).containsExactly(3L);
  }

  @Test
  void gatewaysThatShareAReplayAreEachSentJustWhatTheyMissed() throws Exception {
    for (int i = 0; i < 4; i++) {
      commit(staff.message("alice", state, "stop dose"));
    }
    Map<String, Integer> cursors = Map.of("n3", 1, "n4", 3);
    cursors.keySet().forEach(gateway -> link.sentTo.put(gateway, new LinkedBlockingQueue<>()));
    cursors.keySet().forEach(this::connectBob);
    onceInMidRead(
        () ->
            cursors.forEach(
                (gateway, at) ->
                    shards.onFollow(gateway, 0, Follow.newBuilder().setAfter(at).build())));

    shards.onFollow(GATEWAY, 0, Follow.newBuilder().setAfter(4).build());

    assertThat(indexesReplayed(link.sent)).containsExactly(4L);
    assertThat(indexesReplayed(link.sentTo.get("n3"))).containsExactly(1L, 2L, 3L, 4L);
    assertThat(indexesReplayed(link.sentTo.get("n4"))).containsExactly(3L, 4L);
  }

  @Test
  void whatSomebodyWaitsForPassesACrowdThatIsCatchingUp() throws Exception {
    barrier.complete(null);
    CompletableFuture<Void> served = new CompletableFuture<>();
    for (int i = 0; i < 100; i++) {
      scheduler.catchUp(served::join);
    }
    ask("bob", DeviceFrame.newBuilder().setSync(Sync.getDefaultInstance()));

    read("bob");

    assertThat(link.nextAnswer().hasDelivery()).isTrue();
    ask("bob", DeviceFrame.newBuilder().setRequest(7).setSync(Sync.newBuilder().setAwaited(true)));
    assertThat(link.nextAnswer().getRequest()).isEqualTo(7);
    served.complete(null);
    assertThat(link.nextAnswer().hasHeads()).isTrue();
  }

  private void onceInMidRead(Runnable action) {
    link.beforeReading =
        () -> {
          link.beforeReading = () -> {};
          action.run();
        };
  }

  private List<Long> indexesReplayed(BlockingQueue<byte[]> sent) throws Exception {
    assertThat(SlowLink.next(sent).getFollowing().getComplete()).isTrue();
    List<Long> indexes = new ArrayList<>();
    for (long through = 0; through < leader.appliedPosition(); ) {
      Pushes pushes = SlowLink.next(sent).getPushes();
      for (Push push : pushes.getPushesList()) {
        indexes.add(RelayFrame.parseFrom(push.getFrame()).getDelivery().getIndex());
      }
      through = pushes.getPosition();
      link.unsent.set(0);
    }
    return indexes;
  }

  @Test
  void aReplayWaitsForRoomOnTheLink() throws Exception {
    commitLargeMessages(48);

    shards.onFollow(GATEWAY, 0, Follow.newBuilder().setAfter(1).build());

    await().atMost(Duration.ofMinutes(1)).until(() -> link.unsent.get() > 4 << 20);
    await().pollDelay(Duration.ofMillis(200)).until(() -> true);
    assertThat(link.unsent.get()).isLessThan(6 << 20);
    assertThat(indexesReplayed(link.sent)).hasSize(48).isSorted();
  }

  @Test
  void largeReadsAreTurnedAwayWhileTheLinkIsFull() throws Exception {
    commitLargeMessages(1);
    barrier.complete(null);
    for (int i = 0; i < 200; i++) {
      read("bob");
    }
    for (int i = 0; i < 200; i++) {
      RelayFrame answer = link.nextAnswer();
      assertThat(answer.hasDelivery() || isBusy(answer)).isTrue();
    }
    assertThat(link.unsentBytes(GATEWAY)).isLessThan(16 << 20);

    link.unsent.set(0);
    read("bob");
    assertThat(link.nextAnswer().hasDelivery()).isTrue();
  }

  @Test
  void oneDeviceCannotFillTheQueueOfReads() throws Exception {
    for (int i = 0; i <= FairShare.OPEN_REQUESTS; i++) {
      read("bob");
    }
    assertThat(isBusy(link.nextAnswer())).isTrue();
    read("alice");
    barrier.complete(null);
    for (int i = 0; i <= FairShare.OPEN_REQUESTS; i++) {
      assertThat(link.nextAnswer().hasDelivery()).isTrue();
    }
    read("bob");
    assertThat(link.nextAnswer().hasDelivery()).isTrue();
  }

  @Test
  void aReadThatOutlastsTheLeadShowsNothingThatWasAppliedSince() throws Exception {
    barrier.complete(null);
    var _ = stopLeadingAndApplyInMidRead();

    read("bob");

    assertThat(link.nextAnswer().getFailure().getReason()).isEqualTo(Failure.Reason.UNAVAILABLE);
  }

  @Test
  void norDoesAReplay() throws Exception {
    commitLargeMessages(1);
    CompletableFuture<Void> applied = stopLeadingAndApplyInMidRead();

    shards.onFollow(GATEWAY, 0, Follow.newBuilder().setAfter(1).build());

    applied.get();
    assertThat(link.next().hasFollowing()).isTrue();
    assertThat(link.next().hasNotLeading()).isTrue();
    assertThat(link.sent.poll(1, TimeUnit.SECONDS)).isNull();
  }

  @Test
  void replaysPushesReadsAndEchoesAllWaitForTheWitnesses() throws Exception {
    commitLargeMessages(1);
    barrier.complete(null);
    Queue<Runnable> held = new ConcurrentLinkedQueue<>();
    gate = held::add;

    shards.onFollow(GATEWAY, 0, Follow.newBuilder().setAfter(1).build());
    commitLargeMessages(1);
    read("bob");
    resumeBob();
    shards.onProbe(GATEWAY, 0, Probe.newBuilder().setTraffic(Traffic.APPENDS).build());

    await().atMost(Duration.ofMinutes(1)).until(() -> held.size() + link.sent.size() == 6);
    assertThat(link.sent).isEmpty();
    held.forEach(Runnable::run);
    assertThat(link.sent).hasSize(6);
  }

  private CompletableFuture<Void> stopLeadingAndApplyInMidRead() {
    CompletableFuture<Void> applied = new CompletableFuture<>();
    link.beforeReading =
        () -> {
          try {
            leader.onLeaderStop();
            commit(staff.message("alice", state, "no witness has this"));
            applied.complete(null);
          } catch (IOException e) {
            applied.completeExceptionally(e);
          }
        };
    return applied;
  }

  private static boolean isBusy(RelayFrame answer) {
    return answer.getFailure().getReason() == Failure.Reason.BUSY;
  }

  private void read(String user) {
    var read = Read.newBuilder().setConversation(Protos.bytes(state.conversation())).setLimit(9);
    ask(user, DeviceFrame.newBuilder().setRead(read));
  }

  private void ask(String user, DeviceFrame.Builder frame) {
    var request =
        Forwarded.newBuilder()
            .setCertificate(Protos.bytes(staff.device(user).certificate().encode()))
            .setFrame(frame);
    shards.onForwarded(GATEWAY, 0, request.build());
  }

  private void commitLargeMessages(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      commit(staff.message("alice", state, "x".repeat(Limits.BODY_BYTES)));
    }
  }

  private void commit(Entry entry) throws IOException {
    var append = Operation.newBuilder().setAppend(staff.run(state.head(), entry));
    byte[] command = Command.newBuilder().addOperations(append).build().toByteArray();
    leader.apply(leader.appliedPosition() + 1, ByteBuffer.wrap(command));
    state = ((Verdict.Extends) ChainRules.extendUnsigned(state, entry, _ -> Hash.ZERO)).state();
  }

  /** Holds up reads until the test lets them go. */
  private record HeldReplica(CompletableFuture<Void> readBarrier, Executor gate)
      implements Replica {
    @Override
    public void show(int bytes, Runnable output) {
      gate.execute(output);
    }

    @Override
    public CompletableFuture<Void> propose(long term, byte[] command) {
      throw new UnsupportedOperationException();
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

  /** A cluster whose one link never drains by itself. */
  static class SlowLink implements Cluster {
    final AtomicLong unsent = new AtomicLong();
    volatile Runnable beforeReading = () -> {};
    private final BlockingQueue<byte[]> sent = new LinkedBlockingQueue<>();

    private final Map<String, BlockingQueue<byte[]>> sentTo =
        new ConcurrentHashMap<>(Map.of(GATEWAY, sent));

    PeerMessage next() throws InterruptedException, IOException {
      return next(sent);
    }

    static PeerMessage next(BlockingQueue<byte[]> sent) throws InterruptedException, IOException {
      return PeerMessage.parseFrom(Objects.requireNonNull(sent.poll(60, TimeUnit.SECONDS)));
    }

    RelayFrame nextAnswer() throws InterruptedException, IOException {
      return RelayFrame.parseFrom(next().getReply().getFrames(0));
    }

    @Override
    public void send(String node, byte[] message) {
      // On a slow machine the replica also reports its disk, to the leader.
      BlockingQueue<byte[]> queue = sentTo.get(node);
      if (queue != null) {
        unsent.addAndGet(message.length);
        queue.add(message);
      }
    }

    @Override
    public long unsentBytes(String node) {
      beforeReading.run();
      return unsent.get();
    }

    @Override
    public void start(ShardMachine.Factory machines, Listener listener) {}

    @Override
    public String self() {
      return "n1";
    }

    @Override
    public List<Member> members() {
      return List.of();
    }

    @Override
    public int shardCount() {
      return 1;
    }

    @Override
    public String leaderOf(int shard) {
      return self();
    }

    @Override
    public boolean mayHaveLostData(int shard) {
      return false;
    }

    @Override
    public CompletableFuture<byte[]> command(byte[] command) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
