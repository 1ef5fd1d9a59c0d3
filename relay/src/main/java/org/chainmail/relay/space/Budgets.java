package org.chainmail.relay.space;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.chainmail.frames.Failures;
import org.chainmail.wire.relay.Failure;

/**
 * What each user has lately stored on this node, and whether a disk can take more of it.
 *
 * <p>No rate tells a laboratory's feed from a flood, so the budget is a share of the space that is
 * left. It shrinks as a disk fills, and the heaviest writers are the first to meet it. Thread-safe.
 */
public final class Budgets {
  /** One user so takes a fifth of the space at most, and a second a fifth of the rest. */
  private static final int SHARES_OF_SPARE = 4;

  /** A person's day of messages and photographs, which is served until the floor. */
  static final long LEAST_BUDGET_BYTES = 64 << 20;

  static final Duration HALF_LIFE = Duration.ofDays(1);

  private static final int SAMPLE_BYTES = 32 << 10;

  private record Use(double bytes, long atNanos) {
    double bytesAt(long nowNanos) {
      return bytes * Math.pow(0.5, (double) (nowNanos - atNanos) / HALF_LIFE.toNanos());
    }
  }

  private final Map<Payer, Use> uses = new ConcurrentHashMap<>();

  private final AtomicLong heaviestEver = new AtomicLong();
  private final long mostBytes;

  /** No budget is larger than {@code mostBytes}, however much space there is. */
  public Budgets(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Small writes are sampled: counting each would cost a tenth of what storing it does. */
  public void charge(Payer account, long bytes, long nowNanos, RandomGenerator random) {
    if (bytes < SAMPLE_BYTES && random.nextInt(SAMPLE_BYTES) >= bytes) {
      return;
    }
    long counted = Math.max(bytes, SAMPLE_BYTES);
    Use use =
        uses.merge(
            account,
            new Use(counted, nowNanos),
            (earlier, _) -> new Use(earlier.bytesAt(nowNanos) + counted, nowNanos));
    heaviestEver.accumulateAndGet((long) use.bytes, Math::max);
  }

  /** Why a write cannot be taken, if it cannot. */
  public Optional<Failure> refusal(Payer account, SpareSpace spare, long nowNanos) {
    boolean essential = account.essential();
    if (essential ? spare.isExhausted() : spare.isAtFloor()) {
      return Optional.of(
          Failures.forNow(Failure.Reason.DISK_FULL, "the relay's disks are nearly full"));
    }
    long share = Math.max(LEAST_BUDGET_BYTES, spare.onSmallestDisk() / SHARES_OF_SPARE);
    long budget = Math.min(share, mostBytes) / (essential ? 4 : 1);
    Use use = heaviestEver.get() > budget ? uses.get(account) : null;
    if (use == null || use.bytesAt(nowNanos) <= budget) {
      return Optional.empty();
    }
    return Optional.of(
        Failures.forNow(
            Failure.Reason.OVER_BUDGET,
            account.user() + " has lately stored more than one user's share of the relay's disks"));
  }
}
