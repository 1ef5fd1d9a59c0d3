package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.authority.lists.SheetFormat;
import org.chainmail.authority.lists.StaffList;
import org.chainmail.authority.lists.StaffPlan;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decree;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.HandBack;
import org.chainmail.wire.authority.Handovers;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restored authority takes back from a device or a server. */
class SalvageTest {
  private static final UserId BEN = new UserId("ben");
  private static final UserId CY = new UserId("cy");

  private static final Hash OWN_ACCOUNT = Hash.digest(new byte[] {1});
  private static final Hash OTHER_ACCOUNT = Hash.digest(new byte[] {2});

  private Hospital hospital;
  private Signer ann;
  private Certificate bensPhone;
  private Certificate bensSpareKey;
  private UserId role;
  private byte[] backup;

  @BeforeEach
  void backUp(@TempDir Path root) throws Exception {
    hospital = new Hospital(root);
    hospital.patience = Duration.ZERO;
    ann = hospital.device("ann");
    bensPhone = hospital.enrol("ben");
    Keys spare = new Keys(Certificate.noSigningKey(), Keys.fresh().encryption());
    bensSpareKey = hospital.redeem(hospital.invite("ben"), spare).certificate();
    hospital.enrol("cy");
    role = order(ann.certificate().subject()).role();
    backup = Files.readAllBytes(file());
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
  }

  @Test
  void aRevokedPhoneRetiresItsSpareKeyAgainAndARepeatChangesNothing() throws IOException {
    hospital.operator().revoke(BEN, bensPhone.id());
    DirectoryChange.Builder held = restore();

    handBack(held);
    long bytes = Files.size(file());
    handBack(held);

    assertThat(directory().devices(BEN)).isEmpty();
    assertThat(directory().retiredSpareKeys(BEN)).containsExactly(bensSpareKey);
    assertThat(file()).hasSize(bytes);
  }

  @Test
  void nothingThatTheAuthorityDidNotSignIsTakenAndNoCertificateFromADevice() throws Exception {
    Certificate later = hospital.enrol("cy");
    restore();
    SigningKey forger = SigningKey.generate(Ed25519.fastest());

    handBack(
        DirectoryChange.newBuilder()
            .addRevocations(Protos.bytes(Revocation.departure(BEN, 1, forger).encode()))
            .addUninvited("ben")
            .addCertificates(Protos.bytes(later.encode())));

    assertThat(file()).hasBinaryContent(backup);
  }

  @Test
  void theLostPolicyAndRotaTakeThePlaceOfThoseThatTheyReplaced() throws IOException {
    order(BEN);

    handBack(restore());

    assertInForce(BEN);
  }

  @Test
  void anOrderSinceTheRestoreOutranksAllThatWereLost() throws IOException {
    order(BEN);
    Rota lost = order(ann.certificate().subject());
    DirectoryChange.Builder held = restore();
    order(CY);

    handBack(held);

    assertInForce(CY);
    assertThat(directory().decrees().rota(role).orElseThrow().serial())
        .isGreaterThan(lost.serial());
  }

  @Test
  void anOrderThatRepeatsTheBackupsOutranksOneThatWasLost() throws IOException {
    order(BEN);
    DirectoryChange.Builder held = restore();
    repeatTheFirstOrder();
    hospital.restart();

    handBack(held.clone().clearDecreed());
    assertInForce(ann.certificate().subject());
    handBack(held);
    assertInForce(ann.certificate().subject());
  }

  @Test
  void anOrderThatWasRepeatedBeforeTheBackupDoesNot() throws IOException {
    hospital.restart();
    repeatTheFirstOrder();
    backup = Files.readAllBytes(file());
    hospital.restart();
    order(BEN);

    handBack(restore());

    assertInForce(BEN);
  }

  private void repeatTheFirstOrder() throws IOException {
    UserId user = ann.certificate().subject();
    hospital.operator().nameKeeper(Optional.of(user), false);
    ListRole same = ListRole.newBuilder().setName("ICU").addPeople(user.name()).build();
    assertThat(hospital.operator().listRoles(List.of(same))).isEmpty();
  }

  @Test
  void theSameOrderReplacesOneWhoseSuccessorNobodyHandedBack() throws IOException {
    order(BEN);
    handBack(restore().clearDecreed());

    order(ann.certificate().subject());

    assertInForce(ann.certificate().subject());
  }

