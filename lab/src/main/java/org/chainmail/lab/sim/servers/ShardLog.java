package org.chainmail.lab.sim.servers;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What a majority of a shard's replicas would know between them. It stands in for Raft's safety,
 * and {@link LogReplica} for its timing: who has heard what, and who still believes that it leads.
 */
final class ShardLog {
  private static final byte[] NEW_TERM = {};

  private final List<byte[]> committed = new ArrayList<>();

  /** By the leader of the present term, following what is committed. */
  private final List<byte[]> proposed = new ArrayList<>();

  private long term;
  private boolean closed;

  ShardLog copy() {
    ShardLog copy = new ShardLog();
    copy.committed.addAll(committed);
    return copy;
  }

  /** Only while no replica runs. It loses all after a position, and takes no more appends. */
  void restoreTo(long position) {
    committed.subList((int) position, committed.size()).clear();
    proposed.clear();
    closed = true;
  }

  List<byte[]> commandsAfter(long position) {
    return List.copyOf(committed.subList((int) position, committed.size()));
  }

  boolean isClosed() {
    return closed;
  }

  long term() {
    return term;
  }

  long committedThrough() {
    return committed.size();
  }

  /** Positions count from 1. An empty command is never applied. */
  byte[] commandAt(long position) {
    return committed.get((int) position - 1);
  }

  /** Gives the new term. Some of what the old leader had proposed may survive. */
  long elect(RandomGenerator random) {
    committed.addAll(proposed.subList(0, random.nextInt(proposed.size() + 1)));
    proposed.clear();
    committed.add(NEW_TERM);
    return ++term;
  }

  /** A deposed leader's command goes nowhere. */
  void propose(long leaderTerm, byte[] command) {
    if (leaderTerm == term) {
      proposed.add(command);
    }
  }

  /** A follower of the present term has stored these, which makes a majority. */
  void commitThrough(long position) {
    while (committed.size() < position) {
      committed.add(proposed.removeFirst());
    }
  }
}
