package org.chainmail.device.keys;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.Waiters;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.FetchKeys;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.WantKeys;
import org.chainmail.wire.relay.Wrap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/** Gets the keys of a conversation's epochs: from wraps, from later epochs, or from members. */
public final class KeyFinder {
  /** Each epoch passes on earlier keys, so the newest few are enough to ask for. */
  private static final int ASKED_AT_ONCE = 8;

  private static final int MOST_NAMED = 256;

  /** How long messages are held back for a key once members have been asked. */
  private static final long PATIENCE_MILLIS = 3000;

  /** Past this many busy conversations, each further one spreads the repeats of wishes wider. */
  private static final int FEW_CONVERSATIONS = 256;

  private static final long SPREAD_MILLIS_EACH = 500;

  /** The rest of the device. */
  public interface Events {
    /** Another device wishes for a key. */
    void onWanted(KeysWanted wish);

    /** A key came with its granter's signed head, or with no bytes. */
    void onGrantersHead(byte[] signedHead);

    /** How many of the device's conversations have work under way. */
    int busyConversations();

    /** A key has come that may lead to more than those before it. */
    void onNewKey();

    PushedWraps pushedWraps();
  }

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Waiters waiters;
  private final WrappingKey own;
  private final Events events;
  private final EpochReader reader;
  private final NeededKeys needed;
  private @Nullable Backoff wishes;
  private Set<Hash> lastWished = Set.of();
  private TreePSet<UserId> awaitedSenders = TreePSet.empty();
  private boolean fetchDue;
  private Requests.@Nullable Request fetching;
  private long askedAtMillis;
  private long quietUntilMillis = Long.MIN_VALUE;

  // Epochs go by the index at which they opened.
  private long newestMissing = -1;
  private long newestWished = -1;
  private long givenUpThrough = -1;
  private long patientUntilMillis = Long.MAX_VALUE;

