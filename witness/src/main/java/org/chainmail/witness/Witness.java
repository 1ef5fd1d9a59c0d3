package org.chainmail.witness;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.MoreExecutors;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Trust;
import org.chainmail.storage.Database;
import org.chainmail.storage.DiskFolder;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.monitor.DiskWatch;
import org.chainmail.wire.monitor.SyncTimes;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Gate;
import org.chainmail.wire.transport.Precedence;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.UnlessRevoked;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.transport.WebSocketServer;

/**
 * A witness process: it passes signed heads between members, apart from the relay. It can withhold
 * but not forge. It serves its own devices, and owns a share of the conversations.
 */
public final class Witness implements AutoCloseable {
  /** All of a lost witness's devices come at once, and flag no fork until they are in. */
  private static final int HANDSHAKE_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  private static final int PASS_ON_MILLIS = 100;
  private static final int LONGEST_LEAVE_SECONDS = 20;

  private record Opened(Database database, WitnessService service) {}

  private final Database database;
  private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
  private final Naps naps = new Naps();
  private final EventLoopGroup sockets = Transport.newGroup("witness-sockets", 1, () -> naps);
  private final EventLoopGroup owner = Transport.newGroup("witness-owner", 1);
  private final EventLoopGroup nodes = Transport.newGroup("witness-nodes", 1);
  private final EventLoopGroup disk = Transport.newGroup("witness-disk", 1);
  private final EventLoopGroup handshakes =
      Transport.newGroup("witness-handshakes", HANDSHAKE_THREADS);
  private final ExecutorService syncers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("witness-sync-", 0).factory());
  private final ChannelGroup links = new DefaultChannelGroup(handshakes.next());
  private final DiskWatch watch = new DiskWatch(() -> 0, this::dropLinks);
  private final LodgementStore lodgements;
  private final WitnessService service;
  private final WebSocketServer server;

  /** The first peer can be admitted, and so have this dial itself, before the server is known. */
  private final CompletableFuture<Integer> port = new CompletableFuture<>();

  /** Starts listening. */
  public Witness(
      WitnessConfig config,
      Identity identity,
      DirectoryState directory,
      Supplier<Optional<List<ListedWitness>>> listed,
      MeterRegistry meters)
      throws IOException {
    this(config, identity, directory, listed, meters, InstantSource.system());
  }

  public Witness(
      WitnessConfig config,
      Identity identity,
      DirectoryState directory,
      Supplier<Optional<List<ListedWitness>>> listed,
      MeterRegistry meters,
      InstantSource clock)
      throws IOException {
    if (identity.certificate().role() != Role.WITNESS) {
      throw new IOException("the identity is " + identity.certificate() + ", not a witness's");
    }
    nodes.execute(Precedence::claim);
    Path heads = config.data().resolve("heads");
    Trust receipts = identity.anchor().newTrust(new RememberedSignatures(Ed25519.fastest()));
    WitnessService.Threads threads =
        new WitnessService.Threads(
            sockets.next(), owner.next(), nodes.next(), watch.timing(disk), naps);
    LodgedChanges changes = new LodgedChanges(config.data().resolve("changes"));
    lodgements =
        new LodgementStore(
            config.data().resolve("positions"),
            changes,
            watch.timing(nodes.next()),
            new JointWords.Overlap(
                () -> directory.level().isAtLeast(Level.FOUR),
                new SyncTimes(),
                watch.timing(syncers)),
            Ticker.systemTicker(),
            meters.counter("chainmail.witness.lodgements"),
            failure::complete);
    WitnessService.Surroundings around =
        new WitnessService.Surroundings(
            identity.signer(),
            receipts,
            directory,
            listed,
            loop -> diallerOn(loop, identity, directory),
            () -> ownAddress(config),
            clock,
            meters);
    Opened opened =
        DamagedHeads.openOrSetAside(
            heads,
            store -> {
              lodgements.moveFrom(store);
              return new Opened(
                  store,
                  new WitnessService(
                      config,
                      around,
                      store,
                      new DiskFolder(heads),
                      lodgements::serve,
                      threads,
                      new SecureRandom()));
            });
    database = opened.database;
    service = opened.service;
    var _ = service.failure().thenAccept(e -> failure.complete(DamagedHeads.note(heads, e)));
    var _ = disk.scheduleWithFixedDelay(lodgements::sync, 1, 1, TimeUnit.SECONDS);
    try {
      watch.start(config.data());
      server =
          WebSocketServer.start(
              identity, config.forBrowsers(), config.listen(), handshakes, new UnlessHung());
    } catch (IOException e) {
      release();
      throw e;
    }
    port.complete(server.port());
    // Devices that hear nothing dial elsewhere, so a crowd that starved these loops would grow.
    List<Pulse> serving = List.of(new Pulse(sockets.next()), new Pulse(owner.next()));
    server.letUrgentDialsPass(() -> serving.stream().allMatch(Pulse::isPrompt));
    service.start();
    var _ =
        disk.scheduleWithFixedDelay(
            () -> changes.passOn(service::giveToOwners, disk),
            0,
            PASS_ON_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** While the disk hangs it has no links, so that the other owners take over. */
  private final class UnlessHung implements Gate {
    @Override
    public FrameHandler admit(Connection connection, Certificate peer) throws Disconnect {
      links.add(connection.channel());
      Optional<Disconnect> refusal = refusal();
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      return service.admit(connection, peer);
    }

    @Override
    public Optional<EventLoopGroup> loopsFor(Certificate peer) {
      return service.loopsFor(peer).filter(_ -> watch.whyHung().isEmpty());
    }
  }

  private Optional<Disconnect> refusal() {
    return watch.whyHung().map(why -> new Disconnect(Disconnect.Reason.UNAVAILABLE, why));
  }

  private void dropLinks() {
    var _ = links.disconnect();
  }

  private WitnessService.Dialler diallerOn(
      EventLoop loop, Identity identity, DirectoryState directory) {
    WebSocketClient client = new WebSocketClient(loop, identity.anchor(), ServerRole.WITNESS);
    return (address, open) -> {
      Optional<Disconnect> refusal = refusal();
      if (refusal.isPresent()) {
        return CompletableFuture.failedFuture(refusal.get());
      }
      Function<Connection, FrameHandler> noting =
          connection -> {
            links.add(connection.channel());
            refusal().ifPresent(connection::close);
            return open.apply(connection);
          };
      return client.connect(
          address,
          identity.signer(),
          Route.BETWEEN_SERVERS,
          UnlessRevoked.opening(directory::isRevoked, noting));
    };
  }

  public int port() {
    return port.join();
  }

  /** See {@link WitnessService#whyNotReady}. */
  public Optional<String> whyNotReady() {
    return watch.whyHung().or(service::whyNotReady);
  }

  /** Completes if the store fails. The witness must then be stopped. */
  public CompletableFuture<RuntimeException> failure() {
    return failure.copy();
  }

  /** Before the process ends. */
  void takeLeave() {
    server.stopListening();
    if (!failure.isDone()) {
      service
          .dismissDevices()
          .completeOnTimeout(null, LONGEST_LEAVE_SECONDS, TimeUnit.SECONDS)
          .join();
    }
    // Receipts wait for a silent witness, and Java takes a third of a second to exit.

    Transport.shutDown(nodes);
  }

  @Override
  public void close() {
    server.close();
    release();
  }

  private void release() {
    List.of(handshakes, sockets, nodes, owner, disk).forEach(Transport::shutDown);
    MoreExecutors.shutdownAndAwaitTermination(syncers, Duration.ofSeconds(LONGEST_LEAVE_SECONDS));
    watch.close();
    lodgements.close();
    service.close();
    database.close();
  }

  private HostAndPort ownAddress(WitnessConfig config) {
    InetAddress bound = config.listen().getAddress();
    InetAddress self = bound.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : bound;
    return HostAndPort.fromParts(self.getHostAddress(), port());
  }
}
