package org.chainmail.client.engine;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/** The parts of one device, and what each frame from the relay sets in motion. */
final class Engine implements Steps.Hooks, Uplink.Events, RevocationWatch.Events {
  private static final long SHARED_STORE_POLL_MILLIS = 1000;

  final Setup setup;
  final Signer signer;
  final Trust trust;
  final DeviceStore store;
  final Steps steps;
  final Nodes nodes;
  final Uplink uplink;
  final Requests requests;
  private final LostErasures lostErasures;
  final SlotSync sync;
  final Pacer pacer;
  final Foreground foreground;
  final AuthorityClock time;
  final Revocations revocations;
  final People people;
  final RevocationWatch revocationWatch;

  /** The conversations of which the relay lacks entries that it gave this device receipts for. */
  final Set<ConversationId> rolledBack = new HashSet<>(0);

  final Listeners listeners;
  final Exchange exchange;

  /** Only conversations with work under way have a room. */
  private final Map<ConversationId, Room> rooms = new HashMap<>();

  private final Queue<Room> touched = new ArrayDeque<>(4);
  private final List<Runnable> awaitingCluster = new ArrayList<>(0);
  private final List<CompletableFuture<Void>> awaitingCatchUp = new ArrayList<>(0);
  private final NewDevices newDevices;
  private final Wakeup poll;
  private final Wakeup pacing;
  private @Nullable CompletableFuture<Void> farewell;
  private boolean catchingUp;
  private boolean hasCaughtUp;
  private int roomsAwaitingRelay;

  Engine(Setup setup) {
    this.setup = setup;
    signer = setup.credentials().signer();
    trust = setup.host().trust();
    store = setup.store();
    steps = new Steps(setup.loop(), store, this);
    nodes = new Nodes(setup.credentials(), store);
    uplink = new Uplink(setup, steps, nodes, this);
    requests = new Requests(steps, uplink);
    lostErasures = new LostErasures(store, requests);
    sync = new SlotSync(steps, uplink, requests, nodes, this::headsTold);
    pacing = new Wakeup(steps, this::onPacerDue);
    pacer = new Pacer(this::room, pacing::at);
    foreground = new Foreground(steps, requests, () -> touchRooms(_ -> true));
    time = new AuthorityClock(setup, steps, nodes, this::onClockChecked);
    revocations = new Revocations(trust, store, time::onSigned);

    listeners = new Listeners(steps, store);
    newDevices =
        new NewDevices(
            signer.certificate(),
            store,
            setup.clock(),
            notice -> listeners.tell(it -> it.onNotice(notice)));
    people = new People(requests, trust, revocations, newDevices);
    revocationWatch =
        new RevocationWatch(steps, revocations, people, time, setup.oldestRevocations(), this);
    exchange = new Exchange(this);
    poll = new Wakeup(steps, this::pollSharedStore);
  }

  void start() {
    nodes.load();
    time.load();
    revocations.load();
    exchange.load();
    listeners.load(wallMillis());
    newDevices.tell();
    boolean copied = store.claimIfCopied();
    store.withPendingSends().forEach(id -> room(id).outbox.adopt());
    if (copied) {
      store.withPendingSends().forEach(id -> room(id).outbox.stopInherited());
    }
    store.unfinished().forEach(id -> exchange.watchIfProvisional(room(id)));
    if (store.isShared()) {
      poll.in(SHARED_STORE_POLL_MILLIS);
    }
  }

  UserId user() {
    return signer.certificate().subject();
  }

  Hash device() {
    return signer.certificate().id();
  }

  long wallMillis() {
    return setup.clock().millis();
  }

  /**
   * Whether the revocation list is fresh enough to wrap keys against. If too old, the clock is
   * checked.
   */
  boolean mayWrapKeys() {
    long now = time.nowMillis();
    if (revocations.isExpired(now)) {
      time.doubt();
    }
    return revocations.isCurrent(now);
  }

