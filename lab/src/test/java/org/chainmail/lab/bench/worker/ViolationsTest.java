package org.chainmail.lab.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.chainmail.client.Alarm;
import org.chainmail.client.Letter;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.View;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.bench.control.Fates;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Landing;
import org.chainmail.lab.bench.control.OpenedEpoch;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.preload.Stamp;
import org.chainmail.lab.workload.Event;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.transport.WebSocketServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each counter that must be zero is tripped here or in {@link JudgeTest}, and stays 0 otherwise.
 */
class ViolationsTest {
  @TempDir static Path disks;

  private final OfflineWorker worker =
      new OfflineWorker(
          OfflineWorker.assignment("smoke"), 1, Files.createTempDirectory(disks, "worker"));
  private final Issuer issuer = worker.issuer;
  private final EventLoopGroup group = worker.group;
  private final WorkerContext stage = worker.stage;
  private final RunPlan run = stage.run;
  private final Fleet fleet = worker.fleet;
  private final Event.Send send =
      stage.script.own(Event.Send.class).stream()
          .filter(s -> !s.creates())
          .findFirst()
          .orElseThrow();
  private final Event.Replace change = stage.script.changes().getFirst();
  private final ConversationId conversation = stage.library.id(send.conversation());
  private final Stamp stamp = Stamp.of(send);
  private final Actor recipient =
      fleet.actor(
          Arrays.stream(send.members())
              .flatMap(run.population()::devicesOf)
              .filter(device -> device != send.device())
              .findFirst()
              .orElseThrow());

  ViolationsTest() throws IOException {}

  @AfterEach
  void shutDown() {
    worker.close();
  }

  private void show(Stamp id, Payload payload) {
    recipient.onMessage(
        new Message(
            conversation,
            20,
            Hash.ZERO,
            stage.cast.certificate(send.device()),
            Message.Legibility.READABLE,
            Optional.of(new Letter(id.id(), 0, 0, payload)),
            false,
            false,
            false,
            false,
            Optional.empty()));
  }

  private Map<String, Long> violations() {
    fleet.collectSightings();
    Tally.Builder tally = Tally.newBuilder();
    stage.findings.writeTo(tally);
    return tally.getViolationsMap();
  }

  @Test
  void secondShowingIsADuplicate() {
    show(stamp, stamp.payload());
    assertThat(violations()).isEmpty();

    show(stamp, stamp.payload());
    assertThat(violations()).isEqualTo(Map.of("duplicates", 1L));
  }

  @Test
  void anyAlteredByteIsWrongContent() {
    Stamp odd = new Stamp(Stamp.Source.SCHEDULE, 21, send.number());
    for (int i = 0; i < odd.bytes(); i++) {
      Payload altered = odd.payload();
      altered.bytes()[i] ^= 1;
      show(odd, altered);
    }
    show(odd, new Payload("text", Arrays.copyOf(odd.payload().bytes(), 20)));
    show(odd, new Payload("data", odd.payload().bytes()));

    assertThat(violations()).isEqualTo(Map.of("wrong_content", 23L));
  }

  @Test
  void historyAtAnotherIndexIsADisagreement() {
    Stamp loadedAt19 = new Stamp(Stamp.Source.HISTORY, 8, 19);
    show(loadedAt19, loadedAt19.payload());

    assertThat(violations()).isEqualTo(Map.of("order_disagreements", 1L));
  }

  @Test
  void everyAlarmIsAFalseOne() {
    recipient.onAlarm(conversation, new Alarm.BrokenLink(3, "it was altered", "n1", 0));

    assertThat(violations()).isEqualTo(Map.of("false_alarms", 1L));
  }

  @Test
  void deviceThatHasStoppedIsAFailedOne() {
    recipient.device.join().close();
    fleet.suspend();

    assertThat(violations()).isEqualTo(Map.of("failed_devices", 1L));
  }

  private static Landing landing(Event.Replace change, long index) {
    return Landing.newBuilder().setChange(change.number()).setIndex(index).build();
  }

  /** Gives a user the key of an epoch of the first change's conversation, and checks. */
  private void checkKey(int user, long epochIndex, Landing... landings) {
    EpochKey key = EpochKey.generate(new SplittableRandom(epochIndex));
    View view = stage.library.chain(change.conversation()).orElseThrow().newest();
    fleet.suspend();
    fleet.actorsOf(user).getFirst().store.put(view.with(view.keyring().with(key)));
    Fates fates =
        Fates.newBuilder()
            .addAllLandings(List.of(landings))
            .addEpochs(
                OpenedEpoch.newBuilder()
                    .setConversation(change.conversation())
                    .setIndex(epochIndex)
                    .setCommitment(Protos.bytes(key.commitment())))
            .build();
    new Lockouts(stage, fleet, fates).check();
  }

