package org.chainmail.authority;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.authority.ThreeHosts.answered;
import static org.chainmail.authority.ThreeHosts.until;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.chainmail.authority.ThreeHosts.Host;
import org.chainmail.authority.notes.FolderNotebook;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Ring;
import org.chainmail.wire.authority.Wake;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverWakingTest {
  private final Set<String> pushed = ConcurrentHashMap.newKeySet();
  private HttpServer service;
  private Hospital hospital;
  private ThreeHosts three;
  private Signer alice;
  private Signer bob;
  private Signer cy;
  private UserId role;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(201, -1);
          exchange.close();
          pushed.add(exchange.getRequestURI().getPath());
        });
    service.start();
    hospital = new Hospital(root, settings());
    alice = hospital.device("alice");
    bob = hospital.device("bob");
    cy = hospital.device("cy");
    ListRole.Builder rota =
        ListRole.newBuilder().setName("ICU").addPeople("bob").addPeople("cy").setPatienceSeconds(1);
    role = hospital.operator().listRoles(List.of(rota.build())).getFirst().role();
    subscribe(bob, "/bobs-phone");
    subscribe(cy, "/cys-phone");
  }

  @AfterEach
  void stop() throws Exception {
    three.close();
    hospital.close();
    service.stop(0);
  }

  @Test
  void theNextLeaderWakesAPhoneThatSubscribedBeforeItTookOver() throws Exception {
    grow().cutOff = true;

    three.ask(alice, waking(Wake.newBuilder().addUsers("bob")));

    until(() -> pushed.contains("/bobs-phone"));
    assertThat(Files.readString(three.leader().file(), ISO_8859_1)).doesNotContain("bobs-phone");
  }

  @Test
  void aCallOutlastsGrowingToThreeAndTheLossOfTheLeader() throws Exception {
    hospital.ask(alice, call());
    lose(grow());

    handOver();

    until(() -> pushed.contains("/cys-phone"));
  }

  @Test
  void theNextLeaderFiresAnArmedWakingUnlessItWasSettled() throws Exception {
    Host old = grow();
    ByteString settled = Protos.bytes(Hash.digest(new byte[1]));
    Wake.Builder both =
        Wake.newBuilder()
            .addArmed(Wake.Armed.newBuilder().setSend(settled).addUsers("cy"))
            .addArmed(Wake.Armed.newBuilder().setSend(Protos.bytes(Hash.ZERO)).addUsers("bob"));
    three.ask(alice, waking(both.addSettled(settled)));

    lose(old);

    until(() -> pushed.contains("/bobs-phone"));
    assertThat(pushed).doesNotContain("/cys-phone");
  }

  @Test
  void aHostWithNoMajorityWakesPhonesAndGivesItsCallsToTheNextLeader() throws Exception {
    Host lone = grow();
    lone.cutOff = true;

    answered(() -> lone.ask(alice, waking(Wake.newBuilder().addUsers("bob"))));
    until(() -> pushed.contains("/bobs-phone"));
    answered(() -> lone.ask(alice, call()));
    lone.cutOff = false;
    Path elsewhere = three.allBut(lone).getFirst().folder;
    until(() -> !new FolderNotebook(elsewhere).notes("calls").all().isEmpty());
    three.awaitAgreement();
    handOver();

    until(() -> pushed.contains("/cys-phone"));
  }

  @Test
  void aHostThatIsToldOfALeaderElsewhereWakesOnceAndSendsTheDeviceOn() throws Exception {
    haveALoneHostSendACallOn();

    until(() -> pushed.contains("/bobs-phone"));
  }

  /** Cy is the backup, and so is woken only by a host that keeps the call. */
  @Test
  void aCallThatWasSentOnIsTakenUpOnceNoNodeTellsOfALeader() throws Exception {
    hospital.ask(bob, handover());

    haveALoneHostSendACallOn();

    until(() -> pushed.contains("/cys-phone"));
  }

  @Test
  void aCallThatWasSentOnIsGivenToALeaderThatIsSoonBack() throws Exception {
    Host lone = haveALoneHostSendACallOn();

    lone.cutOff = false;

    Path elsewhere = three.allBut(lone).getFirst().folder;
    until(() -> !new FolderNotebook(elsewhere).notes("calls").all().isEmpty());
  }

  private Host haveALoneHostSendACallOn() throws Exception {
    Signer node = hospital.authority.newIdentity(Role.RELAY, "n9").signer();
    Host lone = grow();
    lone.cutOff = true;
    until(() -> lone.whyNotReady().isPresent());
    AuthorityRequest.Builder led =
        AuthorityRequest.newBuilder().setRing(Ring.newBuilder().setLed(true));
    try (ScheduledExecutorService polls = Executors.newSingleThreadScheduledExecutor()) {
      lone.ask(node, led);
      var _ =
          polls.scheduleWithFixedDelay(
              () -> answered(() -> lone.ask(node, led)), 1, 1, TimeUnit.SECONDS);

      assertThatThrownBy(() -> lone.ask(alice, call())).isInstanceOf(Disconnect.class);
    }
    return lone;
  }

  private Host grow() throws IOException {
    three = new ThreeHosts(hospital, settings());
    return three.leader();
  }

  private static void lose(Host host) {
    host.cutOff = true;
    host.stop();
  }

  /** While nobody holds the role, it stays open however slow this test is. */
  private AuthorityRequest.Builder call() {
    return waking(
        Wake.newBuilder()
            .addCalls(
                Wake.Call.newBuilder().setRole(role.name()).setMessage(Protos.bytes(Hash.ZERO))));
  }

  private void handOver() {
    three.ask(bob, handover());
  }

  private AuthorityRequest.Builder handover() {
    Handover.Request request =
        Handover.Request.sign(
            role, Head.ZERO, new UserId("bob"), Optional.of(new UserId("cy")), bob);
    return AuthorityRequest.newBuilder().setHandOver(Protos.bytes(request.encode()));
  }

  private String settings() {
    return "page = 'https://chat.example/'\n[push]\nservices = ['" + origin() + "']";
  }

  private String origin() {
    return "http://127.0.0.1:" + service.getAddress().getPort();
  }

  private void subscribe(Signer device, String path) throws IOException {
    PushSubscription.Builder where = PushSubscription.newBuilder().setEndpoint(origin() + path);
    hospital.ask(device, AuthorityRequest.newBuilder().setPushSubscription(where));
  }

  private static AuthorityRequest.Builder waking(Wake.Builder wake) {
    return AuthorityRequest.newBuilder().setWake(wake);
  }
}
