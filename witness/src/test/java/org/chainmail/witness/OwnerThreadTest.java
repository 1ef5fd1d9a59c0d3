package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Database;
import org.chainmail.storage.DiskFolder;
import org.chainmail.storage.RocksDatabase;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.witness.Errand;
import org.chainmail.wire.witness.Errands;
import org.chainmail.wire.witness.Report;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An owner whose disk works only when the test lets it. */
class OwnerThreadTest {
  private static final ConversationId WARD = new ConversationId(0, Hash.ZERO);

  private final Issuer issuer = Issuer.generate();
  private final EmbeddedChannel link = new EmbeddedChannel();
  private final Queue<Runnable> disk = new ArrayDeque<>();
  private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
  private final Database database;
  private final ConversationStore store;
  private Errands header = Errands.newBuilder().setPartitions(1).build();

  OwnerThreadTest(@TempDir Path folder) throws IOException {
    database = new RocksDatabase(folder, WitnessTuning.LAYOUT);
    store = new ConversationStore(database, new DiskFolder(folder), 1 << 20, new Random(1));
    HostAndPort address = HostAndPort.fromParts("w1", 1);
    List<ListedWitness> alone = List.of(new ListedWitness("w1", address, ""));
    Ownership ownership = new Ownership(alone, "w1");
    WitnessService.Dialler nobody = (_, _) -> new CompletableFuture<>();
    WitnessService.Surroundings around =
        new WitnessService.Surroundings(
            issuer.newIdentity(Role.WITNESS, "w1").signer(),
            issuer.anchor().newTrust(Ed25519.portable()),
            new DirectoryState(),
            () -> Optional.of(alone),
            _ -> nobody,
            () -> address,
            InstantSource.system(),
            new SimpleMeterRegistry());
    PartitionOwner owner =
        new PartitionOwner(around, () -> ownership, store, nobody, System::nanoTime);
    OwnerThread thread = new OwnerThread(owner, link.eventLoop(), disk::add, failure);
    Connection.over(link, connection -> thread.serve(connection, new UserId("w1")));
  }

  @AfterEach
  void close() {
    link.finishAndReleaseAll();
    store.close();
    database.close();
  }

  @Test
  void aHeadIsAnnouncedOnlyOnceItIsCommitted() {
    send(errand().setSubscribe(0), report());
    assertThat(link.outboundMessages()).isEmpty();

    runDisk();
    assertThat(link.outboundMessages()).isNotEmpty();
  }

  @Test
  void aPressingAskWaitsForNoTimerEvenBehindAnotherCommit() {
    link.freezeTime();
    sendAtOnce(report());
    sendAtOnce(errand().setAsk(Protos.bytes(WARD)));
    sendAtOnce(errand().setAsk(Protos.bytes(WARD)).setPressing(true));

    disk.remove().run();
    link.runPendingTasks();
    link.releaseOutbound();
    assertThat(disk).hasSize(1);

    disk.remove().run();
    link.runPendingTasks();
    assertThat(link.outboundMessages()).isNotEmpty();
  }

  @Test
  void nothingIsAnnouncedAfterTheDiskHasFailed() {
    send(errand().setSubscribe(0), report());
    database.close();
    runDisk();
    send(errand().setAsk(Protos.bytes(WARD)));

    assertThat(failure.getNow(null)).isInstanceOf(StorageException.class);
    assertThat(disk).isEmpty();
    assertThat(link.outboundMessages()).isEmpty();
  }

  @Test
  void aLinkIsNotReadWhileTheDiskIsFarBehind() {
    send(report());
    send(report().setEndorsement(ByteString.copyFrom(new byte[3 << 20])));
    assertThat(link.config().isAutoRead()).isFalse();

    runDisk();
    assertThat(link.config().isAutoRead()).isTrue();
  }

  @Test
  void aFeedMayBringAsMuchAsSeveralLinks() {
    header = Errands.newBuilder().setFeeder("w2").build();
    ByteString bulk = ByteString.copyFrom(new byte[3 << 20]);
    send(report());
    send(report().setEndorsement(bulk));
    assertThat(link.config().isAutoRead()).isTrue();

    for (int i = 0; i < 5; i++) {
      send(report().setEndorsement(bulk));
    }
    assertThat(link.config().isAutoRead()).isFalse();
  }

  @Test
  void aSignatureByAnUnknownDeviceIsDroppedAndStopsNothing() {
    send(report(), errand().setAsk(Protos.bytes(WARD)));

    assertThat(failure).isNotDone();
    assertThat(store.get(WARD).notice().getIndex()).isEqualTo(1);
    assertThat(store.get(WARD).notice().getSigner()).isEmpty();
  }

  private static Errand.Builder errand() {
    return Errand.newBuilder().setSession(1).setUser("alice");
  }

  private Errand.Builder report() {
    Statement head = new Statement(WARD, new Head(1, Hash.ZERO), Hash.ZERO, Hash.ZERO);
    Receipt receipt = Receipt.sign(head, issuer.newIdentity(Role.RELAY, "n1").signer());
    return errand()
        .setDevice(Protos.bytes(Hash.ZERO))
        .setReport(
            Report.newBuilder()
                .setConversation(Protos.bytes(WARD))
                .setDigest(Protos.bytes(head.digest()))
                .setReceipt(Protos.bytes(receipt.encode())));
  }

  private void send(Errand.Builder... errands) {
    sendAtOnce(errands);
    passTime();
  }

  private void sendAtOnce(Errand.Builder... errands) {
    Errands.Builder frame = header.toBuilder();
    List.of(errands).forEach(frame::addErrands);
    link.writeInbound(
        new BinaryWebSocketFrame(Unpooled.wrappedBuffer(frame.build().toByteArray())));
  }

  private void runDisk() {
    disk.remove().run();
    passTime();
  }

  private void passTime() {
    link.runPendingTasks();
    link.advanceTimeBy(1, TimeUnit.SECONDS);
    link.runScheduledPendingTasks();
    link.runPendingTasks();
  }
}
