package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.chainmail.relay.credit.Credit;
import org.chainmail.relay.credit.Grants;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Traffic;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.junit.jupiter.api.Test;

/** Gateways before one simulated shard, in steps of a millisecond. */
class TurnstileTest {
  private record Echo(long atMillis, int number, Runnable arrive) {}

  /** What the shard has been sent. A probe costs it nothing. */
  private record Job(int cost, Runnable finish) {}

  private final Deque<Job> shard = new ArrayDeque<>();
  private final Queue<Echo> echoes =
      new PriorityQueue<>(Comparator.comparingLong(Echo::atMillis).thenComparingInt(Echo::number));
  private final Grants grants = new Grants();
  private final List<Object> served = new ArrayList<>();
  private final List<Turnstile<String>> gateways = new ArrayList<>();
  private final List<Object> leftToSenders = new ArrayList<>();
  private boolean keeping;
  private int offered;
  private long nowMillis;
  private int echoed;
  private long pathMillis = 10;
  private long commitMillis;
  private final int servedEachMilli = 10;

  @Test
  void aSmallRemovalLeavesCreditForOthers() {
    Append.Builder removal = Append.newBuilder().setPushWraps(true);

    assertThat(Forwarding.workOf(DeviceFrame.newBuilder().setAppend(removal).build()))
        .isLessThan(Credit.USUAL / 4);
  }

  @Test
  void aSurgeKeepsTheShardBusyAndItsQueueShortAndAllOfItIsServed() {
    IntStream.range(0, 40).forEach(_ -> newGateway());
    offerEachMilli(2 * servedEachMilli, 5000);
    assertThat(served).hasSize(5000 * servedEachMilli);
    assertThat(queuedWork()).isLessThan(200 * servedEachMilli);
    run(5100);
    assertThat(served).hasSize(offered).doesNotHaveDuplicates();
  }

  @Test
  void aLongPathIsFilled() {
    pathMillis = 160;
    Turnstile<String> gateway = newGateway();
    for (int second = 0; second < 6; second++) {
      int first = second * 12_000;
      IntStream.range(first, first + 12_000).forEach(i -> enter(gateway, "device " + i, i));
      run(1000);
    }
    served.clear();
    run(1000);
    assertThat(served).hasSize(1000 * servedEachMilli);
  }

  @Test
  void aDiskThatTurnsSlowDelaysTheUsualLoadAndDoesNotThrottleIt() {
    IntStream.range(0, 4).forEach(_ -> newGateway());
    offerEachMilli(4, 3000);
    commitMillis = 250;
    offerEachMilli(4, 6000);
    assertThat(offered - served.size()).as("waiting").isLessThan(4 * 5);
  }

  @Test
  void norDoesANetworkThatTurnsSlow() {
    IntStream.range(0, 4).forEach(_ -> newGateway());
    offerEachMilli(4, 3000);
    pathMillis = 250;
    offerEachMilli(4, 6000);
    assertThat(offered - served.size()).as("waiting").isLessThan(4 * 5);
  }

  @Test
  void aFloodThroughOneGatewayHoldsUpNoSendAtAnother() {
    Turnstile<String> flooded = newGateway();
    Turnstile<String> calm = newGateway();
    IntStream.range(0, 60_000).forEach(i -> enter(flooded, "device " + i, "flood"));
    for (int send = 0; send < 3000; send++) {
      enter(calm, "nurse " + send, send);
      run(1);
    }
    assertThat(served.stream().filter(Integer.class::isInstance).count()).isGreaterThan(3000 - 250);
  }

  @Test
  void aBurstAtEveryGatewayDoesNotHoldBackTheOneThatStillHasABacklog() {
    List<Turnstile<String>> all =
        IntStream.range(0, 40).mapToObj(_ -> newGateway(Traffic.OTHER_REQUESTS)).toList();
    all.forEach(it -> IntStream.range(0, 50).forEach(i -> enter(it, "device " + i, "keys")));
    run(250);
    served.clear();

    IntStream.range(0, 2000).forEach(i -> enter(all.getFirst(), "device " + i, "grant"));
    run(250);

    assertThat(served).hasSize(2000);
  }

