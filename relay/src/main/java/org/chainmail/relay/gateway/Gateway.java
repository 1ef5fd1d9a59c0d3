package org.chainmail.relay.gateway;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Ticker;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.consensus.Cluster;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.relay.peer.FileAnswer;
import org.chainmail.relay.peer.Following;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Resumed;
import org.chainmail.relay.peer.RevocationsWanted;
import org.chainmail.relay.shard.Scheduler;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.directory.ActiveLevel;
import org.chainmail.wire.directory.DirectoryCopy;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RelayAddress;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Welcome;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Gate;

/** The side of a node that devices connect to. It holds nothing that they cannot repeat. */
public final class Gateway implements Gate {
  private static final long TICK_MILLIS = 50;

  /** A node that wakes from a pause has yet to read that its connections are spares by now. */
  private static final long CATCH_UP_MILLIS = 200;

  /** Room for an app, a few commands, and connections that died unnoticed. */
  private static final int CONNECTIONS_PER_DEVICE = 32;

  private final Cluster cluster;
  private final MeterRegistry meters;
  private final Trust trust;
  private final Ticker clock;
  private final Scheduler scheduler;
  private final DirectoryCopy mirror;
  private final int maxConnections;
  private final EventLoopGroup threads;
  private final GatewayLoops loops;
  private final Sessions sessions;
  private final OverheardRevocations revocations;
  private final Shedding shedding;
  private final Spares spares;
  private final ShardAdvice advice = new ShardAdvice();
  private volatile long revocationsTold;
  private final RequestRouter requests;
  private final Optional<FileTransfers> files;
  private final Map<Integer, ShardRoute> routes = new ConcurrentHashMap<>();

  private final Counter admitted;
  private final ShutOutPrograms shutOut;

  /** By device. Its sessions hold each one, and a session in debt is held by its timer. */
  private final LoadingCache<Hash, Allowance> allowances;

  private volatile List<Integer> closedShards = List.of();
  private volatile boolean serving;
  private volatile boolean draining;
  private volatile boolean hasDirectory;

