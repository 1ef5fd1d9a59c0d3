package org.chainmail.consensus.link;

import com.google.protobuf.MessageLite;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.chainmail.consensus.peer.Greeting;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.protocol.AuthorityKeys;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.SharedWriter;
import org.chainmail.wire.transport.Successions;
import org.chainmail.wire.transport.Tls;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.UnprovenSockets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One mutual-TLS connection to each other node, which is also the failure detector. A single
 * network thread serves them all, so every event reaches the {@link Receiver} in one order.
 */
public final class Links implements AutoCloseable {

  /**
   * Of two nodes the one with the lower name dials first. The other may be all that knows of it.
   */
  private static final int TICKS_BEFORE_HIGHER_DIALS = 3;

  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int HANDSHAKE_TIMEOUT_SECONDS = 5;

  /** Fewer than the descriptors that a node keeps free. A node that is dropped dials again. */
  private static final int MOST_HANDSHAKES = 256;

  /** Enough that one of them is unlikely to be slow itself. */
  private static final int PEERS_PROBED = 2;

  private static final long GATHER_NANOS = 2_000_000;
  private static final int MOST_WRITES_COUNTED = 9;

  private static final Logger log = LoggerFactory.getLogger(Links.class);

  /** Called on the network thread, and must not block. */
  public interface Receiver {
    void onLinkUp(String node);

    void onLinkDown(String node);

    /** A busy link has fallen quiet. It stays up, and is cleared when its node is next heard. */
    void onSuspected(String node);

    /** A suspect has been heard again, or this node has begun to stutter. */
    void onHealthChange();

    /** A later process has taken this node's name. No link will come up again. */
    void onReplaced();

    void onMessage(String node, ByteBuffer message);

    void onOwnMessage(String self, MessageLite message);

    Level activeLevel();

    /** How long the disk has been busy with a sync or devices' frames have waited, or 0. */
    long backlogNanos(long nowNanos);

    /** While it is, this node keeps no link, and so looks frozen. */
    boolean isHung();

    /** May throw or fail with {@link RefusedException}. */
    CompletableFuture<PeerReply> onRequest(String node, PeerRequest request);
  }

  private final String self;
  private final Tls serverTls;
  private final Tls clientTls;
  private final AuthorityKeys keys;
  private final Predicate<Hash> isRevoked;
  private final Runs runs;
  private final Receiver receiver;
  private final EventLoopGroup group = Transport.newGroup("links", 1);
  private final EventLoop loop = group.next();
  private final Map<String, NodeLink> up = new ConcurrentHashMap<>();
  private final AtomicLong unsentToSelf = new AtomicLong();
  private final LongAdder forwarded = new LongAdder();
  private final Map<NodeLink, Integer> silentTicks = new HashMap<>();
  private final Map<String, Integer> ticksUnlinked = new HashMap<>();
  private final SilenceLimit silenceLimit = new SilenceLimit(System.nanoTime());
  private final Responsiveness responsiveness = new Responsiveness(System.nanoTime());
  private final Stoppages stoppages = new Stoppages(System.nanoTime());

  /** Sends what has gathered for a link. */
  private final Queue<Runnable> gathered = new ConcurrentLinkedQueue<>();

  /** Whether a timer will do that, so that nobody need wake the thread for it. */
  private final AtomicBoolean gathering = new AtomicBoolean();

  private final Queue<Runnable> toSelf = new ConcurrentLinkedQueue<>();
  private final Runnable deliverToSelf = this::deliverToSelf;
  private final Set<String> dialling = new HashSet<>();
  private final Map<String, Long> metRuns = new HashMap<>();
  private final Map<String, Long> rivals = new HashMap<>();
  private final Map<String, Long> refusedRuns = new HashMap<>();
  private List<NodeLink> beating = List.of();
  private boolean beatDue;
  private long workedNanos;
  private volatile Map<String, InetSocketAddress> wanted = Map.of();

