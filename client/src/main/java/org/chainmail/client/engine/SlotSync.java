package org.chainmail.client.engine;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.HeadDigests;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.HeldHeads;
import org.chainmail.wire.relay.Sync;

/** Knows for which slots the device has the relay's list of heads, and asks for the rest. */
final class SlotSync {
  private static final long RETRY_SPREAD_MILLIS = 50;

  /** About 90 KB, so that a page from each of many slots still fits a connection's buffer. */
  private static final int PAGE_HEADS = 2048;

  /** How long after a seamless change of node sends may go ahead of the sync. */
  private static final long GRACE_MILLIS = 3000;

  /**
   * The page that a slot owes.
   *
   * @param request the number of the first request whose answer will do
   */
  private record Wanted(int request, ByteString from) {}

  private final Uplink uplink;
  private final Requests requests;
  private final Nodes nodes;
  private final Supplier<Map<ConversationId, Long>> heads;
  private final Wakeup wakeup;

  /** A safety net: the relay says when a sync is lost, and one that is only slow is costly. */
  private final Backoff repeats = new Backoff(4000, 8000);

  private final Map<Integer, Wanted> unsynced = new HashMap<>();
  private int knownSlots;
  private int retries;
  private long graceUntilMillis = Steps.nowMillis();

  /** {@code heads} gives the index through which each conversation needs no more word. */
  SlotSync(
      Steps steps,
      Uplink uplink,
      Requests requests,
      Nodes nodes,
      Supplier<Map<ConversationId, Long>> heads) {
    this.heads = heads;
    this.uplink = uplink;
    this.requests = requests;
    this.nodes = nodes;
    this.wakeup = new Wakeup(steps, this::ask);
  }

  boolean isSynced(int slot) {
    return uplink.isOnline() && !unsynced.containsKey(slot);
  }

  /**
   * Whether the slot is synced, or was until a moment ago. What the device missed in that moment is
   * no different from pushes that are still on their way: a run sealed without it loses a race.
   */
  boolean isInStep(int slot) {
    return isSynced(slot) || (uplink.isOnline() && Steps.nowMillis() < graceUntilMillis);
  }

  boolean isComplete() {
    return uplink.isOnline() && unsynced.isEmpty();
  }

  void onConnected() {
    boolean wasInStep = uplink.isSeamless() && unsynced.isEmpty();
    graceUntilMillis = Steps.nowMillis() + (wasInStep ? GRACE_MILLIS : 0);
    knownSlots = 0;
    retries = 0;
    unsynced.clear();
    onClusterChanged();
  }

  void onClusterChanged() {
    for (; knownSlots < nodes.slots(); knownSlots++) {
      want(knownSlots, ByteString.EMPTY);
    }
    repeats.reset();
    ask();
  }

  /** No slots means all of them. */
  void onResync(List<Integer> slots) {
    graceUntilMillis = Steps.nowMillis();
    for (int slot = 0; slot < knownSlots; slot++) {
      if (slots.isEmpty() || slots.contains(slot)) {
        want(slot, ByteString.EMPTY);
      }
    }
    askSoon();
  }

  void onRetry(int slot) {
    if (unsynced.containsKey(slot)) {
      askSoon();
    }
  }

  void onHeads(Heads page, int request) {
    int slot = page.getSlot();
    Wanted wanted = unsynced.get(slot);
    if (wanted == null || request < wanted.request) {
      return;
    }
    if (!page.getNext().isEmpty()) {
      want(slot, page.getNext());
      ask(List.of(slot), page.getNext());
      return;
    }
    unsynced.remove(slot);
    if (unsynced.isEmpty()) {
      wakeup.cancel();
      repeats.reset();
      retries = 0;
    }
  }

  private void want(int slot, ByteString from) {
    unsynced.put(slot, new Wanted(requests.nextNumber(), from));
  }

  /** An overloaded node answers with a retry too, so each wait is longer than the last. */
  private void askSoon() {
    repeats.reset();
    long spread = RETRY_SPREAD_MILLIS << Math.min(retries, 6);
    wakeup.in(spread / 2 + ThreadLocalRandom.current().nextLong(spread));
  }

  private void ask() {
    if (unsynced.isEmpty() || !uplink.isOnline() || !repeats.isReady(wakeup)) {
      return;
    }
    unsynced.keySet().stream()
        .collect(Collectors.groupingBy(slot -> Objects.requireNonNull(unsynced.get(slot)).from))
        .forEach((from, slots) -> ask(slots, from));
    retries++;
    repeats.fail();
    boolean _ = repeats.isReady(wakeup);
  }

  private void ask(List<Integer> slots, ByteString from) {
    Sync.Builder sync = Sync.newBuilder().setLimit(PAGE_HEADS).setFrom(from);
    if (slots.size() < knownSlots) {
      sync.addAllSlots(slots);
    }
    requests.tell(DeviceFrame.newBuilder().setSync(sync.addAllHeld(held(Set.copyOf(slots)))));
  }

  private List<HeldHeads> held(Set<Integer> slots) {
    return heads.get().entrySet().stream()
        .filter(head -> head.getValue() >= 0 && slots.contains(head.getKey().slot()))
        .collect(Collectors.groupingBy(head -> head.getKey().slot()))
        .entrySet()
        .stream()
        .map(slot -> describe(slot.getKey(), slot.getValue()))
        .toList();
  }

  private static HeldHeads describe(int slot, List<Map.Entry<ConversationId, Long>> heads) {
    HeadDigests digests = new HeadDigests(HeadDigests.rangesFor(heads.size()));
    heads.forEach(head -> digests.add(head.getKey(), head.getValue()));
    return HeldHeads.newBuilder().setSlot(slot).addAllDigests(digests.digests()).build();
  }
}
