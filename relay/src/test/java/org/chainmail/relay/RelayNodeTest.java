package org.chainmail.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.chainmail.authority.Authority;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.frames.push.PushExpander;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.History;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Verdict;
import org.chainmail.wire.Ports;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Failure.Reason;
import org.chainmail.wire.relay.FetchKeys;
import org.chainmail.wire.relay.GetMarks;
import org.chainmail.wire.relay.Import;
import org.chainmail.wire.relay.Offer;
import org.chainmail.wire.relay.Ping;
import org.chainmail.wire.relay.Prove;
import org.chainmail.wire.relay.PutChunk;
import org.chainmail.wire.relay.Read;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.ShowReceipt;
import org.chainmail.wire.relay.Sync;
import org.chainmail.wire.relay.WantKeys;
import org.chainmail.wire.relay.Wrap;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one real node answers to frames, the good and the bad. */
class RelayNodeTest {
  private static final int MAX_CONNECTIONS = 200;
  private static final Closer parts = Closer.create();
  private static Authority authority;
  private static Staff staff;
  private static WebSocketClient client;
  private static HostAndPort address;
  private static RawDevice operator;
  private static int tests;

  private final String aliceName = "alice" + ++tests;
  private final String bobName = "bob" + tests;
  private RawDevice alice;
  private RawDevice bob;
  private Entry founding;
  private ChainState founded;

