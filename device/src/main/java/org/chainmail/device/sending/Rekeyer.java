package org.chainmail.device.sending;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.keys.Epochs;
import org.chainmail.device.keys.GroupKeys;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Wrap;
import org.jspecify.annotations.Nullable;

/** Records revocations and opens epochs, when a send needs that or a key has served its time. */
final class Rekeyer {
  private static final Duration EPOCH_AGE = Duration.ofDays(7);
  private static final long EPOCH_ENTRIES = 1_000_000;
  private static final int SMALL_MEMBERS = 32;
  private static final long DEVICES_FRESH_MILLIS = 2000;

  /** In one run. They fill over half of a frame. */
  private static final int MOST_WRAPS = 30_000;

  private record Devices(
      Set<UserId> of, List<Certificate> found, long askedAtIndex, long atMillis) {}

  private final ConversationState state;
  private final Task task;
  private final KeyFinder keys;
  private final SendingServices services;
  private final RandomTurn rosterTurn;
  private final RandomTurn epochTurn;
  private final RandomTurn mendingTurn;
  private final RemovalTries tries = new RemovalTries();
  private final AfterRemoval afterRemoval;
  private final Backoff lookups;
  private final Backoff decreeLookups;
  private @Nullable Devices devices;
  private boolean lookingUp;
  private boolean lacksRevocations;
  private boolean rotating;
  private boolean rotationIsPutOff;
  private boolean inspecting;
  private boolean hurried;
  private @Nullable GroupUpload upload;

  /** The closing that a run of this device followed with an epoch, which is delivered after it. */
  private long followedClosing = -1;

  Rekeyer(ConversationState state, Task task, KeyFinder keys, SendingServices services) {
    this.state = state;
    this.task = task;
    this.keys = keys;
    this.services = services;
    rosterTurn = RandomTurn.prompt(state, task);
    epochTurn = RandomTurn.prompt(state, task);
    mendingTurn = RandomTurn.leisurely(state, task);
    afterRemoval = new AfterRemoval(state, task);
    lookups = new Backoff(task, 150, 5000);
    decreeLookups = new Backoff(task, 150, 30_000);
  }

  /** Whether it has something to write even if the outbox is empty. */
  boolean hasChores() {
    return rotating
        || ((owesEpoch() || keys.owesMending()) && !lacksRevocations)
        || RosterUpkeep.isUrgent(state)
        || isInspecting();
  }

  /** Posts what the authority's word calls for, without waiting for a send. */
  void inspect() {
    inspecting = true;
  }

  /** Someone waits for the chores, as when the device is about to close. */
  void hurry() {
    if (!hurried) {
      hurried = true;
      task.in(0);
    }
  }

  private boolean isInspecting() {
    inspecting = inspecting && services.warrants().areDue(state);
    return inspecting;
  }

  /** Those who closed the epochs and opened none do so at once, and the fastest of them wins. */
  private boolean owesEpoch() {
    View view = state.view();
    return view.access().openEpochs().isEmpty()
        && view.access().closings() != followedClosing
        && view.roster().wasJustChangedBy(state.device())
        && state.isMember()
        && isConfirmed();
  }

  /** Nobody, this device included, would use an epoch that an unconfirmed member opened. */
  private boolean isConfirmed() {
    return !state.roster().cutoffs().isUnconfirmed(state.user());
  }

  /**
   * Starts a large ward's upload, so that it runs beside the removal's own checks. Gives whether
   * {@link #followRemoval} needs the devices of all members instead.
   */
  boolean prepareRemoval(SendId removal, Run run) {
    if (tries.goesAlone(removal)) {
      return false;
    }
    if (upload != null && upload.serves(removal)) {
      upload.narrowTo(staysIn(run));
    } else if (isSmall(run.access())) {
      upload = null;
    } else {
      upload = new GroupUpload(removal, staysIn(run), state, task, services);
    }
    return upload == null;
  }

  /**
   * Adds the next epoch to a run that closes the others, so that the ward is never without one. If
   * it cannot wrap, or rivals keep voiding it, the removal goes alone. False if the run must wait.
   */
  boolean followRemoval(SendId removal, Run run, List<Certificate> found) {
    boolean mayGo = tries.goesAlone(removal) || addEpochAfter(run, found);
    if (run.opens != null) {
      tries.onTriedWithEpoch(removal);
    }
    afterRemoval.onOwnRemovalSealed();
    followedClosing = run.opens == null ? -1 : run.access().closings();
    return mayGo;
  }

