package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.frames.HeadDigests;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.store.Tuning;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.HeldHeads;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Sync;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadListTest {
  private static final UserId BOB = new UserId("bob");

  private final Whereabouts whereabouts = new Whereabouts();
  private final List<ByteString> pushed = new ArrayList<>();
  private final Staff staff = new Staff();
  private final Recent recent =
      new Recent(
          OverloadTest.servicesOf(new OverloadTest.SlowLink(), new SimulatedScheduler(1), staff),
          whereabouts,
          () -> 64 << 10);
  private final Map<ConversationId, Long> held = new HashMap<>();
  private ChainStore store;
  private HeadList heads;

  @BeforeEach
  void giveBobManyConversations(@TempDir Path folder) throws IOException {
    store = new ChainStore(0, folder, new Tuning(64 << 20));
    for (int i = 0; i < 400; i++) {
      held.put(found(), 0L);
    }
    pushed.clear();
    heads = new HeadList(0, store, recent, new SimpleMeterRegistry());
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aDeviceThatMissedNothingIsToldNothing() {
    assertThat(sync(2048)).isEmpty();
  }

  @Test
  void whatIsNewIsListedWithLittleElseOnPagesOfAnySize() {
    ConversationId active = held.keySet().iterator().next();
    post(active);
    ConversationId unknown = found();

    for (int limit : List.of(1, 3, 2048)) {
      assertThat(sync(limit)).containsEntry(active, 1L).containsEntry(unknown, 0L);
    }
    assertThat(sync(2048)).hasSizeLessThan(80);
  }

  @Test
  void aHeadThatTheRelayHasLostIsListed() {
    ConversationId ahead = held.keySet().iterator().next();
    held.put(ahead, 5L);
    assertThat(sync(2048)).containsEntry(ahead, 0L);
  }

  @Test
  void aDeviceThatComesBackIsSentThePushesThatItMissedWithoutAScan() {
    sync(2048);
    List<ConversationId> active = List.copyOf(held.keySet()).subList(0, 3);
    post(active.get(0));
    held.put(active.get(0), 1L);
    pushed.clear();
    post(active.get(1));
    post(active.get(0));
    found();
    post(active.get(1));
    sync(2048);
    store.close();

    HeadList.Answer answer = heads.answer(BOB, request(2048).build());
    assertThat(answer.missed()).hasSize(4).isEqualTo(pushed);
    assertThat(answer.heads().getHeadsList()).isEmpty();
  }

  @Test
  void aDeviceThatLacksAnOlderPushIsGivenAList() {
    sync(2048);
    List<ConversationId> active = List.copyOf(held.keySet()).subList(0, 2);
    post(active.get(0));
    post(active.get(1));
    held.put(active.get(1), 1L);
    assertThat(sync(2048)).containsEntry(active.get(0), 1L);
  }

  @Test
  void pushesThatNoLongerFitAreListed() {
    sync(2048);
    ConversationId first = held.keySet().iterator().next();
    List.copyOf(held.keySet()).forEach(this::post);
    assertThat(sync(2048)).containsEntry(first, 1L);
  }

  @Test
  void aPushWhoseFrameNoLongerFitsIsMadeAgain() {
    sync(2048);
    List<ConversationId> active = List.copyOf(held.keySet()).subList(0, 150);
    active.forEach(id -> post(id, "x".repeat(100)));

    List<ByteString> missed = heads.answer(BOB, request(2048).build()).missed();

    assertThat(missed).hasSize(150).doesNotContain(pushed.getFirst());
    assertThat(deliveryIn(missed.getFirst()).getEntriesList()).containsExactly(pushed.getFirst());
  }

  @Test
  void noKeptFrameOutlivesAnOrderToErase() {
    sync(2048);
    ConversationId id = held.keySet().iterator().next();
    post(id);
    ChainState state = store.chain(id).state();
    Entry order = staff.control("alice", state, new Control.Erase(2));
    apply(Operation.newBuilder().setAppend(staff.run(state.head(), order)));

    List<ByteString> missed = heads.answer(BOB, request(2048).build()).missed();

    assertThat(missed).hasSize(2).noneMatch(frame -> frame.toStringUtf8().contains("stop dose"));
  }

  private static Delivery deliveryIn(ByteString frame) {
    return assertDoesNotThrow(() -> RelayFrame.parseFrom(frame).getDelivery());
  }

  @Test
  void whatIsNotPushedIsListed() {
    List<ConversationId> active = List.copyOf(held.keySet()).subList(0, 2);
    sync(2048);
    ChainState state = store.chain(active.get(0)).state();
    Append.Builder loaded = staff.run(state.head(), staff.message("alice", state, "stop dose"));
    apply(Operation.newBuilder().setQuietAppend(loaded));
    assertThat(sync(2048)).containsEntry(active.get(0), 1L);

    held.put(active.get(0), 1L);
    assertThat(sync(2048)).isEmpty();
    apply(
        Operation.newBuilder()
            .setDevice(Protos.bytes(Hash.ZERO))
            .setWish(KeysWanted.newBuilder().setConversation(Protos.bytes(active.get(1)))));
    assertThat(sync(2048)).containsOnlyKeys(active.get(1));
    assertThat(sync(2048)).containsOnlyKeys(active.get(1));
  }

  @Test
  void aDeviceIsStillSentThePushesFromBeforeAChangeThatNoPushTells() {
    sync(2048);
    post(held.keySet().iterator().next());

    recent.trails().onApplied(List.of(), List.of(), List.of(BOB));

    assertThat(heads.answer(BOB, request(2048).build()).missed()).hasSize(1).isEqualTo(pushed);
  }

  @Test
  void aScanThatSawAnEntryBeforeItsPushIsNotBuiltOn() {
    ConversationId active = held.keySet().iterator().next();
    ChainState state = store.chain(active).state();
    Append.Builder run = staff.run(state.head(), staff.message("alice", state, "stop dose"));
    Transaction.Outcome stored = write(Operation.newBuilder().setAppend(run));
    sync(2048);
    publish(stored);
    assertThat(heads.answer(BOB, request(2048).build()).missed()).hasSize(1).isEqualTo(pushed);
  }

  private Sync.Builder request(int limit) {
    HeadDigests digests = new HeadDigests(HeadDigests.rangesFor(held.size()));
    held.forEach(digests::add);
    return Sync.newBuilder()
        .setLimit(limit)
        .addHeld(HeldHeads.newBuilder().addAllDigests(digests.digests()));
  }

  private Map<ConversationId, Long> sync(int limit) {
    Map<ConversationId, Long> listed = new HashMap<>();
    ByteString next = ByteString.EMPTY;
    do {
      Heads page = heads.answer(BOB, request(limit).setFrom(next).build()).heads();
      page.getHeadsList()
          .forEach(
              head -> listed.put(Protos.conversation(head.getConversation()), head.getIndex()));
      next = page.getNext();
    } while (!next.isEmpty());
    return listed;
  }

  private ConversationId found() {
    Entry founding = staff.founding(List.of("alice", "bob"));
    apply(Operation.newBuilder().setAppend(staff.run(Head.NONE, founding)));
    return founding.header().conversation();
  }

  private void post(ConversationId conversation) {
    post(conversation, "stop dose");
  }

  private void post(ConversationId conversation, String text) {
    ChainState state = store.chain(conversation).state();
    Entry message = staff.message("alice", state, text);
    apply(Operation.newBuilder().setAppend(staff.run(state.head(), message)));
  }

  private void apply(Operation.Builder operation) {
    publish(write(operation));
  }

  private Transaction.Outcome write(Operation.Builder operation) {
    Command command = Command.newBuilder().addOperations(operation).build();
    recent.trails().onApplying(store.appliedPosition() + 1);
    return Transaction.apply(
        store, store.appliedPosition() + 1, List.of(ParsedCommand.unjudged(command)), _ -> false);
  }

  private void publish(Transaction.Outcome outcome) {
    List<ByteString> frames = Lists.transform(outcome.landed(), it -> it.entries().getFirst());
    pushed.addAll(frames);
    recent.add(
        store.appliedPosition(), outcome, recent.recipientsOf(outcome.landed()), frames, store);
  }
}
