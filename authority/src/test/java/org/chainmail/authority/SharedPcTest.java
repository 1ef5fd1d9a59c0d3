package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.crypto.Primitives;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.authority.SharedPcSignIn;
import org.chainmail.wire.directory.DirectoryState;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may add a spare key, and who may sign in under one. */
class SharedPcTest {
  private final byte[] secret = Keys.fresh().encryption();
  private SigningKey key = SigningKey.generate(Ed25519.fastest());
  @TempDir Path root;
  private Hospital hospital;
  private Signer phone;
  private Certificate spare;

  @BeforeEach
  void aliceHasAPhoneAndASpareKey() throws Exception {
    hospital = new Hospital(root);
    phone = hospital.device("alice");
    spare = addSpareKey(phone, secret, "");
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
  }

  @Test
  void signInsHaveRisingNumbersAndLeaveNothingInTheDirectory() throws Exception {
    String vouched = providersWord();
    long directoryBytes = hospital.authority.ledger().bytes();

    Certificate first = signIn(null, vouched);
    Certificate second = signIn(null, providersWord());

    assertThat(first.id()).isEqualTo(spare.id());
    assertThat(hospital.operatorIdentity.trust().certifies(first, Role.DEVICE)).isTrue();
    assertThat(second.signIn().orElseThrow().firstSeq())
        .isGreaterThan(first.signIn().orElseThrow().lastSeq());
    assertThat(hospital.authority.ledger().bytes()).isEqualTo(directoryBytes);
  }

  @Test
  void anInvitationOrTheProvidersWordLetsInOneSignIn() throws Exception {
    for (String vouched : List.of(providersWord(), hospital.invite("alice").toText())) {
      signIn(null, vouched);
      assertThat(signIn(null, vouched).id()).as("a repeat of the request").isEqualTo(spare.id());

      key = SigningKey.generate(Ed25519.fastest());
      assertThatThrownBy(() -> signIn(null, vouched)).hasMessageContaining("has been used");
      assertThatThrownBy(() -> addSpareKey(phone, Keys.fresh().encryption(), vouched))
          .hasMessageContaining("has been used");
    }
    assertThat(hospital.authority.ledger().invitations.expiries(spare.subject(), 0)).isEmpty();
  }

  @Test
  void aSpareKeyThatAnEarlierReleaseOnlyMarkedIsRetiredAtTheNextStart() throws Exception {
    Revocation alone =
        Revocation.issue(
            phone.certificate().id(), spare.subject(), hospital.authority.issuer().signingKey());
    hospital
        .authority
        .ledger()
        .commit(List.of(DirectoryChange.newBuilder().addRevocations(Protos.bytes(alone.encode()))));

    hospital.restart();

    assertThat(hospital.authority.directory().isRevoked(spare.id())).isTrue();
    assertThat(hospital.authority.directory().spareKeys(spare.subject())).containsExactly(spare);
  }

  @Test
  void neitherTheKeyAloneNorAColleaguesSignInWillDo() throws Exception {
    assertThatThrownBy(() -> signIn(null, "")).hasMessageContaining("sign-in service first");
    String bobs = hospital.invite("bob").toText();
    assertThatThrownBy(() -> signIn(null, bobs)).hasMessageContaining("is not bob's");
    assertThatThrownBy(() -> signIn(phone, "")).isInstanceOf(AuthorityRefusal.class);
    Signer bob = hospital.device("bob");
    assertThatThrownBy(() -> addSpareKey(bob, secret, "")).hasMessageContaining("used before");
  }

  @Test
  void unlockingGainsNoTimeAndRevokingTheSpareKeyEndsEverySignIn() throws Exception {
    String vouched = hospital.invite("alice").toText();
    Signer signedIn = new Signer(signIn(null, vouched), key);
    hospital.clockAhead = Duration.ofHours(1);

    assertThat(signIn(signedIn, "").signIn().orElseThrow().expiresAtMillis())
        .isEqualTo(signedIn.certificate().signIn().orElseThrow().expiresAtMillis());
    assertThatThrownBy(() -> addSpareKey(signedIn, Keys.fresh().encryption(), ""))
        .isInstanceOf(AuthorityRefusal.class);

    hospital.operator().revoke(spare.subject(), spare.id());
    assertThatThrownBy(() -> signIn(signedIn, "")).hasMessageContaining("revoked");
    assertThatThrownBy(() -> signIn(null, vouched)).hasMessageContaining("revoked");
  }

