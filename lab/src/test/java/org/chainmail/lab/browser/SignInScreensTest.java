package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.microsoft.playwright.CDPSession;
import com.microsoft.playwright.Route;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Signing in, spare keys, shared PCs and Web Push, as a clinician meets them in a browser. */
class SignInScreensTest extends BrowserTest {
  private static final String SECURITY_KEY =
      """
      { options: { protocol: ctap2, ctap2Version: ctap2_1, transport: usb, hasPrf: true,
        hasResidentKey: true, hasUserVerification: true, isUserVerified: true } }
      """;

  /**
   * Under the worker's lock: listing makes Chromium forget one that is on its way to the screen.
   */
  private static final String NOTIFICATIONS =
      """
      () => navigator.locks.request("announcing", async () =>
        (await (await navigator.serviceWorker.ready).getNotifications())
          .map(({ title, body, tag }) => `${title}: ${body} ${tag}`))\
      """;

  /** A browser can subscribe only at its maker's service, so the local one takes that place. */
  private static final String SUBSCRIBE =
      """
      if (globalThis.PushManager) PushManager.prototype.subscribe = async () => {
        const { publicKey } = await crypto.subtle.generateKey({ name: "ECDH", namedCurve: "P-256" }, true, ["deriveBits"]);
        const text = (bytes) => new Uint8Array(bytes).toBase64({ alphabet: "base64url", omitPadding: true });
        localStorage.p256dh ??= text(await crypto.subtle.exportKey("raw", publicKey));
        const keys = { p256dh: localStorage.p256dh, auth: text(16) };
        return { toJSON: () => ({ endpoint: `ORIGIN/${globalThis.renewed ?? "cleo"}`, keys }) };
      };
      """;

  /** Holds a subscription for another key, then one that its service ends, and then a good one. */
  private static final String STALE_SUBSCRIPTIONS =
      """
      if (globalThis.PushManager) {
        const unsubscribe = async () => (localStorage.held = localStorage.held ? "fresh" : "ended");
        PushManager.prototype.getSubscription = async () => ({ unsubscribe });
        PushManager.prototype.subscribe = async () => {
          if (!localStorage.held) throw new DOMException("Another key", "InvalidStateError");
          return { toJSON: () => ({ endpoint: `ORIGIN/${localStorage.held}` }) };
        };
      }
      """;

  /** The clock goes back an hour, and five minutes pass once the page has read it. */
  private static final String SET_BACK_AND_LEFT_ALONE =
      """
      () => {
        const real = Date.now;
        Date.now = () => real() - 60 * 60_000;
        dispatchEvent(new Event("keydown"));
        Date.now = () => real() - 55 * 60_000;
      }\
      """;

  /** As 1Password gives it. */
  private static final String PRF_AS_A_PLAIN_ARRAY =
      """
      () => {
        const real = PublicKeyCredential.prototype.getClientExtensionResults;
        PublicKeyCredential.prototype.getClientExtensionResults = function () {
          return { prf: { results: { first: [...new Uint8Array(real.call(this).prf.results.first)] } } };
        };
      }\
      """;

  private ProviderHospital hospital;
  private Device colleague;
  private Network network;

  @BeforeEach
  void start() throws IOException {
    hospital = once(ProviderHospital.class, ProviderHospital::new);
    hospital.pushes().clear();
    colleague = hospital.device("oscar");
    network = new Network();
  }

  @AfterEach
  void stop() throws IOException {
    network.close();
    colleague.close();
  }

