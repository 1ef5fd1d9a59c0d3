package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.AuthorityKeys;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Succession;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A thief has the authority's key, and the relay helps him. */
class SuccessionTest extends SimulatedWard {
  private final SigningKey stolen = site.authority().key();
  private final List<SimulatedDevice> all = List.of(sister, doctor, nurse);
  private final KeyReplacements key = new KeyReplacements(site, all);

  SuccessionTest() {
    super(1);
    site.authority().makeRoot();
    all.forEach(this::restart);
  }

  @Test
  void aKeyThatWentToAForgedDeviceSealsNothingAfterwards() {
    Certificate forged =
        Certificate.issue(
            new Certificate.Claims(
                Role.DEVICE,
                sister.user(),
                "sister",
                stolen.publicKey(),
                new WrappingKey(new byte[WrappingKey.BYTES]).publicKey()),
            stolen);
    Set<Hash> thiefs = new HashSet<>();
    doctor.watchRequests(
        frame ->
            frame.getAppend().getWrapsList().stream()
                .filter(wrap -> Protos.hash(wrap.getDevice()).equals(forged.id()))
                .forEach(wrap -> thiefs.add(Protos.hash(wrap.getEpoch()))));
    tamperWithLookups(doctor, it -> it.addCertificates(Protos.bytes(forged.encode())));
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    send(doctor, "overheard");
    assertThat(openEpochs()).containsAnyElementsOf(thiefs);
    assertThat(thiefs).isNotEmpty();

    key.replace();
    send(doctor, "private");

    assertThat(messagesOn(sister))
        .map(it -> it.text().orElseThrow())
        .containsExactly("overheard", "private");
    assertThat(openEpochs()).isNotEmpty().doesNotContainAnyElementsOf(thiefs);
  }

  @Test
  @KnownIssue(failsAt = "a device that the thief enrolled")
  void aDeviceThatFirstHeardOfTheThiefsRootTakesTheRealSuccession() {
    key.replace();
    Succession real = site.authority().trust().keys().legacy().orElseThrow().succession();
    AuthorityKeys device = new AuthorityKeys(stolen.publicKey());
    assertThat(device.accepts(real)).isTrue();

    device.pin(new RootKey(new Hash(1, 2, 3, 4)));

    assertThat(device.accepts(real)).as("a device that the thief enrolled").isTrue();
  }

  @Test
  void aThiefsListAndDecreeAreForgottenAndNotBelievedAgain() {
    RecordsPolicy policy =
        RecordsPolicy.issue(1L << 60, Optional.of(new UserId("thief")), true, stolen);
    appendToListOf(doctor, Revocation.issue(sister.certificate().id(), sister.user(), stolen));
    assertThat(doctor.knownRevocations()).contains(sister.certificate().id());

    key.replace();
    settle();
    tamperWithLookups(doctor, it -> it.setRecordsPolicy(Protos.bytes(policy.encode())));
    restart(doctor);
    send(doctor, "after");

    assertThat(doctor.knownRevocations()).doesNotContain(sister.certificate().id());
    assertThat(messagesOn(sister)).map(it -> it.text().orElseThrow()).containsExactly("after");
    assertThat(sister.view(ward).orElseThrow().access().members()).hasSize(3);
  }

  @Test
  void aDeviceThatIsFrozenMeanwhileIsPushedNothingUnderTheNewKey() {
    Runnable thaw = Objects.requireNonNull(nurse.machine().process()).freeze();
    send(doctor, "before");
    key.replace();
    send(doctor, "after");

    thaw.run();
    settle();

    assertThat(world.events()).noneMatch(Observation.Alarm.class::isInstance);
    assertThat(messagesOn(nurse))
        .map(it -> it.text().orElseThrow())
        .containsExactly("before", "after");
  }

  @Test
  void aWardThatIsFoundedAfterwardsKeepsItsFirstKey() {
    key.replace();
    settle();
    sister.run(
        it ->
            it.found(
                NewConversation.ofAdmins("Ward 8", List.of(doctor.user())),
                it.newSendId(),
                SendWatcher.NONE));
    settle();
    ConversationId founded = Iterables.find(sister.recorder().heardOf(), it -> !it.equals(ward));

    doctor.run(
        it ->
            it.conversation(founded)
                .send(Payload.ofText("hello"), SendOptions.DEFAULT, SendWatcher.NONE));
    settle();

    assertThat(messagesOn(sister, founded)).map(Message::index).containsExactly(1L);
  }

