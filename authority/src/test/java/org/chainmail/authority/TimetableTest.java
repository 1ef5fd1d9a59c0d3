package org.chainmail.authority;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.rota.Timekeeper;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.RotaShift;
import org.chainmail.wire.authority.Timetable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real authority, whose clock is moved on, hands a role over by a file's times. */
class TimetableTest {
  private static final UserId ROLE = new UserId("@icu");
  private static final long HOUR_MILLIS = 3_600_000;

  private final long start = System.currentTimeMillis();
  @AutoClose private Hospital hospital;
  private Signer cy;

  @BeforeEach
  void open(@TempDir Path root) throws Exception {
    hospital = new Hospital(root);
    hospital.device("ann");
    hospital.device("bob");
    cy = hospital.device("cy");
  }

  @Test
  void aFileThatOnlyChangesThePastLeavesWhoeverCoversAGap() throws Exception {
    load(shift(-3, -1, "cy"), shift(2, 3, "bob"));
    hospital.authority.handOver(
        Handover.Request.sign(ROLE, duty().head(), new UserId("cy"), Optional.empty(), cy));

    load(shift(-3, -2, "ann"), shift(-2, -1, "bob"), shift(2, 3, "bob"));

    assertThat(dueAt(System.currentTimeMillis())).isEmpty();
    assertThat(duty().holder()).contains(new UserId("cy"));
  }

  @Test
  void tooManyShiftsForOneRequestAreRefusedWithTheRemedy() {
    ListRole role =
        ListRole.newBuilder()
            .setName("ICU")
            .addAllShifts(Collections.nCopies(2000, shift(0, 1, "ann").build()))
            .build();

    assertThatThrownBy(() -> hospital.operator().listRoles(Collections.nCopies(300, role)))
        .hasMessageContaining("Split the file by roles");
  }

  @Test
  void aStandInOutlastsFilesThatLackThemAndAGapUntilTheNextShift() throws Exception {
    load(shift(-2, -1, "cy"), shift(-1, 1, "ann"));
    awaitHolder("ann");
    hospital.authority.handOver(
        Handover.Request.sign(ROLE, duty().head(), new UserId("cy"), Optional.empty(), cy));

    load(shift(-1, 1, "ann"));
    load(shift(2, 3, "bob"));
    assertThat(duty().holder()).contains(new UserId("cy"));
    assertThat(dueAt(start + 3 * HOUR_MILLIS / 2)).isEmpty();

    hospital.clockAhead = Duration.ofMinutes(121);
    awaitHolder("bob");
  }

  @Test
  void aStandInsBackupKeepsTheRoleThroughARestartUntilTheNextShift() throws Exception {
    standInWithBobAsBackup();

    hospital.authority.revoke(new UserId("cy"), cy.certificate().id());
    awaitHolder("bob");
    hospital.restart();
    assertThat(dueAt(System.currentTimeMillis())).isEmpty();

    hospital.clockAhead = Duration.ofMinutes(61);
    awaitHolder("ann");
  }

  @Test
  void aStandInWhoCameOffTheRotaDoesNotGetTheRoleBackByBeingListedAgain() throws Exception {
    standInWithBobAsBackup();
    ListRole.Builder order = ListRole.newBuilder().setName("ICU").addPeople("ann").addPeople("bob");

    hospital.operator().listRoles(List.of(order.build()));
    awaitHolder("bob");
    hospital.operator().listRoles(List.of(order.addPeople("cy").build()));

    assertThat(dueAt(System.currentTimeMillis())).isEmpty();
    assertThat(duty().holder()).contains(new UserId("bob"));
  }

  @Test
  void aFileThatLacksTheShiftsSinceAStandInsDoesNotBringHimBackInAGap() throws Exception {
    standInWithBobAsBackup();
    hospital.clockAhead = Duration.ofMinutes(61);
    awaitHolder("ann");
    hospital.clockAhead = Duration.ofMinutes(121);
    awaitHolder("nobody");

    load(shift(-1, 1, "ann").setBackup("cy"), shift(3, 4, "bob"));

    assertThat(dueAt(start + 5 * HOUR_MILLIS / 2)).isEmpty();
    assertThat(duty().holder()).isEmpty();
  }

  @Test
  void aFileKeepsAStandInWhoIsBetweenPhones() throws Exception {
    load(shift(-1, 1, "ann"), shift(1, 2, "cy").setBackup("bob"));
    awaitHolder("ann");
    hospital.authority.handOver(
        Handover.Request.sign(
            ROLE, duty().head(), new UserId("cy"), Optional.of(new UserId("bob")), cy));
    hospital.authority.revoke(new UserId("cy"), cy.certificate().id());
    awaitHolder("bob");

    load(shift(-1, 1, "ann"), shift(1, 2, "bob"));

    assertThat(duty().rota().people()).contains(new UserId("cy"));
    hospital.device("cy");
    awaitHolder("cy");
  }