  @Test
  void aSignInThatHasRunOutIsTurnedAway() throws Exception {
    hospital.clockAhead = Duration.ofHours(-15);
    Signer yesterdays = new Signer(signIn(null, hospital.invite("alice").toText()), key);

    assertThatThrownBy(() -> signIn(yesterdays, "")).hasMessageContaining("has run out");
  }

  @Test
  void aThiefWithAnOldPhoneCannotAddAKeyThatWouldOutliveIt() throws Exception {
    hospital.clockAhead = Duration.ofHours(2);
    byte[] other = Keys.fresh().encryption();
    String bobs = hospital.invite("bob").toText();

    assertThatThrownBy(() -> addSpareKey(phone, other, "")).hasMessageContaining("needs a sign-in");
    assertThatThrownBy(() -> addSpareKey(phone, other, bobs))
        .hasMessageContaining("someone else's");
    assertThat(addSpareKey(phone, other, hospital.invite("alice").code()).isSpareKey()).isTrue();
  }

  @Test
  void aThiefWithAnOldPhoneCanNeitherRetireASpareKeyNorDeleteWhatARetiredOneOpens()
      throws Exception {
    hospital.clockAhead = Duration.ofHours(2);
    DirectoryState directory = hospital.authority.directory();

    assertThatThrownBy(() -> revokeFromPhone(spare)).hasMessageContaining("needs a sign-in");
    assertThat(directory.isRevoked(spare.id())).isFalse();

    hospital.operator().revoke(spare.subject(), hospital.enrol("alice").id());
    assertThatThrownBy(() -> revokeFromPhone(spare)).hasMessageContaining("needs a sign-in");
    assertThat(directory.spareKeys(spare.subject())).containsExactly(spare);

    Certificate next = addSpareKey(phone, Keys.fresh().encryption(), providersWord());
    revokeFromPhone(spare);
    assertThat(directory.spareKeys(spare.subject())).containsExactly(next);
  }

  private void revokeFromPhone(Certificate target) throws IOException {
    Revoke.Builder revoke =
        Revoke.newBuilder().setSubject("alice").setCertificate(Protos.bytes(target.id()));
    hospital.ask(phone, AuthorityRequest.newBuilder().setRevoke(revoke));
  }

  private String providersWord() throws IOException {
    return hospital
        .authority
        .certifier()
        .inviteSignedIn(
            "alice", Hospital.account(Hash.ZERO), List.of(HostAndPort.fromParts("localhost", 1)))
        .toText();
  }

  private Certificate addSpareKey(Signer device, byte[] secret, String invitation)
      throws IOException {
    Enrolling enrolling =
        new Enrolling(Certificate.noSigningKey(), Primitives.x25519PublicKey(secret), "");
    return enrolling.accept(
        hospital.ask(device, enrolling.redeem(invitation)).getEnrolled(),
        hospital.operatorIdentity.trust());
  }

  private Certificate signIn(@Nullable Signer peer, String invitation) throws IOException {
    SharedPcSignIn.Builder asked =
        SharedPcSignIn.newBuilder()
            .setInvitation(invitation)
            .setSpareKey(Protos.bytes(Primitives.x25519PublicKey(secret)))
            .setSigningKey(Protos.bytes(key.publicKey()));
    byte[] sealed =
        hospital
            .ask(peer, AuthorityRequest.newBuilder().setSharedPc(asked))
            .getSignedIn()
            .getSealed()
            .toByteArray();
    return Certificate.decode(
        Primitives.hpkeOpen(secret, Purpose.SIGN_IN.message(Hash.ZERO), sealed).orElseThrow());
  }
}
