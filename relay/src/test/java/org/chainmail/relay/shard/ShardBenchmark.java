package org.chainmail.relay.shard;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.relay.Staff;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.directory.DirectoryState;

/**
 * What a shard's leader and follower spend on a message, from a gateway's bytes to the bytes of its
 * pushes, with the hospital's mix and no Raft. Its arguments are an empty folder and the number of
 * conversations.
 */
public final class ShardBenchmark implements Replica {
  private static final int USERS = 60_000;
  private static final int GATEWAYS = 18;
  private static final int RUNS_A_COMMAND = 40;
  private static final int COMMANDS_A_ROUND = 2500;
  private static final int COMMANDS_A_FOLLOWERS_TURN = 12;
  private static final int ROUNDS = 6;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record Proposal(byte[] command, CompletableFuture<Void> applied) {}

  private interface Work {
    void run() throws IOException;
  }

  private final Random random = new Random(1);
  private final Staff staff = new Staff();
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedScheduler followersTime = new SimulatedScheduler(1);
  private final Map<String, long[]> costs = new TreeMap<>();
  private final List<Proposal> proposals = new ArrayList<>();
  private final List<byte[]> unapplied = new ArrayList<>();

  /** What senders know, encoded so that the collector has little to trace. */
  private final List<byte[]> states = new ArrayList<>();

  private final Shards leading = new Shards(services(scheduler));
  private final Shards following = new Shards(services(followersTime));
  private final Shard leader;
  private final Shard follower;

  private static final class Links extends OverloadTest.SlowLink {
    private final ByteBuffer out = ByteBuffer.allocateDirect(8 << 20);