  @Test
  void anEarlyEchoReturnsCreditAndItsSendsAreStillKept() {
    keeping = true;
    commitMillis = 1000;
    Turnstile<String> gateway = newGateway();
    IntStream.range(0, 300).forEach(i -> enter(gateway, "device " + i, i));
    run(100);
    assertThat(served).hasSize(300);
    served.clear();
    echoes.clear();

    gateway.onNewLeader();
    run(100);

    assertThat(served).containsExactlyElementsOf(IntStream.range(0, 300).boxed().toList());
  }

  @Test
  void aSurgeAfterACalmKeepsTheQueueShortToo() {
    IntStream.range(0, 40).forEach(_ -> newGateway());
    offerEachMilli(6, 3000);
    offerEachMilli(2 * servedEachMilli, 5000);
    assertThat(queuedWork()).isLessThan(200 * servedEachMilli);
  }

  @Test
  void sendsThatDoubleAtATakeoverDoNotWaitForItsSyncs() {
    List<Turnstile<String>> sends = calmAndThenSyncs();

    assertThat(sendsLeftAfterFiveSeconds(8, sends)).isLessThan(8 * 230);
    assertThat(sends).allMatch(it -> it.waitNanos() == 0);
    assertThat(served).as("the shard is kept busy").hasSize(5000 * servedEachMilli);
  }

  @Test
  void atHalfThatRateTheyWaitOnlyInTheShardsOwnQueue() {
    int loops = 30;
    List<Turnstile<String>> sends = IntStream.range(0, loops).mapToObj(_ -> newGateway()).toList();
    offerEachMilli(2, 3000);
    for (int loop = 0; loop < loops; loop++) {
      Turnstile<String> syncs = newGateway(Traffic.SYNCS);
      IntStream.range(0, Credit.USUAL / 4).forEach(i -> enter(syncs, "early " + i, "sync"));
      run(20);
    }
    for (Turnstile<String> syncs : gateways.subList(loops, 2 * loops)) {
      IntStream.range(0, 3000).forEach(i -> enter(syncs, "moved " + i, "sync"));
    }
    served.clear();

    assertThat(sendsLeftAfterFiveSeconds(4, sends)).isLessThan(4 * 110);
    assertThat(sends).allMatch(it -> it.waitNanos() == 0);
    assertThat(served).as("the shard is kept busy").hasSize(5000 * servedEachMilli);
  }

  @Test
  void syncsFillAPathThatHasGrownSlowerWhileNoSendWaits() {
    Turnstile<String> syncs = newGateway(Traffic.SYNCS);
    IntStream.range(0, 60_000).forEach(i -> enter(syncs, "device " + i, "sync"));
    run(100);
    pathMillis += 50;
    run(3000);
    served.clear();
    run(1000);

    assertThat(served).hasSize(1000 * servedEachMilli);
  }

  /** Gives the turnstiles of the sends. */
  private List<Turnstile<String>> calmAndThenSyncs() {
    List<Turnstile<String>> sends = IntStream.range(0, 20).mapToObj(_ -> newGateway()).toList();
    offerEachMilli(4, 3000);
    for (int loop = 0; loop < sends.size(); loop++) {
      Turnstile<String> syncs = newGateway(Traffic.SYNCS);
      IntStream.range(0, 3000).forEach(i -> enter(syncs, "moved " + i, "sync"));
    }
    served.clear();
    return sends;
  }

  private long sendsLeftAfterFiveSeconds(int eachMilli, List<Turnstile<String>> sends) {
    int all = 5000 * eachMilli;
    for (int send = 1; send <= all; send++) {
      enter(sends.get(send % sends.size()), "device " + send, send);
      run(send % eachMilli == 0 ? 1 : 0);
    }
    return all - served.stream().filter(Integer.class::isInstance).count();
  }

  @Test
  void aRepeatTakesThePlaceOfWhatStillWaits() {
    Turnstile<String> gateway = fullGateway();
    IntStream.range(0, 100).forEach(_ -> enter(gateway, "slow", "give dose"));
    run(1000);
    assertThat(served).containsOnlyOnce("give dose");
  }

