package org.chainmail.lab.contention;

import java.util.Random;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.contention.Plan;

/** The ways of settling a race that offers replaced, for {@code bench --contention}. */
public final class SparePolicies {
  private static final int BACKOFF_DOUBLINGS = 7;

  private SparePolicies() {}

  /** One loser at a time is told the head. */
  public record Turns() implements Contention.Policy {
    @Override
    public String name() {
      return "turns";
    }

    @Override
    public Contention create() {
      return new Plan(1);
    }
  }

  /** Each loser is told the head after a random, doubling wait. */
  public record Backoff() implements Contention.Policy {
    @Override
    public String name() {
      return "backoff";
    }

    @Override
    public Contention create() {
      return new Relink(BACKOFF_DOUBLINGS, new Random());
    }
  }

  /** Every loser is told the head at once. */
  public record RelinkAtOnce() implements Contention.Policy {
    @Override
    public String name() {
      return "relink";
    }

    @Override
    public Contention create() {
      return new Relink(0, new Random());
    }
  }
}
