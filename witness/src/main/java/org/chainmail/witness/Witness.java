package org.chainmail.witness;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.directory.Roster;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.Disconnect;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketServer;

/**
 * A witness process: it passes signed heads between members, apart from the relay. It can withhold
 * but not forge. It serves its own devices, and owns one partition of the conversations.
 */
public final class Witness implements AutoCloseable {
  private static final String NO_DIRECTORY = "there is no copy of the authority's directory yet";

  private final ConversationStore store;
  private final AtomicBoolean busy = new AtomicBoolean();
  private final EventLoopGroup sockets =
      Transport.newGroup("witness-sockets", 1, () -> new SleepWhenBusy(busy::get));
  private final EventLoopGroup disk = Transport.newGroup("witness-owner", 1);
  private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
  private final Roster directory;
  private final DeviceRounds rounds;
  private final OwnerThread partition;
  private final WebSocketServer server;

  /** Starts listening. */
  public Witness(WitnessConfig config, Identity identity, Roster directory, MeterRegistry meters)
      throws IOException {
    if (identity.certificate().role() != Role.WITNESS) {
      throw new IOException("the identity is " + identity.certificate() + ", not a witness's");
    }
    this.directory = directory;
    store = new ConversationStore(config.data().resolve("heads"));
    Trust receipts = identity.anchor().newTrust(new RememberedSignatures(Ed25519.fastest()));
    PartitionOwner owner = new PartitionOwner(store, receipts, directory, meters);
    partition = new OwnerThread(config, owner, sockets.next(), disk.next(), failure::complete);
    rounds = new DeviceRounds(config, identity, directory, sockets.next(), busy, meters);
    try {
      server = WebSocketServer.start(identity, config.listen(), sockets, this::admit);
    } catch (IOException e) {
      release();
      throw e;
    }
    sockets.submit(() -> rounds.start(owners(config))).syncUninterruptibly();
  }

  public int port() {
    return server.port();
  }

  /** Empty while every partition can be reached. */
  public Optional<String> whyNotReady() {
    if (directory.head().isEmpty()) {
      return Optional.of(NO_DIRECTORY);
    }
    List<Integer> unlinked = rounds.unlinked();
    return unlinked.isEmpty() ? Optional.empty() : Optional.of("no link to partitions " + unlinked);
  }

  /** Completes if the store fails. The witness must then be stopped. */
  public CompletableFuture<RuntimeException> failure() {
    return failure;
  }

  @Override
  public void close() {
    server.close();
    release();
  }

  private void release() {
    Transport.shutDown(sockets);
    Transport.shutDown(disk);
    store.close();
  }

  private List<HostAndPort> owners(WitnessConfig config) {
    InetAddress bound = config.listen().getAddress();
    InetAddress self = bound.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : bound;
    List<HostAndPort> owners = new ArrayList<>(config.witnesses());
    if (!owners.isEmpty()) {
      owners.remove(config.partition());
    }
    owners.add(config.partition(), HostAndPort.fromParts(self.getHostAddress(), port()));
    return owners;
  }

  private FrameHandler admit(Connection connection, Certificate peer) throws Disconnect {
    if (peer.role() == Role.DEVICE && directory.head().isEmpty()) {
      throw new Disconnect(Disconnect.Reason.UNAVAILABLE, NO_DIRECTORY);
    }
    if (directory.isRevoked(peer.id())) {
      throw new Disconnect(Disconnect.Reason.REVOKED, "this certificate is revoked");
    }
    return switch (peer.role()) {
      case DEVICE -> rounds.admit(connection, peer);
      case WITNESS -> partition.serve(connection);
      case RELAY, OPERATOR ->
          throw new Disconnect(Disconnect.Reason.WRONG_ROLE, "a witness serves only devices");
    };
  }
}