  @Test
  void aNewPhoneSignsInAndReadsItsHistoryWithAPhrase() throws IOException {
    UserId ada = hospital.list("ada");
    Tab lost = browse(hospital.page());
    assertThat(lost.button("This is a shared computer")).isVisible();
    lost.screenshot("welcome-with-provider");
    joinBySigningIn(lost, "ada");
    Conversation ward = ward("Ward 7", ada, "stop dose");
    assertThat(lost.open("Ward 7").saved("stop dose")).isVisible();
    lost.screenshot("offers");
    lost.press("Prepare for a lost phone");
    assertThat(lost.button("Use a passkey")).isVisible();
    lost.screenshot("spare-key");
    lost.press("Make a recovery phrase");
    assertThat(lost.find(".phrase li")).hasCount(12);
    lost.screenshot("spare-key-phrase");
    String phrase = String.join(" ", lost.find(".phrase li").allTextContents());
    lost.page().mouse().click(5, 5);
    lost.press("I have written them down");
    lost.press("Done");
    assertThat(lost.button("Prepare for a lost phone")).isHidden();
    lost.page().close();
    ward.send("after the loss").settled().join();
    colleague.close();

    Tab found = browse(hospital.page());
    joinBySigningIn(found, "ada");
    assertThat(found.button("Unlock with a passkey or phrase")).isVisible();
    found.screenshot("locked-list");
    found.press("Unlock with a passkey or phrase");
    found.page().getByLabel("Recovery phrase").fill(phrase.substring(0, phrase.lastIndexOf(' ')));
    found.press("Use my phrase");
    assertThat(found.find("dialog .problem")).containsText("that has 11");
    found.screenshot("recover");
    found.page().getByLabel("Recovery phrase").fill(phrase);
    found.press("Use my phrase");

    assertThat(found.open("Ward 7").texts()).hasText(new String[] {"stop dose", "after the loss"});
  }

  @Test
  void aWardPcLocksWhenIdleKeepsADraftSealedAndForgetsAtSignOut() throws IOException {
    Conversation ward = ward("Theatres", hospital.list("ben"), "bed 4 is ready");
    Tab pc = browse(hospital.page(), network);
    plugInSecurityKey(pc);
    pc.press("This is a shared computer");
    pc.screenshot("shared-pc");
    pc.press("Sign in with my hospital account");
    logIn(pc, "ben");
    assertThat(pc.find("h1")).hasText("Hello, ben");
    pc.screenshot("shared-pc-key");
    pc.press("I have none: make a passkey");
    assertThat(pc.open("Theatres").saved("bed 4 is ready")).isVisible();
    colleague.suspend();
    pc.send("on my way");
    assertThat(pc.saved("on my way")).isVisible();
    Tab second = pc.another(hospital.page()).open("Theatres");
    pc.page().waitForFunction("() => navigator.serviceWorker.controller");
    network.cut();
    pc.send("stuck in the outbox");
    pc.composer().fill("half a thought");
    pc.screenshot("shared-pc-chat");

    pc.page().evaluate(SET_BACK_AND_LEFT_ALONE);

    assertThat(pc.find("h1")).hasText("Chainmail is locked");
    assertThat(second.find("h1")).hasText("Chainmail is locked");
    second.page().close();
    network.mend();
    assertThat(pc.button("Sign in as someone else")).isVisible();
    pc.screenshot("shared-pc-locked");
    assertThat(stored(pc))
        .contains("sealed ")
        .doesNotContain("ben", "half a thought", "stuck", "Theatres");
    pc.press("Unlock with my passkey");
    assertThat(pc.open("Theatres").composer()).hasValue("half a thought");
    assertThat(pc.message("stuck in the outbox")).containsText("Not sent");
    pc.screenshot("shared-pc-unlocked");
    pc.send("arrived");
    assertThat(pc.saved("arrived")).isVisible();
    pc.press("Discard");
    assertThat(pc.find(".unsaved")).hasCount(0);
    assertThat(pc.line("Theatres")).containsText("arrived");
    // The debt is stored in the same task as the press, since the tab may be closed at once.
    String owedAtOnce =
        "button => (button.click(), JSON.parse(localStorage['provider-session']).owed)";
    pc.page()
        .waitForResponse(
            it -> it.url().contains("/logout?"),
            () -> assertThat(pc.button("Sign out").evaluate(owedAtOnce)).isEqualTo(true));

    assertThat(pc.find("h1")).hasText("Sign in to Chainmail");
    assertThat(stored(pc)).matches("revision of stays,\\d+,shared,yes");
    colleague.resume();
    await()
        .atMost(Chromium.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(ward.last(3).join())
                    .map(it -> it.text().orElse(""))
                    .containsExactly("bed 4 is ready", "on my way", "arrived"));
    pc.press("Sign in with my hospital account");
    assertThat(pc.find("#username")).isEmpty();
  }

