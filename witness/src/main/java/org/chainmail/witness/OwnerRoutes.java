package org.chainmail.witness;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.LastingChange;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;
import org.chainmail.wire.witness.Inquiry;
import org.chainmail.witness.LodgedChanges.Stored;
import org.chainmail.witness.Ownership.Way;
import org.jspecify.annotations.Nullable;

/**
 * This process's links to the owners. Each partition's reports go to the first of its owners that
 * is ready, and its inquiries to both. For the sockets' thread.
 */
final class OwnerRoutes {
  /**
   * A stand-in goes on for one to two times this long after the other has caught up. Every device
   * then has a bookmark that the other can translate, and the relay has got over the same outage.
   */
  private static final Duration OVERLAP = Duration.ofSeconds(15);

  /** Unless the other was lost, one that has served for less was only ready a little sooner. */
  private static final Duration SETTLED = Duration.ofSeconds(10);

  private record Peer(ListedWitness witness, Errands header) {}

  private final DeviceRounds rounds;
  private final EventLoop loop;
  private final WitnessService.Dialler dialler;
  private final Map<Peer, InquiryLink> peers = new LinkedHashMap<>();
  private final List<OwnerLink> links = new ArrayList<>();
  private final Map<Integer, OwnerLink> byPartition = new HashMap<>();
  private List<InquiryLink> byPosition = List.of();
  private Ownership ownership = Ownership.UNKNOWN;
  private boolean outdated;

  OwnerRoutes(DeviceRounds rounds, EventLoop loop, WitnessService.Dialler dialler) {
    this.rounds = rounds;
    this.loop = loop;
    this.dialler = dialler;
  }

  Ownership ownership() {
    return ownership;
  }

  /** How long a busy link gathers items. Each witness links to all, and a write is dear. */
  Duration batching() {
    return Duration.ofMillis(Math.clamp(10L * ownership.witnesses().size(), 40, 150));
  }

  List<OwnerLink> links() {
    return links;
  }

  /** Null while no witness is ready to serve it. */
  @Nullable OwnerLink linkFor(ConversationId conversation) {
    return byPartition.get(conversation.shard() % Math.max(1, ownership.partitions()));
  }

  List<InquiryLink> ownersOf(ConversationId conversation) {
    return Lists.transform(ownership.positionsFor(conversation.shard()), byPosition::get);
  }

  /** An owner answers the inquiry that follows a change only once it has committed both. */
  void give(LastingChange change, Consumer<Stored> onStored) {
    ByteString conversation = Protos.bytes(change.conversation());
    List<InquiryLink> owners = ownership.isListed() ? ownersOf(change.conversation()) : List.of();
    Errand from = Errand.newBuilder().setUser("relay").build();
    owners.forEach(owner -> owner.send(from.toBuilder().setLodged(change.proof()).build()));
    OpenInquiry.begin(
        Inquiry.newBuilder().setConversation(conversation).build(),
        from.toBuilder(),
        owners,
        loop,
        answer ->
            onStored.accept(
                answer.getDossiersCount() == 0
                    ? Stored.BY_NONE
                    : answer.getPartial() ? Stored.BY_SOME : Stored.BY_ALL));
  }

  /** Whether a new session's first bulletin should wait for its listing. */
  boolean isAnswering(OwnerLink link) {
    return link.isConnected() && !byPosition.get(link.route().way().server()).seemsSilent();
  }

  /**
   * Whether each partition's reports have a way to go. Among pairs, a new link leads to an owner
   * that has just said that it is ready.
   */
  boolean reachAll() {
    return byPartition.size() == ownership.partitions()
        && links.stream()
            .allMatch(
                link ->
                    ownership.isPaired()
                        ? link.isConnectedOrNew()
                        : link.isConnected()
                            && byPosition.get(link.route().way().lead()).isConnected());
  }

  /** Whether it lacks some owners and reaches no majority, so that another may do better. */
  boolean isCutOff() {
    return ownership.isPaired()
        && !reachAll()
        && 2 * byPosition.stream().filter(InquiryLink::isConnected).count() <= byPosition.size();
  }

  void follow(Ownership next) {
    ownership = next;
    List<Peer> wanted =
        IntStream.range(0, next.witnesses().size())
            .mapToObj(at -> new Peer(next.witnesses().get(at), header(at, Share.NONE)))
            .toList();
    Map<Peer, InquiryLink> gone = Maps.filterKeys(peers, peer -> !wanted.contains(peer));
    gone.values().forEach(InquiryLink::retire);
    gone.clear();
    byPosition = wanted.stream().map(peer -> peers.computeIfAbsent(peer, this::linkTo)).toList();
    outdated = true;
    reroute();
  }

  private InquiryLink linkTo(Peer peer) {
    return new InquiryLink(
        peer.witness, peer.header, loop, batching(), dialler, () -> outdated = true);
  }

