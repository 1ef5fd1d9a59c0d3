package org.chainmail.relay.space;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.wire.Failures;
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

  private record Use(double bytes, long atNanos) {
    double bytesAt(long nowNanos) {
      return bytes * Math.pow(0.5, (double) (nowNanos - atNanos) / HALF_LIFE.toNanos());
    }
  }

  private final Map<Account, Use> uses = new ConcurrentHashMap<>();

  private final long mostBytes;

  /** No budget is larger than {@code mostBytes}, however much space there is. */
  public Budgets(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  public void charge(Account account, long bytes, long nowNanos) {
    uses.merge(
        account,
        new Use(bytes, nowNanos),
        (earlier, _) -> new Use(earlier.bytesAt(nowNanos) + bytes, nowNanos));
  }

  /** Why a write cannot be taken, if it cannot. */
  public Optional<Failure> refusal(Account account, SpareSpace spare, long nowNanos) {
    boolean essential = account.essential();
    if (essential ? spare.isExhausted() : spare.isAtFloor()) {
      return Optional.of(
          Failures.forNow(Failure.Reason.DISK_FULL, "the relay's disks are nearly full"));
    }
    long share = Math.max(LEAST_BUDGET_BYTES, spare.onSmallestDisk() / SHARES_OF_SPARE);
    long budget = Math.min(share, mostBytes);
    Use use = uses.get(account);
    if (use == null || use.bytesAt(nowNanos) <= (essential ? budget / 4 : budget)) {
      return Optional.empty();
    }
    return Optional.of(
        Failures.forNow(
            Failure.Reason.OVER_BUDGET,
            account.user() + " has lately stored more than one user's share of the relay's disks"));
  }
}
