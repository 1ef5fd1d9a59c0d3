package org.chainmail.device.link;

import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.frames.Addresses;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.RelayAddress;
import org.chainmail.wire.relay.Welcome;

/** The relay nodes in this user's order of preference, and the number of shards. */
public final class RelayNodes {
  private static final String NOTE = "cluster";
  private static final String ZONE_NOTE = "nearest zone";
  private static final int MOST_NODES = 1024;
  private static final int MOST_AUTHORITIES = 16;

  /** A node that the cluster lists. One with no zone is in a zone of its own name. */
  record Node(String name, String zone, HostAndPort address) {}

  private final UserId user;
  private final List<HostAndPort> enrolled;
  private final DeviceStore store;
  private List<HostAndPort> directed = List.of();
  private LongConsumer onBoundAt = _ -> {};
  private Welcome cluster = Welcome.getDefaultInstance();
  private String nearestZone = "";

  public RelayNodes(UserId user, List<HostAndPort> enrolled, DeviceStore store) {
    this.user = user;
    this.enrolled = enrolled;
    this.store = store;
  }

  public void load() {
    byte[] zone = store.note(ZONE_NOTE);
    nearestZone = zone == null ? "" : new String(zone, StandardCharsets.UTF_8);
    byte[] stored = store.note(NOTE);
    try {
      cluster = stored == null ? cluster : Welcome.parseFrom(stored);
    } catch (InvalidProtocolBufferException e) {
      throw new ChainmailException("the device's list of relay nodes is damaged", e);
    }
  }

  static void requireSound(Welcome welcome) {
    if (welcome.getShards() < 1 || welcome.getShards() > 1 << 16) {
      throw new MalformedException("a cluster has 1 to 65536 shards");
    }
    if (welcome.getRelaysCount() > MOST_NODES) {
      throw new MalformedException("a cluster has " + MOST_NODES + " nodes at most");
    }
    MalformedException.requireAtMost(
        welcome.getAuthorityCount(), MOST_AUTHORITIES, "the number of authorities");
    welcome.getRelaysList().forEach(RelayNodes::address);
    welcome.getAuthorityList().forEach(Addresses::parse);
  }

  /** Gives whether the cluster has changed. */
  public boolean learn(Welcome welcome) {
    requireSound(welcome);
    onBoundAt.accept(welcome.getBoundAt());
    Welcome common = welcome.toBuilder().clearSpares().clearBoundAt().build();
    if (common.equals(cluster)) {
      return false;
    }
    boolean changed = !withoutAdvice(common).equals(withoutAdvice(cluster));
    cluster = common;
    store.putNote(NOTE, common.toByteArray());
    return changed;
  }

  /** Hears when each node says that the user's login was last bound to a number or an account. */
  public void onBoundAt(LongConsumer listener) {
    onBoundAt = listener;
  }

  private static Welcome withoutAdvice(Welcome welcome) {
    return welcome.toBuilder().clearAdvisedShards().build();
  }

  /** Empty until the device has compared any. */
  String nearestZone() {
    return nearestZone;
  }

  void setNearestZone(String zone) {
    if (!zone.equals(nearestZone)) {
      nearestZone = zone;
      store.putNote(ZONE_NOTE, zone.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Those of the nearest zone come first. */
  List<Node> listed() {
    Map<HostAndPort, Node> byAddress = new HashMap<>();
    cluster.getRelaysList().forEach(relay -> byAddress.put(address(relay), node(relay)));
    return ranked(List.copyOf(byAddress.keySet())).stream()
        .map(address -> Objects.requireNonNull(byAddress.get(address)))
        .sorted(Comparator.comparing(node -> !node.zone.equals(nearestZone)))
        .toList();
  }

  Optional<Node> named(String name) {
    return cluster.getRelaysList().stream()
        .filter(relay -> relay.getNode().equals(name))
        .findFirst()
        .map(RelayNodes::node);
  }

  private static Node node(RelayAddress relay) {
    String zone = relay.getZone().isEmpty() ? relay.getNode() : relay.getZone();
    return new Node(relay.getNode(), zone, address(relay));
  }

  /** Where the authority now sends new devices. */
  public void learnDirections(List<String> relays) {
    directed = relays.stream().map(Addresses::parse).toList();
  }

  /** From 0 to 1, and the same for a user each time. */
  double share() {
    return Math.floorMod(user.name().hashCode(), 1000) / 1000.0;
  }

  /** 0 until the device has connected once. */
  public int shards() {
    return cluster.getShards();
  }

  /** By the relay's word, which is enough: TLS shows whether it is the authority that answers. */
  public List<HostAndPort> authority() {
    return cluster.getAuthorityList().stream().map(Addresses::parse).toList();
  }

  public boolean isClosed(int shard) {
    return cluster.getClosedShardsList().contains(shard);
  }

  public boolean hasOpenShard() {
    return IntStream.range(0, shards()).anyMatch(shard -> !isClosed(shard));
  }

  /**
   * For a new conversation. A closed shard never opens again, so it is never given.
   *
   * @param choice gives a number below the one that it is given
   */
  public OptionalInt pickShard(IntUnaryOperator choice) {
    int[] open = IntStream.range(0, shards()).filter(shard -> !isClosed(shard)).toArray();
    return open.length == 0
        ? OptionalInt.empty()
        : OptionalInt.of(open[choice.applyAsInt(open.length)]);
  }

  /** Likewise, for a founding that need not meet its rivals in one shard. */
  public OptionalInt pickAdvisedShard(IntUnaryOperator choice) {
    List<Integer> advised =
        cluster.getAdvisedShardsList().stream()
            .filter(shard -> shard >= 0 && shard < shards() && !isClosed(shard))
            .toList();
    return advised.isEmpty()
        ? pickShard(choice)
        : OptionalInt.of(advised.get(choice.applyAsInt(advised.size())));
  }

  /**
   * Zones take turns, so that a lost site costs one dial and not one for each of its nodes. The
   * addresses from enrolment always follow, so no node can strand the device.
   */
  List<HostAndPort> inOrder(Predicate<Node> isDoubtful) {
    Set<HostAndPort> all = new LinkedHashSet<>();
    for (List<Node> left = new ArrayList<>(listed()); !left.isEmpty(); ) {
      Set<String> zones = new HashSet<>();
      List<Node> turn = left.stream().filter(node -> zones.add(node.zone)).toList();
      turn.stream()
          .sorted(Comparator.comparing(isDoubtful::test))
          .forEach(node -> all.add(node.address));
      left.removeIf(node -> all.contains(node.address));
    }
    all.addAll(ranked(directed));
    all.addAll(ranked(enrolled));
    return List.copyOf(all);
  }

  private Collection<HostAndPort> ranked(List<HostAndPort> addresses) {
    return Addresses.rankedFor(user, addresses);
  }

  private static HostAndPort address(RelayAddress relay) {
    String host = relay.getHost().contains(":") ? "[" + relay.getHost() + "]" : relay.getHost();
    return Addresses.parse(host + ":" + relay.getPort());
  }
}