  @Test
  void theProviderDoesNotOfferTheNameOfAColleagueWhoOnlyLockedThePc() throws IOException {
    hospital.list("cleo");
    Tab pc = browse(hospital.page());
    plugInSecurityKey(pc);
    pc.press("This is a shared computer");
    pc.press("Sign in with my hospital account");
    logIn(pc, "cleo");
    pc.press("I have none: make a passkey");
    pc.press("Lock");

    pc.press("Sign in as someone else");

    assertThat(pc.find("#username")).isEmpty();
  }

  @Test
  void aSignOutThatTheProviderMissedIsRepeated() throws IOException {
    Tab pc = leftSignedInAtTheProvider();
    AtomicInteger signOuts = new AtomicInteger();
    pc.page()
        .route(
            url -> url.contains("/logout?"),
            route -> {
              if (signOuts.incrementAndGet() == 1) {
                route.fulfill(
                    new Route.FulfillOptions()
                        .setContentType("text/html")
                        .setBody("<h1>Down</h1>"));
              } else {
                route.resume();
              }
            });
    pc.press("Sign in with my hospital account");
    assertThat(pc.find("h1")).hasText("Down");

    pc.page().navigate(hospital.page().toString());
    assertThat(pc.find("#kc-login")).isVisible();

    assertThat(signOuts.get()).as("sign-outs at the provider").isEqualTo(2);
  }

  @Test
  void aSignOutThatKeepsFailingIsWarnedOfAndKeepsNobodyOut() throws IOException {
    Tab pc = leftSignedInAtTheProvider();
    pc.page()
        .route(
            url -> url.contains("/logout?"),
            it ->
                it.fulfill(
                    new Route.FulfillOptions()
                        .setContentType("text/html")
                        .setBody("<h1>Down</h1>")));
    pc.press("Sign in with my hospital account");
    for (int i = 0; i < 3; i++) {
      assertThat(pc.find("h1")).hasText("Down");
      pc.page().navigate(hospital.page().toString());
    }
    assertThat(pc.find("#kc-login")).isVisible();

    pc.page().navigate(hospital.page().toString());

    assertThat(pc.find(".caution")).containsText("may still be open in this browser");
  }

  @Test
  void theAccountOfSomeoneWhomChainmailRefusesIsWarnedOf() {
    Tab pc = browse(hospital.page());
    pc.press("This is a shared computer");
    pc.page()
        .addInitScript(
            "sessionStorage['signing-in'] &&= JSON.stringify({ purpose: 'shared-pc', verifier: 'x' })");
    pc.press("Sign in with my hospital account");

    logIn(pc, "cleo");

    assertThat(pc.find("body")).containsText("may still be open in this browser");
  }

  @Test
  void aSessionThatTheAuthorityCannotOpenIsEndedOnConfirmation() throws IOException {
    Tab pc = leftSignedInAtTheProvider();
    pc.page()
        .evaluate(
            "localStorage['provider-session'] = JSON.stringify({ sealed: 'x'.repeat(14000) })");

    pc.press("Sign in with my hospital account");
    pc.find("#kc-logout").click();

    assertThat(pc.find("#username")).isEmpty();
  }

  private Tab leftSignedInAtTheProvider() throws IOException {
    hospital.list("cleo");
    Tab pc = browse(hospital.page());
    pc.press("This is a shared computer");
    pc.press("Sign in with my hospital account");
    logIn(pc, "cleo");
    pc.press("Cancel");
    return pc;
  }

  /** One tab plays both phones, since a virtual security key cannot be moved to another. */
  @Test
  void aPasskeyOpensTheHistoryAfterItsPhoneIsRevoked() throws IOException {
    Tab phone = browse(hospital.link("dara"));
    plugInSecurityKey(phone);
    phone.join();
    ward("Renal", new UserId("dara"), "hold the potassium");
    assertThat(phone.open("Renal").saved("hold the potassium")).isVisible();
    colleague.close();
    phone.find(".me").click();
    phone.press("Add a spare key");
    phone.press("Use a passkey");
    phone.press("Done");
    phone.find(".me").click();
    assertThat(phone.find("dialog")).containsText("Spare key: Passkey");
    phone.screenshot("devices-with-spare-key");
    phone.press("Remove from this browser");
    phone.press("Remove");

    phone.page().getByLabel("Or paste the link").fill(hospital.link("dara").toString());
    phone.press("Join");
    phone.find(".line").click();
    phone.press("Use my spare key");
    phone.page().evaluate(PRF_AS_A_PLAIN_ARRAY);
    phone.press("Use my passkey");
    assertThat(phone.find("dialog")).containsText("may have held your spare key");
    phone.screenshot("spare-key-exposed");
    phone.press("Make a recovery phrase");
    phone.press("I have written them down");
    assertThat(phone.find("dialog")).containsText("Your earlier spare key no longer works");
    phone.press("Done");

    assertThat(phone.texts()).hasText(new String[] {"hold the potassium"});
  }

