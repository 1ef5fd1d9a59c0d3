package org.chainmail.relay.contention;

import java.util.Optional;
import java.util.ServiceLoader;

/**
 * Decides who goes next in one conversation while senders race. Reads no clock and is not
 * thread-safe. A policy chooses only which head a loser is told of, and when: every entry is still
 * signed for its position, and appended by compare-and-swap.
 */
public interface Contention {
  /** Takes a run that fits the tail's rules, whichever head it is signed for. */
  void onRun(Tail tail, ProposedRun run, long nowNanos);

  /** Called every few milliseconds until {@link #isIdle}. */
  void onTick(Tail tail, long nowNanos);

  /** Whether nobody is waiting. */
  boolean isIdle();

  /** Makes one for each conversation. The lab provides others, to measure offers against. */
  interface Policy {
    Policy OFFERS = new Offers();

    /** As a node's settings name it. */
    String name();

    Contention create();

    static Optional<Policy> named(String name) {
      return name.equals(OFFERS.name())
          ? Optional.of(OFFERS)
          : ServiceLoader.load(Policy.class).stream()
              .map(ServiceLoader.Provider::get)
              .filter(policy -> policy.name().equals(name))
              .findFirst();
    }
  }

  /** The product's one policy. */
  record Offers() implements Policy {
    @Override
    public String name() {
      return "offers";
    }

    @Override
    public Contention create() {
      return new Plan(Plan.MAX_ENTRIES);
    }
  }
}