  @Test
  void aFirstRotaThatWasLostIsVoidOnceTheRoleIsListedAgain() throws IOException {
    Rota lost = list("Renal", BEN);
    restore();

    Rota again = list("Renal", CY);

    assertThat(again.serial()).isGreaterThan(lost.serial());
    assertThat(directory().stands(lost)).isFalse();
  }

  @Test
  void aListingSinceTheRestoreOutranksOneThatWasLost() throws Exception {
    hospital.enrol("dan");
    long lost = moveBenTo("ICU");
    restore();

    assertThat(moveBenTo("Renal")).isGreaterThan(lost);
  }

  @Test
  void aLostRotaComesBackWithoutWhoeverHasLeftSince() throws IOException {
    Rota lost = list("Renal", BEN, CY);
    DirectoryChange.Builder held = restore();
    hospital.operator().revokeLeaver(CY);

    handBack(held);

    assertThat(directory().decrees().rota(lost.role()).orElseThrow().people()).containsExactly(BEN);
  }

  @Test
  void repeatingALeaverDoesNotPutTheBackupsRotaAndKeeperOverLaterOnes() throws IOException {
    order(BEN);
    backup = Files.readAllBytes(file());
    order(CY);
    hospital.operator().revokeLeaver(BEN);
    DirectoryChange.Builder held = restore();
    hospital.operator().revokeLeaver(BEN);

    handBack(held);

    assertInForce(CY);
  }

  @Test
  void leaversFromBeforeAndAfterARestoreAllComeOffARota() throws Exception {
    UserId dan = hospital.enrol("dan").subject();
    UserId stays = ann.certificate().subject();
    list("ICU", stays, BEN, CY, dan);
    backup = Files.readAllBytes(file());
    hospital.operator().revokeLeaver(BEN);
    hospital.operator().revokeLeaver(CY);
    Rota lost = directory().decrees().rota(role).orElseThrow();
    DirectoryChange.Builder held = restore();
    hospital.operator().revokeLeaver(dan);

    handBack(held);

    assertInForce(stays);
    assertThat(directory().stands(lost)).isFalse();
  }

  @Test
  void aReturnerKeepsThePhoneThatTheyEnrolledAfterTheRestore() throws Exception {
    hospital.operator().revokeLeaver(CY);
    order(Order.newBuilder().setUser("cy").setReturning(true));
    DirectoryChange.Builder held = restore();
    Certificate phone = hospital.enrol("cy");

    handBack(held);

    assertThat(directory().hasLeft(CY)).isFalse();
    assertThat(directory().devices(CY)).containsExactly(phone);
  }

  @Test
  void ofTwoRotasWithOneSerialOnlyThoseOnBothStay() throws IOException {
    Rota rival = loseARotaWithoutAReturner();
    DirectoryChange.Builder held = restore();
    hospital.operator().revokeLeaver(CY);

    handBack(held);

    assertInForce(ann.certificate().subject());
    assertThat(directory().stands(rival)).isFalse();
  }

  @Test
  void unlessTheOperatorHasSinceListedTheOneThatTheAuthorityHolds() throws IOException {
    Rota rival = loseARotaWithoutAReturner();
    DirectoryChange.Builder held = restore();
    hospital.operator().revokeLeaver(CY);
    ListRole same = ListRole.newBuilder().setName("ICU").addPeople("ann").addPeople("ben").build();
    assertThat(hospital.operator().listRoles(List.of(same))).isEmpty();

    handBack(held);

    assertThat(directory().decrees().rota(role).orElseThrow().people()).contains(BEN);
    assertThat(directory().stands(rival)).isFalse();
  }

  private Rota loseARotaWithoutAReturner() throws IOException {
    list("ICU", ann.certificate().subject(), BEN, CY);
    backup = Files.readAllBytes(file());
    hospital.operator().revokeLeaver(BEN);
    order(Order.newBuilder().setUser("ben").setReturning(true));
    return directory().decrees().rota(role).orElseThrow();
  }

