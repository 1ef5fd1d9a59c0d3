package org.chainmail.client.engine;

import org.chainmail.protocol.Access;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.client.crypto.Entropy;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.roster.Cutoffs;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Records revocations and opens epochs, when a send needs that or a key has served its time. */
final class Rekeyer {
  private static final Duration EPOCH_AGE = Duration.ofDays(7);
  private static final long EPOCH_ENTRIES = 1_000_000;
  private static final long SHORTEST_EPOCH_MILLIS = 0;
  private static final int SMALL_MEMBERS = 32;
  private static final long DEVICES_FRESH_MILLIS = 2000;

  private record Devices(Set<UserId> of, List<Certificate> found, long atMillis) {}

  private final Room room;
  private final Turn rosterTurn;
  private final Turn epochTurn;
  private final Backoff lookups = new Backoff(150, 5000);
  private @Nullable Devices devices;
  private boolean lookingUp;
  private boolean lacksRevocations;
  private boolean rotating;

  Rekeyer(Room room) {
    this.room = room;
    this.rosterTurn = new Turn(room);
    this.epochTurn = new Turn(room);
  }

  /** Whether it has something to write even if the outbox is empty. */
  boolean hasChores() {
    return rotating || (owesEpoch() && !lacksRevocations) || RosterUpkeep.isUrgent(room);
  }

  /** Whoever changed the roster last opens the next epoch, so that one device does, and at once. */
  private boolean owesEpoch() {
    View view = room.view();
    return view.access().openEpochs().isEmpty()
        && view.roster().wasLastChangedBy(room.engine.device())
        && room.isMember();
  }

  /**
   * Each closing sends a large ward's senders back for a new key. So an epoch gets time in which to
   * be used, and the removals that gather meanwhile share the next.
   */
  boolean mayClose() {
    View view = room.view();
    long age = room.engine.wallMillis() - view.keyring().newestSinceMillis();
    if (isSmall(view.access())
        || view.access().openEpochs().isEmpty()
        || age < 0
        || age >= SHORTEST_EPOCH_MILLIS) {
      return true;
    }
    room.wakeup().in(SHORTEST_EPOCH_MILLIS - age);
    return false;
  }

  /** In a large ward the wraps would slow a removal, and any rival removal would void them. */
  void addEpochIfSmall(Run run, List<Certificate> found) {
    if (isSmall(run.access())) {
      addEpoch(run, found);
    }
  }

  private static boolean isSmall(Access access) {
    return access.members().size() <= SMALL_MEMBERS;
  }

  boolean lacksRevocations() {
    return lacksRevocations;
  }

  /** Called after a send has landed, so that no send waits for it. */
  void considerRotating() {
    rotating = room.isMember() && isWorn(room.view());
  }

  /** For a device with nothing to send. True if the run now holds something. */
  boolean doChores(Run run) {
    rotating &= isWorn(room.view()) && !lacksRevocations;
    if (!hasChores()) {
      room.touch();
      return false;
    }
    if (isRosterUpToDate(run)) {
      var _ = owesEpoch() ? openEpoch(run) : rotate(run);
    }
    return !run.entries.isEmpty();
  }

  private boolean rotate(Run run) {
    rotating &= isWorn(room.view()) && !lacksRevocations;
    return rotating && isMyTurn() && openEpoch(run);
  }

  private boolean isWorn(View view) {
    Collection<Long> openedAt = view.access().openEpochs().values();
    return !openedAt.isEmpty()
        && (view.head().index() - Collections.max(openedAt) >= EPOCH_ENTRIES
            || room.engine.wallMillis() - view.keyring().newestSinceMillis()
                >= EPOCH_AGE.toMillis());
  }

  /** If not, sends must wait. The run may then hold what has to land before them. */
  boolean isRosterUpToDate(Run run) {
    List<Control> due = RosterUpkeep.due(room);
    // An epoch follows in a run of its own, wrapped for the members as they then stand.
    if (!due.isEmpty() && rosterTurn.hasComeFor(run.access().rosterHash())) {
      due.forEach(run::add);
    }
    return due.isEmpty();
  }

