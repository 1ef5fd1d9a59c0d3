package org.chainmail.device.keys;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.client.crypto.GroupBoxes;
import org.chainmail.client.store.Keyring;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.FetchKeys;
import org.chainmail.wire.relay.Wrap;

/**
 * Leaves a conversation's keys with those who must not depend on asking for them: the user's spare
 * keys, and a records keeper whom this device seated or gave way to. The debt outlasts the process.
 */
public final class Safekeeping {
  /** With more roots than this, it gives them without first looking for their wraps. */
  private static final int MOST_CHECKED = 16;

  /** Who keeps keys at present. */
  public interface Keepers {
    /** The user's unrevoked spare keys. */
    List<Certificate> spareKeys();

    /** Whom the authority names. */
    Optional<UserId> recordsKeeper();
  }

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Keepers keepers;
  private final DirectoryLookups directory;
  private final Supplier<Grants> grants;
  private final Backoff retries;
  private boolean underWay;
  private boolean lacking;

  /** Whether more came to be owed after the present try began. */
  private boolean overtaken;

  public Safekeeping(
      ConversationState state,
      Task task,
      Gap gap,
      Keepers keepers,
      DirectoryLookups directory,
      Supplier<Grants> grants) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.keepers = keepers;
    this.directory = directory;
    this.grants = grants;
    retries = new Backoff(task, 2000, 900_000);
  }

  /** There is a new key, or a new keeper, or the relay may have lost what it was given. */
  public void renew() {
    if (isOwedToAnyone()) {
      overtaken = true;
      setOwed(true);
      task.soon();
    }
  }

  public void onMembersChanged() {
    if (successor().isPresent()) {
      renew();
    }
  }

  public boolean isUnderWay() {
    return underWay;
  }

  /** False once nothing is owed. */
  public boolean advance() {
    if (!underWay && keyring().roots().owed()) {
      if (!isOwedToAnyone()) {
        setOwed(false);
      } else if (gap.mayAct() && Epochs.isFullyRead(keyring()) && retries.isReady()) {
        begin();
      }
    }
    return underWay || keyring().roots().owed();
  }

  private boolean isOwedToAnyone() {
    return !keyring().keys().isEmpty()
        && !state.view().standing().isForked()
        && (!spareKeys().isEmpty() || successor().isPresent());
  }

  private List<Certificate> spareKeys() {
    List<Certificate> all = keepers.spareKeys();
    return !all.isEmpty() && state.isMember() && isConfirmed(state.user()) ? all : List.of();
  }

  private Optional<UserId> successor() {
    return keepers
        .recordsKeeper()
        .filter(keeper -> !keeper.equals(state.user()))
        .filter(state.view().access().charter()::isKeeper)
        .filter(this::isConfirmed)
        .filter(_ -> lastPolicy().filter(this::hadPartIn).isPresent());
  }

  private Optional<RosterStep> lastPolicy() {
    return state.view().roster().steps().reversed().stream()
        .filter(step -> step.warrant().orElse(null) instanceof RecordsPolicy)
        .findFirst();
  }

  private boolean hadPartIn(RosterStep policy) {
    return state.isMember()
        ? policy.device().equals(state.device())
        : ((Control.Members) policy.control()).removed().contains(state.user());
  }

  private boolean isConfirmed(UserId user) {
    return !state.roster().cutoffs().isUnconfirmed(user);
  }

  private void begin() {
    underWay = true;
    lacking = false;
    overtaken = false;
    List<Consumer<Runnable>> jobs =
        List.of(
            done -> Countdown.forEach(spareKeys(), this::stock, done),
            done -> successor().ifPresentOrElse(keeper -> handOver(keeper, done), done));
    Countdown.forEach(jobs, Consumer::accept, this::end);
  }

  private void end() {
    underWay = false;
    if (lacking) {
      retries.fail();
    } else {
      retries.reset();
      setOwed(overtaken);
    }
    task.soon();
  }

  /**
   * Whoever opened an epoch has mostly seen to it, and a read costs the relay less than a write.
   */
  private void stock(Certificate spare, Runnable done) {
    Set<Hash> roots = keyring().unledRoots();
    if (roots.size() > MOST_CHECKED) {
      give(spare, done);
      return;
    }
    FetchKeys.Builder fetch =
        FetchKeys.newBuilder()
            .setConversation(Protos.bytes(state.id()))
            .setSpareKey(Protos.bytes(spare.id()));
    roots.forEach(root -> fetch.addEpochs(Protos.bytes(root)));
    var _ =
        state.askInBackground(
            task,
            DeviceFrame.newBuilder().setFetchKeys(fetch),
            reply -> {
              List<Wrap> wraps = reply.getKeys().getWrapsList();
              if (roots.stream().allMatch(root -> reaches(root, spare, wraps))) {
                done.run();
              } else {
                give(spare, done);
              }
            });
  }

  private static boolean reaches(Hash epoch, Certificate spare, List<Wrap> wraps) {
    return isWrapped(epoch, spare, wraps)
        || Unwrapper.naming(epoch, wraps).stream()
            .filter(wrap -> wrap.getDevice().equals(Protos.bytes(Hash.ZERO)))
            .flatMap(wrap -> GroupBoxes.decode(wrap.getSealed().toByteArray()).stream())
            .anyMatch(boxes -> isWrapped(boxes.upload(), spare, wraps));
  }

  private static boolean isWrapped(Hash name, Certificate spare, List<Wrap> wraps) {
    ByteString device = Protos.bytes(spare.id());
    return Unwrapper.naming(name, wraps).stream().anyMatch(wrap -> wrap.getDevice().equals(device));
  }

  private void handOver(UserId keeper, Runnable done) {
    directory.lookUp(
        Set.of(keeper),
        task.after(
            found -> {
              List<Certificate> devices = found.orElse(List.of());
              lacking |= devices.isEmpty();
              Countdown.forEach(devices, this::give, done);
            }));
  }

  private void give(Certificate device, Runnable done) {
    grants
        .get()
        .give(
            device,
            stored -> {
              lacking |= !stored;
              done.run();
            });
  }

  private void setOwed(boolean owed) {
    if (keyring().roots().owed() != owed) {
      state.put(state.view().with(keyring().with(keyring().roots().withOwed(owed))));
    }
  }

  private Keyring keyring() {
    return state.view().keyring();
  }
}
