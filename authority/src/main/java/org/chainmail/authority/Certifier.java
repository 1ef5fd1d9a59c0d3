package org.chainmail.authority;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.authority.provider.ProviderAccount;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Redeem;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Staff;
import org.chainmail.wire.identity.Issuer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Certifies keys: for an operator, an invitation, or a device that adds a spare key. Thread-safe.
 */
final class Certifier {
  static final int CERTIFICATES_PER_NAME = 100;

  /** Each costs a wrap in every epoch of every conversation of its user. */
  static final int SPARE_KEYS_PER_USER = 4;

  private static final Duration NEW_DEVICE = Duration.ofHours(1);
  private static final Duration SIGNED_IN = Duration.ofMinutes(10);
  private static final Logger LOG = LoggerFactory.getLogger(Certifier.class);

  private final Ledger ledger;
  private final DirectoryState directory;
  private final Invitations invitations;
  private final DeviceRecords devices;
  private final Registrar registrar;
  private final Issuer issuer;
  private final InstantSource clock;

  /** The signing key that each invitation has lately let in at a shared PC. */
  private final PassingNotes signIns;

  /** The invitations that were made on the provider's word. */
  private final PassingNotes vouched;

  /** The spare key that each invitation has lately enrolled, which may then sign in with it. */
  private final PassingNotes justEnrolled;

  Certifier(Ledger ledger, Registrar registrar, Issuer issuer, InstantSource clock) {
    this.ledger = ledger;
    this.registrar = registrar;
    this.issuer = issuer;
    this.clock = clock;
    directory = ledger.directory;
    invitations = ledger.invitations;
    devices = ledger.devices;
    signIns = new PassingNotes(ledger, "sign-ins", clock);
    vouched = new PassingNotes(ledger, "vouched", clock);
    justEnrolled = new PassingNotes(ledger, "enrolled", clock);
  }

  void forgetOldSignIns() throws IOException {
    for (PassingNotes notes : List.of(vouched, justEnrolled, signIns)) {
      notes.forgetOlderThan(SIGNED_IN.multipliedBy(2));
    }
  }

  List<Certificate> certify(List<Certificate.Claims> claims) throws IOException {
    List<Certificate> issued = new ArrayList<>(claims.size());
    for (List<Certificate.Claims> batch :
        Lists.partition(claims, AuthorityClient.APPLICANTS_PER_REQUEST)) {
      List<Certificate> certificates = issue(batch);
      list(certificates);
      issued.addAll(certificates);
    }
    return issued;
  }

  /**
   * Uses up an invitation's text or code. With the same keys again, it gives the same certificate.
   */
  Certificate redeem(Redeem asked) throws IOException {
    return redeem(asked, true);
  }

  private Certificate redeem(Redeem asked, boolean isGuest) throws IOException {
    synchronized (ledger) {
      Invitation invitation = genuine(asked.getInvitation());
      Vetting.checkDisplayName(invitation.user(), asked.getLabel());
      Certificate certificate =
          asked.getCertificate().isEmpty() ? issueFor(invitation, asked) : lost(invitation, asked);
      if (isGuest && certificate.isSpareKey() && vouched.of(invitation.id()).isPresent()) {
        requireOnlySpareKey(certificate);
      }
      return useUp(invitation, certificate, asked.getLabel());
    }
  }

  /** Otherwise a password alone would sign in at a shared PC, by making a passkey there. */
  private void requireOnlySpareKey(Certificate spare) throws AuthorityRefusal {
    if (directory.devices(spare.subject()).stream()
        .anyMatch(held -> held.isSpareKey() && !held.equals(spare))) {
      throw new AuthorityRefusal(
          "you already have a passkey or a phrase, so use that. Another can be made on your own device, or with an invitation from IT");
    }
  }

