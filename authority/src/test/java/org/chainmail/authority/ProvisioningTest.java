package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.chainmail.authority.staff.Disablings;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.FindProvided;
import org.chainmail.wire.authority.GroupChange;
import org.chainmail.wire.authority.HandBack;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Profile;
import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.authority.Provided.Problem;
import org.chainmail.wire.authority.Provision;
import org.chainmail.wire.authority.Suspend;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Scope;
import org.chainmail.wire.identity.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the authority makes of an identity system's word, and of an operator's suspension. */
class ProvisioningTest {
  private static final UserId ADA = new UserId("ada");
  private static final Duration MONTH = Duration.ofDays(30);

  private Hospital hospital;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    hospital = new Hospital(root);
    hospital.patience = Duration.ZERO;
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
  }

  @Test
  void aChangedLoginKeepsThePersonAndOnlyTheNewOneSignsIn() throws Exception {
    join("ada", "1");
    Certificate phone = hospital.enrol("ada");
    var _ = signIn("ada");

    change("ada", it -> it.setLogin("A.Stone@Trust.example").setName("Ada Stone"));
    hospital.restart();

    assertThat(directory().lists(phone)).isTrue();
    assertThat(signIn("a.stone@trust.example").user()).isEqualTo(ADA);
    assertThatThrownBy(() -> signIn("ada")).hasMessageContaining("not on Chainmail's staff list");
    assertThat(provide(word("ada", "2")).getProblem()).isEqualTo(Problem.CONFLICT);
    join("ben", "3");
    assertThat(change("ben", it -> it.setLogin("a.stone@trust.example")).getProblem())
        .isEqualTo(Problem.CONFLICT);
  }

  @Test
  void someoneFromAStaffListIsLinkedOnlyOnEvidence() throws Exception {
    order(Order.newBuilder().setUser("ada").setName("Ada Abel").setStaffNumber("01"));
    order(Order.newBuilder().setUser("ben").setName("Ben Ray"));
    order(Order.newBuilder().setUser("lab").setService(true));

    assertThat(provide(word("ada", "2").setName("Ada Abel")).getWhy()).contains("staff number 01");
    assertThat(provide(word("tom", "1").setName("Tom Pike")).getWhy()).contains("Ada Abel");
    assertThat(provide(word("ben", "").setName("Bea Roth")).getWhy()).contains("Ben Ray");
    assertThat(provide(word("lab", "")).getProblem()).isEqualTo(Problem.FORBIDDEN);

    assertThat(
            provide(word("ada@trust.example", "1").setName("Ada Stone")).getProfiles(0).getUser())
        .isEqualTo("ada");
    assertThat(provide(word("ben", "").setName("Ben Ray")).getProfiles(0).getUser())
        .isEqualTo("ben");
  }

  @Test
  void someoneSuspendedCanNeitherAskNorEnrolNorSignIn() throws Exception {
    join("ada", "1");
    Signer phone = hospital.device("ada");
    Invitation unused = hospital.invite("ada");
    AuthorityRequest.Builder question = AuthorityRequest.newBuilder().setDirections(true);

    change("ada", it -> it.setActive(false));

    assertThatThrownBy(() -> hospital.ask(phone, question)).hasMessageContaining("suspended");
    assertThatThrownBy(() -> hospital.redeem(unused, Hospital.Keys.fresh()))
        .hasMessageContaining("suspended");
    assertThatThrownBy(() -> signIn("ada")).hasMessageContaining("suspended");
    change("ada", it -> it.setActive(true));
    assertThat(hospital.ask(phone, question).hasEnrolled()).isTrue();
  }

  @Test
  void aDoubtAboutTheRestOfARecordDoesNotStopItsDisabling() throws Exception {
    join("ada", "1");
    join("ben", "2");

    Provided answer = change("ada", it -> it.setActive(false).setLogin("ben"));

    assertThat(answer.getProblem()).isEqualTo(Problem.CONFLICT);
    assertThat(directory().isSuspended(ADA)).isTrue();
  }

  @Test
  void theProviderUndoesNothingThatAnOperatorDid() throws Exception {
    join("ada", "1");
    join("ben", "2");
    hospital.operator().suspend(Suspend.newBuilder().addUsers("ada"));
    hospital.operator().revokeLeaver(new UserId("ben"));

    for (String user : List.of("ada", "ben")) {
      change(user, it -> it.setActive(false));
      change(user, it -> it.setActive(true));
    }

    assertThat(directory().isSuspended(ADA)).isTrue();
    assertThat(directory().hasLeft(new UserId("ben"))).isTrue();
  }

  @Test
  void aSuspensionBecomesARevocationInTimeAndTheSamePersonMayComeBack() throws Exception {
    join("ada", "1");
    join("olga", "2");
    Certificate phone = hospital.enrol("ada");
    change("ada", it -> it.setActive(false));
    change("olga", it -> it.setActive(false));

    passes(MONTH.minusHours(1));
    assertThat(directory().isRevoked(phone.id())).isFalse();
    passes(MONTH.plusHours(1));

    assertThat(directory().isRevoked(phone.id())).isTrue();
    assertThat(directory().lists(hospital.operatorIdentity.certificate()))
        .as("an operator")
        .isTrue();
    assertThat(hospital.operator().acts().getActsList().getLast().getDetail())
        .isEqualTo("ada, leaver, suspended for 30 days");
    change("ada", it -> it.setActive(true));
    assertThat(List.of(directory().hasLeft(ADA), directory().isSuspended(ADA))).containsOnly(false);
  }

  @Test
  void aDeletedLoginGoesOnlyToTheSamePersonWhoIsThenInNoGroup() throws Exception {
    provide(word("ada", "1").setExternalId("ada"));
    group(GroupChange.newBuilder().setCreates(true).setName("Ward 7").addAdded("ada"));
    provide(Provision.newBuilder().setUser("ada").setDeletes(true));
    assertThat(directory().hasLeft(ADA)).isTrue();

    for (String number : List.of("", "2")) {
      assertThat(provide(word("ada", number).setExternalId("ada")).getProblem())
          .isEqualTo(Problem.CONFLICT);
    }
    join("ada", "1");

    assertThat(directory().hasLeft(ADA)).isFalse();
    assertThat(members()).isEmpty();
  }

  @Test
  void aMassDisablingWaitsForAnOperatorThroughARestart() throws Exception {
    for (int i = 0; i < 200; i++) {
      join("u" + i, "" + (i + 1));
    }
    for (int i = 0; i < 99; i++) {
      change("u" + i, it -> it.setActive(false));
    }
    provide(Provision.newBuilder().setUser("u99").setDeletes(true));
    hospital.restart();
    passes(MONTH.plusHours(1));
    change("u50", it -> it.setActive(false));
    change("u51", it -> it.setActive(true));
    assertThat(count(it -> it.getSuspendedMs() > 0)).isEqualTo(10);
    assertThat(count(PersonRecord::getLeft)).isZero();

    assertThatThrownBy(() -> hospital.operator().suspend(Suspend.newBuilder().setHeld(90)))
        .hasMessageContaining("89 are held");
    hospital.operator().suspend(Suspend.newBuilder().setHeld(89));
    change("u150", it -> it.setActive(false));

    assertThat(count(it -> it.getSuspendedMs() > 0)).isEqualTo(99);
    assertThat(count(PersonRecord::getLeft)).isOne();
  }

  @Test
  void theProvidersScopeMakesNoInvitationAndNoOtherScopeProvides() throws IOException {
    for (Scope scope : List.of(Scope.PROVISIONING, Scope.HELP_DESK)) {
      Identity narrow = hospital.operator().newIdentity(Role.OPERATOR, "narrow", List.of(scope));
      try (AuthorityClient client = AuthorityClient.connect(narrow, List.of(hospital.address))) {
        assertThatThrownBy(
                () -> {
                  client.provided(AuthorityRequest.newBuilder().setProvision(word("ada", "1")));
                  client.inviteOwner(ADA, "", MONTH);
                })
            .hasMessageContaining(scope == Scope.HELP_DESK ? "'provisioning'" : "'help-desk'");
      }
    }
  }

  @Test
  void nothingIsWrittenBelowLevelFour(@TempDir Path folder) throws IOException {
    try (Authority old = Authority.create(folder, Level.THREE)) {
      Order.Builder ada = Order.newBuilder().setUser("ada").setTitle("Nurse");
      old.carryOut(List.of(old.sign(ada.build(), Optional.empty())));
      Disablings disablings = new Disablings(new LedgerBooks(old, null));

      assertThatThrownBy(() -> disablings.take(Suspend.newBuilder().addUsers("ada").build()))
          .hasMessageContaining("level 4");
      assertThatThrownBy(() -> old.approve(ada.setLogin("new").build(), List.of()))
          .hasMessageContaining("level 4");
      assertThat(old.directory().staff().find("ada").orElseThrow().title()).isEmpty();
    }
  }

  /** Whatever a server hands back, and however often, the later word on each matter stands. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aRestoredAuthorityTakesBackWhatItLostAndKeepsWhatCameLater(int seed) throws Exception {
    Random random = new Random(seed);
    group(GroupChange.newBuilder().setCreates(true).setName("Ward"));
    join("u0", "1");
    Path file = hospital.folder().resolve(DirectoryLog.FILE_NAME);
    byte[] backup = Files.readAllBytes(file);
    join("u1", "2");
    join("u2", "3");
    for (int i = 0; i < 30; i++) {
      String user = "u" + random.nextInt(3);
      String login = user + "." + i;
      change(user, it -> it.setActive(random.nextBoolean()).setLogin(login).setAttributes(login));
      GroupChange.Builder seat = GroupChange.newBuilder().setName("Ward " + i);
      group(random.nextBoolean() ? seat.addAdded(user) : seat.addRemoved(user));
    }
    List<Object> before = everything();
    hospital.stop();
    HandBack.Builder lost = HandBack.newBuilder();
    DirectoryLog.replayCopyOf(
        file,
        hospital.authority.anchor(),
        (record, _) -> lost.addChanges(DirectoryChange.parseFrom(record)));
    Files.write(file, backup);
    hospital.start(hospital.folder());

    hospital.authority.salvage().takeBranch(lost.getChangesList());
    assertThat(everything()).isEqualTo(before);

    change("u1", it -> it.setLogin("later").setActive(!it.getActive()));
    group(GroupChange.newBuilder().setName("Later").setReplacesMembers(true).addAdded("u1"));
    List<Object> later = everything();
    hospital.authority.salvage().takeBranch(lost.getChangesList());
    assertThat(everything()).isEqualTo(later).isNotEqualTo(before);
  }

  private List<Object> everything() throws IOException {
    FindProvided all = FindProvided.newBuilder().setLimit(99).setWithMembers(true).build();
    return List.of(
        hospital.operator().people(),
        ask(AuthorityRequest.newBuilder().setFindProfiles(all)),
        ask(AuthorityRequest.newBuilder().setFindGroups(all)));
  }

  private DirectoryState directory() {
    return hospital.authority.directory();
  }

  private long count(Predicate<PersonRecord> which) throws IOException {
    return hospital.operator().people().stream().filter(which).count();
  }

  private void passes(Duration time) throws IOException {
    hospital.clockAhead = time;
    synchronized (hospital.authority.ledger()) {
      new Disablings(new LedgerBooks(hospital.authority, null)).revokeThoseSuspendedFor(MONTH);
    }
  }

  private Invitation signIn(String login) throws IOException {
    return hospital
        .authority
        .certifier()
        .inviteSignedIn(login, Hospital.account(Hash.ZERO), List.of(hospital.address));
  }

  private void order(Order.Builder order) throws IOException {
    hospital.operator().draft(List.of(order.build())).apply();
  }

  private static Provision.Builder word(String login, String number) {
    return Provision.newBuilder()
        .setLogin(login)
        .setName("Dr " + login)
        .setStaffNumber(number)
        .setActive(true);
  }

  private void join(String login, String number) throws IOException {
    assertThat(provide(word(login, number)).getWhy()).isEmpty();
  }

  private Provided change(String user, UnaryOperator<Provision.Builder> how) throws IOException {
    FindProvided.Builder one = FindProvided.newBuilder().setId(user).setLimit(1);
    Profile now = ask(AuthorityRequest.newBuilder().setFindProfiles(one)).getProfiles(0);
    return provide(
        how.apply(
            word(user, "").setUser(user).setVersion(now.getVersion()).setActive(now.getActive())));
  }

  private Provided provide(Provision.Builder word) throws IOException {
    return ask(AuthorityRequest.newBuilder().setProvision(word));
  }

  private void group(GroupChange.Builder change) throws IOException {
    assertThat(ask(AuthorityRequest.newBuilder().setChangeGroup(change.setId("g"))).getWhy())
        .isEmpty();
  }

  private List<String> members() throws IOException {
    FindProvided.Builder one = FindProvided.newBuilder().setLimit(1).setWithMembers(true);
    return ask(AuthorityRequest.newBuilder().setFindGroups(one)).getGroups(0).getMembersList();
  }

  private Provided ask(AuthorityRequest.Builder request) throws IOException {
    return hospital.operator().provided(request);
  }
}