    @Override
    public void send(String node, MessageLite message) {
      try {
        message.writeTo(CodedOutputStream.newInstance(out.slice()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private ShardBenchmark(Path folder) throws IOException {
    leader = (Shard) leading.open(0, Files.createDirectory(folder.resolve("a")).resolve("s"), this);
    follower =
        (Shard) following.open(0, Files.createDirectory(folder.resolve("b")).resolve("s"), this);
    leader.onLeaderStart(1);
  }

  public static void main(String[] arguments) throws IOException {
    new ShardBenchmark(Path.of(arguments[0])).run(Integer.parseInt(arguments[1]));
  }

  private void run(int conversations) throws IOException {
    while (states.size() < conversations) {
      List<byte[]> requests = new ArrayList<>();
      while (requests.size() < 10 * RUNS_A_COMMAND) {
        requests.add(found((double) states.size() / conversations));
      }
      commit(requests);
    }
    connect();
    for (int round = 0; round < ROUNDS; round++) {
      costs.clear();
      for (int command = 0; command < COMMANDS_A_ROUND; command++) {
        List<byte[]> requests = new ArrayList<>();
        while (requests.size() < RUNS_A_COMMAND) {
          requests.add(message());
        }
        commit(requests);
      }
      int messages = COMMANDS_A_ROUND * RUNS_A_COMMAND;
      costs.forEach(
          (part, cost) ->
              System.out.printf(
                  "%s %.1f us %d B; ", part, cost[0] / 1e3 / messages, cost[1] / messages));
      System.out.println();
    }
    leader.close();
    follower.close();
  }

  private void connect() {
    for (int session = 0; session < USERS * 5 / 2; session++) {
      int user = session % USERS;
      Presence.Builder arrival = Presence.newBuilder();
      arrival.addArrivedBuilder().setUser("user" + user).setSession(session);
      leading.onPresence("g" + user % GATEWAYS, arrival.build());
      following.onPresence("g" + user % GATEWAYS, arrival.build());
    }
    for (int gateway = 0; gateway < GATEWAYS; gateway++) {
      leading.onFollow("g" + gateway, 0, Follow.getDefaultInstance());
    }
  }

  /** The first few are wards and units, then come care teams, and the rest are pairs. */
  private byte[] found(double rank) {
    int size = rank < 0.0002 ? 250 : rank < 0.002 ? 30 : rank < 0.2 ? 5 : 2;
    Entry founding =
        staff.founding(
            random.ints(0, USERS).distinct().limit(size).mapToObj(n -> "user" + n).toList());
    states.add(new byte[0]);
    return land(states.size() - 1, ChainState.empty(founding.header().conversation()), founding);
  }

  private byte[] message() {
    double kind = random.nextDouble();
    double share = kind < 0.01 ? 0.0002 : kind < 0.04 ? 0.002 : kind < 0.3 ? 0.2 : 1;
    int number = (int) (random.nextDouble(share) * states.size());
    ChainState state = ChainState.decode(states.get(number));
    List<UserId> members = List.copyOf(state.access().members().keySet());
    String sender = members.get(random.nextInt(members.size())).name();
    return land(number, state, staff.message(sender, state, "x".repeat(200)));
  }

  private byte[] land(int number, ChainState state, Entry entry) {
    Verdict verdict = ChainRules.extendUnsigned(state, entry, _ -> state.head().hash());
    states.set(number, ((Verdict.Extends) verdict).state().encode());
    PeerMessage.Builder request = PeerMessage.newBuilder();
    request
        .getForwardedBuilder()
        .setCertificate(Protos.bytes(entry.sender().encode()))
        .getFrameBuilder()
        .getAppendBuilder()
        .setConversation(Protos.bytes(state.conversation()))
        .setIndex(state.head().index() + 1)
        .setPrevious(Protos.bytes(state.head().hash()))
        .addEntries(Protos.bytes(entry.encode()));
    return request.build().toByteArray();
  }

  private void commit(List<byte[]> requests) throws IOException {
    measure(
        "1 reading",
        () -> {
          for (byte[] request : requests) {
            leading.onForwarded("g0", 0, PeerMessage.parseFrom(request).getForwarded());
          }
        });
    measure("2 sequencing, syncing and digests", () -> scheduler.runFor(Duration.ofMillis(4)));
    measure(
        "3 applying",
        () -> {
          for (Proposal proposal : proposals) {
            leader.apply(leader.appliedPosition() + 1, ByteBuffer.wrap(proposal.command));
            proposal.applied.complete(null);
            unapplied.add(proposal.command);
          }
          proposals.clear();
        });
    if (unapplied.size() >= COMMANDS_A_FOLLOWERS_TURN) {
      measure(
          "4 following",
          () -> {
            for (byte[] command : unapplied) {
              follower.apply(follower.appliedPosition() + 1, ByteBuffer.wrap(command));
            }
            unapplied.clear();
          });
    }
    measure("5 its syncing and digests", () -> followersTime.runFor(Duration.ofMillis(4)));
  }

  private void measure(String part, Work work) throws IOException {
    long[] cost = costs.computeIfAbsent(part, _ -> new long[2]);
    cost[0] -= THREADS.getCurrentThreadCpuTime();
    cost[1] -= THREADS.getCurrentThreadAllocatedBytes();
    work.run();
    cost[0] += THREADS.getCurrentThreadCpuTime();
    cost[1] += THREADS.getCurrentThreadAllocatedBytes();
  }

  private ShardServices services(Scheduler time) {
    return new ShardServices(
        new Links(),
        time,
        staff.node("n1"),
        staff.trust(),
        new DirectoryState(),
        new Tuning(256 << 20),
        new DataDisk(() -> Long.MAX_VALUE, 0),
        new Budgets(Long.MAX_VALUE),
        Contention.Policy.OFFERS,
        new SimpleMeterRegistry(),
        Trace.unread(),
        Throwable::printStackTrace,
        Optional.empty());
  }

  @Override
  public CompletableFuture<Void> propose(long term, byte[] command) {
    proposals.add(new Proposal(command, new CompletableFuture<>()));
    return proposals.getLast().applied;
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    return CompletableFuture.allOf();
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