  @Test
  void aFileThatOnlyGivesThePresentShiftABackupKeepsItsStandIn() throws Exception {
    load(shift(-1, 1, "ann"), shift(1, 2, "cy"));
    awaitHolder("ann");
    hospital.authority.handOver(
        Handover.Request.sign(ROLE, duty().head(), new UserId("cy"), Optional.empty(), cy));

    load(shift(-1, 1, "ann").setBackup("bob"), shift(1, 2, "bob"));

    assertThat(duty().rota().people()).contains(new UserId("cy"));
    assertThat(dueAt(System.currentTimeMillis())).isEmpty();
    assertThat(duty().holder()).contains(new UserId("cy"));

    load(shift(-1, 1, "bob"));
    awaitHolder("bob");
  }

  @Test
  void aFilesNewBackupReplacesOneWhoWasNamedByHandBesideTheShiftsHolder() throws Exception {
    load(shift(-1, 1, "ann"), shift(1, 2, "cy"));
    awaitHolder("ann");
    hospital.authority.handOver(
        Handover.Request.sign(
            ROLE, duty().head(), new UserId("ann"), Optional.of(new UserId("cy")), cy));
    hospital.clockAhead = Duration.ofMinutes(1);

    load(shift(-1, 1, "ann").setBackup("bob"), shift(1, 2, "cy"));

    await().atMost(60, SECONDS).until(() -> duty().backup().equals(Optional.of(new UserId("bob"))));
  }

  private void standInWithBobAsBackup() throws IOException {
    load(shift(-1, 1, "ann").setBackup("cy"), shift(1, 2, "ann").setBackup("bob"));
    awaitHolder("ann");
    hospital.authority.handOver(
        Handover.Request.sign(
            ROLE, duty().head(), new UserId("cy"), Optional.of(new UserId("bob")), cy));
  }

  @Test
  void aFirstFileThatBeginsLaterLeavesTheRoleWithItsHolder() throws Exception {
    hospital
        .operator()
        .listRoles(List.of(ListRole.newBuilder().setName("ICU").addPeople("cy").build()));
    hospital.authority.handOver(
        Handover.Request.sign(ROLE, duty().head(), new UserId("cy"), Optional.empty(), cy));

    load(shift(2, 3, "bob"));

    assertThat(duty().holder()).contains(new UserId("cy"));
  }

  @Test
  void beforeAnyShiftWhoeverHasNoDeviceLosesTheirPlaceUntilTheNextHandover() throws Exception {
    load(shift(2, 3, "bob").setBackup("cy"), shift(3, 4, "ann"));
    UserId ann = new UserId("ann");
    UserId bob = new UserId("bob");
    hospital.authority.handOver(
        Handover.Request.sign(ROLE, duty().head(), ann, Optional.of(bob), cy));

    revokeDevicesOf(bob);
    await().atMost(60, SECONDS).until(() -> duty().backup().isEmpty());
    assertThat(duty().holder()).contains(ann);
    hospital.device("bob");
    revokeDevicesOf(ann);
    awaitHolder("nobody");
    assertThat(duty().backup()).isEmpty();

    hospital.clockAhead = Duration.ofMinutes(121);
    awaitHolder("bob");
  }

  private void revokeDevicesOf(UserId user) throws IOException {
    for (Certificate device : hospital.authority.directory().devices(user)) {
      hospital.authority.revoke(user, device.id());
    }
  }

  @Test
  void eachShiftBeginsByItselfEvenIfTheAuthorityWasDownAndAGapCallsEveryone() throws Exception {
    load(shift(-1, 1, "ann").setBackup("cy"), shift(1, 2, "bob"), shift(3, 4, "cy"));
    awaitHolder("ann");
    assertThat(duty().backup()).contains(new UserId("cy"));

    hospital.clockAhead = Duration.ofMinutes(61);
    hospital.restart();
    awaitHolder("bob");

    hospital.clockAhead = Duration.ofMinutes(121);
    awaitHolder("nobody");
    assertThat(duty().firstCalled()).hasSize(3);
    Handover last = duty().handover().orElseThrow();
    assertThat(last.head().index()).isEqualTo(3);
    assertThat(last.isAuthentic(hospital.authority.anchor().newTrust(Ed25519.fastest()))).isTrue();

    hospital.clockAhead = Duration.ZERO;
    awaitHolder("ann");
  }