  public Gateway(
      Cluster cluster,
      Trust trust,
      DirectoryCopy mirror,
      EventLoopGroup threads,
      Scheduler scheduler,
      int maxConnections,
      long mostUnsentBytes,
      MeterRegistry meters,
      Trace trace,
      Optional<FileBucket> bucket) {
    this.cluster = cluster;
    this.meters = meters;
    this.trust = trust;
    this.scheduler = scheduler;
    this.mirror = mirror;
    this.maxConnections = maxConnections;
    clock = threads.next().ticker();
    allowances = Caffeine.newBuilder().weakValues().build(_ -> new Allowance(clock.nanoTime()));
    this.threads = threads;
    sessions = new Sessions(cluster);
    revocations = new OverheardRevocations(mirror.directory(), trust);
    loops =
        new GatewayLoops(threads, this::route, mostUnsentBytes, scheduler.random(), meters, trace);
    shedding = new Shedding(loops, scheduler::random);
    spares = new Spares(cluster, sessions, shedding, scheduler::random, maxConnections, meters);
    files = bucket.map(it -> new FileTransfers(it, scheduler, meters));
    Screening screening =
        new Screening(trust, mirror.directory()::isRevoked, new QuotedWords(mirror));
    requests =
        new RequestRouter(
            cluster, screening, mirror, revocations, this::route, scheduler::spawn, meters, files);

    admitted = meters.counter("chainmail.admissions");
    shutOut = new ShutOutPrograms(meters);
    meters.gauge("chainmail.connections", sessions, Sessions::count);
    mirror.directory().activeLevel().beforeRise(this::beforeRise);
    mirror.onCertified(this::tellOfNewDevice);
    mirror.directory().decrees().onNews(this::tell);
    mirror.directory().onServices(news -> tell(news, _ -> true));
    mirror
        .directory()
        .attentions()
        .onChange(
            user -> sessions.of(user).forEach(it -> it.loop().execute(() -> tellOfMutes(it))));
    var _ =
        threads.scheduleWithFixedDelay(
            () -> loops.forEachSession(session -> mirror.noteUse(session.peer())),
            1,
            1,
            TimeUnit.HOURS);
    var _ = threads.scheduleWithFixedDelay(this::onTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public Optional<EventLoopGroup> loopsFor(Certificate peer) {
    return Optional.of(threads);
  }

  @Override
  public FrameHandler admit(Connection connection, Certificate peer) throws Disconnect {
    if (isShutOut(peer)) {
      throw revoked();
    }
    switch (peer.role()) {
      case DEVICE -> {
        requireRoomFor(peer);
        requireListed(peer);
        if (revocations.isSuspended(peer)) {
          throw Disconnect.suspended();
        }
      }
      case OPERATOR -> {}
      case RELAY, WITNESS ->
          throw new Disconnect(Disconnect.Reason.WRONG_ROLE, "this port is for devices");
    }
    GatewayLoop loop = loops.on(connection.channel().eventLoop());
    Allowance allowance = allowances.get(peer.id());
    Session session =
        loop.sessions()
            .add(id -> new Session(id, connection, peer, loop, allowance, new SessionEvents()));
    sessions.add(session);
    spares.makeRoom();
    admitted.increment();
    mirror.noteUse(peer);
    connection.write(addressed(welcome(), session));
    return session;
  }

  private final class SessionEvents implements Session.Events {
    @Override
    public ActiveLevel activeLevel() {
      return mirror.directory().activeLevel();
    }

    @Override
    public void onIntroduced(Session session, Level supported) {
      mirror.noteSupport(session.peer(), supported);
      if (session.isProgram() && supported.isBelow(activeLevel().get())) {
        shutOut.onDial(session.peer());
      }
    }

    @Override
    public void onRequest(Session session, DeviceFrame frame) {
      if (!frame.getSignedLevel().isEmpty()) {
        onSignedLevel(frame.getSignedLevel());
      }
      spares.onFrame(session, frame);
      if (frame.getLookup().getDecrees()) { // As a device asks on each connection that serves it.
        tellOfMutes(session);
      }
      if (frame.hasWatching()) {
        sessions.setWatching(session, frame.getWatching() && session.isOpen());
      } else if (frame.getPing().getReturning() && !spares.hasRoomForMore()) {
        session.send(Spares.notYet(frame));
      } else {
        requests.handle(session, frame);
      }
    }

    @Override
    public void onClose(Session session) {
      sessions.remove(session);
      routes.values().forEach(route -> route.onClosed(session));
    }
  }

  public Level level() {
    return mirror.directory().level();
  }

  /** A device or another node may hear of a new level before this node's directory does. */
  public void onSignedLevel(ByteString encoded) {
    Revocation signed = Revocation.decode(encoded.toByteArray());
    if (level().isBelow(Level.shownBy(signed))) {
      if (!signed.isAuthentic(trust)) {
        throw new MalformedException("the authority did not sign that feature level");
      }
      mirror.overhearLevel(signed);
    }
  }

  private void beforeRise(Revocation signed) {
    sessions.announceLevel(signed);
    loops.forEachSession(session -> session.closeIfBelow(Level.shownBy(signed)));
  }

  private boolean isShutOut(Certificate peer) {
    return revocations.isRevoked(peer.id())
        || (peer.role() == Role.OPERATOR && mirror.directory().isStrayOfALeaver(peer));
  }

  /** One that the directory has lost could be neither seen nor revoked with its user. */
  private void requireListed(Certificate device) throws Disconnect {
    if (!mirror.directory().lists(device)) {
      throw new Disconnect(
          Disconnect.Reason.NOT_CERTIFIED,
          "the hospital's directory does not list this device. If that lasts, enrol it again");
    }
  }

  private void requireRoomFor(Certificate device) throws Disconnect {
    Optional<String> problem = whyNotReady();
    if (problem.isPresent()) {
      throw new Disconnect(Disconnect.Reason.UNAVAILABLE, problem.get());
    }
    if (sessions.count() >= maxConnections) {
      throw new Disconnect(
          Disconnect.Reason.BUSY, "the node is at its limit of " + maxConnections + " connections");
    }
    if (sessions.of(device.subject()).stream().filter(it -> it.peer().equals(device)).count()
        >= CONNECTIONS_PER_DEVICE) {
      throw new Disconnect(
          Disconnect.Reason.BUSY, "a device may hold " + CONNECTIONS_PER_DEVICE + " connections");
    }
    shedding.requireWelcome(device);
  }

  public Optional<String> whyNotReady() {
    if (draining) {
      return Optional.of("the node is stopping");
    }
    if (!serving) {
      return cluster.whyHung().or(() -> Optional.of("the node reaches no shard's leader"));
    }
    return mirror.directory().activeLevel().whyUnsupported().or(mirror::whyNotReady);
  }

  /** Admits no more devices. Completes once they have moved to other nodes, or been cut off. */
  public CompletableFuture<Void> drain() {
    draining = true;
    boolean hasPeer =
        cluster.members().stream()
            .anyMatch(it -> it.takesDevices() && !it.node().equals(cluster.self()));
    CompletableFuture<Void> moved =
        hasPeer
            ? shedding.empty(sessions::count, threads.next())
            : CompletableFuture.completedFuture(null);
    return moved.thenRun(this::dismissDevices);
  }

  private void onTick() {
    long now = clock.nanoTime();
    boolean following = false;
    boolean adrift = false;
    for (int shard = 0; shard < cluster.shardCount(); shard++) {
      route(shard).onTick(now);
      following |= route(shard).isFollowing();
      adrift |= route(shard).isAdrift(now);
    }
    if (advice.isDue(ShardAdvice.of(cluster, spares.areZonesFarApart()), now)
        || !findClosedShards().equals(closedShards)) {
      onMapChange();
    }
    shedding.onTick(serving && adrift && cluster.isPartlyCutOff(), this::isServedHere);
    relieveOthers();
    sessions.endSilentWatches();
    boolean hadDirectory = hasDirectory;
    hasDirectory = mirror.whyNotReady().isEmpty();
    if (hadDirectory && !hasDirectory) {
      dismissDevices();
    }
    // An election ends soon, and another node would wait for it too. Being cut off does not.
    boolean hung = cluster.whyHung().isPresent();
    if (following && !hung) {
      serving = true;
    } else if (serving && (hung || isCutOff())) {
      serving = false;
      var _ = threads.schedule(this::dismissServedDevices, CATCH_UP_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private boolean isServedHere(Session session) {
    return session.peer().role() == Role.DEVICE && !sessions.isSpare(session);
  }

  private void dismissServedDevices() {
    Disconnect why = unavailable();
    loops.forEachSession(
        session -> {
          if (!serving && isServedHere(session)) {
            session.close(why);
          }
        });
  }

  private Disconnect unavailable() {
    return new Disconnect(Disconnect.Reason.UNAVAILABLE, whyNotReady().orElse(""));
  }

  public void relieveOthers() {
    spares.relieveOthers(
        serving && hasDirectory && !draining && !shedding.isUnderWay() && !isCutOff(),
        clock.nanoTime());
  }

  public long backlogNanos() {
    return loops.lateNanos();
  }

  private boolean isCutOff() {
    List<Cluster.Member> stores =
        cluster.members().stream().filter(Cluster.Member::stores).toList();
    return stores.stream().filter(store -> sessions.isLinkedTo(store.node())).count() * 2
        <= stores.size();
  }

  private void dismissDevices() {
    closeWhere(peer -> peer.role() == Role.DEVICE, unavailable());
  }

  /** Cuts off whoever the directory now lists as revoked, and tells the rest that it has grown. */
  public void onRevocation() {
    closeWhere(peer -> isShutOut(peer) || mirror.directory().isStrayOfALeaver(peer), revoked());
    closeWhere(revocations::isSuspended, Disconnect.suspended());
    revocations.head().filter(head -> head.size() > revocationsTold).ifPresent(this::tell);
  }

  /** Call regularly: a node may not know for most of a minute that it has lost the authority. */
  public void askForRevocations() {
    revocations
        .wanted()
        .ifPresent(
            wanted ->
                sessions.tellLinkedNodes(
                    PeerMessage.newBuilder().setRevocationsWanted(wanted).build()));
  }

  public void onRevocationsWanted(String node, RevocationsWanted wanted) {
    revocations
        .answer(wanted)
        .ifPresent(
            more -> cluster.send(node, PeerMessage.newBuilder().setRevocations(more).build()));
  }

  public void onOverheard(Directory more) {
    if (revocations.take(more)) {
      onRevocation();
    }
  }

  private void tell(RevocationHead head) {
    revocationsTold = head.size();
    tell(Directory.newBuilder().setRevocationHead(Protos.bytes(head.encode())).build(), _ -> true);
  }

  private void tell(Directory news, Predicate<UserId> concerns) {
    RelayFrame frame = RelayFrame.newBuilder().setDirectory(news).build();
    loops.forEachSession(
        session -> {
          if (session.peer().role() == Role.DEVICE && concerns.test(session.peer().subject())) {
            session.send(frame);
          }
        });
  }

  private void tellOfMutes(Session session) {
    if (session.peer().role() == Role.DEVICE) {
      mirror
          .directory()
          .attentions()
          .ownOf(session.peer().subject())
          .ifPresent(own -> session.send(RelayFrame.newBuilder().setDirectory(own).build()));
    }
  }

  private void tellOfNewDevice(Certificate device) {
    Directory.Builder news = Directory.newBuilder().addCertificates(Protos.bytes(device.encode()));
    RelayFrame frame = RelayFrame.newBuilder().setDirectory(news).build();
    for (Session session : sessions.of(device.subject())) {
      session.loop().execute(() -> session.send(frame));
    }
  }

  private void closeWhere(Predicate<Certificate> which, Disconnect why) {
    loops.forEachSession(
        session -> {
          if (which.test(session.peer())) {
            session.close(why);
          }
        });
  }

  private static Disconnect revoked() {
    return new Disconnect(Disconnect.Reason.REVOKED, "the authority has revoked this certificate");
  }

  public void onLinkUp(String node) {
    sessions.onLinkUp(node);
  }

  public void onLinkDown(String node) {
    sessions.onLinkDown(node);
    routes.values().forEach(route -> route.onLost(node));
  }

  public void onLeader(int shard, String node) {
    route(shard).follow(node);
  }

  public void onNotLeading(String node, int shard) {
    route(shard).onLost(node);
  }

  public void onFollowing(String node, int shard, Following following) {
    route(shard).onFollowing(node, following);
  }

  public void onPushes(String node, PeerMessage pushes, int bytes) {
    loops.push(pushes.getPushes(), bytes);
    route(pushes.getShard()).onPushes(node, pushes.getPushes().getPosition());
  }

  public void onResumed(int shard, Resumed answer, int bytes) {
    loops.push(answer.getMissed(), bytes);
    route(shard).onResumed(answer);
  }

  public void onReply(PeerMessage reply, int bytes) {
    loops.reply(reply, bytes);
  }

  public void onFileAnswer(FileAnswer answer) {
    files.ifPresent(transfers -> transfers.onAnswer(answer));
  }

  public void onEcho(int shard, Probe probe) {
    loops.onEcho(shard, probe);
  }

  private List<Integer> findClosedShards() {
    return IntStream.range(0, cluster.shardCount())
        .filter(cluster::mayHaveLostData)
        .boxed()
        .toList();
  }

  /** Devices must hear that a shard is closed before it answers them, or they sign sends for it. */
  public void onMapChange() {
    closedShards = findClosedShards();
    RelayFrame welcome = welcome();
    loops.forEachSession(session -> session.send(addressed(welcome, session)));
  }

  private RelayFrame addressed(RelayFrame welcome, Session session) {
    long boundAt = mirror.directory().boundAt(session.peer().subject());
    return boundAt == 0
        ? welcome
        : welcome.toBuilder()
            .setWelcome(welcome.getWelcome().toBuilder().setBoundAt(boundAt))
            .build();
  }

  private RelayFrame welcome() {
    Welcome.Builder welcome = Welcome.newBuilder().setShards(cluster.shardCount());
    for (Cluster.Member member :
        Iterables.filter(cluster.members(), Cluster.Member::takesDevices)) {
      welcome.addRelays(
          RelayAddress.newBuilder()
              .setNode(member.node())
              .setHost(member.host())
              .setPort(member.devicePort())
              .setZone(member.zone()));
    }
    welcome.setSpares(spares.terms());
    welcome.addAllAdvisedShards(ShardAdvice.of(cluster, welcome.getSpares().getFarApart()));
    advice.onGiven(List.copyOf(welcome.getAdvisedShardsList()));
    welcome.addAllClosedShards(closedShards).setLevel(level().number());
    mirror.authority().forEach(address -> welcome.addAuthority(address.toString()));
    return RelayFrame.newBuilder().setWelcome(welcome).build();
  }

  private ShardRoute route(int shard) {
    return routes.computeIfAbsent(
        shard,
        _ -> new ShardRoute(shard, cluster, sessions, loops, clock, scheduler.random(), meters));
  }

  public Optional<String> filesProblem() {
    return files.isEmpty() && cluster.hasFilesBucket()
        ? Optional.of("the cluster keeps them in a bucket, and this node has no setting 'files'")
        : files.flatMap(FileTransfers::problem);
  }

  /** Present while it learns of no enrolment and no revocation. It serves all the same. */
  public Optional<String> whyNotFollowing() {
    return mirror.whyNotFollowing();
  }
}