  /** Null if messages must wait. The run may then hold what has to land before them. */
  @Nullable EpochKey keyForSending(Run run) {
    if (!isRosterUpToDate(run)) {
      return null;
    }
    Cutoffs cutoffs = room.roster().cutoffs();
    EpochKey key = Epochs.forSealing(room.view(), cutoffs);
    if (key != null) {
      return rotate(run) ? null : key;
    }
    boolean mayCome =
        !run.access().openEpochs().isEmpty()
            && (room.keys.isWorthAwaiting() || room.keys.isAsking());
    if (!mayCome && isMyTurn()) {
      openEpoch(run);
    }
    return null;
  }

  private boolean isMyTurn() {
    return owesEpoch() || epochTurn.hasComeFor(room.view().access().closings());
  }

  private boolean openEpoch(Run run) {
    List<Certificate> found = devicesOf(run.access().members().keySet());
    return found != null && addEpoch(run, found);
  }

  private boolean addEpoch(Run run, List<Certificate> found) {
    if (!mayWrap()) {
      return false;
    }
    View view = room.view();
    Sealing.EpochSecrets secrets =
        new Sealing.EpochSecrets(
            Optional.of(room.engine.device()), "", earlierKeys(view.keyring()));
    EpochKey key = EpochKey.generate(Entropy.SOURCE);
    byte[] sealed = Sealing.sealEpoch(key, secrets, Entropy.SOURCE);
    if (run.add(new Control.Epoch(key.commitment(), run.access().closings(), sealed)) != null) {
      return false;
    }
    run.opens = key;
    // A user whom this run adds gets nothing yet: the relay could keep the wrap and drop the run.
    wrap(run, key, found, user -> view.access().isMember(user) && run.access().isMember(user));
    return true;
  }

  /** The founding key goes with every epoch, so that a joiner is one step from the title. */
  private List<EpochKey> earlierKeys(Keyring keyring) {
    Optional<Hash> founding =
        keyring
            .founding()
            .map(Keyring.Founding::epoch)
            .or(
                () ->
                    room.engine.store.entries(room.id, 0, 0).stream()
                        .findFirst()
                        .flatMap(first -> Epochs.of(first.entry())));
    return Stream.concat(founding.stream(), keyring.recent().stream())
        .distinct()
        .map(keyring::proved)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean wrapFounding(Run run, EpochKey key, List<Certificate> found) {
    if (!mayWrap()) {
      return false;
    }
    wrap(run, key, found, run.access()::isMember);
    return true;
  }

  private void wrap(Run run, EpochKey key, List<Certificate> found, Predicate<UserId> entitled) {
    List<Certificate> withOwn = new ArrayList<>(found);
    withOwn.add(room.engine.signer.certificate()); // So that it has the key after a crash.
    run.wraps.addAll(Wraps.of(room, key, new byte[0], withOwn, entitled));
    resetLookups();
  }

  private boolean mayWrap() {
    boolean current = room.engine.mayWrapKeys();
    // It may only be the clock that is wrong, and the authority is about to say.
    lacksRevocations = !current && (lacksRevocations || !room.engine.time.isAsking());
    if (!current) {
      lookUpAgain();
      room.markChanged();
    }
    return current;
  }

  /** Null until the directory has answered. */
  @Nullable List<Certificate> devicesOf(Set<UserId> users) {
    if (devices != null
        && devices.of.containsAll(users)
        && Steps.nowMillis() - devices.atMillis < DEVICES_FRESH_MILLIS) {
      return devices.found;
    }
    if (!lookingUp && lookups.isReady(room.wakeup())) {
      lookingUp = true;
      Set<UserId> asked = Set.copyOf(users);
      room.engine.people.lookUp(asked, room.touching(found -> onDevices(asked, found)));
    }
    return null;
  }

  private void onDevices(Set<UserId> asked, Optional<List<Certificate>> found) {
    lookingUp = false;
    found.ifPresentOrElse(
        list -> devices = new Devices(asked, list, Steps.nowMillis()), lookups::fail);
  }

  /** Gives how many answers have been found wanting. */
  int lookUpAgain() {
    devices = null;
    lookups.fail();
    room.touch();
    return lookups.failures();
  }

  void resetLookups() {
    devices = null;
    lookups.reset();
  }
}