  @Test
  void aSwapByHandOutlastsTheSameFileAndEndsWithItsShift() throws Exception {
    RotaShift.Builder[] shifts = {shift(-1, 1, "ann"), shift(1, 2, "bob"), shift(2, 3, "cy")};
    load(shifts);
    awaitHolder("ann");
    hospital.authority.handOver(
        Handover.Request.sign(ROLE, duty().head(), new UserId("cy"), Optional.empty(), cy));

    load(shifts);
    ListRole.Builder other =
        ListRole.newBuilder().setName("Renal").addPeople("ann").addShifts(shift(-1, 1, "ann"));
    UserId renal = hospital.operator().listRoles(List.of(other.build())).getFirst().role();
    await()
        .atMost(60, SECONDS)
        .until(() -> hospital.authority.directory().decrees().newestHandover(renal).isPresent());
    assertThat(duty().holder()).contains(new UserId("cy"));

    hospital.clockAhead = Duration.ofMinutes(61);
    awaitHolder("bob");
  }

  @Test
  void aLaterFileLeavesTheShiftsBeforeItAndSomeoneWithNoDeviceIsAGap() throws Exception {
    hospital.invite("dan");
    load(shift(-1, 1, "ann"), shift(1, 5, "bob"));

    load(shift(2, 3, "dan"), shift(3, 4, "cy"));

    hospital.clockAhead = Duration.ofMinutes(61);
    awaitHolder("bob");
    assertThat(hospital.operator().timetables().getFirst().getShiftsList())
        .containsExactly(shift(-1, 2, "").build(), shift(3, 4, "").build());
  }

  @Test
  void theTimeThatAStandInCoversIsNoGapUnlessTheyHaveNoDevice() throws Exception {
    load(shift(-3, -1, "cy"), shift(2, 3, "bob"), shift(4, 5, "ann"));
    hospital.authority.handOver(
        Handover.Request.sign(ROLE, duty().head(), new UserId("cy"), Optional.empty(), cy));

    assertThat(hospital.operator().timetables().getFirst().getShiftsList())
        .containsExactly(shift(-3, 3, "").build(), shift(4, 5, "").build());

    revokeDevicesOf(new UserId("cy"));
    assertThat(hospital.operator().timetables().getFirst().getShiftsList())
        .containsExactly(shift(2, 3, "").build(), shift(4, 5, "").build());
  }

  @Test
  void aShiftWhoseStandInHasNoDeviceIsAGap() throws Exception {
    load(shift(-1, 1, "ann"), shift(1, 2, "bob"), shift(3, 4, "cy"));
    awaitHolder("ann");
    hospital.authority.handOver(
        Handover.Request.sign(ROLE, duty().head(), new UserId("cy"), Optional.empty(), cy));

    revokeDevicesOf(new UserId("cy"));

    awaitHolder("nobody");
    assertThat(hospital.operator().timetables().getFirst().getShiftsList())
        .containsExactly(shift(1, 2, "").build());
  }

  @Test
  void theDirectoryAloneBringsShiftsBackAndDoesNotGrowWithTheSameFile(@TempDir Path restored)
      throws Exception {
    load(shift(-1, 1, "ann"), shift(1, 2, "bob"));
    awaitHolder("ann");
    Timetable kept = hospital.authority.ledger().timetables.get(ROLE);
    load(shift(-1, 1, "ann"), shift(1, 2, "bob"));
    assertThat(hospital.authority.ledger().timetables.get(ROLE)).isSameAs(kept);

    hospital.stop();
    for (String file : List.of("directory", Authority.KEY_FILE)) {
      Files.copy(hospital.folder().resolve(file), restored.resolve(file));
    }
    hospital.clockAhead = Duration.ofMinutes(61);
    hospital.start(restored);

    awaitHolder("bob");
  }

  @Test
  void shiftsThatOverlapChangeNothing() {
    assertThatThrownBy(() -> load(shift(0, 2, "ann"), shift(1, 3, "bob")))
        .hasMessageContaining("must follow one another");
    assertThat(hospital.authority.directory().decrees().rota(ROLE)).isEmpty();
  }

  private RotaShift.Builder shift(int fromHour, int toHour, String holder) {
    return RotaShift.newBuilder()
        .setFromMs(start + fromHour * HOUR_MILLIS)
        .setToMs(start + toHour * HOUR_MILLIS)
        .setHolder(holder);
  }

  private void load(RotaShift.Builder... shifts) throws IOException {
    ListRole.Builder order = ListRole.newBuilder().setName("ICU");
    for (RotaShift.Builder shift : shifts) {
      order.addShifts(shift).addPeople(shift.getHolder());
      if (!shift.getBackup().isEmpty()) {
        order.addPeople(shift.getBackup());
      }
    }
    hospital.operator().listRoles(List.of(order.build()));
  }

  private List<Handover.Request> dueAt(long millis) {
    var key = hospital.authority.issuer().signingKey();
    return new Timekeeper(
            hospital.authority.ledger().timetables, hospital.authority.directory(), key, key)
        .due(millis);
  }

  private Duty duty() {
    return hospital.authority.directory().decrees().duty(ROLE).orElseThrow();
  }

  private void awaitHolder(String login) {
    await()
        .atMost(60, SECONDS)
        .until(() -> duty().holder().map(UserId::name).orElse("nobody"), login::equals);
  }
}
