package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.authority.ThreeHosts.answered;
import static org.chainmail.authority.ThreeHosts.until;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.authority.ThreeHosts.Host;
import org.chainmail.authority.group.HostGroup;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.NameKeeper;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.SharedPcSignIn;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.JudgedOrders;
import org.chainmail.wire.directory.Scope;
import org.chainmail.wire.identity.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreeHostsTest {
  private static final UserId ALICE = new UserId("alice");

  private Hospital hospital;
  private ThreeHosts three;
  private Certificate phone;
  private Signer bob;
  private Invitation unused;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    hospital = new Hospital(root);
    phone = hospital.enrol("alice");
    bob = hospital.device("bob");
    unused = hospital.invite("cy");
    three = new ThreeHosts(hospital, "");
  }

  @AfterEach
  void stop() throws Exception {
    three.close();
    hospital.close();
  }

  @Test
  void afterAPowerCutTwoHostsGoOnOnceAnOperatorVouchesAndThatIsLogged() throws Exception {
    Signer auditor =
        answered(() -> three.operator().newIdentity(Role.OPERATOR, "al", List.of(Scope.AUDIT)))
            .signer();
    three.awaitAgreement();
    three.hosts.forEach(it -> it.cutOff = true);
    three.hosts.forEach(Host::stop);
    List<Host> two = three.hosts.subList(0, 2);
    for (Host host : two) {
      host.start();
    }
    until(
        () ->
            two.getFirst().whyNotReady().orElse("").endsWith("hear " + three.hosts.getLast().name));
    AuthorityRequest.Builder vouch = AuthorityRequest.newBuilder().setVouch(true);

    for (Signer other : List.of(bob, auditor)) {
      assertThatThrownBy(() -> two.getFirst().ask(other, vouch))
          .isInstanceOf(AuthorityRefusal.class);
    }
    assertThat(two).allMatch(it -> it.whyNotReady().isPresent());
    answered(() -> two.getFirst().ask(hospital.operatorIdentity.signer(), vouch));

    assertThat(answered(() -> three.operator().acts()).getActsList())
        .anyMatch(act -> act.getAction().equals("vouch"));
  }

  @Test
  void everyHostGivesTheTimeOfTheOneThatDatesTheList() {
    Duration ahead = Duration.ofHours(3);

    until(
        () -> {
          Host leader = three.leader();
          three.hosts.forEach(it -> it.clockAhead = it.equals(leader) ? ahead : Duration.ZERO);
          long before = System.currentTimeMillis();
          Host follower = three.allBut(leader).getFirst();
          return answered(() -> follower.ask(bob, AuthorityRequest.newBuilder().setTime(true)))
                  .getTimeMs()
              >= before + ahead.toMillis();
        });
  }

  @Test
  void aTryThatArrivesAfterItsRepeatUndoesNothingEvenUnderAnotherLeader() throws Exception {
    Signer olga = answered(() -> three.operator().newIdentity(Role.OPERATOR, "olga")).signer();
    AuthorityRequest first =
        AuthorityRequest.newBuilder()
            .setQuestion(7)
            .setNameKeeper(NameKeeper.newBuilder().setUser("bob"))
            .build();
    // Well above any tries that the client adds to the first.
    three.ask(olga, first.toBuilder().setEarlierTries(1000));
    three.ask(
        olga,
        AuthorityRequest.newBuilder().setNameKeeper(NameKeeper.newBuilder().setUser("alice")));
    three.leader().stop();

    assertThatThrownBy(() -> three.ask(olga, first.toBuilder()))
        .hasMessageContaining("has since been repeated");
  }

  @Test
  void everyHostAnswersFromTheDirectoryThatTheSingleHostHad() throws Exception {
    Keys keys = Keys.fresh();

    for (Host host : three.hosts) {
      assertThat(answered(() -> host.ask(null, redeem(keys))).hasEnrolled()).isTrue();
      assertThatThrownBy(() -> answered(() -> host.ask(null, redeem(Keys.fresh()))))
          .hasMessageContaining("has been used");
    }

    three.awaitAgreement();
    three.hosts.getLast().stop();
    assertThatThrownBy(() -> Authority.open(hospital.folder()))
        .hasMessageContaining("must not sign by itself");
  }

  @Test
  void aLeaderThatIsCutOffLetsNothingOutAndForgetsWhatItCouldNotCommit() throws Exception {
    Host old = three.leader();
    DirectoryState nearby = three.mirror(server("n1"), List.of(old.nearby)).directory();
    DirectoryState elsewhere = three.mirror(server("n2"), three.addresses).directory();
    until(() -> elsewhere.head().isPresent());
    AuthorityClient cutOffOperator = three.operatorAt(List.of(old.nearby));

    old.cutOff = true;
    long cutAtMillis = System.currentTimeMillis();
    // All at once, so that they arrive while it still thinks that it leads.
    try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Object>> requests =
          List.of(
              () -> old.ask(null, redeem(Keys.fresh())),
              () -> old.ask(bob, revocations()),
              () -> cutOffOperator.revoke(bob.certificate().subject(), bob.certificate().id()));
      for (Future<Object> outcome : askers.invokeAll(requests)) {
        assertThatThrownBy(outcome::get)
            .cause()
            .isInstanceOfSatisfying(
                Disconnect.class,
                it -> assertThat(it.reason()).isEqualTo(Disconnect.Reason.UNAVAILABLE));
      }
    }
    answered(() -> three.operator().revoke(ALICE, phone.id()));
    assertThat(three.ask(null, redeem(Keys.fresh())).hasEnrolled()).isTrue();

    until(() -> elsewhere.isRevoked(phone.id()));
    assertThat(nearby.head().map(RevocationHead::issuedAtMillis).orElse(0L))
        .isLessThanOrEqualTo(cutAtMillis);
    assertThat(nearby.isRevoked(bob.certificate().id())).isFalse();

    old.cutOff = false;
    three.awaitAgreement();
    assertThat(revokedIn(answered(() -> old.ask(bob, revocations()))))
        .contains(phone.id())
        .doesNotContain(bob.certificate().id());
  }

  @Test
  void anOldDiskAndAHostThatMissedARevocationDoNotAnswerWithoutIt() throws Exception {
    Host keeper = three.leader();
    Host rolledBack = three.allBut(keeper).getFirst();
    Host absent = three.allBut(keeper).getLast();
    Path copy = hospital.root.resolve("copy");
    rolledBack.stop();
    copy(rolledBack.folder, copy);
    rolledBack.start();
    three.awaitAgreement();
    absent.stop();
    answered(() -> three.operator().revoke(ALICE, phone.id()));

    keeper.cutOff = true;
    rolledBack.wipe();
    Files.move(copy, rolledBack.folder);
    rolledBack.start();
    absent.start();

    for (Host host : three.allBut(keeper)) {
      assertThatThrownBy(() -> host.ask(bob, revocations())).hasMessageContaining("does not hear");
      assertThat(host.whyNotReady()).get().asString().contains(keeper.name);
    }
    keeper.cutOff = false;
    assertThat(revokedIn(answered(() -> rolledBack.ask(bob, revocations())))).contains(phone.id());
  }

  @Test
  void oneEmptyDiskIsRefilledAndAfterTwoTheHostsMustBeJoinedAfresh() throws Exception {
    answered(() -> three.operator().revoke(ALICE, phone.id()));
    three.awaitAgreement();
    Host survivor = three.leader();
    survivor.wipe();
    survivor.start();
    three.awaitAgreement();

    for (Host host : three.allBut(survivor)) {
      host.wipe();
    }
    survivor.stop();
    for (Host host : three.hosts) {
      host.start();
    }
    until(() -> survivor.whyNotReady().orElse("").contains("Joining the hosts afresh"));
    assertThatThrownBy(() -> survivor.ask(bob, revocations())).isInstanceOf(Disconnect.class);

    three.hosts.parallelStream().forEach(Host::stop);
    for (Host host : three.hosts) {
      MoreFiles.deleteRecursively(
          host.folder.resolve(HostGroup.FOLDER), RecursiveDeleteOption.ALLOW_INSECURE);
      host.start();
    }
    assertThat(revokedIn(three.ask(bob, revocations()))).contains(phone.id());
  }

  @Test
  void aServerThatCannotReachTheLeaderIsFedByAnotherHost() throws Exception {
    List<Certificate.Claims> many =
        IntStream.range(0, 200).mapToObj(i -> Keys.fresh().claims("u" + i, "U")).toList();
    Certificate last = answered(() -> three.operator().certify(many)).getLast();
    Host leader = three.leader();
    List<HostAndPort> others = Lists.transform(three.allBut(leader), it -> it.nearby);

    DirectoryMirror mirror = three.mirror(server("n1"), others);
    until(() -> mirror.whyNotReady().isEmpty());
    assertThat(mirror.directory().lists(last)).isTrue();
    until(() -> three.leader().gauge("authority.mirrors") == 1);

    answered(() -> three.operator().revoke(ALICE, phone.id()));
    until(() -> mirror.directory().isRevoked(phone.id()));

    leader.cutOff = true;
    answered(() -> three.operator().revoke(last.subject(), last.id()));
    until(() -> mirror.directory().revocations(0).getLast().certificate().equals(last.id()));

    mirror.close();
    until(() -> three.leader().gauge("authority.mirrors") == 0);
  }

  @Test
  void aDraftIsNotCarriedOutByALeaderThatNeverHadIt() throws Exception {
    Order leaves = Order.newBuilder().setUser("alice").setLeaves(true).build();
    AuthorityClient operator = three.operator();
    JudgedOrders draft = answered(() -> operator.draft(List.of(leaves)));

    Host old = three.leader();
    old.cutOff = true;
    three.leader();
    old.cutOff = false;
    three.awaitAgreement();

    assertThatThrownBy(draft::apply).isInstanceOf(Disconnect.class);
    assertThat(answered(() -> operator.person(ALICE)).orElseThrow().getLeft()).isFalse();
  }

  @Test
  void theNextLeaderGoesOnWithWhatWasUnderWay() throws Exception {
    ListRole rota =
        ListRole.newBuilder().setName("ICU").addPeople("bob").addPeople("alice").build();
    UserId role = answered(() -> three.operator().listRoles(List.of(rota))).getFirst().role();
    AuthorityRequest.Builder first = handOver(role, Head.ZERO, Optional.empty());
    Signed taken = three.ask(bob, first).getSigned();
    three.ask(
        bob,
        handOver(
            role, Handover.decode(taken.getRecords(0).toByteArray()).head(), Optional.of(ALICE)));
    Keys spare = new Keys(Certificate.noSigningKey(), Keys.fresh().encryption());
    three.ask(null, redeem(spare));

    three.leader().cutOff = true;

    assertThat(three.ask(bob, first).getSigned()).isEqualTo(taken);
    assertThat(three.ask(null, signIn(spare)).hasSignedIn()).isTrue();
    assertThatThrownBy(() -> three.ask(null, signIn(spare))).hasMessageContaining("has been used");
  }

  private AuthorityRequest.Builder handOver(UserId role, Head previous, Optional<UserId> backup) {
    Handover.Request request =
        Handover.Request.sign(role, previous, bob.certificate().subject(), backup, bob);
    return AuthorityRequest.newBuilder().setHandOver(Protos.bytes(request.encode()));
  }

  private AuthorityRequest.Builder signIn(Keys spare) {
    return AuthorityRequest.newBuilder()
        .setSharedPc(
            SharedPcSignIn.newBuilder()
                .setInvitation(unused.toText())
                .setSpareKey(Protos.bytes(spare.encryption()))
                .setSigningKey(Protos.bytes(Keys.fresh().signing())));
  }

  private Identity server(String name) {
    return hospital.authority.issuer().newIdentity(Role.RELAY, name);
  }

  private AuthorityRequest.Builder redeem(Keys keys) {
    return new Enrolling(keys.signing(), keys.encryption(), "").redeem(unused.toText());
  }

  private static AuthorityRequest.Builder revocations() {
    return AuthorityRequest.newBuilder().setRevocationsFrom(0);
  }

  private static List<Hash> revokedIn(AuthorityReply reply) {
    return reply.getRevocationList().getRevocationsList().stream()
        .map(it -> Revocation.decode(it.toByteArray()).certificate())
        .toList();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
