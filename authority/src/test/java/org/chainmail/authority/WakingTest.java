package org.chainmail.authority;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import com.zerodeplibs.webpush.key.PublicKeySources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Suspend;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Web Push, from a real authority to a push service on this machine. */
class WakingTest {
  private record Push(String path, Headers headers, byte[] body) {}

  private final BlockingQueue<Push> pushes = new LinkedBlockingQueue<>();
  private final Queue<Integer> answers = new ConcurrentLinkedQueue<>();
  @TempDir Path root;
  private HttpServer service;
  private String origin;
  private Hospital hospital;
  private Signer alice;
  private Signer bob;

  @BeforeEach
  void start() throws Exception {
    service = HttpServer.create(Transport.address("127.0.0.1", 0), 0);
    origin = "http://127.0.0.1:" + service.getAddress().getPort();
    service.createContext(
        "/",
        exchange -> {
          pushes.add(
              new Push(
                  exchange.getRequestURI().getPath(),
                  exchange.getRequestHeaders(),
                  exchange.getRequestBody().readAllBytes()));
          exchange.getResponseHeaders().add("Location", origin + "/elsewhere");
          exchange.sendResponseHeaders(Objects.requireNonNullElse(answers.poll(), 201), -1);
          exchange.close();
        });
    service.start();
    hospital =
        new Hospital(root, "page = 'https://chat.example/'\n[push]\nservices = ['" + origin + "']");
    alice = hospital.device("alice");
    bob = hospital.device("bob");
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
    service.stop(0);
  }

  @Test
  void aPushIsSignedByTheKeyThatThePageHoldsAndCarriesNothing() throws Exception {
    subscribe(bob, "/bob");
    byte[] pageKey = hospital.operator().site().getPushKey().toByteArray();
    hospital.restart();

    wake("bob");

    Push push = next();
    assertThat(push.path).isEqualTo("/bob");
    assertThat(push.body).isEmpty();
    assertThat(push.headers.getFirst("Urgency")).isEqualTo("high");
    SignedJWT token =
        SignedJWT.parse(push.headers.getFirst("Authorization").replaceAll("vapid t=|,.*", ""));
    assertThat(
            token.verify(
                new ECDSAVerifier(PublicKeySources.ofUncompressedBytes(pageKey).extract())))
        .isTrue();
    assertThat(token.getJWTClaimsSet().getAudience()).containsExactly(origin);
    assertThat(token.getJWTClaimsSet().getClaims()).containsOnlyKeys("aud", "exp", "sub");
  }

  @Test
  void aServiceThatIsNotListedIsRefusedAndByDefaultThatIsAnyLocalOne(@TempDir Path other)
      throws Exception {
    try (Hospital plain = new Hospital(other)) {
      Signer device = plain.device("bob");
      assertThatThrownBy(() -> plain.ask(device, subscription("/bob")))
          .hasMessageContaining("does not use that browser's push service");
    }
  }

  @Test
  void aBusyServiceIsAskedAgainARedirectIsNotFollowedAndAnEndedSubscriptionIsDropped()
      throws Exception {
    subscribe(bob, "/bob");
    answers.addAll(List.of(503, 307, 410));

    wake("bob");
    assertThat(List.of(next().path, next().path)).containsOnly("/bob");
    wake("bob");

    assertThat(next().path).isEqualTo("/bob");
    await()
        .until(
            () ->
                Files.exists(
                    hospital.folder().resolve("ended").resolve(bob.certificate().id().toString())));
    assertThat(pushes).isEmpty();
  }

  @Test
  void aSubscriptionThatHasEndedIsNotTakenAgainEvenAfterARestart() throws Exception {
    subscribe(bob, "/ended");
    answers.add(410);
    wake("bob");
    next();
    Path file = hospital.folder().resolve("ended").resolve(bob.certificate().id().toString());
    await().until(() -> Files.exists(file));

    hospital.restart();

    assertThatThrownBy(() -> subscribe(bob, "/ended")).hasMessageContaining("has ended");
    subscribe(bob, "/new");
    wake("bob");
    assertThat(next().path).isEqualTo("/new");
  }

  @Test
  void theirPhoneSleepsOnWhileSomeoneIsSuspended() throws Exception {
    subscribe(bob, "/bob");
    subscribe(hospital.device("cy"), "/cy");
    hospital.operator().suspend(Suspend.newBuilder().addUsers("bob"));

    for (int i = 0; i < 60; i++) {
      wake("bob");
      wake("cy");
    }

    assertThat(List.of(next().path, next().path)).containsOnly("/cy");
  }

  @Test
  void aRevokedPhoneSleepsOn() throws Exception {
    subscribe(bob, "/lost");
    subscribe(hospital.device("bob"), "/new");
    hospital.operator().revoke(new UserId("bob"), bob.certificate().id());

    for (int i = 0; i < 60; i++) {
      wake("bob");
    }

    assertThat(List.of(next().path, next().path)).containsOnly("/new");
  }