  @Test
  void aBacklogIsBoundedAndOthersDoNotWaitBehindIt() {
    Turnstile<String> gateway = fullGateway();
    for (int i = 0; i < Turnstile.MOST_WAITING_OF_ONE; i++) {
      assertThat(enter(gateway, "feed", "result " + i)).isTrue();
    }
    assertThat(enter(gateway, "feed", "one too many")).isFalse();
    assertThat(enter(gateway, "doctor", "stop dose")).isTrue();
    run(1000);
    assertThat(served.indexOf("stop dose")).isBetween(0, served.indexOf("result 1"));
  }

  @Test
  void aSenderHearsWhenWhatItHadWaitingHasLeftWhateverItSendsLater() {
    Turnstile<String> gateway = fullGateway();
    assertThat(gateway.afterWaiting("feed", () -> served.add("nothing waited"))).isFalse();
    enter(gateway, "feed", "result 1");
    enter(gateway, "feed", "result 2");
    gateway.afterWaiting("feed", () -> shard.add(new Job(0, () -> served.add("pong"))));
    enter(gateway, "feed", "result 3");
    run(1000);
    assertThat(served).endsWith("result 1", "result 2", "pong", "result 3");
  }

  @Test
  void pushesAreHeldInASurgeAndLetGoAsItEnds() {
    Turnstile<String> gateway = newGateway();
    HeldPushes<String> held = new HeldPushes<>();
    List<String> flushed = new ArrayList<>();
    offerEachMilli(2 * servedEachMilli, 2000);
    held.onQueueing(gateway.waitNanos(), new Shortage());
    held.add("nurse", 0);
    held.releaseDue(100_000_000, (connection, _) -> flushed.add(connection));
    assertThat(flushed).isEmpty();

    run(5000);
    held.onQueueing(gateway.waitNanos(), new Shortage());
    held.releaseDue(100_000_000, (connection, _) -> flushed.add(connection));
    assertThat(flushed).containsExactly("nurse");
  }

  @Test
  void oneSendersBacklogIsNoSurge() {
    Turnstile<String> gateway = newGateway();
    IntStream.range(0, Turnstile.MOST_WAITING_OF_ONE).forEach(i -> enter(gateway, "feed", i));
    run(30);
    assertThat(served.size()).isLessThan(Turnstile.MOST_WAITING_OF_ONE);
    assertThat(gateway.waitNanos()).isLessThanOrEqualTo(2 * pathMillis * 1_000_000);
  }

  @Test
  void whatWaitsGoesToTheNextLeader() {
    Turnstile<String> gateway = fullGateway();
    enter(gateway, "doctor", "stop dose");
    shard.clear();
    gateway.onNewLeader();
    run(10);
    assertThat(served).containsExactly("stop dose");
  }

  @Test
  void sendsThatDiedWithALeaderGoToTheNextInOrderAndThoseThatItServedDoNot() {
    keeping = true;
    Turnstile<String> gateway = fullGateway();
    run(100);
    served.clear();
    enter(gateway, "doctor", "give dose");
    enter(gateway, "doctor", "stop dose");

    for (int leader = 0; leader < 2; leader++) {
      shard.clear();
      gateway.onNewLeader();
    }
    run(10);

    assertThat(served).containsExactly("give dose", "stop dose");
    assertThat(leftToSenders).isEmpty();
  }

  @Test
  void aSendIsLeftToItsSenderIfTheNextLeaderIsLongInComing() {
    keeping = true;
    Turnstile<String> gateway = newGateway();
    enter(gateway, "doctor", "give dose");
    shard.clear();

    run(4000);
    gateway.onNewLeader();
    run(10);

    assertThat(served).isEmpty();
    assertThat(leftToSenders).containsExactly("give dose");
  }

  @Test
  void whatGatheredDuringAnElectionLeavesWithinARoundTrip() {
    keeping = true;
    Turnstile<String> gateway = newGateway();
    offerEachMilli(2, 3000);
    run(100);
    IntStream.range(0, 2 * 300).forEach(i -> enter(gateway, "late " + i, "late " + i));
    shard.clear();
    served.clear();

    gateway.onNewLeader();
    run((int) pathMillis + Credit.USUAL / servedEachMilli);

    assertThat(served.size() + queuedWork()).isGreaterThanOrEqualTo(2 * 300);
  }

