package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.junit.jupiter.api.Test;

/** Gateways before one simulated shard, in steps of a millisecond. */
class TurnstileTest {
  private record Echo(long atMillis, Runnable arrive) {}

  /** What the shard has been sent. A probe costs it nothing. */
  private record Job(int cost, Runnable finish) {}

  private final Deque<Job> shard = new ArrayDeque<>();
  private final Deque<Echo> echoes = new ArrayDeque<>();
  private final List<Object> served = new ArrayList<>();
  private final List<Turnstile<String>> gateways = new ArrayList<>();
  private final List<Object> leftToSenders = new ArrayList<>();
  private boolean keeping;
  private int offered;
  private long nowMillis;
  private long pathMillis = 10;
  private final int servedEachMilli = 10;

  @Test
  void aSmallRemovalLeavesRoomInTheWindowForOthers() {
    Append.Builder removal = Append.newBuilder().setPushWraps(true);

    assertThat(Window.workOf(DeviceFrame.newBuilder().setAppend(removal).build()))
        .isLessThan(Window.USUAL / 4);
  }

  @Test
  void aSurgeKeepsTheShardBusyAndItsQueueShortAndAllOfItIsServed() {
    IntStream.range(0, 40).forEach(_ -> newGateway());
    offerEachMilli(2 * servedEachMilli, 5000);
    assertThat(served).hasSize(5000 * servedEachMilli);
    assertThat(shard).hasSizeLessThan(200 * servedEachMilli);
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
    pathMillis = 250;
    offerEachMilli(4, 6000);
    assertThat(offered - served.size()).as("waiting").isLessThan(4 * 500);
  }

  @Test
  void aSurgeAfterACalmKeepsTheQueueShortToo() {
    IntStream.range(0, 40).forEach(_ -> newGateway());
    offerEachMilli(6, 3000);
    offerEachMilli(2 * servedEachMilli, 5000);
    assertThat(shard).hasSizeLessThan(200 * servedEachMilli);
  }

  @Test
  void sendsThatDoubleAtATakeoverDoNotWaitForItsSyncs() {
    List<Turnstile<String>> sends = calmAndThenSyncs(_ -> false);
    sends.forEach(turnstile -> turnstile.onTakeOver(2));

    assertThat(sendsLeftAfterFiveSeconds(8, sends)).isLessThan(8 * 230);
    assertThat(sends).noneMatch(Turnstile::hasWaiting);
    assertThat(served).as("the shard is kept busy").hasSize(5000 * servedEachMilli);
  }

  @Test
  void atHalfThatRateTheyWaitOnlyInTheShardsOwnQueue() {
    int loops = 30;
    List<Turnstile<String>> sends = IntStream.range(0, loops).mapToObj(_ -> newGateway()).toList();
    offerEachMilli(2, 3000);
    for (Turnstile<String> beside : sends) {
      Turnstile<String> syncs = newGateway(beside::hasWaiting);
      IntStream.range(0, Window.USUAL / 4).forEach(i -> enter(syncs, "early " + i, "sync"));
      run(20);
    }
    for (Turnstile<String> syncs : gateways.subList(loops, 2 * loops)) {
      IntStream.range(0, 3000).forEach(i -> enter(syncs, "moved " + i, "sync"));
    }
    sends.forEach(turnstile -> turnstile.onTakeOver(2));
    served.clear();

    assertThat(sendsLeftAfterFiveSeconds(4, sends)).isLessThan(4 * 110);
    assertThat(sends).noneMatch(Turnstile::hasWaiting);
    assertThat(served).as("the shard is kept busy").hasSize(5000 * servedEachMilli);
  }

  @Test
  void syncsGiveWayToSendsThatWait() {
    List<Turnstile<String>> sends = calmAndThenSyncs(Turnstile::hasWaiting);

    assertThat(sendsLeftAfterFiveSeconds(8, sends)).isLessThan(8 * 310);
    assertThat(served).as("the shard is kept busy").hasSize(5000 * servedEachMilli);
  }

  @Test
  void syncsFillAPathThatHasGrownSlowerWhileNoSendWaits() {
    Turnstile<String> syncs = newGateway(newGateway()::hasWaiting);
    IntStream.range(0, 60_000).forEach(i -> enter(syncs, "device " + i, "sync"));
    run(100);
    pathMillis += 50;
    run(3000);
    served.clear();
    run(1000);

    assertThat(served).hasSize(1000 * servedEachMilli);
  }

  /** Gives the turnstiles of the sends. */
  private List<Turnstile<String>> calmAndThenSyncs(Predicate<Turnstile<String>> giveWayTo) {
    List<Turnstile<String>> sends = IntStream.range(0, 20).mapToObj(_ -> newGateway()).toList();
    offerEachMilli(4, 3000);
    for (Turnstile<String> beside : sends) {
      Turnstile<String> syncs = newGateway(() -> giveWayTo.test(beside));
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
    gateway.onNewLeader(1);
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
      gateway.onNewLeader(1);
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
    gateway.onNewLeader(1);
    run(10);

    assertThat(served).isEmpty();
    assertThat(leftToSenders).containsExactly("give dose");
  }

  @Test
  void whatGatheredDuringAnElectionLeavesAtOnce() {
    keeping = true;
    Turnstile<String> gateway = newGateway();
    offerEachMilli(2, 3000);
    run(100);
    IntStream.range(0, 2 * 300).forEach(i -> enter(gateway, "late " + i, "late " + i));
    shard.clear();

    gateway.onNewLeader(1);

    assertThat(shard.stream().mapToInt(Job::cost).sum()).isGreaterThanOrEqualTo(2 * 300);
  }

  @Test
  void theOldestSendsOfEveryGatewayReachTheNextLeaderFirst() {
    keeping = true;
    List<Turnstile<String>> both = List.of(newGateway(), newGateway());
    IntStream.range(0, 8).forEach(i -> enter(both.get(i % 2), "device " + i, i));
    shard.clear();

    both.forEach(gateway -> gateway.onNewLeader(5));
    enter(both.getFirst(), "latecomer", 8);
    for (int slice = 1; slice < 5; slice++) {
      both.forEach(Turnstile::passNextSlice);
    }
    run(10);

    assertThat(served).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8);
  }

  @Test
  void lostProbesDoNotShutItForGood() {
    Turnstile<String> gateway = fullGateway();
    enter(gateway, "doctor", "stop dose");
    shard.clear();
    run(20_000);
    assertThat(served).containsExactly("stop dose");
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
    IntStream.range(0, Window.USUAL).forEach(i -> enter(gateway, "crowd", i));
    return gateway;
  }

  private Turnstile<String> newGateway() {
    return newGateway(() -> false);
  }

  private Turnstile<String> newGateway(BooleanSupplier mustGiveWay) {
    int index = gateways.size();
    gateways.add(
        new Turnstile<>(
            mustGiveWay,
            new Turnstile.Budget(64 << 20),
            (probe, _) ->
                shard.add(new Job(0, () -> echo(() -> gateways.get(index).onEcho(probe)))),
            () -> nowMillis * 1_000_000));
    return gateways.getLast();
  }

  private void echo(Runnable arrive) {
    echoes.add(new Echo(nowMillis + pathMillis, arrive));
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
