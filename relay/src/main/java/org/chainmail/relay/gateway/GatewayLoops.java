package org.chainmail.relay.gateway;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Pushes;
import org.chainmail.relay.trace.Step;
import org.chainmail.relay.trace.Trace;

/** Hands what leaders send to the loops that it concerns. Thread-safe. */
final class GatewayLoops {
  private final List<EventLoop> threads = new ArrayList<>();
  private final List<GatewayLoop> loops = new ArrayList<>();
  private final Trace trace;

  GatewayLoops(
      EventLoopGroup group,
      IntFunction<ShardRoute> routes,
      long mostUnsentBytes,
      RandomGenerator random,
      MeterRegistry meters,
      Trace trace) {
    this.trace = trace;
    Iterables.addAll(threads, Iterables.filter(group, EventLoop.class));
    for (EventLoop thread : threads) {
      loops.add(
          new GatewayLoop(
              thread,
              new SessionTable<>(loops.size(), random.nextInt()),
              new Turnstiles(loops.size(), routes, thread.ticker(), meters),
              mostUnsentBytes / threads.size(),
              meters,
              trace));
    }
  }

  /** That of the slowest loop. */
  long lateNanos() {
    return loops.stream().mapToLong(GatewayLoop::lateNanos).max().orElse(0);
  }

  GatewayLoop on(EventLoop thread) {
    return loops.get(threads.indexOf(thread));
  }

  void push(Pushes pushes, int bytes) {
    Mail.Deliveries[] byLoop = new Mail.Deliveries[loops.size()];
    Arrays.setAll(byLoop, _ -> new Mail.Deliveries());
    for (Push push : pushes.getPushesList()) {
      Mail.Pushed pushed = Mail.Pushed.of(push);
      trace.stamp(Step.REACHED_GATEWAY, pushed.traceKeys());
      for (int i = 0; i < push.getSessionsCount(); i++) {
        int number = SessionTable.loopOf(push.getSessions(i));
        if (number < byLoop.length) {
          byLoop[number].add(push.getSessions(i), pushed);
        }
      }
    }
    for (int number = 0; number < byLoop.length; number++) {
      if (byLoop[number].size() > 0) {
        loops.get(number).post(byLoop[number], bytes);
      }
    }
  }

  void reply(PeerMessage reply, int bytes) {
    Mail answer = new Mail.Answer(reply.getReply());
    ifExists(SessionTable.loopOf(reply.getReply().getSession()), loop -> loop.post(answer, bytes));
  }

  void onSynced(int shard, Resumptions.Answered<OpenSync> answered) {
    var resumed = Multimaps.index(answered.resumed(), sync -> sync.session().loop());
    var unknown = Multimaps.index(answered.unknown(), sync -> sync.session().loop());
    for (GatewayLoop loop : Sets.union(resumed.keySet(), unknown.keySet())) {
      loop.post(new Mail.Synced(shard, resumed.get(loop), unknown.get(loop)), 0);
    }
  }

  /** On some loop. */
  void after(long delayNanos, Runnable task) {
    loops.getFirst().after(delayNanos, task);
  }

  /** It waits behind the loop's deliveries, so a loop that falls behind takes on less. */
  void onEcho(int shard, Probe probe) {
    ifExists(
        probe.getLoop(),
        loop -> {
          long cameNanos = loop.nanoTime();
          loop.execute(() -> loop.turnstiles().onEcho(shard, probe, cameNanos));
        });
  }

  /** Before a restart this node may have had more loops. */
  private void ifExists(int number, Consumer<GatewayLoop> action) {
    if (number < loops.size()) {
      action.accept(loops.get(number));
    }
  }

  void onNewLeader(int shard) {
    loops.forEach(loop -> loop.execute(() -> loop.turnstiles().onNewLeader(shard)));
  }

  /** Runs on each session's own loop. */
  void forEachSession(Consumer<Session> action) {
    loops.forEach(loop -> loop.forEachSession(action));
  }
}