  @Test
  void aPushThatIsBeingTriedAgainOutlastsARestart() throws Exception {
    subscribe(bob, "/bob");
    answers.addAll(Collections.nCopies(100, 503));
    wake("bob");
    assertThat(List.of(next().path, next().path)).containsOnly("/bob");

    hospital.restart();
    pushes.clear();
    answers.clear();

    await()
        .atMost(60, SECONDS)
        .until(() -> MoreFiles.listFiles(hospital.folder().resolve("owed")).isEmpty());
    assertThat(next().path).isEqualTo("/bob");
  }

  @Test
  void theBackupsPhoneIsWokenThoughHerOwnDesktopPassesTheCallOn() throws Exception {
    Signer phone = hospital.device("cleo");
    subscribe(phone, "/cleo");
    UserId renal = role("Renal", bob, phone, 3600);
    call(alice, renal, false);

    call(hospital.device("cleo"), renal, Wake.Call.Stage.PASSED_ON);

    assertThat(next().path).isEqualTo("/cleo");
  }

  @Test
  void aWakingThatComesPastTheRateOutlastsARestart() throws Exception {
    subscribe(bob, "/bob");
    for (int i = 0; i < 100; i++) {
      wake("nobody");
    }
    wake("bob");

    hospital.restart();

    assertThat(next().path).isEqualTo("/bob");
  }

  @Test
  void aWakingAndACallThatComePastTheRateStillGo() throws Exception {
    subscribe(bob, "/bob");
    Signer cleo = hospital.device("cleo");
    subscribe(cleo, "/cleo");
    UserId role = role("Renal", cleo, hospital.device("backup"));
    for (int i = 0; i < 100; i++) {
      wake("nobody");
    }

    wake("bob");
    call(alice, role, false);

    assertThat(List.of(next().path, next().path)).containsOnly("/bob", "/cleo");
  }

  @Test
  void theBackupIsWokenForTheCallThatNobodyOnTheRotaAnsweredThoughTheAuthorityRestarts()
      throws Exception {
    subscribe(bob, "/bob");
    Signer cleo = hospital.device("cleo");
    subscribe(cleo, "/cleo");
    Signer holder = hospital.device("holder");
    UserId renal = role("Renal", holder, cleo);
    UserId cardiology = role("Cardiology", holder, bob);

    call(holder, renal, true);
    call(alice, renal, false);
    call(alice, cardiology, false);
    call(cleo, cardiology, true);
    hospital.restart();

    assertThat(next().path).isEqualTo("/bob");
    call(bob, cardiology, true);
    await().until(() -> MoreFiles.listFiles(hospital.folder().resolve("calls")).isEmpty());
    assertThat(pushes).extracting(Push::path).doesNotContain("/cleo");
  }

  @Test
  void aCallWakesWhoeverTheAuthorityKnowsToHoldTheRole() throws Exception {
    subscribe(bob, "/bob");
    UserId role = role("Renal", bob, hospital.device("cleo"));

    call(alice, role, false);

    assertThat(next().path).isEqualTo("/bob");
  }

  @Test
  void anOverdueCallOnAVacantRoleGoesOnToABackupWhoIsNamedLater() throws Exception {
    Signer holder = hospital.device("holder");
    Signer other = hospital.device("other");
    ListRole.Builder order = ListRole.newBuilder().setName("Renal").setPatienceSeconds(1);
    UserId vacant =
        hospital
            .operator()
            .listRoles(List.of(order.addPeople("holder").addPeople("bob").build()))
            .getFirst()
            .role();
    subscribe(other, "/other");
    call(alice, vacant, false);
    call(alice, role("Later", holder, other), false);
    assertThat(next().path).isEqualTo("/other"); // So the first call is overdue too.

    subscribe(bob, "/bob");
    hospital.authority.handOver(
        Handover.Request.sign(vacant, Head.ZERO, new UserId("holder"), Optional.empty(), holder));

    assertThat(next().path).isEqualTo("/bob");
  }

  @Test
  void onlyAnArmedWakingThatIsNeverSettledFiresThoughTheAuthorityRestarts() throws Exception {
    subscribe(bob, "/bob");
    Signer cleo = hospital.device("cleo");
    subscribe(cleo, "/cleo");
    Signer dan = hospital.device("dan");
    subscribe(dan, "/dan");
    UserId role = role("Renal", dan, hospital.device("backup"));
    Wake.Armed.Builder settled = armed("settled").addUsers("cleo");
    Wake.Armed.Builder lost = armed("lost").addUsers("bob");

    ask(alice, Wake.newBuilder().addArmed(settled).addArmed(lost));
    ask(alice, Wake.newBuilder().addSettled(settled.getSend()));
    ask(cleo, Wake.newBuilder().addSettled(lost.getSend()));
    ask(alice, Wake.newBuilder().addArmed(armed("to a role").setRole(role.name())));
    hospital.restart();

    assertThat(List.of(next().path, next().path)).containsOnly("/bob", "/dan");
    await().until(() -> MoreFiles.listFiles(hospital.folder().resolve("armed")).isEmpty());
    assertThat(pushes).extracting(Push::path).doesNotContain("/cleo");
  }