  /** The conversation's room, which will be advanced before this step commits. */
  Room room(ConversationId id) {
    Room room = rooms.computeIfAbsent(id, _ -> new Room(this, id));
    if (room.markTouched()) {
      touched.add(room);
    }
    return room;
  }

  void whenClusterKnown(Runnable work) {
    // Shards may have been added since an offline device heard that all are closed.
    if (nodes.slots() > 0 && (uplink.isOnline() || nodes.pickSlot().isPresent())) {
      work.run();
    } else {
      awaitingCluster.add(work);
    }
  }

  /** A founding record carries revocations and can never change, so it is worth a fresh list. */
  void whenReadyToFound(Runnable work) {
    whenClusterKnown(
        () -> {
          if (uplink.isOnline() && !revocations.isCurrent(time.nowMillis())) {
            people.lookUp(Set.of(), _ -> work.run());
          } else {
            work.run();
          }
        });
  }

  void whenCaughtUp(CompletableFuture<Void> promise) {
    awaitingCatchUp.add(promise);
  }

  void whenOthersAreServed(CompletableFuture<Void> promise) {
    farewell = promise;
  }

  int roomsInUse() {
    return rooms.size();
  }

  void countAwaitingRelay(int change) {
    roomsAwaitingRelay += change;
  }

  /** Another process may have settled this one's sends, or died and left its own. */
  private void pollSharedStore() {
    List.copyOf(rooms.values()).stream().filter(room -> room.outbox.isInUse()).forEach(Room::touch);
    store.changedElsewhere().forEach(id -> room(id).onChangedElsewhere());
    store.withPendingSends().forEach(id -> room(id).outbox.adoptIfStuck());
    poll.in(SHARED_STORE_POLL_MILLIS);
  }

  private List<Room> touchRooms(Predicate<ConversationId> which) {
    // Listed first: computeIfAbsent may resize the map even for a key that it has, and an
    // iteration then skips the rest without a sign.
    List<ConversationId> ids = rooms.keySet().stream().filter(which).toList();
    return ids.stream().map(this::room).toList();
  }

  @Override
  public void onConnected() {
    catchingUp = true;
    requests.onConnected();
    people.onConnected(user());
    revocationWatch.onConnected();
    touchRooms(_ -> true).forEach(room -> room.outbox.repeat());
    sync.onConnected();
    awaitingCluster.forEach(Runnable::run);
    awaitingCluster.clear();
    listeners.tell(listener -> listener.onConnection(true));
  }

  @Override
  public void onDisconnected() {
    revocationWatch.onDisconnected();
    touchRooms(_ -> true);
    listeners.tell(listener -> listener.onConnection(false));
  }

  private void onClockChecked() {
    touchRooms(_ -> true);
    revocationWatch.onNews();
  }

  @Override
  public void onUsable() {
    touchRooms(_ -> true);
  }

  @Override
  public void onWarningChanged() {
    store.conversations().forEach(id -> listeners.tell(listener -> listener.onChanged(id)));
  }

  @Override
  public boolean isWaiting() {
    return roomsAwaitingRelay > 0
        || !requests.isIdle()
        || !awaitingCatchUp.isEmpty()
        || !awaitingCluster.isEmpty()
        || (catchingUp && uplink.isOnline());
  }

  @Override
  public void onFrame(RelayFrame frame) {
    if (frame.getRequest() != 0 && requests.onReply(frame)) {
      return;
    }
    switch (frame.getKindCase()) {
      case DELIVERY -> {
        if (frame.getRequest() == 0) {
          room(frame.getDelivery().getConversation()).intake.onPush(frame.getDelivery());
        }
      }
      case OFFER -> room(frame.getOffer().getConversation()).outbox.onOffer(frame.getOffer());
      case REJECTED ->
          room(frame.getRejected().getConversation()).outbox.onRejected(frame.getRejected());
      case HEADS -> onHeads(frame.getHeads(), frame.getRequest());
      case DIRECTORY -> {
        people.certified(frame.getDirectory());
        revocationWatch.onPush(frame.getDirectory());
      }
      case RETRY -> onRetry(frame.getRetry().getSlot());
      case RESYNC -> sync.onResync(frame.getResync().getSlotsList());
      case WELCOME -> sync.onClusterChanged();
      case KEYS_WANTED ->
          room(frame.getKeysWanted().getConversation()).grants().onWanted(frame.getKeysWanted());
      case KEYS_GRANTED -> room(frame.getKeysGranted().getConversation()).keys.fetchAgain();
      default -> {} // A late reply, or a push that a later release understands.
    }
  }

