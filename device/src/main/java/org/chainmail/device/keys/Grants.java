package org.chainmail.device.keys;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.Continuations;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.Wrap;
import org.jspecify.annotations.Nullable;

/** Gives keys to other devices, once the verified chain shows that their users are members. */
public final class Grants {
  private static final int MOST_WISHES = 256;
  private static final int EPOCHS_PER_WISH = 16;
  private static final int EPOCHS_FOR_NEWCOMERS = 4;
  private static final int WRAPS_PER_FRAME = 2048;

  private record Gift(Certificate device, Consumer<Boolean> then) {}

  private final ConversationState state;
  private final Gap gap;
  private final Signer signer;
  private final DirectoryLookups directory;
  private final KeyWrapper wrapper;
  private final Map<Certificate, List<Hash>> wishes = new LinkedHashMap<>();
  private final Set<UserId> newcomers = new HashSet<>();
  private final List<Gift> gifts = new ArrayList<>(0);
  private final Task task;
  private int pending;

  public Grants(
      ConversationState state,
      Gap gap,
      Signer signer,
      DirectoryLookups directory,
      KeyWrapper wrapper) {
    this.state = state;
    this.gap = gap;
    this.signer = signer;
    this.directory = directory;
    this.wrapper = wrapper;
    task = state.task(this::grantIfReady);
  }

  public void onWanted(KeysWanted wish) {
    List<Hash> epochs =
        wish.getEpochsList().stream()
            .filter(e -> e.size() == Hash.BYTES)
            .limit(EPOCHS_PER_WISH)
            .map(Protos::hash)
            .toList();
    directory
        .device(wish.getCertificate())
        .filter(device -> wishes.size() < MOST_WISHES && !device.id().equals(state.device()))
        .ifPresent(device -> wishes.put(device, epochs));
    task.soon();
  }

  /** This device has added these users. Their keys could not travel before that was certain. */
  public void welcome(Set<UserId> users) {
    newcomers.addAll(users);
    task.soon();
  }

  /**
   * Gives a device, unasked, the keys that lead to all that this one may pass on to it. {@code
   * then} hears whether the relay has them all.
   */
  public void give(Certificate device, Consumer<Boolean> then) {
    gifts.add(new Gift(device, then));
    task.soon();
  }

  /**
   * Gives members' devices the keys that lead to all that this one holds, after a restore. {@code
   * then} hears whether the relay has them. It does not wait until the device may act.
   */
  public void giveAgain(List<Certificate> devices, Consumer<Boolean> then) {
    View view = state.view();
    if (!gap.mayAct() || !wrapper.mayWrap() || !view.keyring().roots().isTraced()) {
      then.accept(view.standing().isForked());
      return;
    }
    List<Wrap> wraps = new ArrayList<>();
    wrap(proved(leadingEpochs(view)), signedHead(view), devices, wraps);
    List<Boolean> answers = new ArrayList<>();
    Countdown.forEach(
        Lists.partition(wraps, WRAPS_PER_FRAME),
        (some, done) ->
            send(
                some,
                stored -> {
                  answers.add(stored);
                  done.run();
                }),
        () -> then.accept(!answers.contains(false)));
  }

  public boolean isIdle() {
    return pending == 0 && wishes.isEmpty() && newcomers.isEmpty() && gifts.isEmpty();
  }

  /** The view or the connection has changed. */
  public void wake() {
    task.soon();
  }

  private void grantIfReady() {
    Standing standing = state.view().standing();
    if (standing.isForked() && state.view().isTrusted() && wrapper.mayWrap()) {
      grantAfterFork();
    }
    if (standing.isForked() || !state.view().isTrusted()) {
      wishes.clear();
      newcomers.clear();
      takeGifts().forEach(gift -> gift.then.accept(false));
    }
    if (gap.awaitsDebt()) {
      takeGifts().forEach(gift -> gift.then.accept(false));
    }
    if (pending == 0
        && !isIdle()
        && gap.mayAct()
        && !wrapper.awaitsTheTime()
        && state.view().keyring().roots().isTraced()) {
      pending++;
      Set<UserId> users = ImmutableSet.copyOf(newcomers);
      newcomers.clear();
      directory.lookUp(users, task.after(devices -> grant(devices.orElse(List.of()))));
    }
  }