  @Test
  void aReturnThatIsHandedBackLateCountsUnlessTheOperatorHasSaidSinceThatTheyLeft()
      throws IOException {
    hospital.operator().revokeLeaver(BEN);
    hospital.operator().revokeLeaver(CY);
    DirectoryChange.Builder stale = DirectoryChange.newBuilder();
    directory().revocations(0).forEach(it -> stale.addRevocations(Protos.bytes(it.encode())));
    order(Order.newBuilder().setUser("ben").setReturning(true));
    order(Order.newBuilder().setUser("cy").setReturning(true));
    DirectoryChange.Builder current = restore();
    handBack(stale);
    Path file = Files.writeString(hospital.root.resolve("staff.csv"), "login\nann\n");
    StaffList list = StaffList.read(file, SheetFormat.USUAL, null, null);
    StaffPlan sync =
        StaffPlan.of(
            hospital.operator().people(),
            list,
            new StaffPlan.Terms(
                Set.of(BEN),
                Set.of(),
                Order.getDefaultInstance(),
                true,
                false,
                false,
                Optional.of(Duration.ofDays(1)),
                Level.NEWEST));
    hospital.operator().draft(sync.steps().stream().map(StaffPlan.Step::order).toList()).apply();

    handBack(current);

    assertThat(List.of(BEN, CY)).filteredOn(directory()::hasLeft).containsExactly(CY);
  }

  @Test
  void aReturnerWhoLeftAgainIsALeaver() throws IOException {
    hospital.operator().revokeLeaver(CY);
    order(Order.newBuilder().setUser("cy").setReturning(true));
    hospital.operator().revokeLeaver(CY);

    handBack(restore());

    assertThat(directory().hasLeft(CY)).isTrue();
  }

  @Test
  void theNewestLostHandoverComesBackAndTheRecordGoesOnFromIt() throws IOException {
    Handover lost = take(take(Head.ZERO).head());
    handBack(restore());

    Handover next = take(lost.head());

    Handovers.Builder all = Handovers.newBuilder().setRole(role.name()).setBefore(Long.MAX_VALUE);
    assertThat(
            hospital
                .ask(ann, AuthorityRequest.newBuilder().setHandovers(all))
                .getSigned()
                .getRecordsList())
        .containsExactly(Protos.bytes(next.encode()), Protos.bytes(lost.encode()));
  }

  @Test
  void anEarlierHolderWhoLosesHisPlaceTakesNothingFromALostHandoverOrRota() throws IOException {
    UserId holder = ann.certificate().subject();
    list("ICU", holder, BEN);
    Handover earlier =
        hospital.authority.handOver(
            Handover.Request.sign(role, Head.ZERO, BEN, Optional.empty(), ann));
    backup = Files.readAllBytes(file());
    take(earlier.head());
    list("ICU", holder, BEN, CY);
    DirectoryChange.Builder held = restore();
    hospital.operator().revoke(BEN, bensPhone.id());
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> directory().decrees().duty(role).orElseThrow().holder().isEmpty());

    handBack(held);