  @Test
  void anIdlePhoneLocksUntilAPasskeyOpensItAndStillSaysThatSomethingIsUrgent() throws IOException {
    Tab phone = browse(hospital.page().resolve("#" + hospital.link("gus").getFragment()), network);
    plugInSecurityKey(phone);
    phone.join().usePhone(360, 680);
    Conversation ward = ward("Burns", new UserId("gus"), "dressing due");
    phone.find(".me").click();
    phone.page().getByLabel("Lock with a passkey").selectOption("1");
    phone.page().waitForFunction("() => localStorage['screen-lock']");
    phone.screenshot("lock-setting");
    phone.press("Close");
    assertThat(phone.open("Burns").saved("dressing due")).isVisible();

    phone.page().evaluate(SET_BACK_AND_LEFT_ALONE);
    assertThat(phone.find("h1")).hasText("Chainmail is locked");
    Content.of("airway").asUrgent().sendTo(ward, SendOptions.DEFAULT).settled().join();
    assertThat(phone.find("[role=alert]")).hasText("1 urgent message");
    phone.screenshot("locked");
    assertThat(phone.page().content()).doesNotContain("Burns", "dressing", "airway");
    phone.page().reload();
    assertThat(phone.find("[role=alert]")).hasText("1 urgent message");
    assertThat(phone.page().content()).doesNotContain("Burns", "dressing", "airway");

    network.cut();
    assertThat(phone.find(".entrance")).containsText("No connection");
    network.mend();

    phone.press("Unlock with my passkey");
    assertThat(phone.saved("airway")).isVisible();
  }

  @Test
  void aLockedPhoneSaysThatItsOwnUrgentMessagesAreUnansweredOrUnsent() throws IOException {
    Tab phone = browse(hospital.page().resolve("#" + hospital.link("hana").getFragment()), network);
    plugInSecurityKey(phone);
    phone.join();
    ward("Stroke", new UserId("hana"), "scan is back");
    assertThat(phone.open("Stroke").saved("scan is back")).isVisible();
    colleague.suspend();
    phone.find(".me").click();
    phone.page().getByLabel("Lock with a passkey").selectOption("1");
    phone.page().waitForFunction("() => localStorage['screen-lock']");
    phone.press("Close");
    phone.press("Urgent");
    phone.send("thrombolysis");
    assertThat(phone.saved("thrombolysis")).isVisible();

    phone.page().evaluate(SET_BACK_AND_LEFT_ALONE);
    assertThat(phone.find("h1")).hasText("Chainmail is locked");
    assertThat(phone.find(".entrance")).containsText("still waits to be acknowledged");
    assertThat(phone.find(".entrance")).not().containsText("was not sent");

    phone.press("Unlock with my passkey");
    network.cut();
    assertThat(phone.find(".banner.outage")).isVisible();
    phone.attach("scan.pdf", "", new byte[1]);
    phone.press("Urgent");
    phone.send("haemorrhage");
    phone.page().evaluate(SET_BACK_AND_LEFT_ALONE);

    assertThat(phone.find("h1")).hasText("Chainmail is locked");
    assertThat(phone.find(".entrance")).containsText("Your urgent message was not sent");
    assertThat(phone.find(".entrance")).containsText("No connection");
    assertThat(phone.page().content()).doesNotContain("Stroke", "thrombolysis", "haemorrhage");
  }