  private Certificate issueFor(Invitation invitation, Redeem asked) throws AuthorityRefusal {
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE,
            invitation.user(),
            invitation.terms().displayName(),
            asked.getSigningKey().toByteArray(),
            asked.getEncryptionKey().toByteArray());
    return issue(List.of(claims)).getFirst();
  }

  /** Its signature alone would let in a lost phone, which nobody can find in a list to revoke. */
  private Certificate lost(Invitation invitation, Redeem asked) throws AuthorityRefusal {
    Certificate held = Certificate.decode(asked.getCertificate().toByteArray());
    if (held.signIn().isPresent()
        || !held.subject().equals(invitation.user())
        || !issuer.anchor().newTrust(Ed25519.fastest()).certifies(held, Role.DEVICE)) {
      throw new AuthorityRefusal("that sign-in or invitation is not for this device's user");
    }
    if (directory.lists(held) && !invitations.wasUsedFor(invitation, held)) {
      throw new AuthorityRefusal("this device is still enrolled, so the invitation was not used");
    }
    return held;
  }

  /**
   * A spare key outlives the device that made it, so a thief with a phone must not be able to add
   * one. Only a device that has just been enrolled needs no invitation.
   */
  Certificate addSpareKey(Redeem asked, Certificate device) throws IOException {
    synchronized (ledger) {
      if (!Arrays.equals(asked.getSigningKey().toByteArray(), Certificate.noSigningKey())
          || !asked.getCertificate().isEmpty()
          || device.signIn().isPresent()) {
        throw new AuthorityRefusal("a user's own device may add a spare key, and nothing else");
      }
      if (!asked.getInvitation().isEmpty()) {
        var _ = ownInvitation(asked.getInvitation(), device);
        return redeem(asked, false);
      }
      if (!isNew(device)) {
        throw new AuthorityRefusal(
            "this device was enrolled over an hour ago, so a spare key needs a sign-in or an invitation");
      }
      Vetting.checkDisplayName(device.subject(), asked.getLabel());
      Certificate.Claims claims =
          new Certificate.Claims(
              Role.DEVICE,
              device.subject(),
              device.claims().displayName(),
              Certificate.noSigningKey(),
              asked.getEncryptionKey().toByteArray());
      Certificate spare = issue(List.of(claims)).getFirst();
      list(List.of(spare), DirectoryChange.newBuilder().setLabel(asked.getLabel()));
      LOG.info("{} added the spare key {}", device, spare);
      return spare;
    }
  }

  /**
   * For a revocation. The invitation stays usable. A sign-in at a shared PC began with the user's
   * own spare key.
   */
  void requireUserPresent(Certificate device, String invitation) throws IOException {
    if (!invitation.isEmpty()) {
      checkUsable(ownInvitation(invitation, device));
    } else if (device.signIn().isEmpty()) {
      throw new AuthorityRefusal(
          "revoking that needs a sign-in or an invitation, to show that this device is in its user's hands. An operator can also revoke it");
    }
  }

  private Invitation ownInvitation(String textOrCode, Certificate device) throws AuthorityRefusal {
    Invitation invitation = genuine(textOrCode);
    if (!invitation.user().equals(device.subject())) {
      throw new AuthorityRefusal("that sign-in or invitation is someone else's");
    }
    return invitation;
  }

  /** Whether its user has only just shown who they are. */
  private boolean isNew(Certificate device) {
    return clock.millis() - devices.of(device).getEnrolledMs() <= NEW_DEVICE.toMillis();
  }

  /**
   * An invitation lets in one sign-in, if it could enrol a device for that user or has just
   * enrolled that spare key. The same signing key may ask again, in case the answer was lost.
   */
  void useUpForSignIn(String text, Certificate spare, ByteString signingKey) throws IOException {
    synchronized (ledger) {
      Invitation invitation = genuine(text);
      if (!invitation.user().equals(spare.subject())) {
        throw new AuthorityRefusal("that passkey or phrase is not " + invitation.user() + "'s");
      }
      Optional<ByteString> earlier = signIns.of(invitation.id());
      if (earlier.equals(Optional.of(signingKey))) {
        return;
      }
      boolean enrolledIt =
          justEnrolled.of(invitation.id()).equals(Optional.of(Protos.bytes(spare.id())))
              && clock.millis() - devices.of(spare).getEnrolledMs() <= SIGNED_IN.toMillis();
      if (!enrolledIt || earlier.isPresent()) {
        checkUsable(invitation);
      }
      if (!enrolledIt && vouched.of(invitation.id()).isEmpty()) {
        ledger.commit(
            List.of(DirectoryChange.newBuilder().setRedeemed(Protos.bytes(invitation.id()))));
      }
      signIns.put(invitation.id(), signingKey);
    }
  }

  void refuseIfSuspended(UserId user) throws AuthorityRefusal {
    if (directory.isSuspended(user)) {
      throw new AuthorityRefusal("the account " + user + " is suspended. Ask IT");
    }
  }

  private void checkUsable(Invitation invitation) throws IOException {
    refuseIfSuspended(invitation.user());
    if (signIns.of(invitation.id()).isPresent()) {
      throw new AuthorityRefusal("that sign-in or invitation has been used: sign in again");
    }
    invitations.checkUsable(invitation, clock.instant());
    if (!invitations.isKnown(invitation) && vouched.of(invitation.id()).isEmpty()) {
      throw new AuthorityRefusal(
          "the authority has no record of that sign-in or invitation: sign in again, or ask for another");
    }
  }

  /** For someone whom the provider has vouched for. Only their first sign-in is recorded. */
  Invitation inviteSignedIn(String login, ProviderAccount account, List<HostAndPort> addresses)
      throws IOException {
    synchronized (ledger) {
      Staff.Member member =
          ledger
              .logins
              .userStillCalled(login)
              .flatMap(directory.staff()::find)
              .filter(it -> !it.left())
              .orElseThrow(
                  () ->
                      new AuthorityRefusal(
                          "you signed in as '"
                              + login
                              + "', who is not on Chainmail's staff list"));
      if (member.isService()) {
        throw new AuthorityRefusal("'" + login + "' is a service, and nobody signs in as one");
      }
      refuseIfSuspended(member.user());
      new AccountTies(ledger).require(member.user().name(), account);
      Invitation invitation =
          invitations.issue(
              member.user(), member.name(), addresses, clock.instant(), SIGNED_IN, ledger.bytes());
      vouched.put(invitation.id(), ByteString.EMPTY);
      return invitation;
    }
  }

  private Invitation genuine(String textOrCode) throws AuthorityRefusal {
    Optional<Hash> secret = Invitation.secretOf(textOrCode);
    if (secret.isPresent()) {
      return invitations.withSecret(
          secret.get(), user -> registrar.nameAfter(Order.newBuilder().setUser(user).build()));
    }
    Invitation invitation = Invitation.parse(textOrCode);
    invitations.checkGenuine(invitation);
    return invitation;
  }

  private Certificate useUp(Invitation invitation, Certificate certificate, String label)
      throws IOException {
    if (invitations.wasUsedFor(invitation, certificate)) {
      refuseIfRevoked(certificate);
      return certificate;
    }
    checkUsable(invitation);
    registrar.checkStillMeant(invitation);
    DirectoryChange.Builder used =
        DirectoryChange.newBuilder().setRedeemed(Protos.bytes(invitation.id()));
    if (directory.devices(invitation.user()).contains(certificate)) {
      ledger.commit(List.of(used.setRedeemedBy(Protos.bytes(certificate.id()))));
    } else {
      list(List.of(certificate), used.setLabel(label));
    }
    if (certificate.isSpareKey()) {
      justEnrolled.put(invitation.id(), Protos.bytes(certificate.id()));
    }
    LOG.info("Enrolled {}", certificate);
    return certificate;
  }

  /** Lists nothing, and needs no lock. */
  List<Certificate> issue(List<Certificate.Claims> claims) throws AuthorityRefusal {
    Vetting.check(claims);
    for (Certificate.Claims each : claims) {
      registrar.checkSubject(each.subject());
    }
    return claims.parallelStream().map(issuer::certify).toList();
  }

  void list(List<Certificate> certificates) throws IOException {
    list(certificates, DirectoryChange.newBuilder());
  }

  private void list(List<Certificate> certificates, DirectoryChange.Builder change)
      throws IOException {
    synchronized (ledger) {
      Map<UserId, Set<Certificate>> held = new HashMap<>();
      for (Certificate certificate : certificates) {
        refuseIfRevoked(certificate);
        if (certificate.role() == Role.DEVICE && directory.hasLeft(certificate.subject())) {
          throw new AuthorityRefusal(certificate.subject() + " was revoked as a leaver");
        }
        Set<Certificate> ofSubject =
            held.computeIfAbsent(
                certificate.subject(), s -> new HashSet<>(directory.certificates(s)));
        if (ofSubject.add(certificate)) {
          change.addCertificates(Protos.bytes(certificate.encode()));
        }
        if (certificate.isSpareKey()) {
          checkSpareKey(certificate, ofSubject);
        }
        if (ofSubject.stream().filter(it -> it.role() == certificate.role()).count()
            > CERTIFICATES_PER_NAME) {
          throw new AuthorityRefusal(
              "%s would have over %d certificates: revoke some first"
                  .formatted(certificate.subject(), CERTIFICATES_PER_NAME));
        }
      }
      if (change.getCertificatesCount() > 0) {
        ledger.commit(List.of(change.setAtMs(clock.millis())));
      }
    }
  }

  /** A sign-in finds its user by the key, so nobody may claim one that has been seen. */
  private void checkSpareKey(Certificate spare, Set<Certificate> ofSubject)
      throws AuthorityRefusal {
    if (devices
        .spareKey(Protos.bytes(spare.claims().encryptionKey()))
        .filter(it -> !it.equals(spare))
        .isPresent()) {
      throw new AuthorityRefusal("that passkey or phrase has been used before: make a new one");
    }
    if (ofSubject.stream().filter(Certificate::isSpareKey).count() > SPARE_KEYS_PER_USER) {
      throw new AuthorityRefusal(
          "one person may have " + SPARE_KEYS_PER_USER + " spare keys: revoke one first");
    }
  }

  private void refuseIfRevoked(Certificate certificate) throws AuthorityRefusal {
    if (directory.isRevoked(certificate.id())) {
      throw new AuthorityRefusal(certificate + " is revoked: enrol it again with new keys");
    }
  }
}
