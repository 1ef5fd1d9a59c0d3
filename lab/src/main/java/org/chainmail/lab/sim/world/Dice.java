package org.chainmail.lab.sim.world;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** All of a run's chance. The same seed gives the same draws on any machine. */
public final class Dice implements RandomGenerator {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Its draws leave these dice as they are, so that a change to the product redraws no fault. */
  public Dice split() {
    return new Dice(nextLong());
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  public boolean oneIn(int times) {
    return nextInt(times) == 0;
  }

  /** Both ends included. */
  public int between(int least, int most) {
    return nextInt(least, most + 1);
  }

  /** Each order of magnitude is as likely as any other. */
  public long spread(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, nextDouble()));
  }

  /** As {@link #spread}. */
  public Duration millis(long least, long most) {
    return Duration.ofNanos(spread(least * 1_000_000, most * 1_000_000));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }

  public byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    nextBytes(bytes);
    return bytes;
  }
}
