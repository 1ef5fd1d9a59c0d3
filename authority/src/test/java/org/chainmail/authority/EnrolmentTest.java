package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Enrolment;
import org.chainmail.wire.directory.JudgedOrders;
import org.chainmail.wire.identity.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnrolmentTest {
  private static final UserId ALICE = new UserId("alice");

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
  void aLinksCodeIsAsGoodAsTheInvitationAndNoBetter() throws Exception {
    Invitation invitation = hospital.invite("alice");
    Invitation cancelled = hospital.invite("bob");
    hospital.authority.cancelInvitations(cancelled.user());
    hospital.restart();
    Keys keys = Keys.fresh();

    Certificate device = redeem(invitation.code(), keys);

    assertThat(device.claims().displayName()).isEqualTo("Dr alice");
    assertThat(redeem(invitation.code(), keys)).isEqualTo(device);
    assertThatThrownBy(() -> redeem(invitation.code(), Keys.fresh()))
        .hasMessageContaining("has been used");
    assertThatThrownBy(() -> hospital.redeem(invitation, Keys.fresh()))
        .hasMessageContaining("has been used");
    assertThatThrownBy(() -> redeem(cancelled.code(), Keys.fresh()))
        .hasMessageContaining("cancelled");
    assertThatThrownBy(() -> redeem("A".repeat(43), Keys.fresh()))
        .hasMessageContaining("not one of this hospital's");
    Invitation late = hospital.invite("cy");
    hospital.clockAhead = Duration.ofDays(2);
    assertThatThrownBy(() -> redeem(late.code(), Keys.fresh())).hasMessageContaining("expired");
  }

  private Certificate redeem(String code, Keys keys) throws IOException {
    return hospital
        .authority
        .certifier()
        .redeem(new Enrolling(keys.signing(), keys.encryption(), "").redeem(code).getRedeem());
  }

  @Test
  void theInvitationsTextAloneEnrolsADevice() throws Exception {
    String wrappedByMail = hospital.invite("alice").toText().replaceAll("(.{70})", "$1\r\n");
    Enrolment enrolment = hospital.redeem(Invitation.parse(wrappedByMail), Keys.fresh());
    assertThat(enrolment.certificate().claims().displayName()).isEqualTo("Dr alice");
    assertThat(enrolment.anchor()).isEqualTo(hospital.authority.anchor());
    assertThat(enrolment.relays()).containsExactly(Hospital.RELAY);
    assertThat(enrolment.witnesses()).containsExactly(Hospital.WITNESS);
    assertThat(hospital.operator().certificates(ALICE)).containsExactly(enrolment.certificate());
  }

  @Test
  void anInvitationWorksOnceEvenAcrossARestartButItsOwnDeviceMayRetry() throws Exception {
    Invitation invitation = hospital.invite("alice");
    Keys keys = Keys.fresh();
    Certificate first = hospital.redeem(invitation, keys).certificate();
    hospital.restart();
    assertThat(hospital.redeem(invitation, keys).certificate()).isEqualTo(first);
    assertRefused(invitation, "has been used");
    assertThat(hospital.operator().certificates(ALICE)).containsExactly(first);
  }

  @Test
  void ofManyDevicesRacingForOneInvitationOneWins() throws Exception {
    Invitation invitation = hospital.invite("alice");
    Callable<Enrolment> attempt = () -> hospital.redeem(invitation, Keys.fresh());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      assertThat(threads.invokeAll(Collections.nCopies(8, attempt)))
          .filteredOn(outcome -> outcome.state() == Future.State.SUCCESS)
          .hasSize(1);
    }
    assertThat(hospital.operator().certificates(ALICE)).hasSize(1);
  }

  @Test
  void anInvitationExpires() throws Exception {
    Invitation invitation = hospital.invite("alice");
    hospital.clockAhead = Duration.ofHours(25);
    assertRefused(invitation, "expired");
  }

  @Test
  void anInvitationCannotBeRewrittenForAnotherUser() throws Exception {
    Invitation real = hospital.invite("alice");
    Invitation.Terms terms = real.terms();
    Invitation.Terms forged =
        new Invitation.Terms(
            terms.anchor(),
            terms.authority(),
            new UserId("chief"),
            terms.displayName(),
            terms.expiry(),
            terms.directoryOffset(),
            terms.serial());
    assertRefused(new Invitation(forged, real.secret()), "did not issue");
  }

  @Test
  void aLeaverLosesDevicesAndInvitationsAndIsInvitedBackOnlyOnPurpose() throws Exception {
    List<Certificate> devices = List.of(hospital.enrol("alice"), hospital.enrol("alice"));
    Invitation unused = hospital.invite("alice");
    assertThat(hospital.operator().revokeLeaver(ALICE)).isEqualTo(devices);
    hospital.restart();
    assertRefused(unused, "cancelled");
    assertThatThrownBy(() -> hospital.invite("alice")).hasMessageContaining("--returning");
    Order.Builder order = Order.newBuilder().setUser("alice").setInvitationMs(60_000);
    JudgedOrders returning = hospital.operator().draft(List.of(order.setReturning(true).build()));
    returning.apply();
    Invitation again = Invitation.parse(returning.rulings().getFirst().getInvitation());
    Certificate back = hospital.redeem(again, Keys.fresh()).certificate();
    Certificate second = hospital.enrol("alice");
    assertThat(hospital.operator().certificates(ALICE)).containsExactly(back, second);
  }

  @Test
  void aRevokedDeviceCannotComeBackThroughItsOldInvitation() throws Exception {
    Invitation invitation = hospital.invite("alice");
    Keys keys = Keys.fresh();
    hospital.operator().revoke(ALICE, hospital.redeem(invitation, keys).certificate().id());
    assertThatThrownBy(() -> hospital.redeem(invitation, keys)).hasMessageContaining("is revoked");
  }

  @Test
  void unsoundKeysAreRefusedWithoutUsingUpTheInvitation() throws Exception {
    Invitation invitation = hospital.invite("alice");
    Keys good = Keys.fresh();
    for (Keys bad :
        List.of(
            new Keys(new byte[32], good.encryption()), new Keys(good.signing(), new byte[32]))) {
      assertThatThrownBy(() -> hospital.redeem(invitation, bad))
          .hasMessageContaining("not a sound public key");
    }
    assertThat(hospital.redeem(invitation, good).certificate().subject()).isEqualTo(ALICE);
  }

  @Test
  void aDisplayNameMayNotHoldControlCharacters() {
    for (String name : List.of("Al\u001b[2Jice", "Alice\u202e")) {
      assertThatThrownBy(() -> hospital.operator().inviteOwner(ALICE, name, Duration.ofDays(1)))
          .hasMessageContaining("control character");
    }
  }

  @Test
  void onlyAnUnrevokedOperatorMayAdminister() throws Exception {
    SigningKey key = SigningKey.generate(Ed25519.fastest());
    Certificate.Claims claims =
        new Keys(key.publicKey(), Keys.fresh().encryption()).claims("a", "");
    Signer device = new Signer(hospital.operator().certify(List.of(claims)).getFirst(), key);
    Certificate colleagues = hospital.enrol("alice");
    Identity node = hospital.operator().newIdentity(Role.RELAY, "a");
    hospital.mirror(node, _ -> {});
    Certificate namesake = node.certificate();
    try (AuthorityClient own = connect(new Identity(device, hospital.authority.anchor(), null))) {
      List<ThrowingCallable> forbidden =
          List.of(
              () -> own.invite(new UserId("a"), "", Duration.ofDays(1)),
              () -> own.revoke(ALICE, colleagues.id()),
              () -> own.revoke(namesake.subject(), namesake.id()),
              () -> own.revokeLeaver(new UserId("a")),
              () -> own.person(ALICE),
              own::people);
      forbidden.forEach(call -> assertThatThrownBy(call).isInstanceOf(AuthorityRefusal.class));
    }

    try (AuthorityClient relay = connect(hospital.operator().newIdentity(Role.RELAY, "n1"))) {
      assertThatThrownBy(() -> relay.revokeLeaver(ALICE)).hasMessageContaining("only an operator");
    }

    Identity leaver = hospital.operator().newIdentity(Role.OPERATOR, "oscar");
    try (AuthorityClient alreadyConnected = connect(leaver)) {
      hospital.operator().revokeLeaver(new UserId("oscar"));
      assertThatThrownBy(() -> alreadyConnected.revokeLeaver(ALICE))
          .hasMessageContaining("is revoked");
    }
    assertThatThrownBy(() -> connect(leaver)).hasMessageContaining("is revoked");
  }

  private AuthorityClient connect(Identity identity) throws IOException {
    return AuthorityClient.connect(identity, List.of(hospital.address));
  }

  private void assertRefused(Invitation invitation, String why) {
    assertThatThrownBy(() -> hospital.redeem(invitation, Keys.fresh()))
        .isInstanceOf(AuthorityRefusal.class)
        .hasMessageContaining(why);
  }
}
