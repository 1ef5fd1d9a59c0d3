package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Scope;
import org.chainmail.wire.identity.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScopesTest {
  private static final UserId ALICE = new UserId("alice");
  private static final UserId KEEPER = new UserId("keeper");
  private static final Duration DAY = Duration.ofDays(1);

  private interface Request {
    void make(AuthorityClient operator) throws IOException;
  }

  private record Deed(Scope needs, String logged, Request request) {}

  @Test
  void anOperatorsRevokedCertificateIsNoDeviceOfHers(@TempDir Path root) throws Exception {
    try (Hospital hospital = new Hospital(root)) {
      AuthorityClient olga = hospital.operator();
      Certificate spare =
          olga.certify(
                  List.of(
                      new Keys(Certificate.noSigningKey(), Keys.fresh().encryption())
                          .claims("alice", "Alice")))
              .getFirst();
      Hash old = olga.newIdentity(Role.OPERATOR, "alice").certificate().id();

      olga.revoke(ALICE, old);

      assertThat(hospital.authority.ledger().devices.of(spare).getExposed()).isFalse();
      assertThat(hospital.authority.directory().isRevoked(Revocation.idOfNoDevice(old))).isTrue();
    }
  }

  @Test
  void aLostAnswerLeavesAChangeUnconfirmed(@TempDir Path root) throws Exception {
    try (Hospital hospital = new Hospital(root);
        AuthorityClient sam =
            AuthorityClient.connect(
                hospital.operator().newIdentity(Role.OPERATOR, "sam"), List.of(hospital.address))) {
      var draft = sam.draft(List.of(Order.newBuilder().setUser("alice").setLeaves(true).build()));
      assertThat(sam.hasAskedForAChange()).isFalse();
      hospital.restart();

      assertThatThrownBy(draft::apply).isInstanceOf(Disconnect.class);
      assertThat(sam.hasAskedForAChange()).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HELP_DESK", "CLUSTER", "ROTAS"})
  void noRequestsWithinAScopeHaveAnEffectOutsideIt(Scope scope, @TempDir Path root)
      throws Exception {
    try (Hospital hospital = new Hospital(root)) {
      var _ = deeds(hospital);
      List<Object> before = outside(scope, hospital);
      List<UserId> names =
          Stream.of(
                  "alice",
                  "keeper",
                  "oscar",
                  "n2",
                  "nobody",
                  "@",
                  "@icu",
                  "@.root",
                  "@.level",
                  "@.archive")
              .map(UserId::new)
              .toList();
      Identity identity = hospital.operator().newIdentity(Role.OPERATOR, "sam", List.of(scope));
      Random random = new Random(scope.name().length());
      int taken = 0;
      try (AuthorityClient sam = AuthorityClient.connect(identity, List.of(hospital.address))) {
        for (int i = 0; i < 400; i++) {
          try {
            anyRequest(names.get(random.nextInt(names.size())), random, sam);
            taken++;
          } catch (AuthorityRefusal _) {
            // Most are, and it is the effects that count.
          }
          assertThat(outside(scope, hospital)).isEqualTo(before);
        }
      }
      assertThat(taken).isGreaterThan(10);
    }
  }

  private static void anyRequest(UserId name, Random random, AuthorityClient operator)
      throws IOException {
    switch (random.nextInt(7)) {
      case 0 -> operator.newIdentity(Role.RELAY, name.name());
      case 1 -> operator.certify(List.of(Keys.fresh().claims(name.name(), "Dr " + name)));
      case 2 -> operator.revokeLeaver(name);
      case 3 -> operator.cancelInvitations(name);
      case 4 ->
          operator.listRoles(
              List.of(ListRole.newBuilder().setName(name.name()).addPeople("keeper").build()));
      default -> {
        for (Certificate held : operator.certificates(name)) {
          if (random.nextBoolean()) {
            operator.revoke(name, held.id());
          }
        }
      }
    }
  }

  /**
   * Records that are no revocations, and all that belongs to people whom the scope does not cover.
   */
  private static List<Object> outside(Scope scope, Hospital hospital) {
    var directory = hospital.authority.directory();
    return List.of(
        directory.revocations(0).stream()
            .map(Revocation::subject)
            .filter(it -> it.isReserved() && !it.name().equals("@.no-devices"))
            .toList(),
        directory.devices(KEEPER),
        directory.certificates(new UserId("oscar")).stream()
            .filter(it -> it.role() == Role.OPERATOR)
            .toList(),
        scope == Scope.HELP_DESK ? directory.servers() : directory.devices(ALICE));
  }

  @ParameterizedTest
  @EnumSource
  void anOperatorCanDoJustWhatItsScopeAllowsAndAllOfThatIsLogged(Scope scope, @TempDir Path root)
      throws Exception {
    try (Hospital hospital = new Hospital(root)) {
      List<Deed> deeds = deeds(hospital);
      Identity identity = hospital.operator().newIdentity(Role.OPERATOR, "sam", List.of(scope));
      try (AuthorityClient sam = AuthorityClient.connect(identity, List.of(hospital.address))) {
        for (Deed deed : deeds) {
          long bytes = hospital.authority.ledger().bytes();
          if (scope == deed.needs || scope == Scope.ALL) {
            deed.request.make(sam);
            assertThat(actsOf(identity, sam)).anyMatch(it -> it.startsWith(deed.logged));
          } else {
            assertThatThrownBy(() -> deed.request.make(sam), deed.logged)
                .hasMessageContaining("the scope '" + deed.needs);
            assertThat(hospital.authority.ledger().bytes()).isEqualTo(bytes);
          }
        }
        assertThat(sam.operators()).contains(identity.certificate());
        List<String> before = actsOf(identity, sam);
        hospital.restart();
        assertThat(actsOf(identity, hospital.operator())).isEqualTo(before);
      }
    }
  }

  private static List<Deed> deeds(Hospital hospital) throws Exception {
    AuthorityClient olga = hospital.operator();
    Certificate phone = hospital.enrol("alice");
    Certificate keepers = hospital.enrol("keeper");
    olga.nameKeeper(Optional.of(KEEPER), false);
    Certificate oscar = olga.newIdentity(Role.OPERATOR, "oscar").certificate();
    olga.newIdentity(Role.OPERATOR, "otto");
    hospital.mirror(olga.newIdentity(Role.RELAY, "n1"), _ -> {});
    Certificate node = olga.newIdentity(Role.RELAY, "n2").certificate();
    ListRole rota = ListRole.newBuilder().setName("ICU").addPeople("alice").build();
    Order ottoLeaves = Order.newBuilder().setUser("otto").setLeaves(true).build();
    Revoke.Builder root = Revoke.newBuilder().setUnlisted(Protos.bytes(Hash.ZERO));
    return List.of(
        new Deed(Scope.HELP_DESK, "invite alice", it -> it.inviteOwner(ALICE, "", DAY)),
        new Deed(
            Scope.HELP_DESK,
            "certify device bob",
            it -> it.certify(List.of(Keys.fresh().claims("bob", "Bob")))),
        new Deed(
            Scope.HELP_DESK,
            "revoke alice, certificate " + phone.id(),
            it -> it.revoke(ALICE, phone.id())),
        new Deed(Scope.ROTAS, "list-roles ICU [alice]", it -> it.listRoles(List.of(rota))),
        new Deed(
            Scope.ROTAS,
            "list-roles ICU [alice], by hand",
            it -> it.listRoles(List.of(rota.toBuilder().setByHand(true).build()))),
        new Deed(Scope.HELP_DESK, "revoke alice, leaver", it -> it.revokeLeaver(ALICE)),
        new Deed(Scope.RECORDS, "invite keeper", it -> it.inviteOwner(KEEPER, "", DAY)),
        new Deed(
            Scope.RECORDS,
            "certify device keeper",
            it -> it.certify(List.of(Keys.fresh().claims("keeper", "Dr keeper")))),
        new Deed(
            Scope.RECORDS,
            "name-keeper keeper, with chats",
            it -> it.nameKeeper(Optional.of(KEEPER), true)),
        new Deed(Scope.RECORDS, "revoke keeper", it -> it.revoke(KEEPER, keepers.id())),
        new Deed(Scope.CLUSTER, "certify relay n3", it -> it.newIdentity(Role.RELAY, "n3")),
        new Deed(Scope.CLUSTER, "revoke n2", it -> it.revoke(node.subject(), node.id())),
        new Deed(Scope.CLUSTER, "announce-restore", it -> it.announceRestore(Map.of(0, 1))),
        new Deed(Scope.ALL, "certify witness w1", it -> it.newIdentity(Role.WITNESS, "w1")),
        new Deed(Scope.ALL, "certify operator eve", it -> it.newIdentity(Role.OPERATOR, "eve")),
        new Deed(Scope.ALL, "revoke oscar", it -> it.revoke(oscar.subject(), oscar.id())),
        new Deed(Scope.ALL, "revoke otto, leaver", it -> it.draft(List.of(ottoLeaves)).apply()),
        new Deed(Scope.ALL, "revoke @.root", it -> it.revoke(RootKey.SUBJECT, root)));
  }

  private static List<String> actsOf(Identity operator, AuthorityClient reader) throws IOException {
    return reader.acts().getActsList().stream()
        .filter(it -> it.getCertificate().equals(Protos.bytes(operator.certificate().id())))
        .map(it -> it.getAction() + " " + it.getDetail())
        .toList();
  }
}
