package org.chainmail.device.spare;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.FirstFetch;
import org.chainmail.device.conversation.Readiness;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.directory.NewDevices;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.jspecify.annotations.Nullable;

/** A user's spare keys, from one of their devices: adding one, and reading history through one. */
public final class SpareKeys {
  /**
   * A spare key that is now in the directory.
   *
   * @param waiting how many conversations this device could not give it whole yet. It keeps trying.
   * @param replaced how many {@linkplain OwnDevice#exposed exposed} spare keys have been revoked.
   * @param kept how many of them stay, since they may open more than the new one. They are revoked
   *     once this device has {@linkplain #recover taken their keys} and no conversation waits.
   */
  public record Added(Hash id, int waiting, int replaced, int kept) {}

  private static final String NOTE = "spare-keys";
  private static final int SWEPT_AT_ONCE = 64;

  private final Signer signer;
  private final Trust trust;
  private final DeviceStore store;
  private final Steps steps;
  private final ActiveConversations conversations;
  private final FirstFetch firstFetch;
  private final Readiness readiness;
  private final DirectoryLookups directory;
  private final NewDevices newDevices;
  private final Revocations revocations;
  private final AuthorityAsker authority;
  private final Replacement replacement;
  private final RetiredKeyNotice retired;
  private final Sweep sweep;
  private List<Certificate> listed = List.of();
  private @Nullable HeadKeeper headKeeper;

  public SpareKeys(
      Signer signer,
      Trust trust,
      DeviceStore store,
      Steps steps,
      ActiveConversations conversations,
      FirstFetch firstFetch,
      Readiness readiness,
      DirectoryLookups directory,
      NewDevices newDevices,
      Revocations revocations,
      KnownDecrees decrees,
      AuthorityAsker authority,
      RetiredKeyNotice retired) {
    this.retired = retired;
    this.signer = signer;
    this.trust = trust;
    this.store = store;
    this.steps = steps;
    this.conversations = conversations;
    this.firstFetch = firstFetch;
    this.readiness = readiness;
    this.directory = directory;
    this.newDevices = newDevices;
    this.revocations = revocations;
    this.authority = authority;
    replacement =
        new Replacement(
            signer.certificate().subject(), steps, store, conversations, readiness, authority);
    sweep =
        new Sweep(
            "swept/keys",
            steps,
            store,
            SWEPT_AT_ONCE,
            new SafekeepingSweep(conversations, () -> listed, decrees));
  }

  public RecoveryPhrase newPhrase() {
    return RecoveryPhrase.generate(steps.secrets());
  }

  /**
   * {@link #certify} and {@link #adopt}, for a key that its user holds already.
   *
   * @param invitation from a sign-in or an operator. Empty will do in the device's first hour.
   */
  public void add(SpareKey key, String label, String invitation, Callback<Added> result) {
    certify(key, label, invitation, result.after(spare -> adopt(spare, result)));
  }

  /** Puts a key in the directory. The secret is not kept. */
  public void certify(SpareKey key, String label, String invitation, Callback<Certificate> result) {
    Enrolling enrolling = new Enrolling(Certificate.noSigningKey(), key.publicKey(), label);
    newDevices.expect(key.publicKey());
    readiness.whenCaughtUp(
        () ->
            authority.ask(
                enrolling.redeem(invitation),
                result.after(
                    reply -> {
                      refresh();
                      result.accept(enrolling.accept(reply.getEnrolled(), trust));
                    })));
  }

  /** Gives it this device's conversations, and says what {@link #adopt} would now replace. */
  public void stock(Certificate spare, Callback<Added> result) {
    replacement.stock(
        spare, stock -> result.accept(stock.asAdded(spare.id(), stock.covered().size())));
  }

  /**
   * Gives it this device's conversations, and has it replace the exposed keys. Its user must hold
   * it.
   */
  public void adopt(Certificate spare, Callback<Added> result) {
    replacement.begin(spare, result::accept);
  }

  /** Takes from a spare key's wraps all that this device lacks, and then forgets the secret. */
  public void recover(SpareKey key, Callback<Done> result) {
    directory.lookUpSpareKeys(
        signer.certificate().subject(),
        found -> {
          Optional<Certificate> spare = found.stream().filter(key::isKeyOf).findFirst();
          if (spare.isEmpty()) {
            result.fail("that is not one of your spare keys, or it has been revoked");
            return;
          }
          Recovery recovery =
              new Recovery(steps, store, conversations, spare.get().id(), key.wrappingKey());
          Runnable done = () -> replacement.resume(() -> result.accept(Done.DONE));
          readiness.whenCaughtUp(() -> recovery.run(() -> readiness.whenCaughtUp(done)));
        });
  }

  /** As last listed. A sign-in at a shared PC leaves them to the user's own devices. */
  public List<Certificate> unrevoked() {
    return listed.isEmpty()
        ? listed
        : listed.stream().filter(spare -> !revocations.isRevoked(spare.id())).toList();
  }

  public boolean hasListedAny() {
    return !listed.isEmpty();
  }

  public void start() {
    listed = store.note(NOTE, in -> in.list(Certificate::read)).orElse(List.of());
    replacement.resume(() -> {});
    directory.onRevoked(
        user -> {
          if (user.equals(signer.certificate().subject()) && !listed.isEmpty()) {
            refresh();
          }
        });
  }

  /** Once the device has caught up, and whenever there is news from the authority. */
  public void sweep() {
    if (signer.certificate().signIn().isEmpty()) {
      sweep.review();
    }
  }

  /** With all of the user's devices. Most users have no spare key, and then nothing is made. */
  public void onListed(List<Certificate> devices) {
    List<Certificate> spareKeys = devices.stream().filter(Certificate::isSpareKey).toList();
    boolean isOwnDevice = signer.certificate().signIn().isEmpty();
    if (isOwnDevice && spareKeys.isEmpty()) {
      retired.onNoneListed();
    } else if (isOwnDevice && !listed.containsAll(spareKeys)) {
      retired.onNewKeyListed();
    }
    if (!spareKeys.equals(listed) && isOwnDevice) {
      listed = spareKeys;
      store.putNote(NOTE, new Encoder().list(listed, Certificate::write).toBytes());
      readiness.whenCaughtUp(this::sweep);
    }
    if (headKeeper == null && !spareKeys.isEmpty()) {
      headKeeper = new HeadKeeper(steps, store, signer, authority, firstFetch);
    }
    if (headKeeper != null) {
      headKeeper.onSpareKeys(spareKeys);
    }
  }

  public void refresh() {
    directory.lookUp(
        Set.of(signer.certificate().subject()), found -> found.ifPresent(this::onListed));
  }

  public void beforeClosing(Runnable then) {
    if (headKeeper == null) {
      then.run();
    } else {
      headKeeper.beforeClosing(then);
    }
  }
}
