package org.chainmail.lab.bench.trace;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.chainmail.cluster.trace.Journey;
import org.chainmail.cluster.trace.NodeStamps;
import org.chainmail.lab.bench.control.DeviceTraces;
import org.chainmail.lab.bench.control.TracedAttempt;
import org.chainmail.lab.bench.control.TracedDelivery;
import org.chainmail.lab.bench.control.TracedSend;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.trace.Step;
import org.chainmail.relay.trace.Trace;
import org.chainmail.relay.trace.TracePage;
import org.chainmail.relay.trace.TracePages;
import org.chainmail.relay.trace.TraceQuery;
import org.chainmail.wire.relay.Append;

/**
 * Messages that pass real traces on paper, with a delay in one stage on one machine. Each stage
 * otherwise takes up to 2 ms, and each node's clock is off by up to a minute.
 */
final class PlayedRun {
  static final long PLANTED_MICROS = 200_000;
  static final List<String> WORKERS = List.of("worker 0", "worker 1", "worker 2");
  static final List<String> GATEWAYS = List.of("n3", "n4", "n5");
  static final List<String> LEADERS = List.of("n1", "n2");

  private final Random random;
  private final String slowStage;
  private final String slowMachine;
  private final Map<String, Trace> traces = new TreeMap<>();
  private final Map<String, Long> skews = new TreeMap<>();
  private final Map<String, DeviceTraces.Builder> workers = new TreeMap<>();
  private long nowMicros;
  private String machine = "";
  private int sends;

  PlayedRun(long seed, String slowStage, String slowMachine) {
    random = new Random(seed);
    this.slowStage = slowStage;
    this.slowMachine = slowMachine;
  }

  private Trace traceOf(String node) {
    long skew = skews.computeIfAbsent(node, _ -> random.nextLong(-60_000_000, 60_000_000));
    return traces.computeIfAbsent(node, _ -> new Trace(() -> 1000 * (nowMicros + skew)));
  }

  private DeviceTraces.Builder logOf(String worker) {
    return workers.computeIfAbsent(worker, _ -> DeviceTraces.newBuilder());
  }

  private String any(List<String> some) {
    return some.get(random.nextInt(some.size()));
  }

  private long pass(String stage, String to) {
    boolean isSlow = stage.equals(slowStage) && List.of(machine, to).contains(slowMachine);
    machine = to;
    nowMicros += random.nextInt(2_000) + (isSlow ? PLANTED_MICROS : 0);
    return nowMicros;
  }

  private Trace reach(Step step, String node) {
    pass(Journey.stageBefore(step), node);
    return traceOf(node);
  }

  /** It goes no further than the leader. */
  void attempt(long key, long atMicros, String sender, int conversation) {
    nowMicros = atMicros;
    String gateway = any(GATEWAYS);
    Append run =
        Append.newBuilder()
            .setConversation(ByteString.copyFromUtf8("c" + conversation))
            .addEntries(ByteString.copyFrom(ByteBuffer.allocate(64).putLong(key).array()))
            .build();
    reach(Step.ARRIVED, gateway).onArrived(run, new UserId(sender));
    stamp(key, gateway, Step.ADMITTED, Step.FORWARDED);
    stamp(key, any(LEADERS), Step.REACHED_LEADER);
  }

  private void stamp(long key, String node, Step... steps) {
    for (Step step : steps) {
      reach(step, node).stamp(step, new long[] {key});
    }
  }

  void send(long key, long atMicros, String sender, int conversation) {
    nowMicros = atMicros;
    String from = any(WORKERS);
    machine = from;
    int number = sends++;
    logOf(from)
        .addSends(
            TracedSend.newBuilder().setNumber(number).setBegun(pass(Stages.LATE_START, from)));
    long firstLeft = pass(Stages.SEALING, from);
    long offered = pass(Stages.RACES, from);
    logOf(from)
        .addAttempts(
            TracedAttempt.newBuilder()
                .setKey(key)
                .setFirstLeft(firstLeft)
                .setLeft(pass(Stages.LATE_RACE, from))
                .setHeldUp(nowMicros - offered)
                .setDue(pass(Stages.UPLINK, from))
                .setSent(pass(Stages.LATE_WRITE, from)));
    attempt(key, nowMicros, sender, conversation);
    stamp(key, machine, Step.PROPOSED, Step.COMMITTED, Step.APPLIED, Step.WITNESSED);
    stamp(key, any(GATEWAYS), Step.REACHED_GATEWAY);
    write(key, number);
    String to = any(WORKERS);
    logOf(to)
        .addDeliveries(
            TracedDelivery.newBuilder()
                .setKey(key)
                .setSend(number)
                .setRecipient(number)
                .setScheduled(atMicros)
                .setBusySince(pass(Stages.TO_RECIPIENT, to))
                .setRead(pass(Stages.LATE_READ, to))
                .setDue(pass(Stages.DOWNLINK, to))
                .setHanded(pass(Stages.LATE_TURN, to))
                .setShown(pass(Stages.SHOWING, to)));
  }

  private void write(long key, int recipient) {
    reach(Step.WRITTEN, machine).onWritten(new Trace.Unwritten(new long[] {key}, null), recipient);
  }

  /** Sends a push again, to the recipient of the first send. */
  void replayFirst(long key, long atMicros) {
    for (String gateway : GATEWAYS) {
      nowMicros = atMicros;
      stamp(key, gateway, Step.REACHED_GATEWAY);
      write(key, 0);
    }
  }

  /** Has a node stamp so much that it forgets what it had stamped before. */
  void flood(String node, long atMicros) {
    nowMicros = atMicros;
    long[] unsampled = new long[1 << 18];
    Arrays.fill(unsampled, -1);
    traceOf(node).stamp(Step.PROPOSED, unsampled);
  }

  /** Read over a round trip of 1 ms, whose two ways differ. */
  List<NodeStamps> read(TraceQuery.Of which, long atMicros) {
    nowMicros = atMicros;
    List<NodeStamps> all = new ArrayList<>();
    traces.forEach(
        (node, trace) -> {
          NodeStamps stamps = new NodeStamps(node);
          long asked = 1000 * atMicros - random.nextInt(1_000_000);
          TraceQuery.Builder query = TraceQuery.newBuilder().setOf(which);
          TracePage page;
          do {
            page = TracePages.answer(trace, query.build().toByteString(), Runnable::run).join();
            stamps.add(asked, page, asked + 1_000_000);
            query.setFrom(page.getNext());
          } while (page.getNext() < page.getEnd());
          all.add(stamps);
        });
    return all;
  }

  Map<String, DeviceTraces> devices() {
    return Maps.transformValues(workers, DeviceTraces.Builder::build);
  }
}