  public KeyFinder(
      ConversationState state,
      Task task,
      Gap gap,
      Waiters waiters,
      WrappingKey own,
      Trust trust,
      Events events) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.waiters = waiters;
    this.own = own;
    this.events = events;
    this.reader = new EpochReader(state, task, trust);
    needed = new NeededKeys(state);
  }

  /** The relay has new wraps for this device, or another device's wish. */
  public void fetchAgain() {
    fetchDue = true;
    task.soon();
  }

  /** Word of a grant may have been missed while the device was away. */
  public void onSynced() {
    fetchDue |= wishes != null;
  }

  /**
   * A member has written under a key that this device lacks, so has it and is likely to be online.
   * Each member renews the device's patience once, which bounds what a hostile one can delay.
   */
  public void onUsedBy(UserId sender) {
    if (!awaitedSenders.contains(sender) && givenUpThrough >= 0) {
      givenUpThrough = -1;
      patientUntilMillis = Long.MAX_VALUE;
      lastWished = Set.of();
    }
    awaitedSenders = awaitedSenders.plus(sender);
  }

  public boolean isAsking() {
    return fetching != null || reader.isAsking();
  }

  /** Whether anything here stays locked, or may yet turn out to be, for lack of a key. */
  public boolean isAnyNeeded() {
    View view = state.view();
    return needed.isAnyMissing()
        || (!view.keyring().lacksNone() && view.origin().oldest() > 0 && isWorthAwaiting());
  }

  /** Whether any key is missing that is likely to arrive soon. */
  public boolean isWorthAwaiting() {
    return newestMissing > givenUpThrough;
  }

  public boolean isWorthAwaiting(Hash epoch) {
    return state.view().keyring().unopened().getOrDefault(epoch, -1L) > givenUpThrough;
  }

  /**
   * Whether this device should open an epoch, to pass on keys that the chain has dropped. It waits
   * while any key may come, since an unread epoch may be the one that passes them on.
   */
  public boolean owesMending() {
    View view = state.view();
    return Epochs.needMending(view)
        && !isWorthAwaiting()
        && state.isMember()
        && view.isTrusted()
        && !view.standing().isForked()
        && !state.isRestored()
        && !gap.isClosed()
        && !isUnconfirmed();
  }

  /** Nobody will give it a key until an admin has acted. */
  private boolean isUnconfirmed() {
    return state.roster().cutoffs().isUnconfirmed(state.user());
  }

  /** For a key that this device made. */
  public void add(EpochKey key) {
    state.put(state.view().with(state.view().keyring().with(key)));
    events.onNewKey();
  }

  /** Takes the keys that this restored conversation's successor has brought. */
  public void takeFrom(View successor) {
    for (EpochKey key : EarlierKeys.brought(state.view(), successor)) {
      state.put(state.view().with(KeyProof.withUnproved(state.view().keyring(), key)));
    }
  }

  /** As many of the epochs whose keys are missing as one request can name. */
  public List<Hash> newestMissing() {
    Keyring keyring = state.view().keyring();
    return Lists.transform(
        Epochs.newest(
            Maps.filterKeys(keyring.unopened(), epoch -> !keyring.has(epoch)), MOST_NAMED),
        Map.Entry::getKey);
  }

  /** Takes every key that the wraps give a spare key, whether or not its epoch is known here. */
  public void takeAll(Hash spare, WrappingKey secret, List<Wrap> wraps) {
    ListMultimap<Hash, Wrap> byEpoch =
        Multimaps.index(
            Iterables.filter(wraps, wrap -> wrap.getEpoch().size() == Hash.BYTES),
            wrap -> Protos.hash(wrap.getEpoch()));
    Keyring keyring = state.view().keyring();
    unwrapAny(
        spare, secret, byEpoch::get, Sets.filter(byEpoch.keySet(), epoch -> !keyring.has(epoch)));
    task.soon();
  }

  /** Opens what it can, and asks for the rest. False if there is nothing to wait for. */
  public boolean seek() {
    openPushedWraps();
    reader.openEpochs();
    Keyring keyring = state.view().keyring();
    Map<Hash, Long> unopened =
        keyring.unopened().isEmpty()
            ? Map.of()
            : Maps.filterKeys(keyring.unopened(), epoch -> !keyring.has(epoch));
    if (unopened.isEmpty()) {
      wishes = null;
      awaitedSenders = TreePSet.empty();
      newestMissing = -1;
      givenUpThrough = -1;
      patientUntilMillis = Long.MAX_VALUE;
      if (fetchDue && fetching == null) {
        fetch(Map.of(), List.of(), false);
      }
      hurryUnlessCrowded();
      return isAsking();
    }
    Map<Hash, Long> missing = ImmutableMap.copyOf(Epochs.newest(unopened, ASKED_AT_ONCE));
    newestMissing = Collections.max(missing.values());
    boolean awaitsLastLook =
        fetching != null && askedAtMillis < patientUntilMillis && state.relay().isOnline();
    if (state.steps().nowMillis() >= patientUntilMillis) {
      givenUpThrough = awaitsLastLook ? givenUpThrough : Math.max(givenUpThrough, newestWished);
    } else if (patientUntilMillis != Long.MAX_VALUE) {
      task.at(patientUntilMillis);
    }
    boolean mayWish =
        wishes == null
            || !missing.keySet().equals(lastWished)
            || (mayBeMember()
                && !isUnconfirmed()
                && (needed.isAnyMissing() || needed.mayOpenEarlierParts())
                && wishes.isReady()
                && isTurnToRepeat());
    if (fetching == null && (mayWish || fetchDue)) {
      fetch(missing, mayWish ? olderInTurn(unopened) : List.of(), mayWish);
    }
    hurryUnlessCrowded();
    return isAsking() || mayBeMember();
  }

  /** The newest keys may be lost or lead nowhere, so each repeat also asks for some of the rest. */
  private List<Hash> olderInTurn(Map<Hash, Long> unopened) {
    if (wishes == null || unopened.size() <= ASKED_AT_ONCE) {
      return List.of();
    }
    List<List<Map.Entry<Hash, Long>>> turns =
        Lists.partition(Epochs.newest(unopened, Integer.MAX_VALUE), ASKED_AT_ONCE);
    return Lists.transform(
        turns.get(1 + wishes.failures() % (turns.size() - 1)), Map.Entry::getKey);
  }

  /**
   * The relay keeps a wish and says when it is granted, so a repeat only asks other members. A
   * device that waits in thousands of conversations would otherwise do nothing else.
   */
  private boolean isTurnToRepeat() {
    if (state.steps().nowMillis() >= quietUntilMillis || waiters.isAwaited()) {
      return true;
    }
    task.at(quietUntilMillis);
    return false;
  }

  private void hurryUnlessCrowded() {
    if (fetching != null
        && (events.busyConversations() <= FEW_CONVERSATIONS || waiters.isAwaited())) {
      fetching.hurry();
    }
  }

  private boolean mayBeMember() {
    return state.isMember() || !gap.isLevel();
  }

  private void fetch(Map<Hash, Long> missing, List<Hash> older, boolean mayWish) {
    fetchDue = false;
    Set<Hash> wanted = ImmutableSet.copyOf(Iterables.concat(missing.keySet(), older));
    // To name no epoch would fetch every wrap, when only the wishes of others are of interest.
    Set<Hash> epochs = wanted.isEmpty() ? Set.of(Hash.ZERO) : wanted;
    FetchKeys.Builder fetch = FetchKeys.newBuilder().setConversation(Protos.bytes(state.id()));
    epochs.forEach(epoch -> fetch.addEpochs(Protos.bytes(epoch)));
    Consumer<RelayFrame> onReply =
        reply -> {
          fetching = null;
          extendPatience();
          reply.getKeys().getWantedList().forEach(events::onWanted);
          if (!unwrapAny(
                  state.device(),
                  own,
                  epoch -> Unwrapper.naming(epoch, reply.getKeys().getWrapsList()),
                  wanted)
              && mayWish) {
            wish(missing, wanted);
          }
        };
    askedAtMillis = state.steps().nowMillis();
    fetching = state.askInBackground(task, DeviceFrame.newBuilder().setFetchKeys(fetch), onReply);
  }

  /** While the device's own link stalls, no member can hear its wish or be heard. */
  private void extendPatience() {
    if (askedAtMillis < patientUntilMillis && patientUntilMillis != Long.MAX_VALUE) {
      patientUntilMillis += state.steps().nowMillis() - askedAtMillis;
    }
  }

  /** Patience is spent once, so a member who keeps posting bad wraps delays nobody again. */
  private void wish(Map<Hash, Long> missing, Set<Hash> wanted) {
    lastWished = missing.keySet();
    newestWished = Collections.max(missing.values());
    wishes = wishes == null ? new Backoff(task, 500, 30_000) : wishes;
    wishes.fail();
    long spread = Math.max(0, events.busyConversations() - FEW_CONVERSATIONS) * SPREAD_MILLIS_EACH;
    quietUntilMillis = state.steps().nowMillis() + state.steps().chance().nextLong(spread + 1);
    long patience = mayBeMember() ? PATIENCE_MILLIS : 0;
    patientUntilMillis = Math.min(patientUntilMillis, state.steps().nowMillis() + patience);
    if (mayBeMember()) {
      askMembers(wanted);
    }
  }

  /** Has members grant a key that is likely to be needed, so that it waits on the relay by then. */
  public void anticipate(Hash epoch) {
    askMembers(Set.of(epoch));
  }

  private void askMembers(Set<Hash> epochs) {
    WantKeys.Builder want = WantKeys.newBuilder().setConversation(Protos.bytes(state.id()));
    epochs.forEach(epoch -> want.addEpochs(Protos.bytes(epoch)));
    state.tell(DeviceFrame.newBuilder().setWantKeys(want));
  }

  private void openPushedWraps() {
    Keyring keyring = state.view().keyring();
    if (!keyring.unopened().isEmpty()) {
      PushedWraps pushed = events.pushedWraps();
      Set<Hash> missing = Sets.filter(keyring.unopened().keySet(), epoch -> !keyring.has(epoch));
      unwrapAny(state.device(), own, pushed::naming, missing);
      missing.forEach(pushed::forget);
    }
  }

  /** A reply may also hold wraps for another of the user's devices. */
  private boolean unwrapAny(
      Hash holder, WrappingKey secret, Function<Hash, List<Wrap>> wrapsFor, Set<Hash> missing) {
    Unwrapper unwrapper =
        new Unwrapper(
            state.id(),
            wrap -> Optional.of(secret).filter(_ -> wrap.getDevice().equals(Protos.bytes(holder))),
            wrapsFor);
    boolean found = false;
    for (Hash epoch : missing) {
      for (WrappingKey.Unwrapped contents : unwrapper.open(epoch)) {
        found = true;
        state.put(state.view().with(KeyProof.withUnproved(state.view().keyring(), contents.key())));
        events.onGrantersHead(contents.signedHead());
        events.onNewKey();
      }
    }
    return found;
  }
}
