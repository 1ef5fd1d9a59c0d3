package org.chainmail.lab.bench.worker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceHost;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.bench.control.Progress;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.workload.Event;
import org.chainmail.lab.workload.Population;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;

/** A worker's devices, and the TLS contexts and checked signatures that they share. */
final class Fleet {
  private static final int CONNECTING_AT_ONCE = 128;

  /**
   * Where the {@link DialWindow} starts. A device counts until the witness has answered too, since
   * that has fewer threads for handshakes than a gateway.
   */
  private static final int CONNECTING_IN_ALL = 1024;

  private static final int CONNECTING_PER_WITNESS = 64;
  private static final Duration CONNECT_PATIENCE = Duration.ofMinutes(2);

  private static final int SPARES_PATIENCE_SECONDS = 30;
  private static final double SHARE_STILL_DIALLING = 0.005;

  record Servers(TrustAnchor anchor, List<HostAndPort> relays, List<HostAndPort> witnesses) {
    static Servers of(LocalCluster cluster) {
      return new Servers(
          cluster.trustAnchor(),
          cluster.gateways().stream().map(Server::address).toList(),
          cluster.witnesses().stream().map(Server::address).toList());
    }
  }

  private final WorkerContext stage;
  private final Path disks;
  private final Servers servers;
  private final SharedSignatures signatures;
  private final DeviceHost sharedHost;
  private final List<Lane> lanes;
  private final Map<Integer, FullDevice> fullDevices = new HashMap<>();
  private final Map<Integer, Actor> actors = new LinkedHashMap<>();
  private final ListMultimap<Integer, Actor> actorsByUser = ArrayListMultimap.create();
  private final Map<Integer, Lane> laneOfUser = new HashMap<>();
  private final List<Actor> online = new ArrayList<>();
  private final Set<FirstSync> syncing = ConcurrentHashMap.newKeySet();
  private final AtomicInteger connected = new AtomicInteger();

  /** Full devices keep their files in {@code disks}. */
  Fleet(
      WorkerContext stage,
      EventLoopGroup group,
      Path disks,
      Servers servers,
      SharedSignatures signatures) {
    this.signatures = signatures;
    this.stage = stage;
    this.disks = disks;
    this.servers = servers;
    TrustAnchor anchor = servers.anchor();
    lanes = Lane.of(group);
    Population population = stage.run.population();
    // Some worker has checked each certificate, as real devices would have done long ago.
    Set<Hash> certified = ConcurrentHashMap.newKeySet(population.devices());
    IntStream.range(0, population.devices())
        .forEach(d -> certified.add(stage.cast.certificateId(d)));
    sharedHost =
        new DeviceHost(group, anchor, new Trust(anchor.keys(), signatures, certified))
            .sharingChecks();
    IntStream.range(0, population.users())
        .filter(stage.run::isHere)
        .flatMap(population::devicesOf)
        .forEach(this::addEnrolled);
    stage.script.own(Event.Join.class).forEach(join -> add(join.device()));
  }

  private void addEnrolled(int device) {
    Actor actor = add(device);
    Population population = stage.run.population();
    if (population.startsOnline(device)) {
      online.add(actor);
    } else {
      IntStream own = stage.library.conversationsOf(population.owner(device));
      actor.startAway(own.mapToLong(stage.library::unreadMessages).sum());
    }
    actor.open(
        new Credentials(
            new Signer(
                stage.cast.certificate(device), signatures.vouchingFor(stage.cast.key(device))),
            stage.cast.wrappingKey(device),
            servers.anchor(),
            servers.relays(),
            servers.witnesses()));
  }

  private Actor add(int device) {
    int user = stage.script.attendance().owner(device);
    Actor actor;
    if (stage.run.isFullDevice(device)) {
      FullDevice full = new FullDevice(disks.resolve(device + ".db"), servers.anchor());
      fullDevices.put(device, full);
      actor = new Actor(device, stage, full.lane, hostFor(device, full.host), full.store);
    } else {
      actor =
          new Actor(
              device,
              stage,
              laneOf(user),
              hostFor(device, sharedHost),
              stage.library.storeFor(device));
    }
    actors.put(device, actor);
    actorsByUser.put(user, actor);
    return actor;
  }

  private DeviceHost hostFor(int device, DeviceHost host) {
    return stage.run.isBrowser(device) ? host.asBrowsers() : host;
  }

  /**
   * On one thread, a user's devices never check the same bytes at the same time. Users take lanes
   * in turn, because the numbers of those who are seated here follow a pattern of their own.
   */
  private Lane laneOf(int user) {
    int next = laneOfUser.size() % lanes.size();
    return laneOfUser.computeIfAbsent(user, _ -> lanes.get(next));
  }