  @BeforeAll
  static void startNode(@TempDir Path folder) throws Exception {
    authority = Authority.create(folder.resolve("authority"));
    parts.register(authority::close);
    staff = new Staff(authority.issuer().signingKey());
    address = HostAndPort.fromParts("127.0.0.1", Ports.free());
    var server =
        AuthorityServer.start(authority, AuthorityConfig.local(List.of(address), List.of()));
    parts.register(server::close);
    authority.newIdentity(Role.RELAY, "n1").save(folder.resolve("n1"));
    int peerPort = Ports.free();
    Files.writeString(
        folder.resolve("node.toml"),
        """
        identity = "n1"
        data = "data"
        listen = "127.0.0.1"
        device_port = %d
        peer_port = %d
        authority = "%s"
        gateway_threads = 2
        socket_memory_mib = 16
        max_connections = %d
        """
            .formatted(address.getPort(), peerPort, server.address(), MAX_CONNECTIONS));
    parts.register(RelayNode.start(NodeConfig.load(folder.resolve("node.toml")))::close);
    EventLoopGroup group = Transport.newGroup("devices", 1);
    parts.register(() -> Transport.shutDown(group));
    client = new WebSocketClient(group, authority.anchor(), ServerRole.RELAY);
    operator = new RawDevice(client, address, authority.newIdentity(Role.OPERATOR, "op").signer());
    var node = NodeSpec.newBuilder().setName("n1").setHost("127.0.0.1").setPeerPort(peerPort);
    var init = Init.newBuilder().addNodes(node.setDevicePort(address.getPort())).setShards(1);
    operator.ask(
        frame()
            .setClusterCommand(ClusterCommand.newBuilder().setInit(init).build().toByteString()));
    await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> connect("probe") != null);
  }

  @AfterAll
  static void stopNode() throws IOException {
    parts.close();
  }

  @BeforeEach
  void foundConversation() throws Exception {
    alice = connect(aliceName);
    bob = connect(bobName);
    founding = staff.founding(List.of(aliceName, bobName));
    founded = after(ChainState.empty(founding.header().conversation()), founding);
    alice.append(staff.run(Head.NONE, founding));
    alice.delivery();
    bob.delivery();
  }

  @Test
  void everyMemberIsPushedTheEntryWithAReceipt() throws Exception {
    Entry stop = staff.message(aliceName, founded, "stop dose");
    Append.Builder run = staff.run(founded.head(), stop);
    alice.append(run);
    for (Delivery delivery : List.of(alice.delivery(), bob.delivery())) {
      assertThat(delivery.getEntriesList()).isEqualTo(run.getEntriesList());
      assertThat(receipt(delivery).statement()).isEqualTo(after(founded, stop).statement());
      assertThat(receipt(delivery).isAuthentic(staff.trust())).isTrue();
    }
  }

  @Test
  void aDeviceThatAsksIsPushedShortFormsOfTheSameBytes() throws Exception {
    Ping.Builder asking = Ping.newBuilder().setShortPushes(true);
    RawDevice laptop = new RawDevice(client, address, staff.device(bobName), asking);
    laptop.next(RelayFrame::hasDone);
    int bytesBefore = Integer.MAX_VALUE;
    PushExpander expander = new PushExpander();
    ChainState state = founded;
    for (String text : List.of("stop dose", "give dose")) {
      Entry order = staff.message(aliceName, state, text);
      alice.append(staff.run(state.head(), order));
      RelayFrame push = laptop.next(RelayFrame::hasShortPush);

      assertThat(expander.expand(push).getDelivery()).isEqualTo(bob.delivery());
      assertThat(push.getSerializedSize()).isLessThan(bytesBefore);
      bytesBefore = push.getSerializedSize();
      state = after(state, order);
    }
  }

  @Test
  void aSilentConnectionGetsTheBeatsThatItAskedFor() throws Exception {
    alice.ask(frame().setPing(Ping.newBuilder().setBeatAfterMs(500)));

    assertThat(alice.next(RelayFrame::hasBeat).getRequest()).isZero();
  }

  @Test
  void aLoserIsOfferedTheNewerHeadAndARetryGetsItsFirstIndex() throws Exception {
    Entry stop = staff.message(aliceName, founded, "stop dose");
    Entry give = staff.message(bobName, founded, "give dose");
    alice.append(staff.run(founded.head(), stop));
    bob.delivery();
    bob.append(staff.run(founded.head(), give));
    Offer offer = bob.next(RelayFrame::hasOffer).getOffer();
    Head offered = Protos.headBefore(offer.getIndex(), offer.getPrevious());
    assertThat(offered).isEqualTo(after(founded, stop).head());
    bob.append(staff.run(offered, give));
    Head saved = receipt(bob.delivery()).head();

    bob.append(staff.run(saved, give));
    Delivery again = bob.delivery();
    assertThat(again.getIndex()).isOne();
    assertThat(receipt(again).head()).isEqualTo(saved).isEqualTo(give.headAfter(offered));
  }

  @Test
  void aRunThatWasExpectedToLoseIsCheckedWhenItWins() throws Exception {
    Entry stop = staff.message(aliceName, founded, "stop dose");
    Entry give = staff.message(bobName, founded, "give dose");
    alice.append(staff.run(founded.head(), stop));
    bob.delivery();
    bob.append(staff.run(founded.head(), give));
    bob.next(RelayFrame::hasOffer);
    ChainState raced = after(after(founded, stop), give);
    bob.append(staff.run(after(founded, stop).head(), give));
    bob.delivery();

    Entry next = staff.message(bobName, raced, "double it");
    bob.append(signedForElsewhere(raced.head(), next));
    assertThat(bob.rejection().getReason()).isEqualTo(Reason.MALFORMED);
    Append.Builder sound = staff.run(raced.head(), next);
    bob.append(sound);
    assertThat(bob.delivery().getEntriesList()).isEqualTo(sound.getEntriesList());
  }

  private static Append.Builder signedForElsewhere(Head previous, Entry entry) {
    return staff.run(previous, entry).setEntries(0, staff.run(Head.NONE, entry).getEntries(0));
  }

  @Test
  void aStrictLoserIsNotQueued() throws Exception {
    alice.append(staff.run(founded.head(), staff.message(aliceName, founded, "stop dose")));
    bob.delivery();
    bob.append(staff.run(founded.head(), staff.message(bobName, founded, "give")).setStrict(true));
    assertThat(bob.rejection().getReason()).isEqualTo(Reason.LOST_RACE);
  }

  @Test
  void anOutsiderCanNeitherReadNorWrite() throws Exception {
    RawDevice mallory = connect("mallory");
    mallory.append(staff.run(founded.head(), staff.message("mallory", founded, "give dose")));
    assertThat(mallory.rejection().getReason()).isEqualTo(Reason.NOT_FOUND);
    for (DeviceFrame.Builder request :
        List.of(
            read(0),
            frame().setFetchKeys(FetchKeys.newBuilder().setConversation(id())),
            frame().setProve(Prove.newBuilder().setConversation(id()).addIndexes(0)),
            frame().setWantKeys(WantKeys.newBuilder().setConversation(id())),
            frame().setPutChunk(PutChunk.newBuilder().setConversation(id())),
            frame().setGetMarks(GetMarks.newBuilder().setConversation(id())))) {
      assertThat(mallory.ask(request).getFailure().getReason()).isEqualTo(Reason.NOT_FOUND);
    }
  }

  @Test
  void aRemovedMemberReadsThroughTheRemovalAndNoFurther() throws Exception {
    Entry removal = staff.removal(aliceName, founded, bobName);
    ChainState removed = after(founded, removal);
    alice.append(staff.run(founded.head(), removal));
    alice.delivery();
    alice.append(
        staff.run(removed.head(), staff.control(aliceName, removed, new Control.Voided())));
    alice.delivery();
    assertThat(receipt(bob.delivery()).statement()).isEqualTo(removed.statement());
    Delivery all = bob.ask(read(0)).getDelivery();
    assertThat(all.getEntriesCount()).isEqualTo(2);
    assertThat(receipt(all).statement()).isEqualTo(removed.statement());
    assertThat(bob.ask(read(2)).getDelivery().getEntriesList()).isEmpty();
    assertThat(bob.ask(frame().setSync(Sync.getDefaultInstance())).getHeads().getHeadsList())
        .extracting(ConversationHead::getIndex)
        .containsExactly(1L);
  }

  @Test
  void badRunsAreNamedAndLeaveTheChainAlone() throws Exception {
    Entry entry = staff.message(aliceName, founded, "give dose");
    Append good = staff.run(founded.head(), entry).build();
    byte[] laterVersion = good.getEntries(0).toByteArray();
    laterVersion[0] = 9;
    Map<String, Append.Builder> bad =
        Map.of(
            "bad signature", good.toBuilder().setIndex(2),
            "cut off", good.toBuilder().setEntries(0, good.getEntries(0).substring(0, 99)),
            "format version 9", good.toBuilder().setEntries(0, Protos.bytes(laterVersion)),
            "no entries", good.toBuilder().clearEntries(),
            "limit of 64",
                good.toBuilder().addAllEntries(Collections.nCopies(64, good.getEntries(0))),
            "hash is cut off", good.toBuilder().addWraps(Wrap.getDefaultInstance()),
            "only its own", staff.run(founded.head(), staff.message(bobName, founded, "forged")),
            "body is missing", staff.run(founded.head(), entry.withBodyErased()));
    for (var attempt : bad.entrySet()) {
      alice.append(attempt.getValue());
      assertThat(alice.rejection().getDetail()).contains(attempt.getKey());
    }
    assertThat(alice.ask(frame()).getFailure().getReason()).isEqualTo(Reason.MALFORMED);
    assertThat(alice.ask(read(-1)).getFailure().getReason()).isEqualTo(Reason.MALFORMED);
    assertThat(alice.ask(read(0)).getDelivery().getHead()).isZero();
  }

  @Test
  void aFrameThatDoesNotParseClosesOnlyItsConnection() throws Exception {
    alice.connection.send(new byte[] {0x12, 0x7f, 1});
    assertThat(alice.closed.get(60, TimeUnit.SECONDS).reason())
        .isEqualTo(Disconnect.Reason.MALFORMED);
    assertThat(bob.ask(read(0)).getDelivery().getEntriesCount()).isOne();
  }

  /** Protobuf parses 100 levels, and a node wraps a request in two more to pass it on. */
  @Test
  void unknownFieldsNestedToTheParsersLimitGoNoFurtherThanTheGateway() throws Exception {
    UnknownFieldSet nested = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < 99; depth++) {
      var group = UnknownFieldSet.Field.newBuilder().addGroup(nested).build();
      nested = UnknownFieldSet.newBuilder().addField(99, group).build();
    }
    assertThat(alice.ask(read(0).setUnknownFields(nested)).getDelivery().getEntriesCount()).isOne();
  }

  @Test
  void aSyncOfMoreShardsThanAClusterCanHaveGetsOneAnswer() throws Exception {
    Sync.Builder sync = Sync.newBuilder().addAllShards(IntStream.range(0, 4097).boxed().toList());
    assertThat(alice.ask(frame().setSync(sync)).getFailure().getDetail()).contains("limit of 4096");
  }

  @Test
  void connectingAgainDoesNotRenewADevicesAllowance() throws Exception {
    List<Long> aMinutesWork = Collections.nCopies(250_000, 0L);
    var costly = frame().setProve(Prove.newBuilder().addAllIndexes(aMinutesWork));
    assertThat(alice.ask(costly).getFailure().getReason()).isEqualTo(Reason.MALFORMED);
    RawDevice again = connect(aliceName);
    again.append(staff.run(founded.head(), staff.message(aliceName, founded, "give dose")));
    Append.Builder stop = staff.run(founded.head(), staff.message(bobName, founded, "stop dose"));
    assertThat(bob.ask(read(1)).getDelivery().getEntriesList()).isEmpty();
    bob.append(stop);
    assertThat(again.delivery().getEntriesList()).isEqualTo(stop.getEntriesList());
  }

  @Test
  void theOldestSparesOfAFullNodeMakeWayAndThoseThatItServesStay() throws Exception {
    List<RawDevice> spares = new ArrayList<>();
    try {
      while (spares.size() < MAX_CONNECTIONS) {
        spares.add(connect("spare" + spares.size()));
        spares.getLast().ask(frame().setPing(Ping.newBuilder().setSpareFor("n1")));
      }
      RawDevice newcomer = connect(aliceName);

      assertThat(newcomer.next(RelayFrame::hasWelcome).getWelcome().getSpares().getHasRoom())
          .isFalse();
      assertThat(spares.getFirst().closed.get(60, TimeUnit.SECONDS))
          .hasMessageContaining("no room for spares");
      assertThat(spares.getLast().closed).isNotDone();
      for (RawDevice served : List.of(newcomer, alice, bob)) {
        assertThat(served.ask(read(0)).getDelivery().getEntriesCount()).isOne();
      }
    } finally {
      spares.forEach(spare -> spare.connection.close());
    }
  }

  @Test
  void devicesCannotOperateAndOperatorsCannotRead() throws Exception {
    var command = frame().setClusterCommand(ByteString.EMPTY);
    assertThat(alice.ask(command).getFailure().getReason()).isEqualTo(Reason.FORBIDDEN);
    var trace = frame().setTraceQuery(ByteString.EMPTY);
    assertThat(alice.ask(trace).getFailure().getReason()).isEqualTo(Reason.FORBIDDEN);
    assertThat(operator.ask(trace).hasClusterReply()).isTrue();
    assertThat(operator.ask(read(0)).getFailure().getReason()).isEqualTo(Reason.FORBIDDEN);
  }

  @Test
  void aReceiptThatTheShardLacksFreezesTheConversation() throws Exception {
    ChainState lost = after(founded, staff.message(aliceName, founded, "stop dose"));
    assertThat(show(Receipt.sign(founded.statement(), staff.node("n2"))).hasDone()).isTrue();
    assertThat(show(Receipt.sign(lost.statement(), staff.device(bobName))).hasFailure()).isTrue();
    Entry first = staff.message(bobName, founded, "still open");
    bob.append(staff.run(founded.head(), first));
    bob.delivery();

    assertThat(show(Receipt.sign(lost.statement(), staff.node("n2"))).hasDone()).isTrue();
    ChainState head = after(founded, first);
    bob.append(staff.run(head.head(), staff.message(bobName, head, "give dose")));
    assertThat(bob.rejection().getReason()).isEqualTo(Reason.FROZEN);
  }

  @Test
  void anImportObeysTheRulesAndMayBeRepeated() throws Exception {
    var run = staff.run(founded.head(), staff.message(bobName, founded, "history"));
    var load = frame().setImportRuns(Import.newBuilder().addRuns(run));
    assertThat(operator.ask(load).hasDone()).isTrue();
    assertThat(operator.ask(load).hasDone()).isTrue();
    var rival = staff.run(founded.head(), staff.message(aliceName, founded, "rewritten"));
    assertThat(operator.ask(frame().setImportRuns(Import.newBuilder().addRuns(rival))).hasFailure())
        .isTrue();
    assertThat(alice.ask(read(1)).getDelivery().getEntriesList()).isEqualTo(run.getEntriesList());
  }

  @Test
  void aRevokedDeviceIsCutOffAndStaysOut() throws Exception {
    Certificate phone = staff.device(bobName).certificate();
    authority.certify(List.of(phone.claims()));
    authority.revoke(phone.subject(), phone.id());
    assertThat(bob.closed.get(60, TimeUnit.SECONDS).reason()).isEqualTo(Disconnect.Reason.REVOKED);
    assertThatThrownBy(() -> connect(bobName)).hasMessageContaining("revoked");
  }

  @Test
  void aDeviceThatStopsReadingHoldsUpNobodyAndIsToldToSync() throws Exception {
    bob.connection.channel().config().setAutoRead(false);
    postMoreThanASocketHolds();
    bob.connection.channel().config().setAutoRead(true);
    assertThat(bob.next(RelayFrame::hasResync).getResync().getShardsList()).isEmpty();
  }

  @Test
  void manyStalledReadersAreCutOffBeforeTheyFillTheNode() throws Exception {
    bob.connection.close();
    List<RawDevice> stalled = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      stalled.add(connect(bobName));
      stalled.getLast().connection.channel().config().setAutoRead(false);
    }
    try {
      postMoreThanASocketHolds();
      // Only a write can tell a device that does not read that its connection is gone.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                stalled.forEach(
                    each -> each.connection.send(frame().setPing(Ping.newBuilder()).build()));
                return stalled.stream().filter(each -> each.closed.isDone()).count() >= 4;
              });
      assertThat(alice.ask(read(0)).hasDelivery()).isTrue();
    } finally {
      stalled.forEach(each -> each.connection.channel().close().awaitUninterruptibly());
    }
  }

  private void postMoreThanASocketHolds() throws InterruptedException {
    ChainState state = founded;
    for (int i = 0; i < 40; i++) {
      Entry large = staff.message(aliceName, state, "x".repeat(500_000));
      RelayFrame answer;
      do { // On a slow machine this much work can make the node ask a sender to come back.
        alice.append(staff.run(state.head(), large));
        answer = alice.next(frame -> frame.hasDelivery() || frame.hasRejected());
      } while (answer.getRejected().getFailure().getReason() == Failure.Reason.BUSY);
      state = after(state, large);
      assertThat(receipt(answer.getDelivery()).head()).isEqualTo(state.head());
    }
  }

  private RelayFrame show(Receipt receipt) throws InterruptedException {
    var shown = ShowReceipt.newBuilder().setReceipt(Protos.bytes(receipt.encode()));
    return bob.ask(frame().setShowReceipt(shown));
  }

  private DeviceFrame.Builder read(long index) {
    return frame().setRead(Read.newBuilder().setConversation(id()).setIndex(index).setLimit(100));
  }

  private ByteString id() {
    return Protos.bytes(founded.conversation());
  }

  private ChainState after(ChainState state, Entry entry) {
    History history = index -> index == 0 ? founded.head().hash() : Hash.ZERO;
    return ((Verdict.Extends) ChainRules.extendUnsigned(state, entry, history)).state();
  }

  private static Receipt receipt(Delivery delivery) {
    return Receipt.decode(delivery.getReceipt().toByteArray());
  }

  private static DeviceFrame.Builder frame() {
    return DeviceFrame.newBuilder();
  }

  private static RawDevice connect(String user) throws Exception {
    Signer device = staff.device(user);
    authority.certify(List.of(device.certificate().claims()));
    // A node that is short of processor time may hear of it only after it has been confirmed.
    return await()
        .atMost(Duration.ofMinutes(1))
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .until(() -> new RawDevice(client, address, device), Objects::nonNull);
  }

  @Test
  void aSpareConnectionGetsNoDeliveryUntilItIsUsed() throws Exception {
    RawDevice spare = connect(bobName);
    assertThat(spare.next(RelayFrame::hasWelcome).getWelcome().getSpares().getNode())
        .isEqualTo("n1");
    spare.ask(frame().setPing(Ping.newBuilder().setSpareFor("n1")));
    Entry missed = staff.message(aliceName, founded, "give dose");
    alice.append(staff.run(founded.head(), missed));
    alice.next(frame -> frame.getDelivery().getIndex() == 1);

    spare.ask(frame().setPing(Ping.newBuilder()));
    ChainState state = after(founded, missed);
    alice.append(staff.run(state.head(), staff.message(aliceName, state, "stop dose")));

    assertThat(spare.delivery().getIndex()).isEqualTo(2);
    assertThat(spare.deliveries).hasValue(1);
  }

  @Test
  void aDeviceThatTheDirectoryDoesNotListIsTurnedAway() {
    assertThatThrownBy(() -> new RawDevice(client, address, staff.device("unlisted")))
        .hasMessageContaining("does not list this device");
  }
}
