package org.chainmail.consensus.keeping;

import java.util.Arrays;
import java.util.List;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;

/** One state of {@link KeeperModel}. A step changes a copy. */
final class KeeperWorld {
  enum Role {
    UNCONFIRMED,
    FOLLOWER,
    LEADER
  }

  /** Which keepers a replica suspects of having gone back with it. */
  enum Doubt {
    NONE,
    /** Those that have {@link #restarted}. */
    RESUMED,
    /** All of them. */
    STARTED,
    /** The same, since a restart heard of entries that no log holds. Votes and probes spread it. */
    HEARD_OF_A_TAIL
  }

  /**
   * @param applied what it has committed as a leader
   * @param floor what its log must reach before it campaigns, and a candidate's before it votes
   */
  record Replica(Role role, long term, ModelLog log, ModelLog applied, ModelLog floor) {
    Replica as(Role newRole, long newTerm) {
      return new Replica(newRole, newTerm, log, applied, floor);
    }

    Replica with(ModelLog newLog, ModelLog newApplied) {
      return new Replica(
          role, term, newLog, newApplied, newLog.reaches(floor) ? newLog.upTo(0) : floor);
    }

    boolean serves() {
      return role != Role.UNCONFIRMED && log.reaches(floor);
    }

    boolean hasCommittedInItsTerm() {
      return role == Role.LEADER && applied.end.term() == term;
    }

    boolean hasOpened() {
      return role == Role.LEADER && applied.lastOpened() == term;
    }
  }

  Replica[] replicas;
  Kept[] keepers;

  /** By replica and keeper: the index that the keeper has acknowledged to that leader. */
  int[] acknowledged;

  /** The longest history for which a receipt has left. */
  String receipted = "";

  /** Each leader's furthest log, to any part of which a replica can go back. */
  List<ModelLog> past = List.of();

  /** By replica. */
  Doubt[] doubts = {Doubt.NONE, Doubt.NONE, Doubt.NONE};

  /** The keepers that restarted when memory was resumed. */
  List<String> restarted = List.of();

  KeeperModel.Budget left;

  /** While all the replicas go back, the number that have yet to. */
  int goingBack;

  boolean majorityWentBack;
  boolean anyWentBack;

  KeeperWorld(Replica[] replicas, Kept[] keepers, KeeperModel.Budget left) {
    this.replicas = replicas.clone();
    this.keepers = keepers.clone();
    this.acknowledged = new int[replicas.length * keepers.length];
    this.left = left;
  }

  KeeperWorld copy() {
    KeeperWorld copy = new KeeperWorld(replicas, keepers, left);
    copy.acknowledged = acknowledged.clone();
    copy.receipted = receipted;
    copy.past = past;
    copy.doubts = doubts.clone();
    copy.restarted = restarted;
    copy.goingBack = goingBack;
    copy.majorityWentBack = majorityWentBack;
    copy.anyWentBack = anyWentBack;
    return copy;
  }

  void set(int node, Replica replica) {
    if (replica.role != Role.LEADER || replica.term != replicas[node].term) {
      Arrays.fill(acknowledged, node * keepers.length, (node + 1) * keepers.length, 0);
    }
    replicas[node] = replica;
  }

  /**
   * The same for states that differ only in how replicas, or the zones but the first, are named.
   * Keepers that count as one zone are told apart.
   */
  long fingerprint(int keepersInAZone) {
    long[] nodes = new long[replicas.length];
    long sum = 0;
    for (int node = 0; node < nodes.length; node++) {
      Replica it = replicas[node];
      nodes[node] =
          mix(
              it.role.name().hashCode(),
              it.term,
              doubts[node].name().hashCode(),
              it.log.end.checksum(),
              it.applied.end.checksum(),
              it.floor.end.checksum());
      sum += nodes[node];
    }
    for (int first = 0; first < keepers.length; first += keepersInAZone) {
      long zone = first == 0 ? 1 : 2;
      for (int keeper = first; keeper < first + keepersInAZone; keeper++) {
        long acks = 0;
        for (int node = 0; node < nodes.length; node++) {
          acks += mix(nodes[node], acknowledged[node * keepers.length + keeper]);
        }
        zone = mix(zone, acks, keepers[keeper].promised(), fingerprintOf(keepers[keeper].word()));
      }
      sum += zone;
    }
    for (ModelLog log : past) {
      sum += mix(log.end.checksum());
    }
    return mix(
        sum,
        receipted.hashCode(),
        Arrays.asList(doubts).contains(Doubt.RESUMED) ? restarted.size() : -1,
        left.number(),
        goingBack,
        majorityWentBack ? 1 : 0,
        anyWentBack ? 1 : 0);
  }

  long fingerprintOfWordsAnd(ModelLog log) {
    long hash = log.end.checksum();
    for (Kept kept : keepers) {
      hash = mix(hash, fingerprintOf(kept.word()));
    }
    return hash;
  }

  private static long fingerprintOf(Word word) {
    return mix(word.ballot(), word.committed().checksum(), word.end().checksum());
  }

  private static long mix(long... values) {
    long hash = values.length;
    for (long value : values) {
      hash = (hash ^ value) * 0x9E3779B97F4A7C15L + 1;
      hash = (hash ^ (hash >>> 32)) * 0xBF58476D1CE4E5B9L;
      hash ^= hash >>> 29;
    }
    return hash;
  }
}