  private boolean addEpochAfter(Run run, List<Certificate> found) {
    if (upload == null) {
      addEpoch(run, found);
      return true;
    }
    if (upload.stage() == GroupUpload.Stage.STORED) {
      if (afterRemoval.holdsRivals()) {
        return false;
      }
      addEpoch(run, upload.groups);
    }
    return upload.stage() != GroupUpload.Stage.UNDER_WAY;
  }

  /** A user whom the run adds gets nothing yet: the relay could keep the wrap and drop the run. */
  private Predicate<UserId> staysIn(Run run) {
    return user -> state.view().access().isMember(user) && run.access().isMember(user);
  }

  private static boolean isSmall(Access access) {
    return access.members().size() <= SMALL_MEMBERS;
  }

  boolean lacksRevocations() {
    return lacksRevocations;
  }

  /** Called after a send has landed, so that no send waits for it. */
  void considerRotating() {
    rotating = !rotationIsPutOff && state.isMember() && isWorn(state.view());
  }

  /** Until the outbox is next empty. Its wraps do not get through, and messages wait behind it. */
  void putOffRotating() {
    rotationIsPutOff = true;
    rotating = false;
  }

  /** For a device with nothing to send. True if the run now holds something. */
  boolean doChores(Run run) {
    rotating &= isWorn(state.view()) && !lacksRevocations;
    if (!hasChores()) {
      task.soon();
      return false;
    }
    if (isRosterUpToDate(run)) {
      var _ = owesEpoch() ? openEpoch(run) : rotating ? rotate(run) : mend(run);
    }
    return !run.entries.isEmpty();
  }

  private boolean rotate(Run run) {
    rotating &= isWorn(state.view()) && !lacksRevocations;
    run.onlyRotates = rotating && isMyTurn() && openEpoch(run);
    return run.onlyRotates;
  }

  private boolean mend(Run run) {
    return keys.owesMending() && isTurnToMend() && openEpoch(run);
  }

  /**
   * Any next epoch mends as well. And a removal that is on its way would close this one without
   * passing it on, which calls for another. So a large ward waits for a lull in its epochs.
   */
  private boolean isTurnToMend() {
    View view = state.view();
    return (hurried || isSmall(view.access()))
        ? isMyTurn()
        : mendingTurn.hasComeFor(view.keyring().recent());
  }

  private boolean isWorn(View view) {
    Collection<Long> openedAt = view.access().openEpochs().values();
    return !openedAt.isEmpty()
        && (view.head().index() - Collections.max(openedAt) >= EPOCH_ENTRIES
            || state.steps().wallMillis() - view.keyring().newestSinceMillis()
                >= EPOCH_AGE.toMillis());
  }

  /** If not, sends must wait. The run may then hold what has to land before them. */
  boolean isRosterUpToDate(Run run) {
    if (!RosterUpkeep.canTellWhatIsDue(state, services.revocations())) {
      return false;
    }
    List<Control> due = RosterUpkeep.due(state, services.revocations());
    // An epoch follows in a run of its own, wrapped for the members as they then stand.
    if (!due.isEmpty() && isRosterTurn(run)) {
      due.forEach(run::add);
    }
    return due.isEmpty() && isWarranted(run);
  }

  /** Whoever has closed the epochs with one run of a long chore keeps the turn for the next. */
  private boolean isRosterTurn(Run run) {
    return (run.access().openEpochs().isEmpty() && state.roster().wasLastAdvancedBy(state.device()))
        || rosterTurn.hasComeFor(run.access().rosterHash());
  }

  private boolean isWarranted(Run run) {
    if (run.access().members().isEmpty()) {
      return true;
    }
    Optional<Supplier<Optional<Control>>> due = services.warrants().due(state, this::devicesOf);
    if (due.isPresent() && isRosterTurn(run)) {
      due.get()
          .get()
          .filter(change -> services.revocations().hasAllOf(Seats.usersAddedBy(change)))
          .filter(change -> !isAdminsRepeat(change) || areReturnsSettled(run, change))
          .ifPresent(run::add);
    }
    return due.isEmpty() && !services.warrants().awaitsRota(state);
  }

