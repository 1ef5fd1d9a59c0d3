package org.chainmail.authority;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.FindProvided;
import org.chainmail.wire.authority.GoOffDuty;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Profile;
import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.authority.Provision;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.SummonsReport;
import org.chainmail.wire.authority.TestCall;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repeated pushes and the webhook, from a real authority to a server on this machine. */
class PagingTest {
  private static final byte[] SECRET = "twenty-four bytes or more".getBytes(UTF_8);
  private static final ByteString MESSAGE = Protos.bytes(Hash.digest(new byte[1]));

  private record Page(Headers headers, String body) {}

  private final BlockingQueue<Page> pages = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> pushes = new LinkedBlockingQueue<>();
  private volatile int gatewaysAnswer = 200;
  private volatile Duration slowness = Duration.ZERO;
  private HttpServer outside;
  private String origin;
  private Hospital hospital;
  private Signer alice;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    outside = HttpServer.create(Transport.address("127.0.0.1", 0), 0);
    origin = "http://127.0.0.1:" + outside.getAddress().getPort();
    outside.createContext(
        "/",
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          int status = path.equals("/gateway") ? gatewaysAnswer : path.equals("/dan") ? 410 : 201;
          if (path.equals("/gateway")) {
            pages.add(
                new Page(
                    exchange.getRequestHeaders(),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
          } else {
            pushes.add(path);
          }
          Uninterruptibles.sleepUninterruptibly(slowness);
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    outside.start();
    Path secret =
        Files.writeString(
            root.resolve("secret"), "whsec_" + Base64.getEncoder().encodeToString(SECRET) + "\n");
    hospital =
        new Hospital(
            root,
            "[push]\nservices = ['%s']\n[paging]\nrepeat_seconds = 2\nafter_seconds = 1\nurl = '%s/gateway'\nsecret_file = '%s'"
                .formatted(origin, origin, secret));
    alice = hospital.device("alice");
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
    outside.stop(0);
  }

  @Test
  void onlyTheSilentAreCalledAndPagedThoughAnAnswerCameFirstAndTheAuthorityRestarts()
      throws Exception {
    subscribed("bob");
    ask(subscribed("cleo"), Wake.newBuilder().addAnswered(MESSAGE));
    ask(hospital.device("mallory"), Wake.newBuilder().addAnswered(MESSAGE));
    summon("bob", "cleo");
    hospital.restart();

    for (int i = 0; i < 3; i++) {
      assertThat(pushes.poll(60, SECONDS)).isEqualTo("/bob");
    }
    await().atMost(60, SECONDS).until(() -> report(alice).getPagedCount() > 0);
    assertThat(report(alice).getPagedList()).containsExactly("bob");
  }

  @Test
  void whomTheIdentitySystemHasSuspendedIsNeitherCalledNorPagedUntilThatIsUndone()
      throws Exception {
    Provision.Builder bob =
        Provision.newBuilder().setLogin("bob").setName("Dr bob").setActive(true);
    provide(bob);
    subscribed("bob");
    subscribed("cleo");
    setActive(bob, false);

    summon("bob", "cleo");

    for (int i = 0; i < 3; i++) {
      assertThat(pushes.poll(60, SECONDS)).isEqualTo("/cleo");
    }
    await().atMost(60, SECONDS).until(() -> report(alice).getPagedCount() > 0);
    assertThat(pages).isNotEmpty().allMatch(page -> page.body.contains("cleo"));
    assertThat(report(alice).getPagedList()).containsExactly("cleo");
    assertThat(report(alice).getUnwokenList()).contains("bob");

    setActive(bob, true);

    await().atMost(60, SECONDS).until(() -> pushes.contains("/bob"));
    await().atMost(60, SECONDS).until(() -> report(alice).getPagedList().contains("bob"));
  }

  private void setActive(Provision.Builder person, boolean active) throws IOException {
    FindProvided.Builder one = FindProvided.newBuilder().setId(person.getLogin()).setLimit(1);
    Profile now =
        hospital
            .operator()
            .provided(AuthorityRequest.newBuilder().setFindProfiles(one))
            .getProfiles(0);
    provide(person.setUser(person.getLogin()).setVersion(now.getVersion()).setActive(active));
  }

  private void provide(Provision.Builder word) throws IOException {
    Provided answer =
        hospital.operator().provided(AuthorityRequest.newBuilder().setProvision(word));
    assertThat(answer.getWhy()).isEmpty();
  }

  @Test
  void theGatewayIsToldALoginAndNoMoreUnderASignatureUntilItTakesThat() throws Exception {
    hospital.device("bob");
    gatewaysAnswer = 503;
    summon("bob");
    Page refused = pages.poll(60, SECONDS);
    assertThat(report(alice).getPagedList()).isEmpty();
    gatewaysAnswer = 204;

    Page page = pages.poll(60, SECONDS);

    assertThat(page.body).isEqualTo("{\"type\":\"call\",\"user\":\"bob\"}");
    String id = page.headers.getFirst("webhook-id");
    assertThat(id).isEqualTo(refused.headers.getFirst("webhook-id"));
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(SECRET, "HmacSHA256"));
    String signed = id + "." + page.headers.getFirst("webhook-timestamp") + "." + page.body;
    assertThat(page.headers.getFirst("webhook-signature"))
        .isEqualTo("v1," + Base64.getEncoder().encodeToString(mac.doFinal(signed.getBytes(UTF_8))));
  }

  @Test
  void onlyTheSenderHearsWhoHasNoPhoneOrOneWhoseSubscriptionHasEnded() throws Exception {
    Signer bob = subscribed("bob");
    hospital.device("cleo");
    subscribed("dan");

    summon("bob", "cleo", "dan");

    await()
        .atMost(60, SECONDS)
        .untilAsserted(
            () -> assertThat(report(alice).getUnwokenList()).containsExactly("cleo", "dan"));
    assertThat(report(bob).getUnwokenList()).isEmpty();
  }

  @Test
  void aGatewayThatTakesElevenSecondsIsHeardOut() throws Exception {
    hospital.device("bob");
    slowness = Duration.ofSeconds(11);

    summon("bob");

    await().atMost(60, SECONDS).until(() -> report(alice).getPagedCount() > 0);
    assertThat(pages).hasSize(1);
  }

  @Test
  void aSendWhoseSenderFallsSilentKeepsCallingThoseWhoHaveNotAnsweredUntilItIsSettled()
      throws Exception {
    Signer bob = hospital.device("bob");
    ask(
        alice,
        Wake.newBuilder()
            .addArmed(Wake.Armed.newBuilder().setSend(MESSAGE).addUsers("cleo").addUsers("bob")));
    Signer cleo = hospital.device("cleo");
    ask(cleo, Wake.newBuilder().addAnswered(MESSAGE));

    await().atMost(60, SECONDS).until(() -> report(alice).getPagedList().contains("bob"));
    assertThat(callsOn(cleo)).isZero();

    ask(alice, Wake.newBuilder().addSettled(MESSAGE));
    assertThat(callsOn(bob)).isZero();
  }

  @Test
  void aReaderCanOpenACallAndAddToItButCanSpareNobodyNorSpeakForItsAuthor() throws Exception {
    Signer mallory = hospital.device("mallory");
    Summons.Builder claim =
        summons().setCaller("alice").setReporter("dan").setAsOf(1L << 50).setIndex(99);
    ask(mallory, Wake.newBuilder().addSummonses(claim.clone().addUsers("cleo")));
    assertThat(callsFor(hospital.device("cleo"))).map(Summons::getReporter).containsOnly("mallory");

    summon("bob");
    ask(mallory, Wake.newBuilder().addSummonses(claim.clone().setRole("@nobody")));
    ask(mallory, Wake.newBuilder().addSummonses(claim.clone().addUsers("bob").setWithdrawn(true)));
    ask(mallory, Wake.newBuilder().addAnswered(MESSAGE).addSettled(MESSAGE));

    assertThat(callsFor(hospital.device("bob")))
        .singleElement()
        .matches(it -> it.getReporter().isEmpty() && it.getIndex() == 0);
  }

  @Test
  void aReaderWhoIsBehindCannotOpenAnEndedCallAfterARestart() throws Exception {
    Signer bob = hospital.device("bob");
    summon("bob");
    ask(alice, Wake.newBuilder().addAnswered(MESSAGE));
    hospital.restart();

    Summons.Builder stale = summons().setCaller("alice").setReporter("bob").setAsOf(1);
    ask(bob, Wake.newBuilder().addSummonses(stale.addUsers("bob")));

    assertThat(callsOn(bob)).isZero();
  }

  @Test
  void onlySomeoneWhoHasAPartInACallCanAddToItUnread() throws Exception {
    summon("bob");
    for (String adder : List.of("mallory", "bob")) {
      Wake.Joined.Builder joined =
          Wake.Joined.newBuilder().setConversation(summons().getConversation()).setAsOf(5);
      ask(hospital.device(adder), Wake.newBuilder().addJoined(joined.addUsers(adder + "2")));
    }

    assertThat(report(alice).getUnwokenList()).containsExactly("bob", "bob2");
  }

  @Test
  void aTestCallRingsItsUsersOwnPhonesAndOperatorsSeeWhoCannotBeWoken() throws Exception {
    Signer bob = subscribed("bob");
    Signer dan = subscribed("dan");
    subscribed("cleo");
    hospital.invite("eve");
    hospital
        .operator()
        .listRoles(
            List.of(
                ListRole.newBuilder()
                    .setName("Airway")
                    .addAllPeople(List.of("alice", "bob", "cleo", "dan", "eve"))
                    .build()));
    assertThat(testCall(bob, false).getLost()).isTrue();
    assertThat(testCall(alice, true).getPhones()).isZero();

    assertThat(List.of(testCall(bob, true), testCall(dan, true)))
        .allMatch(
            it -> it.getPhones() == 1 && it.getAsker() && it.getTaken() + it.getFailed() == 0);

    await().atMost(60, SECONDS).until(() -> testCall(bob, false).getTaken() == 1);
    await().atMost(60, SECONDS).until(() -> testCall(dan, false).getFailed() == 1);
    assertThat(pushes).containsExactlyInAnyOrder("/bob", "/dan");
    await()
        .atMost(60, SECONDS)
        .untilAsserted(
            () ->
                assertThat(hospital.operator().unwakeable())
                    .map(it -> it.getUser() + " " + it.getWhy())
                    .containsExactly(
                        "alice not_subscribed", "dan not_subscribed", "eve no_device"));
  }

  private TestCall testCall(Signer device, boolean starts) throws IOException {
    return hospital.ask(device, AuthorityRequest.newBuilder().setTestCall(starts)).getTestCall();
  }

  @Test
  void damagedNotesStopNeitherTheAuthorityNorOtherCalls() throws Exception {
    Signer bob = hospital.device("bob");
    summon("bob");
    for (String kind : List.of("summonses", "summoned", "calls", "armed", "attention")) {
      Files.write(hospital.folder().resolve(kind).resolve(Hash.ZERO.toString()), new byte[] {15});
    }

    hospital.restart();

    assertThat(callsOn(bob)).isOne();
    assertThat(
            hospital
                .ask(
                    bob, AuthorityRequest.newBuilder().setGoOffDuty(GoOffDuty.getDefaultInstance()))
                .hasAttention())
        .isTrue();
  }

  private int callsOn(Signer device) throws IOException {
    return callsFor(device).size();
  }

  private List<Summons> callsFor(Signer device) throws IOException {
    return hospital
        .ask(device, AuthorityRequest.newBuilder().setOwnSummonses(true))
        .getSummonses()
        .getOpenList();
  }

  private Signer subscribed(String user) throws Exception {
    Signer device = hospital.device(user);
    hospital.ask(
        device,
        AuthorityRequest.newBuilder()
            .setPushSubscription(PushSubscription.newBuilder().setEndpoint(origin + "/" + user)));
    return device;
  }

  private void summon(String... users) throws IOException {
    ask(alice, Wake.newBuilder().addSummonses(summons().addAllUsers(List.of(users))));
  }

  private static Summons.Builder summons() {
    return Summons.newBuilder()
        .setMessage(MESSAGE)
        .setConversation(Protos.bytes(ConversationId.foundedBy(0, new byte[1])));
  }

  private void ask(Signer device, Wake.Builder wake) throws IOException {
    hospital.ask(device, AuthorityRequest.newBuilder().setWake(wake));
  }

  private SummonsReport report(Signer device) throws IOException {
    return hospital
        .ask(device, AuthorityRequest.newBuilder().setSummonsOf(MESSAGE))
        .getSummonsReport();
  }
}
