package org.chainmail.device.keys;

import com.google.protobuf.ByteString;
import java.util.Arrays;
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
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.Wrap;

/**
 * Leaves a conversation's keys with those who must not depend on asking for them: the user's spare
 * keys, a records keeper whom this device seated, and every keeper after this user. The debt
 * outlasts the process.
 */
public final class Safekeeping {
  /** With more roots than this, it gives them without first looking for their wraps. */
  private static final int MOST_CHECKED = 16;

  /** The last policy to whose keeper a conversation's keys were handed. */
  private static final String HANDED_OVER = "handed-over/";

  /** Who keeps keys at present. */
  public interface Keepers {
    /** The user's unrevoked spare keys. */
    List<Certificate> spareKeys();

    /** Whom the authority names. */
    Optional<UserId> recordsKeeper();
  }

  /** What the present records policy means for a conversation. */
  public interface Policies {
    /** Empty unless it covers the conversation. */
    Optional<RecordsPolicy> policyOver(ConversationState state);

    /** Whether this user is its last member, and is to give way once the keeper has a device. */
    boolean awaitNextKeeper(ConversationState state);
  }

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Keepers keepers;
  private final Policies policies;
  private final Runnable giveWay;
  private final DirectoryLookups directory;
  private final Supplier<Grants> grants;
  private final Backoff retries;
  private Hash heededPolicy = Hash.ZERO;
  private boolean underWay;
  private boolean lacking;

  /** Whether more came to be owed after the present try began. */
  private boolean overtaken;

  public Safekeeping(
      ConversationState state,
      Task task,
      Gap gap,
      Keepers keepers,
      Policies policies,
      Runnable giveWay,
      DirectoryLookups directory,
      Supplier<Grants> grants) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.keepers = keepers;
    this.policies = policies;
    this.giveWay = giveWay;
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
      retries.reset();
      renew();
    }
  }

  /** The authority may have named another keeper. */
  public void heedPolicy() {
    successor()
        .map(RecordsPolicy::id)
        .filter(policy -> !policy.equals(heededPolicy) && !wasHandedOver(policy))
        .ifPresent(
            policy -> {
              heededPolicy = policy;
              onMembersChanged();
            });
  }

  private boolean wasHandedOver(Hash policy) {
    return Arrays.equals(state.store().note(HANDED_OVER + state.id()), policy.bytes());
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
    return (!keyring().keys().isEmpty() || policies.awaitNextKeeper(state))
        && !state.view().standing().isForked()
        && (!spareKeys().isEmpty() || successor().isPresent());
  }

  private List<Certificate> spareKeys() {
    List<Certificate> all = keepers.spareKeys();
    // What a newcomer holds of a restored part came through a successor, and goes with it.
    return !all.isEmpty()
            && (state.isMember() || !state.wasJoinedLater())
            && isConfirmed(state.user())
        ? all
        : List.of();
  }

  /** The policy whose keeper is owed the keys. */
  private Optional<RecordsPolicy> successor() {
    return keepers
        .recordsKeeper()
        .filter(keeper -> !keeper.equals(state.user()) && isConfirmed(keeper))
        .filter(this::isOwed)
        .flatMap(_ -> policies.policyOver(state));
  }

  /** A former keeper's chain ends at its removal, so the relay judges who has been seated since. */
  private boolean isOwed(UserId keeper) {
    if (state.isMember() && !isSeated(keeper)) {
      return policies.awaitNextKeeper(state);
    }
    return (isSeated(keeper) || !state.isRestored())
        && lastPolicy().filter(this::hadPartIn).isPresent();
  }

  private boolean isSeated(UserId keeper) {
    return state.view().access().charter().isKeeper(keeper);
  }

  /** No key leaves for a keeper whom the members have not been shown. */
  private void ifSeated(UserId keeper, Runnable then, Runnable done) {
    if (isSeated(keeper)) {
      then.run();
      return;
    }
    Grant.Builder probe =
        Grant.newBuilder().setConversation(Protos.bytes(state.id())).setKeeper(keeper.name());
    state.ask(
        task,
        DeviceFrame.newBuilder().setGrant(probe),
        reply -> {
          boolean seated = reply.hasDone() && !gap.isClosed() && !state.isRestored();
          lacking |= !seated;
          (seated ? then : done).run();
        });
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
            done -> successor().ifPresentOrElse(policy -> handOver(policy, done), done));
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

  private void handOver(RecordsPolicy policy, Runnable done) {
    UserId keeper = policy.keeper().orElseThrow();
    directory.lookUp(
        Set.of(keeper),
        task.after(
            found -> {
              List<Certificate> devices = found.orElse(List.of());
              if (devices.isEmpty() || policies.awaitNextKeeper(state)) {
                lacking = true;
                giveWay.run();
                done.run();
              } else {
                ifSeated(
                    keeper,
                    () -> Countdown.forEach(devices, this::give, () -> onHandedOver(policy, done)),
                    done);
              }
            }));
  }

  private void onHandedOver(RecordsPolicy policy, Runnable done) {
    if (!lacking) {
      state.store().putNote(HANDED_OVER + state.id(), policy.id().bytes());
    }
    done.run();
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