  public Links(Identity identity, Predicate<Hash> isRevoked, Runs runs, Receiver receiver) {
    this.self = identity.name();
    this.serverTls = Tls.linkServer(identity);
    this.clientTls = Tls.linkClient(identity);
    this.keys = identity.anchor().keys();
    this.isRevoked = isRevoked;
    this.runs = runs;
    this.receiver = receiver;
    SharedWriter.load();
  }

  public void listen(InetSocketAddress address) throws IOException {
    Transport.bind(
        Transport.server(loop, MOST_HANDSHAKES).childHandler(pipeline(serverTls, null)), address);
    execute(this::tick);
  }

  /** Replaces the nodes to dial. Links that other nodes make are accepted regardless. */
  public void keepConnected(Map<String, InetSocketAddress> nodes) {
    wanted = Map.copyOf(nodes);
  }

  public boolean isUp(String node) {
    return node.equals(self) || up.containsKey(node);
  }

  public boolean isSuspected(String node) {
    NodeLink link = up.get(node);
    return link != null && link.suspicion().isSuspected();
  }

  /** The round trip to the farthest linked node, without its queues. */
  public long farthestNanos() {
    return up.values().stream().mapToLong(link -> link.distance().nanos()).max().orElse(0);
  }

  /** Likewise to one node, or 0 if that is not known. */
  public long distanceNanos(String node) {
    NodeLink link = up.get(node);
    return link == null ? 0 : link.distance().nanos();
  }

  /** The other nodes to which a link is up. */
  public Set<String> linked() {
    return Collections.unmodifiableSet(up.keySet());
  }

  public void send(String node, byte[] message) {
    NodeLink link = up.get(node);
    if (link != null) {
      link.send(NodeLink.MESSAGE, message);
    } else if (node.equals(self)) {
      addToSelf(message.length, () -> receiver.onMessage(self, ByteBuffer.wrap(message)));
      execute(deliverToSelf);
    }
  }

  public void send(String node, MessageLite message) {
    NodeLink link = up.get(node);
    if (link != null) {
      link.send(message);
    } else if (node.equals(self)) {
      addToSelf(message);
      execute(deliverToSelf);
    }
  }

  /** Runs the task, and then writes what it has sent, which spares a thread's waking. */
  public static void writeAfter(Runnable sends) {
    OwnWrites.after(sends);
  }

  public void forwardAtOnce(String node, MessageLite message) {
    forwarded.increment();
    writeAfter(() -> send(node, message));
  }

  /**
   * A write and its read cost as much as a dozen messages in it. So the first of these leaves at
   * once, and those that follow it closely share a write.
   */
  public void sendSoon(String node, MessageLite message) {
    forwarded.increment();
    NodeLink link = up.get(node);
    if (link != null) {
      link.gather(message).ifPresent(gathered::add);
    } else if (node.equals(self)) {
      addToSelf(message);
      gathered.add(deliverToSelf);
    }
    if (!gathering.getAndSet(true)) {
      execute(this::sendGathered);
    }
  }

  private void sendGathered() {
    gathering.set(false);
    if (!gathered.isEmpty() && !gathering.getAndSet(true)) {
      // Or the writes of a cluster would grow with its leaders times its gateways.
      long writes =
          gathered.stream().filter(task -> !task.equals(deliverToSelf)).distinct().count();
      long waitNanos =
          (long) (GATHER_NANOS * Math.sqrt(Math.clamp(writes, 1, MOST_WRITES_COUNTED)));
      var _ = loop.schedule(this::sendGathered, waitNanos, TimeUnit.NANOSECONDS);
      for (int left = gathered.size(); left > 0; left--) {
        gathered.remove().run();
      }
    }
  }

  private void addToSelf(MessageLite message) {
    addToSelf(message.getSerializedSize(), () -> receiver.onOwnMessage(self, message));
  }

  private void addToSelf(int bytes, Runnable delivery) {
    unsentToSelf.addAndGet(bytes);
    toSelf.add(
        () -> {
          unsentToSelf.addAndGet(-bytes);
          delivery.run();
        });
  }

