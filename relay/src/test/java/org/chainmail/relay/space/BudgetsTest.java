package org.chainmail.relay.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.DiskSpace;
import org.chainmail.wire.relay.Failure;
import org.junit.jupiter.api.Test;

class BudgetsTest {
  private static final long GIB = 1 << 30;
  private static final long FLOOR = 4 * GIB;
  private static final Payer NURSE = Payer.ordinary(new UserId("nurse"));
  private static final Payer FLOOD = Payer.ordinary(new UserId("flood"));
  private static final Payer FLOOD_CANCELLING = new Payer(FLOOD.user(), true);

  private final Budgets budgets = new Budgets(Long.MAX_VALUE);
  private final SpareSpace spare = new SpareSpace();
  private final long[] free = {104 * GIB, 104 * GIB, 104 * GIB};
  private final Random random = new Random(1);
  private long nowNanos;

  @Test
  void aFloodTakesAFifthOfTheSpaceAndIsThenRefusedByNameWhileOthersGoOn() {
    assertThat(flood(FLOOD)).isBetween(19 * GIB, 21 * GIB);

    assertThat(budgets.refusal(FLOOD, spare, nowNanos).orElseThrow().getDetail()).contains("flood");
    assertThat(answerTo(FLOOD)).contains(Failure.Reason.OVER_BUDGET);
    assertThat(answerTo(FLOOD_CANCELLING)).isEmpty();
    assertThat(answerTo(NURSE)).isEmpty();
    nowNanos += Budgets.HALF_LIFE.toNanos();
    assertThat(answerTo(FLOOD)).isEmpty();
  }

  @Test
  void smallWritesCountAsMuchAsLargeOnes() {
    Arrays.fill(free, FLOOR + GIB);
    long written = 0;
    for (; written % 500_000 != 0 || answerTo(FLOOD).isEmpty(); written += 500) {
      budgets.charge(FLOOD, 500, nowNanos, random);
    }
    assertThat(written).isBetween(GIB / 4 * 95 / 100, GIB / 4 * 105 / 100);
  }

  @Test
  void theSmallestDiskSetsTheBudget() {
    free[2] = FLOOR + 10 * GIB;
    assertThat(flood(FLOOD)).isLessThan(3 * GIB);
  }

  @Test
  void manyFloodsStopAtTheFloorAndEssentialWritesAtHalfOfIt() {
    for (int i = 0; i < 100; i++) {
      flood(Payer.ordinary(new UserId("flood" + i)));
    }
    assertThat(free[0]).isEqualTo(FLOOR);
    assertThat(answerTo(NURSE)).contains(Failure.Reason.DISK_FULL);
    assertThat(answerTo(FLOOD_CANCELLING)).isEmpty();

    for (int i = 0; i < 1000; i++) {
      flood(new Payer(new UserId("flood" + i), true));
    }
    assertThat(free[0]).isEqualTo(FLOOR / 2);
  }

  @Test
  void oneFullDiskDoesNotStopAShardButTwoDo() {
    free[0] = 0;
    assertThat(answerTo(NURSE)).isEmpty();
    free[1] = 0;
    assertThat(answerTo(NURSE)).contains(Failure.Reason.DISK_FULL);
  }

  /** Writes until it is refused, and gives how much. */
  private long flood(Payer account) {
    long step = 16 << 20;
    long written = 0;
    for (; answerTo(account).isEmpty(); written += step) {
      budgets.charge(account, step, nowNanos, random);
      Arrays.setAll(free, i -> free[i] - step);
      nowNanos += 1_000_000_000;
    }
    return written;
  }

  private Optional<Failure.Reason> answerTo(Payer account) {
    for (int i = 0; i < free.length; i++) {
      DiskSpace disk = DiskSpace.newBuilder().setFreeBytes(free[i]).setFloorBytes(FLOOR).build();
      spare.onReport("n" + i, disk, nowNanos);
    }
    return budgets.refusal(account, spare, nowNanos).map(Failure::getReason);
  }
}
