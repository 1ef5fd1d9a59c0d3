package org.chainmail.lab.bench.trace;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.cluster.trace.Journey;
import org.chainmail.relay.trace.Step;

/** The stages of a delivery. Those inside the relay are named by {@link Journey}. */
public final class Stages {
  static final String LATE_START = "generator: late start";
  static final String SEALING = "sealing, or behind a send";
  static final String RACES = "lost races";
  static final String LATE_RACE = "generator: late in races";
  static final String UPLINK = "sender's link";
  static final String LATE_WRITE = "generator: late write";
  static final String TO_RECIPIENT = "to the recipient";
  static final String LATE_READ = "generator: late read";
  static final String DOWNLINK = "recipient's link";
  static final String LATE_TURN = "generator: late turn";
  static final String SHOWING = "verifying and showing";

  /** A device with a machine of its own would not have had them. */
  static final Set<String> GENERATOR_WAITS =
      Set.of(LATE_START, LATE_RACE, LATE_WRITE, LATE_READ, LATE_TURN);

  public static final List<String> IN_ORDER =
      Stream.of(
              Stream.of(LATE_START, SEALING, RACES, LATE_RACE, UPLINK, LATE_WRITE),
              Arrays.stream(Step.values()).map(Journey::stageBefore),
              Stream.of(Journey.RECOVERY, TO_RECIPIENT, LATE_READ, DOWNLINK, LATE_TURN, SHOWING))
          .flatMap(some -> some)
          .toList();

  private Stages() {}
}