  private void deliverToSelf() {
    for (Runnable delivery; (delivery = toSelf.poll()) != null; ) {
      delivery.run();
    }
  }

  /** How long this node has lately kept others waiting. */
  public long delayNanos() {
    return Math.max(responsiveness.delayNanos(), stoppages.delayNanos(System.nanoTime()));
  }

  /** The same without its host's pauses. */
  public long queueNanos() {
    return responsiveness.delayNanos();
  }

  public long unsentBytes(String node) {
    if (node.equals(self)) {
      return unsentToSelf.get();
    }
    NodeLink link = up.get(node);
    return link == null ? 0 : link.unsentBytes();
  }

  /** Sends a request that needs no reply. */
  public void tell(String node, PeerRequest request) {
    NodeLink link = up.get(node);
    if (link != null) {
      link.send(NodeLink.REQUEST, NodeLink.NO_REPLY, request);
    }
  }

  /**
   * Completes on the network thread. A reply can only come over the connection that carried the
   * request, so it was made after this call. It fails at its deadline, or with the link.
   */
  public CompletableFuture<PeerReply> call(String node, PeerRequest request) {
    NodeLink link = up.get(node);
    return link == null
        ? CompletableFuture.failedFuture(RefusedException.noLink(node))
        : link.call(request);
  }