  private Room room(ByteString id) {
    return room(Protos.conversation(id));
  }

  private void onPacerDue() {
    pacer.onTimer(Steps.nowMillis());
  }

  private Map<ConversationId, Long> headsTold() {
    Map<ConversationId, Long> told = new HashMap<>(store.headIndexes());
    told.replaceAll(listeners::toldThrough);
    return told;
  }

  private void onHeads(Heads heads, int request) {
    for (ConversationHead head : heads.getHeadsList()) {
      ConversationId id = Protos.conversation(head.getConversation());
      long stored = store.headIndex(id);
      long listed = Protos.index(head.getIndex());
      if (listed > listeners.toldThrough(id, stored)) {
        room(id).fetcher.hint(listed);
      } else if (listed < stored) {
        room(id).showReceipt();
        room(id).fetcher.refresh(); // A push may have overtaken the listing, and a read will tell.
        lostErasures.onRelayBehind(room(id).view(), listed);
      }
      if (head.getKeysWanted()) {
        room(id).keys.fetchAgain();
      }
    }
    sync.onHeads(heads, request);
    if (sync.isSynced(heads.getSlot())) {
      touchRooms(id -> id.slot() == heads.getSlot()).forEach(room -> room.keys.onSynced());
    }
  }

  private void onRetry(int slot) {
    requests.onRetry(slot);
    sync.onRetry(slot);
    touchRooms(id -> id.slot() == slot).forEach(room -> room.outbox.repeat());
  }

  @Override
  public void beforeCommit() {
    people.advance();
    do {
      for (Room room = touched.poll(); room != null; room = touched.poll()) {
        if (!room.advance()) {
          rooms.remove(room.id);
        }
      }
      uplink.advance();
    } while (!touched.isEmpty());
    if ((catchingUp || !awaitingCatchUp.isEmpty()) && isCaughtUp()) {
      if (catchingUp) {
        listeners.tell(DeviceListener::onCaughtUp);
      }
      catchingUp = false;
      hasCaughtUp = true;
      awaitingCatchUp.forEach(promise -> steps.complete(promise, null));
      awaitingCatchUp.clear();
    }
    if (farewell != null
        && (!uplink.isOnline() || rooms.values().stream().noneMatch(Room::isServingOthers))) {
      steps.complete(farewell, null);
      farewell = null;
    }
  }

  /** Whether it has done so at any time since the device was opened. */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  private boolean isCaughtUp() {
    return sync.isComplete() && rooms.values().stream().noneMatch(Room::isCatchingUp);
  }

  @Override
  public void afterCommit() {
    uplink.flush();
  }

  @Override
  public void onFailure() {
    release(steps.ending().map(ChainmailException::getMessage).orElseThrow());
    listeners.tell(DeviceListener::onStopped);
  }

  /** On the device's thread, outside any step. */
  void close() {
    steps.run(exchange::save);
    if (!steps.hasEnded()) {
      steps.end(new ChainmailException("the device is closed"));
      release("the device is closed");
    }
  }

  private void release(String why) {
    poll.cancel();
    pacing.cancel();
    revocationWatch.onDisconnected();
    rooms.values().forEach(room -> room.wakeup().cancel());
    uplink.suspend(why);
    exchange.suspend();
    store.close();
  }
}