  /** The other branch may have removed anyone, and a successor leaves out those whom it did. */
  private void grantAfterFork() {
    View view = state.view();
    Optional<View> successor =
        Continuations.of(view, state.store())
            .map(next -> state.store().view(state.parts().line(next).getLast()))
            .filter(next -> next.isTrusted() && !next.standing().isForked());
    wishes.forEach(
        (device, epochs) -> {
          UserId user = device.subject();
          List<Wrap> wraps = new ArrayList<>();
          if (state.isMember()
              && !view.awaitsDating()
              && (user.equals(state.user())
                  || successor.filter(next -> next.access().isMember(user)).isPresent())) {
            wrap(keysWishedFor(epochs), new byte[0], List.of(device), wraps);
          }
          if (!wraps.isEmpty()) {
            send(wraps, _ -> {});
          }
        });
  }

  private void grant(List<Certificate> newDevices) {
    pending--;
    View view = state.view();
    List<Wrap> wraps = new ArrayList<>();
    boolean mayGrant = !gap.awaitsDebt() && !view.standing().isForked() && wrapper.mayWrap();
    takeGifts().forEach(gift -> hand(gift, mayGrant ? keysFor(gift.device) : List.of()));
    if (mayGrant && state.isMember()) {
      byte[] head = signedHead(view);
      wrap(proved(leadingEpochs(view)), head, newDevices, wraps);
      wishes.forEach((device, epochs) -> wrap(keysWishedFor(epochs), head, List.of(device), wraps));
    }
    wishes.clear(); // Whoever is left out asks again.
    for (List<Wrap> some : Lists.partition(wraps, WRAPS_PER_FRAME)) {
      send(some, _ -> {});
    }
  }

  private List<Gift> takeGifts() {
    List<Gift> taken = List.copyOf(gifts);
    gifts.clear();
    return taken;
  }

  /** A copied commitment could draw an unproved key out, but only to another user. */
  private List<EpochKey> keysFor(Certificate device) {
    View view = state.view();
    return device.subject().equals(state.user())
        ? held(
            Iterables.concat(leadingEpochs(view), view.keyring().unledRoots()),
            view.keyring().keys()::get)
        : proved(leadingEpochs(view));
  }

  /** With the roots, since the wisher may find only later that what it asked for leads nowhere. */
  private List<EpochKey> keysWishedFor(List<Hash> epochs) {
    return proved(epochs).isEmpty()
        ? List.of()
        : proved(Iterables.concat(epochs, state.view().keyring().roots().epochs()));
  }

  private List<EpochKey> proved(Iterable<Hash> epochs) {
    return held(epochs, state.view().keyring()::proved);
  }

  private static List<EpochKey> held(
      Iterable<Hash> epochs, Function<Hash, @Nullable EpochKey> keyOf) {
    return Streams.stream(epochs).distinct().map(keyOf).filter(Objects::nonNull).toList();
  }

  private void hand(Gift gift, List<EpochKey> keys) {
    List<Wrap> wraps = new ArrayList<>();
    wrap(keys, signedHead(state.view()), List.of(gift.device), wraps);
    if (wraps.isEmpty()) {
      gift.then.accept(false);
    } else {
      send(wraps, stored -> gift.then.accept(stored && wraps.size() == keys.size()));
    }
  }

  private void send(List<Wrap> wraps, Consumer<Boolean> then) {
    pending++;
    Grant.Builder grant =
        Grant.newBuilder().setConversation(Protos.bytes(state.id())).addAllWraps(wraps);
    state.ask(
        task,
        DeviceFrame.newBuilder().setGrant(grant),
        reply -> {
          pending--;
          then.accept(reply.hasDone());
        });
  }

  private void wrap(List<EpochKey> keys, byte[] head, List<Certificate> devices, List<Wrap> wraps) {
    for (EpochKey key : keys) {
      wraps.addAll(wrapper.wrap(state, key, head, devices, this::mayHold));
    }
  }

  /** What a former member holds still goes to her own spare keys, or to the keeper of the day. */
  private boolean mayHold(UserId user) {
    return state.view().access().isMember(user)
        || (!state.isMember() && (user.equals(state.user()) || wrapper.isKeeper(user)));
  }

  /** The newest open epochs, to write under, and the proved roots, which lead to all the others. */
  private static List<Hash> leadingEpochs(View view) {
    Keyring keyring = view.keyring();
    return Stream.concat(
            Epochs.newest(view.access().openEpochs(), EPOCHS_FOR_NEWCOMERS).stream()
                .map(Map.Entry::getKey),
            keyring.roots().epochs().stream().filter(root -> keyring.proved(root) != null))
        .toList();
  }

  /** Only a device that joins at a checkpoint has a use for it. */
  private byte[] signedHead(View view) {
    Receipt receipt = view.receipt();
    return receipt != null && Gap.isLong(view.head().index())
        ? SignedHead.sign(receipt, signer).encode()
        : new byte[0];
  }
}
