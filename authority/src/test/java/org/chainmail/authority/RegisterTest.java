package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.authority.Hospital.Keys;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DeviceRecord;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.JudgedOrders;
import org.chainmail.wire.relay.Card;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.Search;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One login is one person, and a list of orders takes effect whole or not at all. */
class RegisterTest {
  private static final UserId BOB = new UserId("bob");
  private static final Duration DAY = Duration.ofDays(1);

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
  void aLoginGoesToNoOtherNameEvenOnceItsDevicesAreRevoked() throws Exception {
    Certificate phone =
        hospital.operator().certify(List.of(Keys.fresh().claims("bob", "Bob O'Ray"))).getFirst();
    hospital.operator().revoke(BOB, phone.id());
    hospital.restart();

    assertThatThrownBy(() -> hospital.operator().inviteOwner(BOB, "Bob Stone", DAY))
        .hasMessageContaining("bob is the login of \"Bob O'Ray\"");
    assertThat(hospital.operator().inviteOwner(BOB, "", DAY).terms().displayName())
        .isEqualTo("Bob O'Ray");
    assertThat(hospital.operator().inviteOwner(BOB, "BÖB O’RAY", DAY).user()).isEqualTo(BOB);
  }

  @Test
  void aNewNameCancelsOnlyTheInvitationsInTheOldOne() throws Exception {
    Invitation old = hospital.operator().inviteOwner(BOB, "Bob Ray", DAY);
    JudgedOrders renaming =
        hospital.operator().draft(List.of(inviting("bob", "Bob Stone").setRenamed(true).build()));
    renaming.apply();
    hospital.restart();

    assertThatThrownBy(() -> hospital.redeem(old, Keys.fresh())).hasMessageContaining("cancelled");
    assertThat(hospital.operator().person(BOB).orElseThrow().getInvitationsExpireMsCount()).isOne();
    hospital.redeem(Invitation.parse(renaming.rulings().getFirst().getInvitation()), Keys.fresh());
    assertThat(hospital.operator().person(BOB).orElseThrow().getInvitationsExpireMsCount())
        .isZero();
  }

  @Test
  void aDraftIsJudgedAgainWhenItIsApplied() throws IOException {
    JudgedOrders draft =
        hospital
            .operator()
            .draft(List.of(inviting("ann", "Ann").build(), inviting("bob", "Bob Stone").build()));
    hospital.operator().inviteOwner(BOB, "Bob Ray", DAY);

    assertThatThrownBy(draft::apply).hasMessageContaining("Bob Ray");
    assertThat(hospital.operator().people()).extracting(PersonRecord::getUser).containsOnly("bob");
  }

  @Test
  void aDraftKeepsWhatWasChangedAfterItWasMade() throws IOException {
    JudgedOrders draft = hospital.operator().draft(List.of(inviting("bob", "Bob").build()));
    hospital.operator().draft(List.of(inviting("bob", "Bob").setDepartment("ICU").build())).apply();

    draft.apply();

    assertThat(hospital.operator().person(BOB).orElseThrow().getDepartment()).isEqualTo("ICU");
  }

  @Test
  void aLeaverFromBeforeListingsIsStillOne() {
    DirectoryState directory = new DirectoryState();
    directory.apply(DirectoryChange.newBuilder().addUninvited("bob").setLeft(true).build());

    assertThat(directory.lookup(Lookup.newBuilder().addUsers("bob").build()).getCards(0).getLeft())
        .isTrue();
  }

  @Test
  void aListThatACrashCutShortChangesNobodyAnywhere() throws Exception {
    hospital
        .operator()
        .draft(IntStream.range(0, 2100).mapToObj(i -> inviting("u" + i, "").build()).toList())
        .apply();
    assertThat(hospital.operator().people()).hasSize(2100);
    hospital.stop();
    try (FileChannel log =
        FileChannel.open(hospital.folder().resolve("directory"), StandardOpenOption.WRITE)) {
      log.truncate(log.size() / 2);
    }

    hospital.start(hospital.folder());
    hospital.invite("bob");
    hospital.restart();

    assertThat(hospital.operator().people()).extracting(PersonRecord::getUser).containsOnly("bob");
    assertThat(search(mirror().directory(), "")).containsExactly("bob");
  }

  @Test
  void searchFoldsTextTakesWordsInAnyOrderAndPutsTheBestFirst() throws IOException {
    hospital
        .operator()
        .draft(
            List.of(
                inviting("a.mcdevitt", "Ann McDevitt").build(),
                inviting("b.devlin", "Bo Devlin").setDepartment("Cardiology").build(),
                inviting("dev", "Dev Patel").build(),
                inviting("gone", "Dev Gone").setLeaves(true).build(),
                inviting("h.o'dwyer", "Hélène O’Dwyer").build()))
        .apply();
    DirectoryState directory = hospital.authority.directory();

    assertThat(search(directory, "O'Dwyer helene")).containsExactly("h.o'dwyer");
    assertThat(search(directory, "@dev")).containsExactly("dev", "b.devlin", "a.mcdevitt");
    assertThat(search(directory, "cardio")).containsExactly("b.devlin");
    Search.Builder outside = Search.newBuilder().setText("dev").setLimit(1).addExcept("dev");
    assertThat(directory.search(outside.build()).getCards(0).getUser()).isEqualTo("b.devlin");
  }

  @Test
  void aDevicesLastUseComesFromTheNodesAndOutlastsARestart() throws Exception {
    Certificate used = hospital.enrol("bob");
    hospital.enrol("bob");
    DirectoryMirror node = mirror();

    node.noteUse(used);
    hospital.authority.signHead();
    await().atMost(Duration.ofMinutes(1)).until(() -> devices().getFirst().getLastUsedMs() > 0);
    hospital.restart();

    assertThat(devices()).allMatch(device -> device.getEnrolledMs() > 0);
    assertThat(devices()).extracting(it -> it.getLastUsedMs() > 0).containsExactly(true, false);
  }

  private List<DeviceRecord> devices() throws IOException {
    return hospital.operator().person(BOB).orElseThrow().getDevicesList();
  }

  private DirectoryMirror mirror() throws IOException {
    DirectoryMirror mirror =
        hospital.mirror(hospital.operator().newIdentity(Role.RELAY, "n1"), _ -> {});
    await().atMost(Duration.ofMinutes(1)).until(() -> mirror.whyNotReady().isEmpty());
    return mirror;
  }

  private static List<String> search(DirectoryState directory, String text) {
    return directory
        .search(Search.newBuilder().setText(text).setLimit(10).build())
        .getCardsList()
        .stream()
        .map(Card::getUser)
        .toList();
  }

  private static Order.Builder inviting(String user, String name) {
    return Order.newBuilder().setUser(user).setName(name).setInvitationMs(DAY.toMillis());
  }
}