  @Test
  void everyMessageWakesAPhoneThatIsClosed() throws IOException {
    UserId cleo = hospital.list("cleo");
    Tab phone = browse(hospital.page());
    phone.page().context().grantPermissions(List.of("notifications"));
    phone.page().context().addInitScript(SUBSCRIBE.replace("ORIGIN", hospital.pushOrigin()));
    joinBySigningIn(phone, "cleo");
    phone.press("Wake me for messages");
    assertThat(phone.button("Wake me for messages")).isHidden();
    phone.page().navigate(hospital.page() + "site.json");

    Conversation ward = ward("Resus", cleo, "routine");
    await()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(Chromium.PATIENCE)
        .until(
            () ->
                ward.send("until its connection has gone")
                    .settled()
                    .thenApply(_ -> !pushesToCleo().isEmpty())
                    .join());
    ward.send("within the same minute").settled().join();
    ward.send(Content.of("come now").asUrgent().toPayload(), SendOptions.DEFAULT).settled().join();

    await().atMost(Chromium.PATIENCE).until(() -> pushesToCleo().size() > 1);
    assertThat(pushesToCleo()).containsExactly("/cleo aes128gcm news", "/cleo aes128gcm");
    String urgent = "Urgent message: Open Chainmail to read it.";
    deliverPushes(phone, "urgent");
    String first = awaitShown(phone, urgent).getFirst();
    deliverPushes(phone, "", "urgent", "", "unread");
    // One that took over the first one's tag would make no sound.
    assertThat(awaitShown(phone, "New message", urgent)).doesNotContain(first);

    phone.page().navigate(hospital.page().toString());
    phone.open("Resus").press("Acknowledge");
    phone.page().waitForCondition(() -> List.of().equals(phone.page().evaluate(NOTIFICATIONS)));

    phone.page().evaluate("globalThis.renewed = 'renewed'");
    endSubscription(phone);
    phone.page().waitForFunction("() => localStorage['wakes-at'].includes('/renewed')");
    ward.send(Content.of("again").asUrgent().toPayload(), SendOptions.DEFAULT).settled().join();
    await().atMost(Chromium.PATIENCE).until(() -> hospital.pushes().contains("/renewed aes128gcm"));

    aDeviceThatReplacesADamagedOneIsWokenToo(phone, cleo, ward);
  }

  @Test
  void aSubscriptionThatCanWakeNobodyIsReplaced() throws IOException {
    Tab phone = browse(hospital.link("eli"));
    phone.page().context().grantPermissions(List.of("notifications"));
    phone.join();
    phone.page().addInitScript(STALE_SUBSCRIPTIONS.replace("ORIGIN", hospital.pushOrigin()));
    phone.page().reload();
    phone.press("Wake me for messages");
    assertThat(phone.button("Wake me for messages")).isHidden();
    Conversation ward = ward("Stroke", new UserId("eli"), "routine");
    Content.of("come now").asUrgent().sendTo(ward, SendOptions.DEFAULT).settled().join();
    await()
        .atMost(Chromium.PATIENCE)
        .untilAsserted(
            () -> assertThat(hospital.authorityFolder().resolve("ended")).isNotEmptyDirectory());

    phone.page().reload();

    phone.page().waitForFunction("() => localStorage['wakes-at']?.includes('/fresh')");
    Content.of("again").asUrgent().sendTo(ward, SendOptions.DEFAULT).settled().join();
    await().atMost(Chromium.PATIENCE).until(() -> hospital.pushes().contains("/fresh null"));
  }

  /** The browser's subscription stays the same. */
  private void aDeviceThatReplacesADamagedOneIsWokenToo(Tab phone, UserId cleo, Conversation ward)
      throws IOException {
    phone.page().reload();
    phone.page().waitForFunction("() => localStorage['wakes-at'].includes('/cleo')");
    phone.page().navigate(hospital.page() + "site.json");
    phone
        .page()
        .evaluate(
            "navigator.storage.getDirectory().then((it) => it.getFileHandle('damaged', { create: true }))");
    hospital.revokeDevicesOf(cleo);
    phone.page().navigate(hospital.page() + "#" + hospital.link("cleo").getRawFragment());
    phone.join();
    int before = pushesToCleo().size();

    await()
        .pollInterval(Duration.ofSeconds(2))
        .atMost(Chromium.PATIENCE)
        .until(
            () -> {
              Content.of("at last").asUrgent().sendTo(ward, SendOptions.DEFAULT).settled().join();
              return pushesToCleo().size() > before;
            });
  }