  private Errands header(int position, Share share) {
    return ownership.isPaired()
        ? Errands.newBuilder().setShare(share.encode()).build()
        : Errands.newBuilder().setPartition(position).setPartitions(ownership.partitions()).build();
  }

  void tick() {
    long now = loop.ticker().nanoTime();
    if (byPartition.size() < ownership.partitions()) {
      byPosition.forEach(InquiryLink::probe);
    }
    byPosition.forEach(link -> link.tick(now));
    links.forEach(link -> link.tick(now));
    outdated |= links.stream().anyMatch(link -> link.route().way().isStandIn());
  }

  /** Does nothing unless the list has changed, or what some witness can serve. */
  void reroute() {
    if (!outdated) {
      return;
    }
    outdated = false;
    Set<OwnerLink.Route> missing = wantedRoutes();
    for (OwnerLink link : List.copyOf(links)) {
      if (!missing.contains(link.route())) {
        missing.stream()
            .filter(link.route()::differsOnlyInShare)
            .findAny()
            .ifPresent(link::changeShare);
      }
      if (!missing.remove(link.route())) {
        links.remove(link);
        link.retire();
      }
    }
    for (OwnerLink.Route route : missing) {
      links.add(new OwnerLink(rounds, route, freeNumber(), loop, dialler));
    }
    for (OwnerLink link : links) {
      if (byPosition.get(link.route().way().server()).mayHoldSomeOf(link.route().share())) {
        link.onInhabited();
      }
      if (missing.contains(link.route())) {
        link.tick(loop.ticker().nanoTime());
      }
    }
    byPartition.clear();
    links.forEach(link -> link.route().share().stream().forEach(it -> byPartition.put(it, link)));
  }

  private int freeNumber() {
    BitSet used = new BitSet();
    links.forEach(link -> used.set(link.number()));
    return used.nextClearBit(0);
  }

  /** A stand-in gets a link of its own, so that its own partitions need no new listing. */
  private Set<OwnerLink.Route> wantedRoutes() {
    Map<Way, IntStream.Builder> ways = new LinkedHashMap<>();
    for (int partition = 0;
        ownership.isListed() && partition < ownership.partitions();
        partition++) {
      Optional<Integer> giver = handingOver(partition);
      Optional<Integer> server = giver.isPresent() ? giver : serverOf(partition);
      if (server.isPresent()) {
        Way way = new Way(giver.orElse(ownership.positionsFor(partition).getFirst()), server.get());
        ways.computeIfAbsent(way, _ -> IntStream.builder()).accept(partition);
      }
    }
    Set<OwnerLink.Route> routes = new LinkedHashSet<>();
    ways.forEach(
        (way, partitions) -> {
          Share share = Share.of(partitions.build());
          ListedWitness server = ownership.witnesses().get(way.server());
          routes.add(new OwnerLink.Route(way, server, share, header(way.server(), share)));
        });
    return routes;
  }

  /** Whoever served it under the last list goes on until its successor is ready. */
  private Optional<Integer> handingOver(int partition) {
    return Optional.ofNullable(byPartition.get(partition))
        .map(OwnerLink::route)
        .filter(
            old ->
                ownership.isPaired()
                    && old.header().hasShare()
                    && !old.way().isStandIn()
                    && ownership.witnesses().indexOf(old.server()) == old.way().server())
        .map(old -> old.way().server())
        .filter(
            at ->
                isReady(at, partition)
                    && !isReady(ownership.positionsFor(partition).getFirst(), partition));
  }

  private boolean goesOnStandingIn(OwnerLink link, int partition) {
    Way way = link.route().way();
    if (!way.isStandIn()
        || !ownership.shareOf(way).has(partition)
        || !isReady(way.server(), partition)) {
      return false;
    }
    InquiryLink lead = byPosition.get(way.lead());
    // The witnesses take turns to go back.
    long ownTurnNanos = OVERLAP.toNanos() * ownership.position() / ownership.witnesses().size();
    return (lead.wasLost() || lead.readySinceNanos() - link.madeAtNanos() > SETTLED.toNanos())
        && loop.ticker().nanoTime() - lead.levelSinceNanos() < OVERLAP.toNanos() + ownTurnNanos;
  }

  private boolean isReady(int position, int partition) {
    return byPosition.get(position).ready().has(partition);
  }

  /** While both owners are still copying, a former owner goes on serving. */
  private Optional<Integer> serverOf(int partition) {
    OwnerLink present = byPartition.get(partition);
    if (present != null && goesOnStandingIn(present, partition)) {
      return Optional.of(present.route().way().server());
    }
    return Stream.concat(
            ownership.positionsFor(partition).stream(),
            IntStream.range(0, byPosition.size()).boxed())
        .filter(at -> !ownership.isPaired() || isReady(at, partition))
        .findFirst();
  }
}
