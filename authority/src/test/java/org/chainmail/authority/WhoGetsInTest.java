package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Redeem;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.directory.JudgedOrders;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ways in that must stay shut. */
class WhoGetsInTest {
  private static final UserId ADA = new UserId("ada");
  private static final Hash OWN_ACCOUNT = new Hash(0, 0, 0, 1);
  private static final Hash STRANGERS_ACCOUNT = new Hash(0, 0, 0, 2);

  private Hospital hospital;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    hospital = new Hospital(root);
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
  }

  @Test
  void nobodySignsInAsAServiceEvenOneThatLeftAndReturned() throws Exception {
    order(ada().setService(true));
    assertThatThrownBy(() -> signIn(STRANGERS_ACCOUNT)).hasMessageContaining("service");

    hospital.operator().revokeLeaver(ADA);
    order(ada().setReturning(true));
    assertThatThrownBy(() -> signIn(STRANGERS_ACCOUNT)).hasMessageContaining("service");
  }

  @Test
  void onlyCancellingInvitationsUntiesALoginFromItsAccount() throws Exception {
    order(ada().setName("Ada Lee"));
    signIn(OWN_ACCOUNT);

    order(ada().setName("Ada Ray").setRenamed(true));
    assertThatThrownBy(() -> signIn(STRANGERS_ACCOUNT)).hasMessageContaining("another account");
    hospital.operator().revokeLeaver(ADA);
    hospital.operator().revokeLeaver(ADA);
    order(ada().setReturning(true));
    hospital.restart();
    assertThatThrownBy(() -> signIn(STRANGERS_ACCOUNT)).hasMessageContaining("another account");

    hospital.operator().cancelInvitations(ADA);
    assertThat(signIn(STRANGERS_ACCOUNT).user()).isEqualTo(ADA);
  }

  @Test
  void aSpareKeyThatWasAskedForBeforeItsUserLeftDoesNotBringThemBack() throws Exception {
    Certificate phone = hospital.enrol("ada");
    Redeem asked =
        new Enrolling(Certificate.noSigningKey(), Keys.fresh().encryption(), "")
            .redeem("")
            .getRedeem();

    hospital.operator().revokeLeaver(ADA);

    assertThatThrownBy(() -> hospital.authority.certifier().addSpareKey(asked, phone))
        .hasMessageContaining("leaver");
    assertThatThrownBy(() -> hospital.operator().certify(List.of(Keys.fresh().claims("ada", ""))))
        .hasMessageContaining("leaver");
    assertThat(hospital.operator().person(ADA).orElseThrow().getLeft()).isTrue();
  }

  @Test
  void anInvitationIsUsedUpByADeviceThatAnEarlierOneHadEnrolled() throws Exception {
    Keys keys = Keys.fresh();
    Certificate phone = hospital.redeem(hospital.invite("ada"), keys).certificate();
    Invitation second = hospital.invite("ada");
    hospital.redeem(second, keys);
    hospital.restart();

    assertThatThrownBy(() -> hospital.redeem(second, Keys.fresh()))
        .hasMessageContaining("has been used");
    assertThat(hospital.redeem(second, keys).certificate()).isEqualTo(phone);
    assertThat(hospital.operator().certificates(ADA)).containsExactly(phone);
  }

  @Test
  void anInvitationThatTheDirectoryNeverRecordedEnrolsNobody() throws Exception {
    hospital.invite("ben");
    hospital.invite("cy");
    JudgedOrders abandoned =
        hospital.operator().draft(List.of(ada().setInvitationMs(3_600_000).build()));
    Invitation written = Invitation.parse(abandoned.rulings().getFirst().getInvitation());

    assertThatThrownBy(() -> hospital.redeem(written, Keys.fresh()))
        .hasMessageContaining("no record");
  }

  @Test
  void aRestartDoesNotFreeASignInThatWasUsed() throws Exception {
    hospital.invite("ben");
    Certificate spare =
        hospital
            .redeem(
                hospital.invite("ada"),
                new Keys(Certificate.noSigningKey(), Keys.fresh().encryption()))
            .certificate();
    String vouched = signIn(OWN_ACCOUNT).toText();
    hospital.authority.certifier().useUpForSignIn(vouched, spare, freshKey());

    hospital.restart();

    assertThatThrownBy(
            () -> hospital.authority.certifier().useUpForSignIn(vouched, spare, freshKey()))
        .hasMessageContaining("sign in again");
  }

  @Test
  void namesWithOtherAccentsAreTwoPeopleButAccentsMayBeLeftOut() throws Exception {
    Duration day = Duration.ofDays(1);
    hospital.operator().inviteOwner(ADA, "Lê Hùng", day);

    assertThatThrownBy(() -> hospital.operator().inviteOwner(ADA, "Lê Hưng", day))
        .hasMessageContaining("--renamed");
    assertThat(hospital.operator().inviteOwner(ADA, "LE HUNG", day).user()).isEqualTo(ADA);
  }

  @Test
  void aThiefWithAnOldPhoneCannotCutOffItsOwnersOthers() throws Exception {
    Signer phone = hospital.device("ada");
    Certificate laptop = hospital.enrol("ada");
    hospital.clockAhead = Duration.ofHours(2);
    String bens = hospital.invite("ben").toText();

    assertThatThrownBy(() -> revoke(phone, laptop, "")).hasMessageContaining("needs a sign-in");
    assertThatThrownBy(() -> revoke(phone, laptop, bens)).hasMessageContaining("someone else's");
    assertThat(hospital.operator().certificates(ADA)).contains(laptop);

    revoke(phone, laptop, signIn(OWN_ACCOUNT).toText());
    revoke(phone, phone.certificate(), "");
    assertThat(hospital.operator().certificates(ADA)).isEmpty();
  }

  @Test
  void evenANewDeviceNeedsProof() throws Exception {
    Certificate lost = hospital.enrol("ada");
    Certificate laptop = hospital.enrol("ada");
    Signer phone = hospital.device("ada");
    Certificate later = hospital.enrol("ada");

    assertThatThrownBy(() -> revoke(phone, later, "")).hasMessageContaining("needs a sign-in");
    assertThatThrownBy(() -> revoke(phone, lost, "")).hasMessageContaining("needs a sign-in");
    revoke(phone, lost, signIn(OWN_ACCOUNT).toText());
    hospital.clockAhead = Duration.ofMinutes(11);
    assertThatThrownBy(() -> revoke(phone, laptop, "")).hasMessageContaining("needs a sign-in");

    assertThat(hospital.operator().certificates(ADA)).contains(laptop, later).doesNotContain(lost);
  }

  @Test
  void aPasswordAloneMakesASpareKeyOnlyForSomeoneWhoHasNone() throws Exception {
    hospital.invite("ada");
    Keys first = new Keys(Certificate.noSigningKey(), Keys.fresh().encryption());
    Keys second = new Keys(Certificate.noSigningKey(), Keys.fresh().encryption());
    hospital.redeem(signIn(OWN_ACCOUNT), first);

    assertThatThrownBy(() -> hospital.redeem(signIn(OWN_ACCOUNT), second))
        .hasMessageContaining("already have a passkey");
    assertThat(hospital.redeem(hospital.invite("ada"), second).certificate().isSpareKey()).isTrue();
  }

  private void revoke(Signer asker, Certificate target, String invitation) throws IOException {
    Revoke.Builder revoke =
        Revoke.newBuilder()
            .setSubject(ADA.name())
            .setCertificate(Protos.bytes(target.id()))
            .setInvitation(invitation);
    hospital.ask(asker, AuthorityRequest.newBuilder().setRevoke(revoke));
  }

  private static ByteString freshKey() {
    return Protos.bytes(Keys.fresh().signing());
  }

  private static Order.Builder ada() {
    return Order.newBuilder().setUser(ADA.name());
  }

  private void order(Order.Builder order) throws IOException {
    hospital.operator().draft(List.of(order.build())).apply();
  }

  private Invitation signIn(Hash account) throws IOException {
    return hospital
        .authority
        .certifier()
        .inviteSignedIn(ADA.name(), Hospital.account(account), List.of(hospital.address));
  }
}