  @Test
  void keyFromAfterTheRemovalsIndexIsALeak() {
    checkKey(change.removed(), 99, landing(change, 100));
    checkKey(change.removed(), 101); // The removal never landed.
    assertThat(violations()).isEmpty();

    checkKey(change.removed(), 101, landing(change, 100));
    assertThat(violations()).isEqualTo(Map.of("read_after_removal", 1L));
  }

  @Test
  void anyKeyOfAUserWhoWasNeverAddedIsALeak() {
    checkKey(change.added(), 0, landing(change, 100));
    assertThat(violations()).isEmpty();

    checkKey(change.added(), 0);
    assertThat(violations()).isEqualTo(Map.of("read_after_removal", 1L));
  }

  private void showChange(long index, List<UserId> removed) {
    recipient.onMembershipChange(
        new MembershipChange(
            stage.library.id(change.conversation()),
            index,
            Hash.ZERO,
            stage.cast.certificate(send.device()),
            removed,
            stage.landings.addedBy(change)));
  }

  @Test
  void changeThatIsShownAtTwoIndexesIsADisagreement() {
    Replacements replacements = new Replacements(stage, fleet);
    showChange(100, stage.landings.removedBy(change));
    showChange(100, stage.landings.removedBy(change));
    replacements.checkLandings(stage.landings.known());
    assertThat(violations()).isEmpty();

    showChange(101, stage.landings.removedBy(change));
    replacements.checkLandings(stage.landings.known());
    assertThat(violations()).isEqualTo(Map.of("order_disagreements", 1L));
  }

  @Test
  void changeThatNeverEndsIsAViolationAndOneThatIsRefusedIsNot() {
    Replacements replacements = new Replacements(stage, fleet);
    fleet.suspend();
    stage.stop();
    List<Event.Replace> own = stage.script.own(Event.Replace.class);
    own.stream()
        .skip(1)
        .forEach(it -> replacements.settle(it, new Outcome.Refused(Refusal.EXPIRED)));

    Figures figures = new Figures();
    replacements.writeTo(Fates.newBuilder(), figures);

    assertThat(violations()).isEqualTo(Map.of("unfinished_changes", 1L));
    assertThat(figures.get(Figures.MEMBERSHIP).infinite()).isLessThanOrEqualTo(1);
    assertThat(figures.get(Figures.MEMBERSHIP_REFUSED).count()).isPositive();
    assertThat(figures.get(Figures.MEMBERSHIP_REFUSED).infinite()).isZero();
  }

  @Test
  void refusedChangeThatLandedIsADisagreement() {
    Replacements replacements = new Replacements(stage, fleet);
    fleet.suspend();
    replacements.settle(change, new Outcome.Refused(Refusal.EXPIRED));

    replacements.checkLandings(List.of(landing(change, 100)));

    assertThat(violations()).isEqualTo(Map.of("order_disagreements", 1L));
  }

  @Test
  void changeThatNobodyMadeExcusesNobody() {
    showChange(100, List.of(stage.cast.name(change.added())));

    assertThat(violations()).isEqualTo(Map.of("wrong_content", 1L));
    assertThat(stage.landings.known()).isEmpty();
  }

  @Test
  void savedMessageThatTheRelayLacksIsLost() throws IOException {
    Identity node = issuer.newIdentity(Role.RELAY, "n1");
    WebSocketServer relay =
        WebSocketServer.start(
            node,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            group,
            (connection, _) -> new EmptyRelay(connection));
    Statement statement =
        new Statement(conversation, new Head(20, Hash.ZERO), Hash.ZERO, Hash.ZERO);
    stage.sends.sent(send, conversation);
    stage.sends.settled(
        send, new Outcome.Saved(20, Hash.ZERO, Receipt.sign(statement, node.signer())), 1, 0);

    long audited =
        new RelayAudit(
                stage,
                new WebSocketClient(group, issuer.anchor(), ServerRole.RELAY),
                List.of(HostAndPort.fromParts("127.0.0.1", relay.port())))
            .run();

    assertThat(audited).isEqualTo(1);
    assertThat(violations()).isEqualTo(Map.of("lost", 1L));
  }

  private record EmptyRelay(Connection connection) implements FrameHandler {
    @Override
    public void onFrame(ByteBuf bytes) throws IOException {
      DeviceFrame request = DeviceFrame.parseFrom(bytes.nioBuffer());
      RelayFrame.Builder reply = RelayFrame.newBuilder().setRequest(request.getRequest());
      if (request.hasSync()) {
        reply.setHeads(Heads.getDefaultInstance());
      } else {
        reply.setFailure(Failure.newBuilder().setReason(Failure.Reason.NOT_FOUND));
      }
      connection.send(reply.build());
    }

    @Override
    public void onClose(Disconnect why) {}
  }
}