  /** No tool makes a browser end one, so this raises the event in the service worker. */
  private static void endSubscription(Tab tab) {
    CDPSession devTools = tab.page().context().browser().newBrowserCDPSession();
    for (JsonElement each : devTools.send("Target.getTargets").getAsJsonArray("targetInfos")) {
      JsonObject target = each.getAsJsonObject();
      if (target.get("type").getAsString().equals("service_worker")) {
        JsonObject attach = new JsonObject();
        attach.add("targetId", target.get("targetId"));
        JsonObject message = devTools.send("Target.attachToTarget", attach);
        message.addProperty(
            "message",
            """
            { "id": 1, "method": "Runtime.evaluate", "params": { "expression":
              "dispatchEvent(Object.assign(new Event('pushsubscriptionchange'), { waitUntil() {} }))" } }
            """);
        devTools.send("Target.sendMessageToTarget", message);
      }
    }
  }

  /** An earlier test's urgent messages keep calling its phone. */
  private List<String> pushesToCleo() {
    return hospital.pushes().stream().filter(it -> it.startsWith("/cleo ")).toList();
  }

  /** Until these alone are shown. Give their beginnings in alphabetical order. */
  private static List<String> awaitShown(Tab tab, String... beginnings) {
    String wanted = Stream.of(beginnings).map(it -> it + ".*").collect(Collectors.joining("\n"));
    return await()
        .pollInSameThread()
        .atMost(Chromium.PATIENCE)
        .until(
            () ->
                ((List<?>) tab.page().evaluate(NOTIFICATIONS))
                    .stream().map(Object::toString).sorted().toList(),
            shown -> String.join("\n", shown).matches(wanted));
  }

  /** Delivers them as the browser's own push service would. */
  private void deliverPushes(Tab tab, String... words) {
    CDPSession devTools = tab.page().context().newCDPSession(tab.page());
    JsonObject push = new JsonObject();
    devTools.on(
        "ServiceWorker.workerRegistrationUpdated",
        news ->
            news.getAsJsonArray("registrations")
                .forEach(
                    it -> push.add("registrationId", it.getAsJsonObject().get("registrationId"))));
    devTools.send("ServiceWorker.enable");
    tab.page().waitForCondition(() -> !push.isEmpty());
    push.addProperty("origin", hospital.page().toString());
    for (String word : words) {
      push.addProperty("data", word);
      devTools.send("ServiceWorker.deliverPushMessage", push);
    }
  }

  private static void plugInSecurityKey(Tab tab) {
    CDPSession devTools = tab.page().context().newCDPSession(tab.page());
    devTools.send("WebAuthn.enable");
    devTools.send(
        "WebAuthn.addVirtualAuthenticator", JsonParser.parseString(SECURITY_KEY).getAsJsonObject());
  }

  private Conversation ward(String title, UserId member, String text) {
    Conversation ward = colleague.create(title, List.of(member)).join();
    ward.send(text).settled().join();
    return ward;
  }

  private static void joinBySigningIn(Tab tab, String user) {
    tab.press("Sign in on my own phone or computer");
    logIn(tab, user);
    assertThat(tab.find(".sidebar")).isVisible();
    assertThat(tab.page().url()).doesNotContain("code");
  }

  private static void logIn(Tab tab, String user) {
    tab.find("#username").fill(user);
    tab.find("#password").fill(user);
    tab.find("#kc-login").click();
  }

  /** What is in web storage, but for ciphertext, and the names of any files. */
  private static String stored(Tab tab) {
    return (String)
        tab.page()
            .evaluate(
                """
        async () => {
          const withoutCiphertext = ([key, value]) => [key, value.replace(/"sealed":"[^"]*"/, "")];
          const result = (request) => new Promise((done) => (request.onsuccess = () => done(request.result)));
          const database = await result(indexedDB.open("chainmail-stays"));
          const copy = await result(database.transaction("copy").objectStore("copy").get("all"));
          return [
            ...Object.entries(localStorage).sort().map(withoutCiphertext),
            ...copy.stays.map(withoutCiphertext),
            ...Object.entries(sessionStorage),
            ...(await Array.fromAsync((await navigator.storage.getDirectory()).keys())),
          ].join();
        }
        """);
  }
}