  /** Like the change that a restore lost, it can make a ward of a chat. */
  private static boolean isAdminsRepeat(Control change) {
    return change instanceof Control.Rename
        || (change instanceof Control.Members members && members.warrant().isEmpty());
  }

  /** If not, the change must wait. The run may then hold what has to land before it. */
  boolean areReturnsSettled(Run run, Control change) {
    Returns returns = Returns.in(state, services.revocations());
    if (returns.putOff().isEmpty()) {
      return true;
    }
    // All whom the change will ask about, so that one answer serves both.
    Set<UserId> wanted = new LinkedHashSet<>(run.access().members().keySet());
    Seats.addedBy(change).forEach(seat -> wanted.add(seat.user()));
    List<Certificate> devices = devicesOfMembers(wanted);
    if (devices == null) {
      return false;
    }
    Optional<Control> settling = returns.settle(devices, services.directory());
    settling.ifPresent(run::add);
    return settling.isEmpty();
  }

  /** Null if messages must wait. The run may then hold what has to land before them. */
  @Nullable EpochKey keyForSending(Run run) {
    if (!isRosterUpToDate(run)) {
      return null;
    }
    if (!isConfirmed() || awaitsDecree()) {
      return null;
    }
    EpochKey key = Epochs.forSealing(state.view(), state.roster().cutoffs(), state.presumedSeats());
    if (key != null) {
      return rotate(run) ? null : key;
    }
    boolean mayCome =
        !run.access().openEpochs().isEmpty() && (keys.isWorthAwaiting() || keys.isAsking());
    if (!mayCome && isMyTurn()) {
      openEpoch(run);
    }
    return null;
  }

  private boolean awaitsDecree() {
    boolean awaits = services.warrants().awaitDecree(state);
    if (awaits && !lookingUp && decreeLookups.isReady()) {
      lookingUp = true;
      decreeLookups.fail();
      state.markChanged();
      services
          .directory()
          .lookUpDecrees(
              ImmutableSet.copyOf(state.view().access().role().stream().iterator()),
              task.after(_ -> lookingUp = false));
    }
    return awaits;
  }

  private boolean isMyTurn() {
    Access access = state.view().access();
    return owesEpoch()
        || ((isSmall(access) || !afterRemoval.holdsSenders())
            && epochTurn.hasComeFor(access.closings()));
  }

  private boolean openEpoch(Run run) {
    if (owesEpoch() && upload != null && upload.isUsable()) {
      if (afterRemoval.holdsRemover()) {
        return false;
      }
      afterRemoval.onOwnEpochSealed();
      return addEpoch(run, upload.groups);
    }
    List<Certificate> found = devicesOfMembers(run.access().members().keySet());
    return found != null && addEpoch(run, found);
  }

  private boolean addEpoch(Run run, GroupKeys groups) {
    return addEpoch(run, groups.devices(), key -> groups.share(key, staysIn(run)));
  }

  private boolean addEpoch(Run run, List<Certificate> found) {
    return addEpoch(run, found, key -> wrap(key, found, staysIn(run)));
  }

  private boolean addEpoch(Run run, List<Certificate> found, Function<EpochKey, List<Wrap>> wraps) {
    if (!mayWrap() || awaitsDecree()) {
      return false;
    }
    View view = state.view();
    Sealing.EpochSecrets secrets =
        new Sealing.EpochSecrets(Optional.of(state.device()), "", earlierKeys(view.keyring()));
    EpochKey key = EpochKey.generate(state.steps().secrets());
    byte[] sealed = Sealing.sealEpoch(key, secrets, state.steps().secrets());
    if (run.add(new Control.Epoch(key.commitment(), run.access().closings(), sealed)) != null) {
      return false;
    }
    run.opens = key;
    run.pushesWraps = !isSmall(run.access());
    carry(run, wraps.apply(key), found, staysIn(run));
    return true;
  }