  @Test
  void theOldestSendsOfEveryGatewayReachTheNextLeaderFirst() {
    keeping = true;
    List<Turnstile<String>> both = List.of(newGateway(), newGateway());
    IntStream.range(0, 1000).forEach(i -> enter(both.get(i % 2), "device " + i, i));
    shard.clear();

    both.forEach(Turnstile::onNewLeader);
    enter(both.getFirst(), "latecomer", 1000);
    run(200);

    int oldest = 2 * Credit.USUAL;
    assertThat(served.subList(0, oldest))
        .hasSameElementsAs(IntStream.range(0, oldest).boxed().toList());
    assertThat(served.indexOf(1000)).isGreaterThan(served.indexOf(998));
    assertThat(served).hasSize(1001);
    List<Integer> sends = served.stream().map(Integer.class::cast).toList();
    assertThat(sends.stream().filter(send -> send % 2 == 0)).as("at one gateway").isSorted();
    assertThat(sends.stream().filter(send -> send % 2 == 1)).as("at the other").isSorted();
  }

  @Test
  void lostProbesDoNotShutItForGood() {
    Turnstile<String> gateway = fullGateway();
    enter(gateway, "doctor", "stop dose");
    shard.clear();
    run(20_000);
    assertThat(served).containsExactly("stop dose");
  }

  private int queuedWork() {
    return shard.stream().mapToInt(Job::cost).sum();
  }

  private void offerEachMilli(int requests, int forMillis) {
    for (int millis = 0; millis < forMillis; millis++) {
      for (int i = 0; i < requests; i++, offered++) {
        Turnstile<String> gateway = gateways.get(offered % gateways.size());
        assertThat(enter(gateway, "device " + offered, offered)).isTrue();
      }
      run(1);
    }
  }

  private Turnstile<String> fullGateway() {
    Turnstile<String> gateway = newGateway();
    IntStream.range(0, Credit.USUAL).forEach(i -> enter(gateway, "crowd", i));
    return gateway;
  }

  private Turnstile<String> newGateway() {
    return newGateway(Traffic.APPENDS);
  }

  private Turnstile<String> newGateway(Traffic traffic) {
    int loop = gateways.size();
    gateways.add(
        new Turnstile<>(
            new Turnstile.Budget(64 << 20),
            (probe, _) -> onProbe(probe.setLoop(loop).setTraffic(traffic).build()),
            () -> nowMillis * 1_000_000));
    return gateways.getLast();
  }

  private void onProbe(Probe probe) {
    long came = nowMillis * 1_000_000;
    grants.onProbe("n1", probe, came);
    if (probe.getRunsLow() && probe.getTraffic() == Traffic.APPENDS) {
      shard.add(new Job(0, () -> echo(probe.toBuilder().setEarly(true), came, pathMillis)));
    }
    shard.add(new Job(0, () -> echo(probe.toBuilder(), came, commitMillis + pathMillis)));
  }

  private void echo(Probe.Builder probe, long cameNanos, long afterMillis) {
    Probe echo = probe.setCredit(grants.grantFor(probe.build(), cameNanos)).build();
    echoes.add(
        new Echo(
            nowMillis + afterMillis, echoed++, () -> gateways.get(echo.getLoop()).onEcho(echo)));
  }

  private boolean enter(Turnstile<String> gateway, String sender, Object content) {
    return gateway.enter(
        sender,
        new Turnstile.Request() {
          @Override
          public long work() {
            return 1;
          }

          @Override
          public int bytes() {
            return 500;
          }

          @Override
          public long arrivedNanos() {
            return 0;
          }

          @Override
          public Object identity() {
            return content;
          }

          @Override
          public boolean pass() {
            return shard.add(new Job(1, () -> served.add(content)));
          }

          @Override
          public boolean isWorthKeeping() {
            return keeping;
          }

          @Override
          public boolean passAgain() {
            return pass();
          }

          @Override
          public void leaveToSender() {
            leftToSenders.add(content);
          }
        });
  }

  private void run(int millis) {
    for (int i = 0; i < millis; i++) {
      nowMillis++;
      while (!echoes.isEmpty() && echoes.element().atMillis <= nowMillis) {
        echoes.remove().arrive.run();
      }
      for (int left = servedEachMilli; !shard.isEmpty() && shard.element().cost <= left; ) {
        left -= shard.element().cost;
        shard.remove().finish.run();
      }
      if (nowMillis % 1000 == 0) {
        gateways.forEach(Turnstile::onTick);
      }
    }
  }
}