    Duty duty = directory().decrees().duty(role).orElseThrow();
    assertThat(duty.holder()).contains(holder);
    assertThat(duty.rota().people()).containsExactly(holder, BEN, CY);
    assertThat(directory().stands(duty.rota())).isTrue();
  }

  @Test
  void aHandoverSinceTheRestoreOutranksAllThatWereLost() throws IOException {
    Handover lost = take(take(Head.ZERO).head());
    DirectoryChange.Builder held = restore();
    Handover since = take(Head.ZERO);

    handBack(held);

    assertThat(since.serial()).isGreaterThan(lost.serial());
    assertThat(directory().decrees().newestHandover(role).map(Handover::head))
        .contains(since.head());
  }

  @Test
  void aHandoverOfTheLastReleaseIsRankedByItsNumber() {
    Handover.Request request =
        Handover.Request.sign(role, new Head(6, Hash.ZERO), BEN, Optional.empty(), ann);
    Encoder dated = new Encoder().raw(request.encode()).u64(1000);
    byte[] signature =
        hospital
            .authority
            .issuer()
            .signingKey()
            .sign(Purpose.HANDOVER_DATE, Purpose.HANDOVER_DATE.hash(dated.toBytes()));

    Handover old = Handover.decode(dated.raw(signature).toBytes());

    assertThat(old.serial()).isEqualTo(7);
    assertThat(old.isAuthentic(hospital.authority.anchor().newTrust(Ed25519.fastest()))).isTrue();
  }

  @Test
  void aLostDepartureTakesNothingFromSomeoneWhoHasSinceLeftAndReturned() throws Exception {
    hospital.operator().revokeLeaver(CY);
    DirectoryChange.Builder held = restore();
    hospital.operator().revokeLeaver(CY);
    hospital
        .operator()
        .draft(List.of(Order.newBuilder().setUser("cy").setReturning(true).build()))
        .apply();
    Certificate phone = hospital.enrol("cy");

    handBack(held);

    assertThat(directory().lists(phone)).isTrue();
  }

  @Test
  void aLostDepartureIsNotSignedAgain() throws IOException {
    hospital.operator().revokeLeaver(CY);

    handBack(restore());

    assertThat(directory().hasLeft(CY)).isTrue();
    assertThat(directory().revocations(0)).filteredOn(Revocation::isDeparture).hasSize(1);
  }

  @Test
  void aServersBranchGivesBackWhatHasNoSignatureOfItsOwn() throws Exception {
    order(
        Order.newBuilder().setUser("ben").setStaffNumber("17").setName("Ben Ray").setRenamed(true));
    order(Order.newBuilder().setUser("cy").setService(true));
    signIn("ben", OWN_ACCOUNT);
    Keys keys = Keys.fresh();
    Enrolling labelled = new Enrolling(keys.signing(), keys.encryption(), "Ward phone");
    hospital.ask(
        null,
        labelled.redeem(
            hospital.operator().inviteOwner(BEN, "Ben Ray", Duration.ofDays(1)).toText()));
    PersonRecord ben = hospital.operator().person(BEN).orElseThrow();
    List<DirectoryChange> branch = restoreButKeepACopy();

    handBackFromAServer(branch);
    long bytes = Files.size(file());
    handBackFromAServer(branch);

    assertThat(hospital.operator().person(BEN)).contains(ben);
    assertThat(hospital.operator().person(CY).orElseThrow().getService()).isTrue();
    assertThatThrownBy(() -> signIn("ben", OTHER_ACCOUNT)).hasMessageContaining("another account");
    assertThat(file()).hasSize(bytes);
  }

  @Test
  void aBranchUndoesNothingThatWasOrderedSince() throws Exception {
    order(Order.newBuilder().setUser("ben").setStaffNumber("17").setDepartment("ICU"));
    order(Order.newBuilder().setUser("cy").setDepartment("ICU"));
    signIn("ben", OTHER_ACCOUNT);
    hospital.operator().cancelInvitations(BEN);
    List<DirectoryChange> branch = restoreButKeepACopy();
    order(Order.newBuilder().setUser("ben").setStaffNumber("18").setDepartment("Renal"));
    hospital.operator().revokeLeaver(CY);
    signIn("ben", OWN_ACCOUNT);
    PersonRecord ben = hospital.operator().person(BEN).orElseThrow();

    handBackFromAServer(branch);

    assertThat(hospital.operator().person(BEN)).contains(ben);
    assertThat(directory().hasLeft(CY)).isTrue();
    assertThatThrownBy(() -> signIn("ben", OTHER_ACCOUNT)).hasMessageContaining("another account");
  }

  @Test
  void anInvitationThatWasCancelledOnABranchStaysCancelled() throws Exception {
    Invitation misdirected = hospital.invite("ben");
    backup = Files.readAllBytes(file());
    hospital.operator().cancelInvitations(BEN);

    handBackFromAServer(restoreButKeepACopy());

    assertThatThrownBy(() -> hospital.redeem(misdirected, Keys.fresh()))
        .hasMessageContaining("cancelled");
  }

  @Test
  void someoneWhoLeftAndReturnedOnABranchKeepsTheirNewDevice() throws Exception {
    hospital.operator().revokeLeaver(CY);
    order(Order.newBuilder().setUser("cy").setReturning(true));
    Certificate phone = hospital.enrol("cy");

    handBackFromAServer(restoreButKeepACopy());

    assertThat(directory().hasLeft(CY)).isFalse();
    assertThat(directory().devices(CY)).containsExactly(phone);
  }

  @Test
  void aServerCannotAlterWhatItHandsBack() throws Exception {
    signIn("ben", OWN_ACCOUNT);
    DirectoryChange.Builder tie = restoreButKeepACopy().getLast().toBuilder();
    tie.getAccountsBuilder(0).setUser("cy");

    handBackFromAServer(List.of(tie.build()));

    assertThat(file()).hasBinaryContent(backup);
  }

  @Test
  void aLostDeviceIsListedAgainOnlyWithItsUsersInvitation() throws Exception {
    Certificate later = hospital.enrol("cy");
    restore();
    String own = hospital.invite("cy").toText();
    String others = hospital.invite("ben").toText();

    assertThatThrownBy(() -> hospital.ask(null, Enrolling.again(later, others, "")))
        .hasMessageContaining("not for this device's user");
    assertThatThrownBy(() -> hospital.ask(null, Enrolling.again(bensPhone, others, "")))
        .hasMessageContaining("still enrolled");
    assertThat(directory().lists(later)).isFalse();
    hospital.ask(null, Enrolling.again(later, own, ""));

    assertThat(directory().lists(later)).isTrue();
    assertThatThrownBy(() -> hospital.redeem(Invitation.parse(own), Keys.fresh()))
        .hasMessageContaining("has been used");
  }

  private void order(Order.Builder order) throws IOException {
    hospital.operator().draft(List.of(order.build())).apply();
  }

  private void signIn(String user, Hash account) throws IOException {
    hospital
        .authority
        .certifier()
        .inviteSignedIn(user, Hospital.account(account), List.of(hospital.address));
  }

  private List<DirectoryChange> restoreButKeepACopy() throws IOException {
    Path copy = Files.createDirectory(hospital.root.resolve("copy"));
    Files.copy(file(), copy.resolve(DirectoryLog.FILE_NAME));
    List<DirectoryChange> branch = new ArrayList<>();
    DirectoryLog.open(
            copy,
            hospital.authority.anchor(),
            DirectoryLog.OnDamage.REFUSE,
            (change, _) -> branch.add(DirectoryChange.parseFrom(change)))
        .close();
    restore();
    return branch;
  }

  private void handBackFromAServer(List<DirectoryChange> branch) throws IOException {
    hospital.ask(
        hospital.authority.issuer().newIdentity(Role.RELAY, "n1").signer(),
        AuthorityRequest.newBuilder().setHandBack(HandBack.newBuilder().addAllChanges(branch)));
  }

  private long moveBenTo(String department) throws IOException {
    Order order = Order.newBuilder().setUser("ben").setDepartment(department).build();
    hospital.operator().draft(List.of(order)).apply();
    return Listing.decode(directory().staff().find("ben").orElseThrow().listing().toByteArray())
        .serial();
  }

  private Handover take(Head previous) throws IOException {
    return hospital.authority.handOver(
        Handover.Request.sign(role, previous, ann.certificate().subject(), Optional.empty(), ann));
  }

  private Rota list(String name, UserId... people) throws IOException {
    ListRole.Builder order = ListRole.newBuilder().setName(name);
    Stream.of(people).forEach(user -> order.addPeople(user.name()));
    return hospital.operator().listRoles(List.of(order.build())).getFirst();
  }

  private void assertInForce(UserId user) {
    RecordsPolicy policy = directory().decrees().policy().orElseThrow();
    Rota rota = directory().decrees().rota(role).orElseThrow();
    assertThat(policy.keeper()).contains(user);
    assertThat(rota.people()).containsExactly(user);
    assertThat(List.<Decree>of(policy, rota)).allMatch(directory()::stands);
  }

  /** Makes the user the keeper, and the only one on the rota. */
  private Rota order(UserId user) throws IOException {
    hospital.operator().nameKeeper(Optional.of(user), false);
    return list("ICU", user);
  }

  /** Gives what a device held before. */
  private DirectoryChange.Builder restore() throws IOException {
    DirectoryChange.Builder held =
        DirectoryChange.newBuilder().setDecreed(directory().decrees().all());
    directory().revocations(0).forEach(it -> held.addRevocations(Protos.bytes(it.encode())));
    hospital.stop();
    Files.write(file(), backup);
    hospital.start(hospital.folder());
    return held;
  }

  private void handBack(DirectoryChange.Builder held) throws IOException {
    hospital.ask(
        ann, AuthorityRequest.newBuilder().setHandBack(HandBack.newBuilder().addChanges(held)));
  }

  private DirectoryState directory() {
    return hospital.authority.directory();
  }

  private Path file() {
    return hospital.folder().resolve(DirectoryLog.FILE_NAME);
  }
}