  Actor actor(int device) {
    return Objects.requireNonNull(actors.get(device));
  }

  List<Actor> actorsOf(int user) {
    return actorsByUser.get(user);
  }

  Collection<Actor> actors() {
    return actors.values();
  }

  /** Connects the devices that are online at time 0, and waits until they are up to date. */
  void connect() throws InterruptedException {
    int inAll = Math.max(CONNECTING_IN_ALL, CONNECTING_PER_WITNESS * servers.witnesses().size());
    int window = Math.clamp(inAll / stage.run.assignment().getWorkers(), 1, CONNECTING_AT_ONCE);
    DialWindow room = new DialWindow(window);
    Semaphore synced = new Semaphore(0);
    // Full devices have everything to fetch, which takes longest.
    online.sort(Comparator.comparing(actor -> !stage.run.isFullDevice(actor.number)));
    for (Actor actor : online) {
      requireProgress(room.enter(CONNECT_PATIENCE));
      long dialledNanos = System.nanoTime();
      Runnable answered = () -> room.onAnswered(Duration.ofNanos(System.nanoTime() - dialledNanos));
      FirstSync sync = new FirstSync(stage, actor);
      syncing.add(sync);
      var _ =
          actor
              .connect()
              .thenCompose(_ -> sync.finish(answered))
              .thenRun(
                  () -> {
                    syncing.remove(sync);
                    connected.incrementAndGet();
                    room.leave();
                    synced.release();
                  })
              .exceptionally(stage::crash);
    }
    for (int i = 0; i < online.size(); i++) {
      requireProgress(synced.tryAcquire(CONNECT_PATIENCE.toSeconds(), TimeUnit.SECONDS));
    }
    awaitSpares();
  }

  /** A device that has been online for a while has its spare connection, and has found its site. */
  private void awaitSpares() throws InterruptedException {
    for (int waited = 0; waited < SPARES_PATIENCE_SECONDS; waited++) {
      List<CompletableFuture<Boolean>> dialling = online.stream().map(Actor::hurrySpare).toList();
      if (dialling.stream().filter(CompletableFuture::join).count()
          <= online.size() * SHARE_STILL_DIALLING) {
        return;
      }
      TimeUnit.SECONDS.sleep(1);
    }
  }

  private void requireProgress(boolean came) {
    if (!came) {
      throw new BenchException(
          "%d of %d devices connected, and then none for %d s. The nodes may be out of descriptors. %s"
              .formatted(
                  connected.get(),
                  online.size(),
                  CONNECT_PATIENCE.toSeconds(),
                  syncing.stream()
                      .limit(3)
                      .map(FirstSync::describe)
                      .collect(Collectors.joining(" "))));
    }
  }

  void writeTo(Progress.Builder progress) {
    progress.setDone(connected.get()).setTotal(online.size());
  }

  /** Brings the ledger up to date. For one thread at a time. */
  void collectSightings() {
    allLanes().forEach(lane -> lane.sightings().moveTo(stage.script.ledger(), stage.findings));
  }

  /** From time 0 to the end of the last phase. */
  void countFrames() {
    for (Lane lane : allLanes()) {
      long now = stage.clock.nowMicros();
      long end = stage.run.workload().endMicros();
      var _ =
          lane.loop().schedule(() -> lane.frames().setCounting(true), -now, TimeUnit.MICROSECONDS);
      var _ =
          lane.loop()
              .schedule(() -> lane.frames().setCounting(false), end - now, TimeUnit.MICROSECONDS);
    }
  }

  void watchLoops() {
    BooleanSupplier isOver = () -> stage.isOver(stage.clock.nowMicros());
    lanes.forEach(lane -> lane.loop().execute(() -> lane.watch().start(lane.loop(), isOver)));
  }

  void writeFramesTo(Tally.Builder tally) {
    allLanes()
        .forEach(
            lane -> lane.loop().submit(() -> lane.frames().writeTo(tally)).syncUninterruptibly());
  }

  private Iterable<Lane> allLanes() {
    return Iterables.concat(lanes, Iterables.transform(fullDevices.values(), full -> full.lane));
  }

  /** Takes every device offline, and returns once none is in the middle of anything. */
  void suspend() {
    actors.values().forEach(actor -> actor.loop.execute(actor::retire));
    allLanes().forEach(lane -> lane.loop().submit(() -> {}).syncUninterruptibly());
    actors.values().forEach(Actor::finishList);
  }

  /** Frees what the full devices hold. */
  void close() {
    fullDevices.forEach(
        (device, full) -> {
          actor(device).with(Device::close);
          full.close();
        });
  }
}
