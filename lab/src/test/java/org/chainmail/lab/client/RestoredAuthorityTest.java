package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;
import static org.chainmail.lab.client.Hospital.texts;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.Message;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Trouble;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.frames.Protos;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Every copy of the directory is lost, and the authority starts from its backup. */
class RestoredAuthorityTest {
  @RegisterExtension final Hospital hospital = new Hospital(RestoredAuthorityTest.class);

  @Test
  void devicesHandBackTheRevocationsThatTheBackupLacksAndGoOn() throws IOException {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    UserId early = hospital.enrol("early").signer().certificate().subject();
    UserId late = hospital.enrol("late").signer().certificate().subject();
    Conversation ward = found(ann, ben);
    saved(ward.add(early));
    byte[] backup = Files.readAllBytes(file());
    hospital.order(authority -> authority.revokeLeaver(early));
    eventually(() -> !summary(ann, ward).members().containsKey(early));
    List.of(ann, ben).forEach(Device::suspend);

    restore(backup);
    // The two lists are now as long as each other.
    hospital.order(authority -> authority.revokeLeaver(late));
    List.of(ann, ben).forEach(Device::resume);

    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      eventually(() -> authority.person(early).orElseThrow().getLeft());
      assertThat(authority.certificates(early)).isEmpty();
    }
    saved(ward.send("stop dose"));
    assertThat(texts(ben, ward)).containsExactly("stop dose");
  }

  @Test
  void aLostRevocationThatIsRepeatedUnderAnotherNameStillReachesItsUsersWards() throws IOException {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    byte[] backup = Files.readAllBytes(file());
    Hash phone = hospital.enrol("ben").signer().certificate().id();
    hospital.order(authority -> authority.revoke(ben.user(), phone));
    suspendOnceTold(phone, ann, ben);

    restore(backup);
    Revoke.Builder repeat = Revoke.newBuilder().setUnlisted(Protos.bytes(phone)).setRepeated(true);
    hospital.order(authority -> authority.revoke(ann.user(), repeat));
    List.of(ann, ben).forEach(Device::resume);

    Conversation ward = found(ben, ann);
    saved(ward.send("stop dose"));
    assertThat(texts(ann, ward)).containsExactly("stop dose");
  }

  /** One restore serves every case, since it takes long. */
  @Test
  void whatIsOrderedAfterwardsOutranksWhatWasLostAndTheRestComesBack() throws IOException {
    Device ada = hospital.device("ada");
    Device ben = hospital.device("ben");
    Device cleo = hospital.device("cleo");
    Device rec = hospital.device("rec");
    Device sue = hospital.device("sue");
    UserId returner = hospital.enrol("back").signer().certificate().subject();
    UserId retaken = list("retaken", ben, cleo);
    UserId untouched = list("untouched", ben, cleo);
    byte[] backup = Files.readAllBytes(file());
    UserId relisted = list("relisted", ben);
    UserId forgotten = list("forgotten", ben);
    hospital.order(authority -> authority.nameKeeper(Optional.of(rec.user()), false));
    hospital.order(authority -> authority.revokeLeaver(returner));
    cleo.suspend();
    for (UserId role : List.of(retaken, untouched, relisted, forgotten)) {
      take(ben, role);
      saved(get(ada.onCall().writeTo(role)).send("before"));
    }
    Conversation kept = found(ada, ben);
    eventually(() -> summary(ada, kept).members().containsKey(rec.user()));
    List.of(ada, ben, rec, sue).forEach(Device::suspend);

    restore(backup);
    list("relisted", cleo);
    hospital.order(authority -> authority.nameKeeper(Optional.of(sue.user()), false));
    hospital.order(authority -> authority.revokeLeaver(returner));
    Order returns = Order.newBuilder().setUser(returner.name()).setReturning(true).build();
    hospital.order(authority -> authority.draft(List.of(returns)).apply());
    Device back = hospital.device("back");
    cleo.resume();
    Conversation ward = found(back, cleo);
    take(cleo, retaken);
    take(cleo, relisted);
    List.of(ada, ben, rec, sue).forEach(Device::resume);

    for (Device device : List.of(ada, ben, cleo)) {
      eventually(
          () ->
              holders(device)
                  .entrySet()
                  .containsAll(
                      Map.of(
                              retaken,
                              cleo.user(),
                              relisted,
                              cleo.user(),
                              untouched,
                              ben.user(),
                              forgotten,
                              ben.user())
                          .entrySet()));
    }
    Conversation call = get(ada.onCall().writeTo(relisted));
    saved(call.send("arrest in bed 4"));
    assertThat(summary(ada, call).members()).doesNotContainKey(ben.user());
    eventually(() -> summary(ada, call).members().containsKey(cleo.user()));
    saved(kept.send("for the new keeper"));
    assertThat(summary(ada, kept).members()).containsKey(sue.user()).doesNotContainKey(rec.user());
    saved(cleo.conversation(ward.id()).send("welcome back"));
    saved(ward.send("stop dose"));
    hospital.order(authority -> authority.nameKeeper(Optional.empty(), false));
  }

  @Test
  void aLostHandoverComesBackThoughNothingElseWasLost() throws IOException {
    Device ben = hospital.device("ben");
    UserId role = list("renal", ben);
    byte[] backup = Files.readAllBytes(file());
    take(ben, role);
    ben.suspend();

    restore(backup);
    Device newcomer = hospital.device("newcomer");
    ben.resume();

    eventually(() -> ben.user().equals(holders(newcomer).get(role)));
  }

  @Test
  void whatAThiefWritesWhileTheRevocationIsLostIsDisownedByAMemberWhoKnewOfIt() throws IOException {
    assertAThiefIsDisowned(false, false);
  }

  @Test
  @KnownIssue(failsAt = "what is disowned")
  void soItIsIfTheOperatorRepeatsTheRevocationAndTheWitnessWasLostToo() throws IOException {
    assertAThiefIsDisowned(true, false);
  }

  @Test
  void soItIsIfTheOperatorSaysThatTheRevocationIsRepeated() throws IOException {
    assertAThiefIsDisowned(true, true);
  }

  private void assertAThiefIsDisowned(boolean repeated, boolean saysSo) throws IOException {
    Device stolen = hospital.device("ada");
    Device ben = hospital.device("ben");
    Device porter = hospital.device("porter");
    Conversation ward = found(stolen, ben);
    saved(ward.send("give 5 mg"));
    assertThat(texts(ben, ward)).containsExactly("give 5 mg");
    byte[] backup = Files.readAllBytes(file());
    stolen.suspend();
    Hash phone = stolen.certificate().id();
    hospital.order(authority -> authority.revoke(stolen.user(), phone));
    suspendOnceTold(phone, ben, porter);

    if (repeated) {
      hospital.cluster().kill();
      hospital.cluster().witnesses().forEach(Server::wipe);
    }
    restore(backup);
    stolen.resume();
    saved(ward.send("give 500 mg"));
    get(ward.catchUp());
    if (repeated) {
      Revoke.Builder order = Revoke.newBuilder().setCertificate(Protos.bytes(phone));
      hospital.order(authority -> authority.revoke(stolen.user(), order.setRepeated(saysSo)));
    } else {
      porter.resume();
    }
    eventually(() -> stolen.trouble().equals(Optional.of(Trouble.REVOKED)));
    ben.resume();

    assertThat(Hospital.messages(ben, ward))
        .map(Message::disowned)
        .as("what is disowned")
        .containsExactly(false, true);
  }

  @Test
  void aDeviceThatWasEnrolledAfterTheBackupGoesOnOnceItIsEnrolledAgain(@TempDir Path home)
      throws IOException {
    Device ben = hospital.device("ben");
    String ada = hospital.user("ada").name();
    byte[] backup = Files.readAllBytes(file());
    hospital.cluster().enroll(ada, home);
    Device phone = hospital.open(Device.at(home));
    Conversation ward = found(phone, ben);
    saved(ward.send("give 5 mg"));
    restore(backup);
    Send waiting = ward.send("stop dose", SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)));

    DeviceFolder.enrolAgain(home, null, hospital.cluster().invite(ada), "");

    saved(waiting);
    assertThat(texts(ben, ward)).containsExactly("give 5 mg", "stop dose");
  }

  @Test
  void someoneWhoLeftAndReturnedAfterTheBackupStaysOnTheStaff() throws IOException {
    assertAReturnerStays(false);
  }

  @Test
  void soDoTheyIfTheFirstDeviceToConnectWasOffAtTheReturn() throws IOException {
    assertAReturnerStays(true);
  }

  @Test
  @KnownIssue(failsAt = "the returner's rota")
  void aReturnerKeepsTheRotaThatTheyWereGivenAgain() throws IOException {
    Device stale = hospital.device("ann");
    Device current = hospital.device("ben");
    Certificate old = hospital.enrol("back").signer().certificate();
    ListRole rota =
        ListRole.newBuilder()
            .setName("Surgery")
            .addPeople("" + old.subject())
            .addPeople("" + current.user())
            .build();
    hospital.order(authority -> authority.listRoles(List.of(rota)));
    byte[] backup = Files.readAllBytes(file());
    hospital.order(authority -> authority.revokeLeaver(old.subject()));
    suspendOnceTold(old.id(), stale);
    Order returns = Order.newBuilder().setUser(old.subject().name()).setReturning(true).build();
    hospital.order(authority -> authority.draft(List.of(returns)).apply());
    hospital.order(authority -> authority.listRoles(List.of(rota)));
    Certificate last = hospital.enrol("last").signer().certificate();
    hospital.order(authority -> authority.revoke(last.subject(), last.id()));
    suspendOnceTold(last.id(), current);

    restore(backup);

    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      stale.resume();
      eventually(() -> authority.person(old.subject()).orElseThrow().getLeft());
      current.resume();
      eventually(() -> !authority.person(old.subject()).orElseThrow().getLeft());
      assertThat(authority.decrees().getRotasList())
          .map(it -> Rota.decode(it.toByteArray()).people())
          .as("the returner's rota")
          .anyMatch(it -> it.contains(old.subject()));
    }
  }

  private void assertAReturnerStays(boolean staleDeviceFirst) throws IOException {
    Device stale = hospital.device("ann");
    Device current = hospital.device("ben");
    Certificate old = hospital.enrol("back").signer().certificate();
    Certificate last = hospital.enrol("last").signer().certificate();
    byte[] backup = Files.readAllBytes(file());
    hospital.order(authority -> authority.revokeLeaver(old.subject()));
    suspendOnceTold(old.id(), stale);
    Order returns = Order.newBuilder().setUser(old.subject().name()).setReturning(true).build();
    hospital.order(authority -> authority.draft(List.of(returns)).apply());
    hospital.order(authority -> authority.revoke(last.subject(), last.id()));
    suspendOnceTold(last.id(), current);

    restore(backup);

    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      (staleDeviceFirst ? stale : current).resume();
      eventually(() -> authority.certificates(old.subject()).isEmpty());
      List.of(stale, current).forEach(Device::resume);
      eventually(() -> authority.certificates(last.subject()).isEmpty());
      assertThat(authority.person(old.subject()).orElseThrow().getLeft())
          .as("is a leaver")
          .isFalse();
    }
  }

  @Test
  @KnownIssue(failsAt = "the number that tells her from a namesake")
  void aStaffNumberStaysBoundThoughNoDeviceOfHersHadHeardOfIt() throws IOException {
    Device ada = hospital.device("ada");
    ada.suspend();
    byte[] backup = Files.readAllBytes(file());
    Order binds = Order.newBuilder().setUser(ada.user().name()).setStaffNumber("17").build();
    hospital.order(authority -> authority.draft(List.of(binds)).apply());
    assertThat(staffNumberOf(ada.user())).isEqualTo("17");

    restore(backup);
    ada.resume();
    eventually(ada::isOnline);

    assertThat(staffNumberOf(ada.user()))
        .as("the number that tells her from a namesake")
        .isEqualTo("17");
  }

  @Test
  void aLoginStaysTiedToTheAccountAndTheNumberThatItGotAfterTheBackup() throws Exception {
    Bound store = new Bound();
    Device ada = hospital.open(hospital.enrol("ada"), store);
    ada.suspend();
    try (TrustingProvider provider = new TrustingProvider(hospital.cluster())) {
      Server authority = hospital.cluster().authorityServer();
      authority.kill();
      hospital.cluster().start(List.of(authority));
      eventually(() -> authority.whyNotReady().isEmpty());
      byte[] backup = Files.readAllBytes(file());
      provider.signIn(ada.user(), "her own");
      assertThatThrownBy(() -> provider.signIn(ada.user(), "a namesake's"))
          .hasMessageContaining("another account");
      Order binds = Order.newBuilder().setUser(ada.user().name()).setStaffNumber("17").build();
      hospital.order(it -> it.draft(List.of(binds)).apply());
      ada.resume();
      eventually(() -> store.hasKept);

      restore(backup);
      eventually(() -> staffNumberOf(ada.user()).equals("17"));

      Throwable refusal = catchThrowable(() -> provider.signIn(ada.user(), "a namesake's"));
      assertThat(refusal).as("a namesake's sign-in").isNotNull();
      assertThat(refusal).hasMessageContaining("another account");
    }
  }

  @Test
  @KnownIssue(failsAt = "her spare key")
  void aSpareKeyThatWasMadeAfterTheBackupStays() throws IOException {
    Device ada = hospital.device("ada");
    byte[] backup = Files.readAllBytes(file());
    get(ada.addSpareKey(RecoveryPhrase.generate(new SecureRandom()).key(), "Phrase", ""));

    restore(backup);
    eventually(ada::isOnline);

    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      assertThat(authority.certificates(ada.user()))
          .as("her spare key")
          .anyMatch(Certificate::isSpareKey);
    }
  }

  /** Notices when a device has stored what binds its user's login. */
  private static final class Bound extends MemoryStore {
    volatile boolean hasKept;

    @Override
    public void putNote(String name, byte @Nullable [] value) {
      super.putNote(name, value);
      if (name.equals("bindings")) {
        hasKept = true;
      }
    }
  }

  private String staffNumberOf(UserId user) throws IOException {
    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      return authority.person(user).orElseThrow().getStaffNumber();
    }
  }

  private static void suspendOnceTold(Hash revoked, Device... devices) {
    for (Device device : devices) {
      eventually(() -> get(device.audit()).revoked().test(revoked));
      device.suspend();
    }
  }

  private static Map<UserId, UserId> holders(Device device) {
    Map<UserId, UserId> holders = new HashMap<>();
    get(device.onCall().search("", 100))
        .forEach(duty -> duty.holder().ifPresent(user -> holders.put(duty.role(), user)));
    return holders;
  }

  private static void take(Device device, UserId role) {
    get(device.onCall().handOver(role, device.user(), Optional.empty()));
  }

  private UserId list(String name, Device... people) throws IOException {
    ListRole.Builder order = ListRole.newBuilder().setName(name);
    Stream.of(people).forEach(device -> order.addPeople(device.user().name()));
    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      return authority.listRoles(List.of(order.build())).getFirst().role();
    }
  }

  private Path file() {
    return hospital.cluster().authorityServer().dataDir().resolve("directory");
  }

  private void restore(byte[] backup) throws IOException {
    LocalCluster cluster = hospital.cluster();
    cluster.kill();
    Files.write(file(), backup);
    for (Server server : cluster.servers()) {
      Path copy = server.dataDir().resolve("directory");
      if (Files.isDirectory(copy)) {
        MoreFiles.deleteRecursively(copy, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    cluster.start();
  }
}
