package org.chainmail.witness;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.chainmail.frames.Addresses;
import org.chainmail.wire.directory.ListedWitness;

/** Which witnesses own which conversations, under one list. Immutable. */
public final class Ownership {
  /** Until the authority has been heard. */
  static final Ownership UNKNOWN = new Ownership(List.of(), "");

  /**
   * How some partitions are served.
   *
   * @param lead the position of the witness that normally serves them
   * @param server that of the one that does now
   */
  record Way(int lead, int server) {
    boolean isStandIn() {
      return lead != server;
    }
  }

  private final List<ListedWitness> witnesses;
  private final String ownName;
  private final int position;
  private final long fingerprint;
  private final List<Long> zone;
  private final List<List<Integer>> owners;
  private final Map<Way, Share> shares = new HashMap<>();

  /** Every witness must have a name. */
  public Ownership(List<ListedWitness> witnesses, String ownName) {
    this.witnesses = witnesses;
    this.ownName = ownName;
    position = Lists.transform(witnesses, ListedWitness::name).indexOf(ownName);
    fingerprint = Addresses.fingerprint(Lists.transform(witnesses, ListedWitness::address));
    String ownZone = position < 0 ? "" : witnesses.get(position).zone();
    zone =
        witnesses.stream()
            .filter(it -> !ownZone.isEmpty() && it.zone().equals(ownZone))
            .map(it -> Addresses.fingerprint(List.of(it.address())))
            .toList();
    owners =
        witnesses.size() > 1
            ? Pairing.of(Lists.transform(witnesses, ListedWitness::zone))
            : IntStream.range(0, witnesses.size()).mapToObj(List::of).toList();
    for (int partition = 0; partition < owners.size(); partition++) {
      for (int server : owners.get(partition)) {
        Way way = new Way(owners.get(partition).getFirst(), server);
        shares.merge(way, Share.of(IntStream.of(partition)), Share::plus);
      }
    }
  }

  /** All the partitions that their owners can serve in that way. */
  Share shareOf(Way way) {
    return shares.getOrDefault(way, Share.NONE);
  }

  List<ListedWitness> witnesses() {
    return witnesses;
  }

  long fingerprint() {
    return fingerprint;
  }

  /** A fingerprint of each address in this witness's zone. */
  List<Long> zone() {
    return zone;
  }

  String ownName() {
    return ownName;
  }

  /** This witness's place in the list, or -1. */
  int position() {
    return position;
  }

  boolean isOwn(HostAndPort address) {
    return isListed() && witnesses.get(position).address().equals(address);
  }

  boolean isListed() {
    return position >= 0;
  }

  /** False until the authority has been heard. */
  boolean isKnown() {
    return !witnesses.isEmpty();
  }

  /** If not, one witness owns everything. */
  boolean isPaired() {
    return witnesses.size() > 1;
  }

  /** As devices are told. */
  int partitions() {
    return owners.size();
  }

  /** The one that normally serves it comes first. A partition stands for all its shards. */
  public List<ListedWitness> ownersOf(int shard) {
    return Lists.transform(positionsFor(shard), witnesses::get);
  }

  List<Integer> positionsFor(int shard) {
    return owners.isEmpty() ? List.of() : owners.get(shard % owners.size());
  }

  boolean owns(int shard) {
    return positionsFor(shard).contains(position);
  }

  /** Of the {@link Pairing}'s partitions. */
  Share owned() {
    return Share.of(IntStream.range(0, Pairing.PARTITIONS).filter(this::owns));
  }
}
