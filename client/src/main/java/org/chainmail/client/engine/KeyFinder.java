package org.chainmail.client.engine;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.store.Keyring;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.FetchKeys;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.WantKeys;
import org.chainmail.wire.relay.Wrap;
import org.jspecify.annotations.Nullable;

/** Gets the keys of a conversation's epochs: from wraps, from later epochs, or from members. */
final class KeyFinder {
  /** Each epoch passes on earlier keys, so the newest few are enough to ask for. */
  private static final int ASKED_AT_ONCE = 8;

  /** How long messages are held back for a key once members have been asked. */
  private static final long PATIENCE_MILLIS = 3000;

  /** Past this many busy conversations, each further one spreads the repeats of wishes wider. */
  private static final int FEW_ROOMS = 256;

  private static final long SPREAD_MILLIS_A_ROOM = 500;

  private final Room room;
  private final EpochReader reader;
  private @Nullable Backoff wishes;
  private Set<Hash> lastWished = Set.of();
  private boolean fetchDue;
  private Requests.@Nullable Request fetching;
  private long quietUntilMillis = Long.MIN_VALUE;

  // Epochs go by the index at which they opened.
  private long newestMissing = -1;
  private long newestWished = -1;
  private long givenUpThrough = -1;
  private long patientUntilMillis = Long.MAX_VALUE;

  KeyFinder(Room room) {
    this.room = room;
    this.reader = new EpochReader(room);
  }

  /** The relay has new wraps for this device, or another device's wish. */
  void fetchAgain() {
    fetchDue = true;
  }

  /** Word of a grant may have been missed while the device was away. */
  void onSynced() {
    fetchDue |= wishes != null;
  }

  boolean isAsking() {
    return fetching != null || reader.isAsking();
  }

  /** Whether any key is missing that is likely to arrive soon. */
  boolean isWorthAwaiting() {
    return newestMissing > givenUpThrough;
  }

  boolean isWorthAwaiting(Hash epoch) {
    return room.view().keyring().unopened().getOrDefault(epoch, -1L) > givenUpThrough;
  }

  /** For a key that this device made. */
  void add(EpochKey key) {
    room.put(room.view().with(room.view().keyring().with(key)));
  }

  boolean advance() {
    reader.advance();
    Keyring keyring = room.view().keyring();
    Map<Hash, Long> unopened =
        keyring.unopened().isEmpty()
            ? Map.of()
            : Maps.filterKeys(keyring.unopened(), epoch -> !keyring.has(epoch));
    if (unopened.isEmpty() || room.view().standing().isForked()) {
      wishes = null;
      newestMissing = -1;
      givenUpThrough = -1;
      patientUntilMillis = Long.MAX_VALUE;
      if (fetchDue && fetching == null) {
        fetch(Map.of(), false);
      }
      hurryUnlessCrowded();
      return isAsking();
    }
    Map<Hash, Long> missing = ImmutableMap.copyOf(Epochs.newest(unopened, ASKED_AT_ONCE));
    newestMissing = Collections.max(missing.values());
    if (Steps.nowMillis() >= patientUntilMillis) {
      givenUpThrough = Math.max(givenUpThrough, newestWished);
    } else if (patientUntilMillis != Long.MAX_VALUE) {
      room.wakeup().at(patientUntilMillis);
    }
    boolean mayWish =
        wishes == null
            || !missing.keySet().equals(lastWished)
            || (mayBeMember() && wishes.isReady(room.wakeup()) && isTurnToRepeat());
    if (fetching == null && (mayWish || fetchDue)) {
      fetch(missing, mayWish);
    }
    hurryUnlessCrowded();
    return isAsking() || mayBeMember();
  }

  /**
   * The relay keeps a wish and says when it is granted, so a repeat only asks other members. A
   * device that waits in thousands of conversations would otherwise do nothing else.
   */
  private boolean isTurnToRepeat() {
    if (Steps.nowMillis() >= quietUntilMillis || isAwaited()) {
      return true;
    }
    room.wakeup().at(quietUntilMillis);
    return false;
  }

  private boolean isAwaited() {
    return room.hasChores() || room.outbox.awaitsRelay();
  }

  private void hurryUnlessCrowded() {
    if (fetching != null && (room.engine.roomsInUse() <= FEW_ROOMS || isAwaited())) {
      fetching.hurry();
    }
  }

  private boolean mayBeMember() {
    return room.isMember() || !room.fetcher.isLevel();
  }

  private void fetch(Map<Hash, Long> missing, boolean mayWish) {
    fetchDue = false;
    // To name no epoch would fetch every wrap, when only the wishes of others are of interest.
    Set<Hash> epochs = missing.isEmpty() ? Set.of(Hash.ZERO) : missing.keySet();
    FetchKeys.Builder fetch = FetchKeys.newBuilder().setConversation(Protos.bytes(room.id));
    epochs.forEach(epoch -> fetch.addEpochs(Protos.bytes(epoch)));
    Consumer<RelayFrame> onReply =
        reply -> {
          fetching = null;
          reply.getKeys().getWantedList().forEach(room.grants()::onWanted);
          if (!unwrapAny(reply.getKeys().getWrapsList(), missing.keySet()) && mayWish) {
            wish(missing);
          }
        };
    fetching =
        room.engine.requests.askInBackground(
            room.id.slot(), DeviceFrame.newBuilder().setFetchKeys(fetch), room.touching(onReply));
  }

  /** Patience is spent once, so a member who keeps posting bad wraps delays nobody again. */
  private void wish(Map<Hash, Long> missing) {
    lastWished = missing.keySet();
    newestWished = Collections.max(missing.values());
    wishes = wishes == null ? new Backoff(500, 30_000) : wishes;
    wishes.fail();
    long spread = Math.max(0, room.engine.roomsInUse() - FEW_ROOMS) * SPREAD_MILLIS_A_ROOM;
    quietUntilMillis = Steps.nowMillis() + ThreadLocalRandom.current().nextLong(spread + 1);
    long patience = mayBeMember() ? PATIENCE_MILLIS : 0;
    patientUntilMillis = Math.min(patientUntilMillis, Steps.nowMillis() + patience);
    if (mayBeMember()) {
      askMembers(missing.keySet());
    }
  }

  /** Has members grant a key that is likely to be needed, so that it waits on the relay by then. */
  void anticipate(Hash epoch) {
    askMembers(Set.of(epoch));
  }

  private void askMembers(Set<Hash> epochs) {
    WantKeys.Builder want = WantKeys.newBuilder().setConversation(Protos.bytes(room.id));
    epochs.forEach(epoch -> want.addEpochs(Protos.bytes(epoch)));
    room.engine.requests.tell(DeviceFrame.newBuilder().setWantKeys(want));
  }

  private boolean unwrapAny(List<Wrap> wraps, Set<Hash> missing) {
    WrappingKey own = room.engine.setup.credentials().wrappingKey();
    boolean found = false;
    for (Wrap wrap : wraps) {
      Hash epoch = wrap.getEpoch().size() == Hash.BYTES ? Protos.hash(wrap.getEpoch()) : Hash.ZERO;
      Optional<WrappingKey.Unwrapped> contents =
          missing.contains(epoch)
              ? own.unwrap(room.id, epoch, wrap.getSealed().toByteArray())
              : Optional.empty();
      if (contents.isPresent()) {
        found = true;
        room.put(
            room.view().with(KeyProof.withUnproved(room.view().keyring(), contents.get().key())));
        room.engine.exchange.onGrantersHead(room, contents.get().signedHead());
      }
    }
    return found;
  }
}
