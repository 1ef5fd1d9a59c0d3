package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.authority.lists.RotaList;
import org.chainmail.authority.lists.SheetFormat;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Handovers;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DecreesTest {
  private static final UserId ROLE = new UserId("@cardiologyoncall");

  @TempDir Path root;
  private Hospital hospital;
  private Signer ann;
  private Signer bob;

  @BeforeEach
  void start() throws Exception {
    hospital = new Hospital(root);
    ann = enrol("ann");
    bob = enrol("bob");
    list("Cardiology on call", "ann", "bob");
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
  }

  @Test
  void ofTwoWhoTakeARoleAtOnceOneIsToldThatTheOtherHasIt() throws Exception {
    Handover first = hospital.authority.handOver(taking(ann, Head.ZERO));
    assertThatThrownBy(() -> hospital.authority.handOver(taking(bob, Head.ZERO)))
        .hasMessageContaining("has just been handed to");
    assertThat(hospital.authority.handOver(taking(ann, Head.ZERO)).head()).isEqualTo(first.head());
    Handover second = hospital.authority.handOver(taking(bob, first.head()));
    assertThatThrownBy(() -> hospital.authority.handOver(taking(enrol("eve"), second.head())))
        .hasMessageContaining("eve is not listed");

    hospital.restart();
    Signed record =
        hospital
            .authority
            .ledger()
            .handovers(Handovers.newBuilder().setRole(ROLE.name()).setBefore(99).build());
    assertThat(record.getRecordsList())
        .map(it -> Handover.decode(it.toByteArray()).head())
        .containsExactly(second.head(), first.head());
  }

  @Test
  void aLeaverComesOffRotasAndKeepsNoRecordsAndTheOldWordIsRevoked() throws Exception {
    hospital.operator().nameKeeper(Optional.of(user(ann)), false);
    DirectoryState directory = hospital.authority.directory();
    Rota rota = directory.decrees().rota(ROLE).orElseThrow();
    RecordsPolicy policy = directory.decrees().policy().orElseThrow();
    hospital.operator().revokeLeaver(user(ann));
    hospital.operator().revokeLeaver(user(ann));

    assertThat(directory.decrees().rota(ROLE).orElseThrow().people()).containsExactly(user(bob));
    assertThat(directory.decrees().policy().orElseThrow().keeper()).isEmpty();
    assertThat(List.of(rota.id(), policy.id())).allMatch(directory::isRevoked);
    assertThat(directory.revocations(0))
        .filteredOn(Revocation::isDeparture)
        .map(Revocation::subject)
        .containsExactly(user(ann));
  }

  @Test
  void aLeaverOfTheFirstReleaseGetsADepartureOnce() throws Exception {
    TrustAnchor anchor = hospital.authority.anchor();
    hospital.stop();
    try (DirectoryLog log =
        DirectoryLog.open(hospital.folder(), anchor, DirectoryLog.OnDamage.REFUSE, (_, _) -> {})) {
      log.append(
          List.of(
              DirectoryChange.newBuilder()
                  .addUninvited("old")
                  .setLeft(true)
                  .build()
                  .toByteArray()));
    }
    hospital.restart();
    hospital.restart();
    assertThat(hospital.authority.directory().revocations(0))
        .filteredOn(Revocation::isDeparture)
        .map(Revocation::subject)
        .containsExactly(new UserId("old"));
  }

  @Test
  void aListWithOneMistakeChangesNothing() throws Exception {
    List<ListRole> roles = List.of(role("ICU on call", "ann"), role("CARDIOLOGY ON-CALL", "bbo"));
    assertThatThrownBy(() -> hospital.operator().listRoles(roles))
        .hasMessageContaining("bbo is not on the staff");
    assertThat(hospital.operator().decrees().getRotasCount()).isEqualTo(1);
    assertThat(list("Cardiology on call", "bob", "ann")).isEmpty();
    assertThat(list("Кардиолог", "ann").getFirst().role())
        .isNotEqualTo(list("Хирург", "ann").getFirst().role());
    assertThatThrownBy(() -> hospital.invite("@icu")).hasMessageContaining("marks an on-call role");
  }

  @Test
  void rolesWhoseNumbersDifferOnlyBySignsAreNotOne() throws Exception {
    Path file =
        Files.writeString(
            root.resolve("rota.csv"), "role;login\nWard 1.1;ann\nWard 11;bob\nWard 1-1;bob\n");
    List<Rota> roles =
        hospital.operator().listRoles(RotaList.read(file, SheetFormat.USUAL, RotaListTest.LONDON));

    assertThat(roles).map(Rota::role).hasSize(3).doesNotHaveDuplicates();
    assertThat(list("ward 1. 1", "bob").getFirst().role()).isEqualTo(roles.getFirst().role());
    assertThat(list("WARD-11", "ann").getFirst().role()).isEqualTo(roles.get(1).role());
  }

  @Test
  void aRoleInOtherPunctuationIsNotMadeBesideTheFirst() throws Exception {
    list("Cardiology on call", "ann");

    for (String name : List.of("Cardiology (on call)", "Cardiology: on call")) {
      assertThatThrownBy(() -> list(name, "bob"))
          .hasMessageContaining("beside \"Cardiology on call\"");
    }
    assertThat(list("Cardiology+ on call", "bob")).hasSize(1);
  }

  @Test
  void someoneWhoIsListedAgainHoldsNothingUntilTheNextHandover() throws Exception {
    enrol("cy");
    Handover first =
        hospital.authority.handOver(
            Handover.Request.sign(ROLE, Head.ZERO, user(ann), Optional.of(user(bob)), ann));
    list("Cardiology on call", "bob");
    list("Cardiology on call", "ann", "bob");
    Rota rota = list("Cardiology on call", "ann", "bob", "cy").getFirst();

    Duty duty = new Duty(rota, Optional.of(first));
    assertThat(duty.holder()).isEmpty();
    assertThat(duty.backup()).contains(user(bob));
    Handover second = hospital.authority.handOver(taking(ann, first.head()));
    assertThat(new Duty(rota, Optional.of(second)).holder()).contains(user(ann));
  }

  @Test
  void aRotaReadsAlikeWithTitlesAndMergedCells() throws Exception {
    Path file =
        Files.writeString(
            root.resolve("rota.csv"),
            "January;;\r\n\r\nRole;Name;Login\r\nICU on call;Ann;ANN\r\n;Bob;bob\r\nicu on-call;Cy;cy\r\nTotal;3;\r\n");
    assertThat(RotaList.read(file, SheetFormat.USUAL, RotaListTest.LONDON))
        .containsExactly(role("ICU on call", "ann", "bob", "cy"));
  }

  @Test
  void aSecondRestoreOutranksOneThatWasAnnouncedWhileTheClockWasAhead() throws Exception {
    hospital.clockAhead = Duration.ofDays(1);
    RestoreNotice first = announceThatShardZeroGoesOnIn(1);
    hospital.clockAhead = Duration.ZERO;
    hospital.restart();

    assertThat(announceThatShardZeroGoesOnIn(2).atMillis()).isGreaterThan(first.atMillis());
  }

  private RestoreNotice announceThatShardZeroGoesOnIn(int successor) throws IOException {
    return RestoreNotice.decode(
        hospital
            .authority
            .announceRestore(Map.of(0, successor))
            .getRestoreNotices(0)
            .toByteArray());
  }

  private Signer enrol(String user) throws Exception {
    SigningKey key = SigningKey.generate(Ed25519.fastest());
    Hospital.Keys keys = new Hospital.Keys(key.publicKey(), Hospital.Keys.fresh().encryption());
    return new Signer(hospital.redeem(hospital.invite(user), keys).certificate(), key);
  }

  private List<Rota> list(String name, String... people) throws IOException {
    return hospital.operator().listRoles(List.of(role(name, people)));
  }

  private static ListRole role(String name, String... people) {
    return ListRole.newBuilder().setName(name).addAllPeople(List.of(people)).build();
  }

  private static Handover.Request taking(Signer device, Head previous) {
    return Handover.Request.sign(ROLE, previous, user(device), Optional.empty(), device);
  }

  private static UserId user(Signer device) {
    return device.certificate().subject();
  }
}