  enum Forgery {
    REVOCATION,
    DEPARTURE,
    POLICY
  }

  @ParameterizedTest
  @EnumSource
  void anHonestRelayLetsNoForgeryIntoAChain(Forgery forgery) {
    assertTheWardOutlasts(forgery);
  }

  @Test
  @KnownIssue(failsAt = "what a device that was away reads")
  void norDoesOneThatIsCutOffFromTheAuthority() {
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    switchOff(nurse);
    post(Forgery.REVOCATION);
    undoings.forEach(Runnable::run);

    assertTheWardOutlastsTheKey();
  }

  @Test
  void theSendOfADeviceThatBelievedAForgeryLandsOnceTheKeyIsReplaced() {
    switchOff(nurse);
    appendToListOf(doctor, forgedRevocation());
    send(doctor, "before");

    doctor.setLie(ServerRole.RELAY, List::of);
    key.replace();
    restart(nurse);

    assertThat(messagesOn(nurse)).as("what a device that was away reads").hasSize(1);
  }

  private void assertTheWardOutlasts(Forgery forgery) {
    switchOff(nurse);
    post(forgery);
    assertTheWardOutlastsTheKey();
  }

  private void assertTheWardOutlastsTheKey() {
    send(sister, "before");
    key.replace();
    restart(nurse);

    assertThat(messagesOn(nurse)).as("what a device that was away reads").hasSize(1);
    assertThat(world.events()).noneMatch(Observation.Alarm.class::isInstance);
  }

  private void post(Forgery forgery) {
    var chain = doctor.view(ward).orElseThrow().chain();
    switchOff(doctor);
    ModifiedDevice thief =
        new ModifiedDevice(site, doctor.signer(), site.relay().addresses().getFirst());
    settle();
    Control control =
        switch (forgery) {
          case REVOCATION ->
              new Control.Revoke(forgedRevocation(), Optional.of(new Control.Cutoff(0, 0, 1)));
          case DEPARTURE ->
              new Warrant.Departures(List.of(Revocation.departure(doctor.user(), 1, stolen)))
                  .change();
          case POLICY ->
              RecordsPolicy.issue(1, Optional.of(new UserId("thief")), true, stolen)
                  .change(chain.access());
        };
    assertThat(thief.post(chain, List.of(control)).head()).isNotEqualTo(chain.head());
    settle();
  }

  private Revocation forgedRevocation() {
    return Revocation.issue(new Hash(1, 2, 3, 4), nurse.user(), stolen);
  }

  private void appendToListOf(SimulatedDevice device, Revocation forged) {
    List<Revocation> list = new ArrayList<>(honestList());
    list.add(forged);
    Hash hash = Hash.ZERO;
    for (Revocation item : list) {
      hash = item.appendTo(hash);
    }
    RevocationHead head =
        RevocationHead.issue(list.size(), hash, site.authority().machine().wallMillis(), stolen);
    tamperWithLookups(
        device,
        it ->
            it.clearRevocations()
                .addRevocations(Protos.bytes(forged.encode()))
                .setRevocationHead(Protos.bytes(head.encode())));
    restart(device);
  }

  private List<Revocation> honestList() {
    site.authority().directory().signHead(stolen, 0);
    return site.authority().directory().revocations(0);
  }

  private Set<Hash> openEpochs() {
    return doctor.view(ward).orElseThrow().access().openEpochs().keySet();
  }

  private static void tamperWithLookups(
      SimulatedDevice device, Consumer<Directory.Builder> change) {
    device.setLie(
        ServerRole.RELAY,
        frame -> {
          RelayFrame.Builder told = Lie.parse(frame).toBuilder();
          if (told.hasDirectory()) {
            change.accept(told.getDirectoryBuilder());
          }
          return List.of(told.build().toByteArray());
        });
  }

  private void restart(SimulatedDevice device) {
    switchOff(device);
    device.start();
    settle();
  }
}
