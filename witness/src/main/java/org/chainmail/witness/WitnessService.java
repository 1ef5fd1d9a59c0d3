package org.chainmail.witness;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.heads.LastingChange;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.storage.Database;
import org.chainmail.storage.Folder;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Gate;
import org.chainmail.wire.transport.UnlessRevoked;
import org.chainmail.witness.LodgedChanges.Stored;

/** What a witness does, on the threads, connections and disk that it is given. */
public final class WitnessService implements Gate, AutoCloseable {
  private static final String NO_DIRECTORY = "there is no copy of the authority's directory yet";

  static final String UNLISTED = "this witness is not on the authority's list";

  /**
   * Who a witness is, and what it knows of the world.
   *
   * @param listed the authority's list of witnesses, once that is known
   * @param diallers gives the one whose connections are served on a thread
   * @param ownAddress where this process reaches itself
   */
  public record Surroundings(
      Signer signer,
      Trust trust,
      DirectoryState directory,
      Supplier<Optional<List<ListedWitness>>> listed,
      Function<EventLoop, Dialler> diallers,
      Supplier<HostAndPort> ownAddress,
      InstantSource clock,
      MeterRegistry meters) {}

  /** Connects to a witness process, as {@code WebSocketClient.connect} does. */
  public interface Dialler {
    CompletableFuture<Connection> dial(
        HostAndPort address, Function<Connection, FrameHandler> open);
  }

  /**
   * The threads of a witness.
   *
   * @param sockets serves devices, and sends their errands to the owners
   * @param owner serves other witnesses
   * @param nodes serves relay nodes, whose receipts wait for it
   * @param disk commits
   * @param naps of the sockets' thread
   */
  public record Threads(
      EventLoop sockets, EventLoop owner, EventLoop nodes, Executor disk, Naps naps) {}

  private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
  private final DirectoryState directory;
  private final Threads threads;
  private final ConversationStore store;
  private final DeviceRounds rounds;
  private final OwnerThread partition;
  private final Standing standing;
  private final BiFunction<Connection, Certificate, FrameHandler> lodgements;

  public WitnessService(
      WitnessConfig config,
      Surroundings around,
      Database database,
      Folder folder,
      BiFunction<Connection, Certificate, FrameHandler> lodgements,
      Threads threads,
      RandomGenerator random) {
    this.directory = around.directory;
    this.threads = threads;
    store = new ConversationStore(database, folder, config.tableBytes(), random);
    Supplier<Ownership> ownership =
        new CurrentOwnership(
            config, around.signer.certificate().subject().name(), directory, around.listed);
    PartitionOwner owner =
        new PartitionOwner(
            around,
            ownership,
            store,
            around.diallers.apply(threads.owner),
            threads.owner.ticker()::nanoTime);
    standing = owner.standing;
    partition = new OwnerThread(owner, threads.owner, threads.disk, failure);
    this.lodgements = lodgements;
    Dialler dialler = around.diallers.apply(threads.sockets);
    rounds =
        new DeviceRounds(
            config,
            directory,
            ownership,
            threads.sockets,
            (address, open) ->
                dialler.dial(
                    ownership.get().isOwn(address) ? around.ownAddress.get() : address, open),
            threads.naps,
            around.meters);
    Gauge.builder(
            "chainmail.witness.behind",
            () -> whyNotReady().isPresent() || standing.isCutOff() ? 1 : 0)
        .register(around.meters);
  }

  /** Once it listens. Links to every witness, this process included. */
  public void start() {
    partition.start();
    rounds.start();
  }

  /** Empty while it is level with the other witnesses, and every partition is served. */
  public Optional<String> whyNotReady() {
    if (directory.head().isEmpty()) {
      return Optional.of(NO_DIRECTORY);
    }
    return standing
        .whyNotReady()
        .or(
            () ->
                rounds.reachesAll()
                    ? Optional.empty()
                    : Optional.of("it reaches no owner of some conversations"));
  }

  /** Any thread may call it. */
  public CompletableFuture<Stored> giveToOwners(LastingChange change) {
    CompletableFuture<Stored> stored = new CompletableFuture<>();
    threads.sockets.execute(() -> rounds.routes().give(change, stored::complete));
    return stored;
  }

  /** See {@link DeviceRounds#dismiss}. */
  CompletableFuture<Void> dismissDevices() {
    return rounds.dismiss();
  }

  /** Completes if the store fails. The witness must then be stopped. */
  public CompletableFuture<RuntimeException> failure() {
    return failure;
  }

  /** Once its threads have stopped. Leaves the database open. */
  @Override
  public void close() {
    store.close();
  }

  @Override
  public Optional<EventLoopGroup> loopsFor(Certificate peer) {
    return Optional.of(
        switch (peer.role()) {
          case DEVICE -> threads.sockets;
          case RELAY -> threads.nodes;
          case WITNESS, OPERATOR -> threads.owner;
        });
  }

  @Override
  public FrameHandler admit(Connection connection, Certificate peer) throws Disconnect {
    Optional<String> tooLow = directory.whyLevelIsTooLow();
    if (tooLow.isPresent()) {
      throw new Disconnect(Disconnect.Reason.UNAVAILABLE, tooLow.get());
    }
    if (peer.role() == Role.DEVICE && directory.head().isEmpty()) {
      throw new Disconnect(Disconnect.Reason.UNAVAILABLE, NO_DIRECTORY);
    }
    if (directory.isRevoked(peer.id()) || directory.isStrayOfALeaver(peer)) {
      throw new Disconnect(Disconnect.Reason.REVOKED, "this certificate is revoked");
    }
    if (directory.isSuspended(peer)) {
      throw Disconnect.suspended();
    }
    return switch (peer.role()) {
      case DEVICE -> rounds.admit(connection, peer);
      case WITNESS ->
          new UnlessRevoked(
              peer.id(), directory::isRevoked, partition.serve(connection, peer.subject()));
      case RELAY ->
          new UnlessRevoked(
              peer.id(),
              directory::isRevoked,
              partition.serveNode(connection, peer.subject(), lodgements.apply(connection, peer)));
      case OPERATOR ->
          throw new Disconnect(Disconnect.Reason.WRONG_ROLE, "a witness serves no operators");
    };
  }
}