  /** Whoever's wraps do not fit in the run is granted the key once that has landed. */
  private void carry(
      Run run, List<Wrap> wraps, List<Certificate> found, Predicate<UserId> entitled) {
    found.stream().map(Certificate::subject).filter(entitled).forEach(run.keyed::add);
    run.isShortOfWraps = wraps.size() > MOST_WRAPS;
    if (!run.isShortOfWraps) {
      run.wraps.addAll(wraps);
      return;
    }
    Map<ByteString, UserId> owners = new HashMap<>();
    found.forEach(device -> owners.put(Protos.bytes(device.id()), device.subject()));
    for (Wrap wrap : wraps) {
      UserId owner = owners.getOrDefault(wrap.getDevice(), state.user());
      if (run.wraps.size() < MOST_WRAPS || owner.equals(state.user())) {
        run.wraps.add(wrap);
      } else {
        run.keyed.remove(owner);
      }
    }
  }

  /** The keys of the first and the newest title go with every epoch, one step from a joiner. */
  private List<EpochKey> earlierKeys(Keyring keyring) {
    Optional<Hash> founding =
        keyring
            .founding()
            .map(Keyring.Founding::epoch)
            .or(
                () ->
                    state.entries(0, 0).stream()
                        .findFirst()
                        .flatMap(first -> Epochs.of(first.entry())));
    return Streams.concat(
            founding.stream(),
            state.view().rename().map(Control.Rename::epoch).stream(),
            keyring.recent().stream(),
            keyring.roots().epochs().stream())
        .distinct()
        .map(keyring::proved)
        .filter(Objects::nonNull)
        .limit(Epochs.MOST_EARLIER_KEYS)
        .toList();
  }

  boolean wrapFounding(Run run, EpochKey key, List<Certificate> found) {
    if (!mayWrap()) {
      return false;
    }
    carry(run, wrap(key, found, run.access()::isMember), found, run.access()::isMember);
    return true;
  }

  private List<Wrap> wrap(EpochKey key, List<Certificate> found, Predicate<UserId> entitled) {
    resetLookups();
    return services.wrapper().wrap(state, key, new byte[0], withOwn(found), entitled);
  }

  /** So that it has the key after a crash. */
  private List<Certificate> withOwn(List<Certificate> found) {
    return ImmutableList.<Certificate>builder().addAll(found).add(state.self()).build();
  }

  private boolean mayWrap() {
    boolean current = services.wrapper().mayWrap();
    lacksRevocations = !current && (lacksRevocations || !services.wrapper().awaitsTheTime());
    if (!current) {
      lookUpAgain();
      state.markChanged();
    }
    return current;
  }

  /**
   * As {@link #devicesOf}, but may lack those whom others have added since the question. Asking
   * again for each could go on for ever, so they are granted their keys once the run has landed.
   */
  @Nullable List<Certificate> devicesOfMembers(Set<UserId> users) {
    Map<UserId, Access.Member> members = state.view().access().members();
    long asked = devices == null ? Long.MAX_VALUE : devices.askedAtIndex;
    return devicesOf(
        users, user -> members.containsKey(user) && members.get(user).admittedAt() > asked);
  }

  /** Null until the directory has answered. */
  private @Nullable List<Certificate> devicesOf(Set<UserId> users) {
    return devicesOf(users, _ -> false);
  }

  private @Nullable List<Certificate> devicesOf(Set<UserId> users, Predicate<UserId> mayLack) {
    if (devices != null
        && users.stream().allMatch(mayLack.or(devices.of::contains))
        && state.steps().nowMillis() - devices.atMillis < DEVICES_FRESH_MILLIS) {
      return devices.found;
    }
    if (!lookingUp && lookups.isReady()) {
      lookingUp = true;
      Set<UserId> asked = ImmutableSet.copyOf(users);
      long index = state.view().head().index();
      services.directory().lookUp(asked, task.after(found -> onDevices(asked, index, found)));
    }
    return null;
  }

  private void onDevices(Set<UserId> asked, long index, Optional<List<Certificate>> found) {
    lookingUp = false;
    found.ifPresentOrElse(
        list -> devices = new Devices(asked, list, index, state.steps().nowMillis()),
        lookups::fail);
  }

  /** Gives how many answers have been found wanting. */
  int lookUpAgain() {
    devices = null;
    lookups.fail();
    task.soon();
    return lookups.failures();
  }

  void resetLookups() {
    devices = null;
    lookups.reset();
  }
}