  @Test
  void aCorrectionOfACallThatHasGoneOnWakesTheBackupWithNoNewPatience() throws Exception {
    subscribe(bob, "/before");
    UserId role = role("Renal", hospital.device("holder"), bob);
    call(alice, role, false);
    assertThat(next().path).isEqualTo("/before");
    ListRole.Builder patient = ListRole.newBuilder().setName("Renal").setPatienceSeconds(3600);
    hospital.operator().listRoles(List.of(patient.addPeople("holder").addPeople("bob").build()));
    hospital.restart();
    subscribe(hospital.device("bob"), "/after");

    Wake.Call opened =
        Wake.Call.newBuilder().setRole(role.name()).setMessage(armed("v2").getSend()).build();
    Wake.Call.Builder corrected =
        opened.toBuilder()
            .setMessage(Protos.bytes(Hash.ZERO))
            .setStage(Wake.Call.Stage.CORRECTED)
            .setReplacement(opened.getMessage());
    ask(alice, Wake.newBuilder().addCalls(corrected).addCalls(opened));

    assertThat(List.of(next().path, next().path)).containsOnly("/before", "/after");
  }

  @Test
  void aThirdPersonWhoIsGivenARoleIsWokenForACallThatIsOpen() throws Exception {
    Signer holder = hospital.device("holder");
    subscribe(hospital.device("cleo"), "/cleo");
    subscribe(bob, "/bob");
    ListRole.Builder order = ListRole.newBuilder().setName("Renal").setPatienceSeconds(1);
    order.addAllPeople(List.of("holder", "cleo", "bob"));
    UserId role = hospital.operator().listRoles(List.of(order.build())).getFirst().role();
    Optional<UserId> backup = Optional.of(new UserId("cleo"));
    Handover taken =
        hospital.authority.handOver(
            Handover.Request.sign(role, Head.ZERO, new UserId("holder"), backup, holder));
    call(alice, role, false);
    assertThat(next().path).isEqualTo("/cleo");

    hospital.authority.handOver(
        Handover.Request.sign(role, taken.head(), new UserId("bob"), backup, holder));

    assertThat(next().path).isEqualTo("/bob");
  }

  private static Wake.Armed.Builder armed(String send) {
    return Wake.Armed.newBuilder().setSend(Protos.bytes(Hash.digest(send.getBytes(UTF_8))));
  }

  private void ask(Signer device, Wake.Builder wake) throws IOException {
    hospital.ask(device, AuthorityRequest.newBuilder().setWake(wake));
  }

  private UserId role(String name, Signer holder, Signer backup) throws IOException {
    return role(name, holder, backup, 2);
  }

  private UserId role(String name, Signer holder, Signer backup, int patience) throws IOException {
    UserId holding = holder.certificate().subject();
    ListRole order =
        ListRole.newBuilder()
            .setName(name)
            .setPatienceSeconds(patience)
            .addPeople(holding.name())
            .addPeople(backup.certificate().subject().name())
            .build();
    UserId role = hospital.operator().listRoles(List.of(order)).getFirst().role();
    hospital.authority.handOver(
        Handover.Request.sign(role, Head.ZERO, holding, Optional.empty(), holder));
    return role;
  }

  private void call(Signer device, UserId role, boolean answered) throws IOException {
    call(device, role, answered ? Wake.Call.Stage.ANSWERED : Wake.Call.Stage.OPENED);
  }

  private void call(Signer device, UserId role, Wake.Call.Stage stage) throws IOException {
    Wake.Call.Builder call =
        Wake.Call.newBuilder()
            .setRole(role.name())
            .setMessage(Protos.bytes(Hash.ZERO))
            .setStage(stage);
    hospital.ask(device, AuthorityRequest.newBuilder().setWake(Wake.newBuilder().addCalls(call)));
  }

  private void subscribe(Signer device, String path) throws IOException {
    hospital.ask(device, subscription(path));
  }

  private AuthorityRequest.Builder subscription(String path) {
    return AuthorityRequest.newBuilder()
        .setPushSubscription(PushSubscription.newBuilder().setEndpoint(origin + path));
  }

  private void wake(String user) throws IOException {
    hospital.ask(alice, AuthorityRequest.newBuilder().setWake(Wake.newBuilder().addUsers(user)));
  }

  private Push next() throws InterruptedException {
    return Objects.requireNonNull(pushes.poll(60, SECONDS));
  }
}