  /**
   * Gives the replies of those nodes that answered. Every connection is chosen before any request
   * leaves, so no reply comes from a process that started after another reply was made.
   */
  public CompletableFuture<Map<String, PeerReply>> callAll(
      Collection<String> nodes, PeerRequest request) {
    List<NodeLink> chosen = nodes.stream().map(up::get).filter(Objects::nonNull).toList();
    Map<String, PeerReply> replies = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        chosen.stream()
            .map(link -> link.call(request).thenAccept(reply -> replies.put(link.node(), reply)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).handle((_, _) -> replies);
  }

  /** This process's number in {@link Runs}. */
  public long run() {
    return runs.own();
  }

  /** Gives false if the number has changed, and what was said under the old one must not count. */
  public boolean relyOn(long run) {
    return runs.relyOn(run);
  }

  public boolean onNetworkThread() {
    return loop.inEventLoop();
  }

  /** Runs a task on the network thread. Gives false if the links have been closed. */
  public boolean execute(Runnable task) {
    return NodeLink.post(loop, task);
  }

  @Override
  public void close() {
    wanted = Map.of();
    Transport.shutDown(group);
  }

  NodeLink newLink(Channel channel, ServerName peer, boolean dialled) {
    UnprovenSockets.admit(channel);
    return new NodeLink(channel, peer, dialled);
  }

  boolean admits(NodeLink link) {
    return !link.node().equals(self)
        && !isRevoked.test(link.certificate())
        && !runs.isReplaced()
        && !receiver.isHung();
  }

  Greeting greeting() {
    return runs.greeting().toBuilder()
        .setSupportedLevel(Level.NEWEST.number())
        .setActiveLevel(receiver.activeLevel().number())
        .build();
  }

  /**
   * Two nodes could apply a command differently unless both support the level that either is at.
   * Below the floor, this release links only with itself.
   */
  boolean sharesLevel(NodeLink link) {
    Level active = receiver.activeLevel().max(link.greetedAt());
    Level needed = active.isBelow(Level.FLOOR) ? Level.NEWEST : active;
    boolean shared = link.supported().isAtLeast(needed) && Level.NEWEST.isAtLeast(active);
    if (!shared && !Objects.equals(refusedRuns.put(link.node(), link.run()), link.run())) {
      String outdated = Level.NEWEST.isAtLeast(active) ? "that node" : "this node";
      log.error(
          "No link with {}: {}",
          link.node(),
          active
              .whyTooLow()
              .orElse(
                  "the cluster is at feature %s, so %s must be upgraded"
                      .formatted(active, outdated)));
    }
    return shared;
  }

  void onGreeted(NodeLink link, Greeting greeting) {
    boolean wasReplaced = runs.isReplaced();
    long run = runs.own();
    link.onGreeted(greeting);
    runs.onGreeted(greeting);
    if (runs.own() != run) {
      List.copyOf(up.values()).forEach(each -> drop(each, "this process has taken a new number"));
    }
    if (runs.isReplaced() && !wasReplaced) {
      log.error(
          "Another process has run as node {} since this one started, so this one takes no more"
              + " part. Stop it, or stop the other and restart this one",
          self);
      List.copyOf(up.values()).forEach(each -> drop(each, "this process was replaced"));
      receiver.onReplaced();
    }
  }

  /** Whether it leads to a process that a later one has replaced. */
  boolean isOutdated(NodeLink link) {
    return link.run() < runs.newest(link.node());
  }

  /**
   * A host that was replaced and then rebooted must not take the name back. One that the operator
   * has given an old disk is at the map's address, and so is let in as soon as it is dialled.
   */
  boolean mustBeDialled(NodeLink link, Greeting greeting) {
    return !link.dialled()
        && wanted.containsKey(link.node())
        && runs.isFromSupersededFolder(link.node(), greeting);
  }

  /**
   * When both nodes dial at once, both keep the connection made by the lower name. A process that
   * is still heard keeps its name, or two would take it from each other for ever.
   */
  boolean prefers(NodeLink link) {
    NodeLink current = up.get(link.node());
    if (current != null && current.run() != link.run()) {
      if (!Objects.equals(rivals.put(link.node(), link.run()), link.run())) {
        log.warn(
            "A second process runs as node {}, and must wait for the first to stop", link.node());
      }
      return false;
    }
    return current == null
        || current.dialled() == link.dialled()
        || link.dialled() == dialsFirst(link.node());
  }

  boolean isCurrent(NodeLink link) {
    return silentTicks.containsKey(link);
  }

  /** Takes note of the runs in a greeting. */
  void onMet(NodeLink link, Greeting greeting) {
    runs.onLinked(link.node(), greeting);
    for (NodeLink other : List.copyOf(up.values())) {
      if (other.run() != runs.newest(other.node())) {
        drop(other, "another process has taken its name");
      }
    }
  }

  void onUp(NodeLink link, Greeting greeting) {
    onMet(link, greeting);
    NodeLink replaced = up.get(link.node());
    if (replaced != null) {
      drop(replaced, "it connected again");
    }
    if (!Objects.equals(metRuns.put(link.node(), link.run()), link.run())) {
      link.suspicion().onFirstMeeting();
    }
    up.put(link.node(), link);
    silentTicks.put(link, 0);
    ticksUnlinked.remove(link.node());
    log.info("Link to {} is up", link.node());
    receiver.onLinkUp(link.node());
  }

  void onHeard(NodeLink link) {
    silentTicks.replace(link, 0);
    if (link.suspicion().onHeard()) {
      receiver.onHealthChange();
    }
  }

  void onEcho(NodeLink link, long probeNanos) {
    long nowNanos = System.nanoTime();
    link.distance().onEcho(probeNanos, nowNanos);
    responsiveness.onEcho(probeNanos, nowNanos - link.distance().nanos());
  }

  void drop(NodeLink link, String reason) {
    boolean wasUp = up.remove(link.node(), link);
    silentTicks.remove(link);
    link.close();
    if (wasUp) {
      log.info("Link to {} is down: {}", link.node(), reason);
      receiver.onLinkDown(link.node());
    }
  }

  private void tick() {
    long nowNanos = System.nanoTime();
    long workedBeforeNanos = workedNanos;
    workedNanos = threadWorkNanos();
    long probeNanos =
        responsiveness.onTick(
            Math.max(receiver.backlogNanos(nowNanos), lossNanos()),
            workedNanos - workedBeforeNanos,
            nowNanos);
    // Scheduled first, so that a receiver that throws cannot end the detection of failures.
    var _ =
        loop.schedule(
            () -> execute(this::tick),
            responsiveness.nextTickNanos() - nowNanos,
            TimeUnit.NANOSECONDS);
    List<NodeLink> peers = new ArrayList<>(up.values());
    Collections.shuffle(peers);
    peers.stream().limit(PEERS_PROBED).forEach(link -> link.probe(probeNanos));
    int allowedTicks = silenceLimit.onTick(nowNanos);
    long forwardedThisTick = forwarded.sumThenReset();
    for (NodeLink link : List.copyOf(up.values())) {
      if (silentTicks.merge(link, 1, Integer::sum) > allowedTicks) {
        drop(link, "it fell silent");
      } else if (!admits(link)) {
        drop(link, receiver.isHung() ? "this node's disk hangs" : "its certificate was revoked");
      } else if (!sharesLevel(link)) {
        drop(link, "the feature level has risen");
      } else {
        link.onTick(forwardedThisTick);
        link.failOverdueCalls();
      }
    }
    wanted.forEach(this::dialIfDue);
    beating = up.values().stream().filter(NodeLink::needsBeats).toList();
    if (!beatDue) {
      scheduleBeat();
    }
  }

  /** One lossy link may be the fault of its other end. */
  private long lossNanos() {
    List<PacketLoss.Verdict> verdicts = up.values().stream().map(NodeLink::judgeLoss).toList();
    return verdicts.contains(PacketLoss.Verdict.LOSSY)
            && !verdicts.contains(PacketLoss.Verdict.SOUND)
        ? PacketLoss.TIMEOUT_NANOS
        : 0;
  }

  private void scheduleBeat() {
    beatDue = !beating.isEmpty();
    if (beatDue) {
      long startNanos = System.nanoTime();
      long workNanos = threadWorkNanos();
      var _ =
          loop.schedule(
              () -> beat(startNanos, workNanos), Suspicion.BEAT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private static long threadWorkNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void beat(long lastNanos, long workAtLastNanos) {
    long nowNanos = System.nanoTime();
    long beats = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastNanos) / Suspicion.BEAT_MILLIS;
    long lateNanos = nowNanos - lastNanos - TimeUnit.MILLISECONDS.toNanos(Suspicion.BEAT_MILLIS);
    scheduleBeat();
    if (stoppages.onStoodStill(lateNanos - (threadWorkNanos() - workAtLastNanos), nowNanos)) {
      receiver.onHealthChange();
    }
    for (NodeLink link : beating) {
      if (link.onBeat((int) beats - 1) && isCurrent(link)) {
        log.info("Link to {} has fallen quiet", link.node());
        receiver.onSuspected(link.node());
      }
    }
  }

  private void dialIfDue(String node, InetSocketAddress address) {
    if (isUp(node) || dialling.contains(node) || runs.isReplaced() || receiver.isHung()) {
      return;
    }
    int waited = ticksUnlinked.merge(node, 1, Integer::sum);
    if (dialsFirst(node) || waited > TICKS_BEFORE_HIGHER_DIALS) {
      ticksUnlinked.remove(node);
      dialling.add(node);
      dial(node, address);
    }
  }

  private void dial(String node, InetSocketAddress address) {
    Transport.client(loop)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(pipeline(clientTls, node))
        .connect(address)
        .channel()
        .closeFuture()
        .addListener(_ -> dialling.remove(node));
  }

  private boolean dialsFirst(String node) {
    return self.compareTo(node) < 0;
  }

  private ChannelInitializer<Channel> pipeline(Tls tls, @Nullable String dialledNode) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        Successions.closeAtNext(channel, keys);
        LinkReader handler = new LinkReader(Links.this, receiver, dialledNode);
        channel.pipeline().addLast(tls.newHandler(channel.alloc()), handler);
        var _ =
            loop.schedule(
                () -> handler.closeUnlessGreeted(channel),
                HANDSHAKE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
      }
    };
  }
}
