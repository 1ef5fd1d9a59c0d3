package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.gson.JsonObject;
import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.CDPSession;
import com.microsoft.playwright.Dialog;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Worker;
import com.microsoft.playwright.options.FilePayload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.client.Conversation;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.content.Content;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.wire.authority.Suspend;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A browser that is itself the device, with no process beside it, on a real cluster. */
class BrowserDeviceTest extends BrowserTest {
  /** For a worker, which then neither answers tabs nor takes a step, until it is woken. */
  private static final String STAND_STILL =
      """
      () => {
        const post = MessagePort.prototype.postMessage;
        const due = [];
        MessagePort.prototype.postMessage = function () { due.push(this) };
        BroadcastChannel.prototype.postMessage = () => {};
        self.postMessage = ({ kind }) => (self.told = kind);
        self.wake = () => {
          MessagePort.prototype.postMessage = post;
          due.forEach((port) => port.postMessage(null));
        };
      }
      """;

  private static final AtomicInteger LOGINS = new AtomicInteger();

  private final UserId mina = new UserId("phone-" + LOGINS.incrementAndGet());
  private Hospital hospital;
  private PageSite site;
  private Network network;
  private Clinician oscar;
  private ConversationId ward;

  @BeforeEach
  void start() throws IOException {
    hospital = once(Hospital.class, Hospital::new);
    site = hospital.site();
    network = new Network();
    oscar = enrol("desk-" + LOGINS.incrementAndGet(), "Oscar Lund");
  }

  @AfterEach
  void stop() throws IOException {
    network.close();
    site.close();
  }

  private URI link() throws IOException {
    return site.link(hospital.invitation(mina, "Mina Haddad"));
  }

  /** Mina's browser, with the ward open. */
  private Tab phone() throws IOException {
    return inWard(browse(link()));
  }

  /** Its storage is really on disk. */
  private Tab phoneWithProfile() throws IOException {
    BrowserContext context = chromium().launch(dir.resolve("profile"), network);
    return inWard(closedAfterwards(new Tab(context, link(), new ArrayList<>())));
  }

  private Tab inWard(Tab phone) {
    phone.join();
    ward = oscar.device().create("Triage", List.of(mina)).join().id();
    return phone.open("Triage");
  }

  @Test
  void aLinkMakesABrowserADeviceThatChatsAndKeepsItsHistory() throws IOException {
    Tab phone = browse(link());
    assertThat(phone.button("Join on this device")).isVisible();
    phone.screenshot("join");
    assertThat(phone.join().page().url()).doesNotContain("join");
    ward = oscar.device().create("Triage", List.of(mina)).join().id();
    phone.open("Triage");

    oscar.say(ward, Content.of("مريض السرير ٤\u200f 5 mg morphine, Hélène").asUrgent());
    phone.press("Acknowledge");
    phone.attach("ecg.png", "image/png", Photos.rhythmStrip());
    phone.send("Rate 138");
    assertThat(phone.find(".photo img")).hasJSProperty("naturalWidth", 640);
    phone.actOn("Rate 138", "Correct");
    phone.send("Rate 148");
    assertThat(phone.saved("Rate 138")).containsText("Rate 148");
    phone.screenshot("browser-chat");

    phone.page().reload();
    assertThat(phone.saved("5 mg morphine")).isVisible();
    phone.send("Still here");
    assertThat(phone.saved("Still here")).isVisible();
    assertThat(textsAtOscars()).endsWith("Rate 138", "Rate 148", "Still here");
    phone.search("helene");
    assertThat(phone.find(".hit")).containsText("morphine");
  }

  @Test
  void aWardWhoseStoredStateLagsOpensAtItsNewestMessage() throws IOException {
    Tab phone = browse(link()).join();
    List<UserId> members = new ArrayList<>(List.of(mina));
    for (int i = 0; i < 32; i++) {
      members.add(new UserId("bank-" + i));
      hospital.invitation(members.getLast(), "Bank nurse " + i);
    }
    ward = oscar.device().create("Triage", members).join().id();
    phone.open("Triage").send("Good morning");
    assertThat(phone.saved("Good morning")).isVisible();
    oscar.say(ward, "Bed 4 is free");
    assertThat(phone.saved("Bed 4 is free")).isVisible();

    phone.page().reload();
    phone.send("Still here");

    assertThat(phone.saved("Still here")).isVisible();
    assertThat(phone.texts()).hasText(new String[] {"Good morning", "Bed 4 is free", "Still here"});
  }

  @Test
  void throughTheSampleProxyABrowserFoundsAConversationAndExportsARecordThatAudits()
      throws Exception {
    try (SampleProxy proxy =
        new SampleProxy(hospital.cluster(), Files.createDirectory(dir.resolve("nginx")))) {
      URI link = URI.create(proxy.address() + "#" + link().getFragment());
      Tab phone = browse(link).join();

      foundAndExport(phone);
      phone.press("Close");
      byte[] scan = new byte[2 * Limits.CHUNK_BYTES];
      new Random(1).nextBytes(scan);
      phone.attach("scan.dcm", "", scan);
      phone.send("Whole chunks, both ways");
      assertThat(phone.saved("Whole chunks")).isVisible();
      assertThat(phone.download("scan.dcm")).isEqualTo(scan);

      String unlisted = "to/127.0.0.1/" + site.address().getPort();
      assertThat(phone.page().navigate(proxy.address() + unlisted).status()).isEqualTo(404);
    }
  }

  private void foundAndExport(Tab phone) throws IOException {
    oscar = enrol("ulla.brandt", "Ulla Brandt");
    phone.press("Start a conversation");
    phone.pickColleague(oscar.device().user().name(), "Ulla Brandt");
    phone.press("Start chat");
    phone.send("Bed 4 is free");
    assertThat(phone.saved("Bed 4 is free")).isVisible();
    ward =
        await()
            .atMost(Chromium.PATIENCE)
            .until(() -> oscar.device().conversationIds().join(), ids -> !ids.isEmpty())
            .getFirst();
    assertThat(textsAtOscars()).containsExactly("Bed 4 is free");

    phone.press("Members and export");
    assertThat(new String(phone.download("Save a transcript"), StandardCharsets.UTF_8))
        .contains("(Mina Haddad)", "\n    Bed 4 is free\n", "End of transcript.");
    byte[] record = phone.download("Save the signed record");
    assertThat(oscar.device().audit().join().check(new ByteArrayInputStream(record)))
        .isInstanceOf(Audit.SoundExport.class);
  }

  @Test
  void aQrCodeJoinsAndAUsedLinkIsRefusedInWords() throws IOException {
    URI link = link();
    Tab phone = browse(site.address());
    assertThat(phone.find("h1")).hasText("Welcome to Chainmail");
    phone.screenshot("welcome");
    phone
        .find("[type=file]")
        .setInputFiles(new FilePayload("qr.png", "image/png", Photos.qrOf(link.toString())));
    assertThat(phone.find(".welcome h2")).containsText("Hello, Mina Haddad");

    Tab other = browse(link);
    other.press("Join on this device");
    assertThat(other.find("[role=alert]")).containsText("used");
    other.screenshot("join-refused");
  }

  @Test
  void tabsShareOneDeviceAndOneTakesOverWhenTheFirstCloses() throws IOException {
    Tab first = phone();
    Tab second = first.another(site.address()).open("Triage");
    second.send("From the second");
    assertThat(first.saved("From the second")).isVisible();
    first.send("From the first");
    assertThat(second.saved("From the first")).isVisible();
    assertThat(second.page().workers()).isEmpty();

    first.page().close();
    oscar.say(ward, "Anyone there?");
    assertThat(second.saved("Anyone there?")).isVisible();
    second.send("Yes");

    assertThat(second.saved("Yes")).isVisible();
    assertThat(textsAtOscars())
        .containsExactly("From the second", "From the first", "Anyone there?", "Yes");
  }

  @Test
  void itOpensWithNoNetworkAndKeepsDraftsAndItsOutboxEncrypted() throws IOException {
    Tab phone = inWard(browse(link(), network));
    oscar.say(ward, "Bed 4 is due heparin");
    assertThat(phone.saved("heparin")).isVisible();
    phone.page().waitForFunction("() => navigator.serviceWorker.controller");
    network.cut();

    phone.page().reload();
    assertThat(phone.saved("heparin")).isVisible();
    phone.send("Platelets are 41");
    assertThat(phone.message("Platelets")).containsText("Waiting for");
    phone.composer().fill("Stop the do");
    phone.setHidden(true);
    phone.screenshot("browser-offline");
    phone.page().reload();
    assertThat(phone.composer()).hasValue("Stop the do");
    network.mend();

    assertThat(phone.saved("Platelets")).isVisible();
    assertThat(textsAtOscars()).containsExactly("Bed 4 is due heparin", "Platelets are 41");
    assertThat(storedBy(phone))
        .contains("SQLite format")
        .doesNotContain("heparin", "Platelets", "Stop the do", "Triage", "Oscar", mina.name());
  }

  @Test
  void afterItsStorageIsEvictedItJoinsAgainUnderANewKey() throws IOException {
    Tab phone = inWard(browse(link(), network));
    phone.send("Before");
    assertThat(phone.saved("Before")).isVisible();
    phone.page().waitForFunction("() => navigator.serviceWorker.controller");
    network.cut();
    phone.send("Never left");
    assertThat(phone.line("Triage")).containsText("Sending");
    // A worker can outlive its page for a moment, and would then still send.
    phone.page().navigate(site.address() + "icon.svg");
    phone.page().evaluate("navigator.locks.request('device', () => {})");

    JsonObject eviction = new JsonObject();
    eviction.addProperty("origin", site.address().toString());
    eviction.addProperty(
        "storageTypes", "file_systems,indexeddb,local_storage,cache_storage,service_workers");
    phone.page().context().newCDPSession(phone.page()).send("Storage.clearDataForOrigin", eviction);
    network.mend();
    phone.page().navigate(site.address().toString());
    assertThat(phone.find(".panel"))
        .containsText(
            new String[] {
              "no longer in this browser", "1 message of yours may not have been sent"
            });
    phone.screenshot("evicted");
    phone.page().getByLabel("Or paste the link").fill(link().toString());
    phone.press("Join");
    phone.open("Triage").send("After");

    assertThat(phone.saved("After")).isVisible();
    assertThat(phone.saved("Before")).isVisible();
    assertThat(phone.message("Never left")).hasCount(0);
    assertThat(messagesAtOscars().stream().map(message -> message.sender().id()).distinct())
        .hasSize(2);
  }

  @Test
  void aSuspendedBrowserKeepsAllAndARevokedOneWipesItself() throws IOException {
    Tab phone = phone();
    try (AuthorityClient authority = hospital.authority()) {
      Suspend.Builder order = Suspend.newBuilder().addUsers(mina.name());
      authority.suspend(order);
      assertThat(phone.find(".banners")).containsText("Your account is suspended");
      oscar.say(ward, "Bed 4 is due heparin");
      assertThat(phone.saved("heparin")).hasCount(0);
      authority.suspend(order.setUndo(true));
    }
    assertThat(phone.saved("heparin")).isVisible();

    hospital.revokeLeaver(mina);

    assertThat(phone.find(".entrance .panel")).containsText("have been erased");
    phone.screenshot("wiped");
    assertThat(storedBy(phone)).doesNotContain("SQLite format");
  }

  @Test
  void itsUserCanRemoveItFromTheBrowser() throws IOException {
    Tab phone = phone();
    phone.find(".me").click();
    assertThat(phone.find("dialog .device")).containsText("Chrome on Linux");
    phone.screenshot("browser-devices");
    phone.press("Remove from this browser");
    phone.press("Remove");

    assertThat(phone.find(".entrance .panel")).containsText("have been erased");
    await()
        .atMost(Chromium.PATIENCE)
        .until(() -> oscar.device().devicesOf(Set.of(mina)).join().isEmpty());
  }

  /** One of two runs that differ by a character has half an emoji at any buffer's edge. */
  @Test
  void emojiAndLongWordsOutlastAReloadInTheListTheTimelineAndADraft() throws IOException {
    Tab phone = phone();
    String emoji = "💉".repeat(290);
    oscar.correct(ward, oscar.say(ward, "a " + "7,".repeat(400)), "b " + "8,".repeat(400));
    for (String text : List.of(emoji, "x" + emoji)) {
      oscar.say(ward, text);
      assertThat(phone.texts().last()).hasText(text);
      phone.page().reload();
      assertThat(phone.texts().last()).hasText(text);
      assertThat(phone.line("Triage")).containsText(text);
    }
    assertThat(phone.texts().nth(1)).hasText("b " + "8,".repeat(400));

    String draft = emoji + "5" + emoji;
    phone.composer().fill(draft);
    Tab other = phone.another(site.address());
    assertThat(other.line("Triage")).containsText("Draft");
    other.page().close();
    phone.page().reload();
    assertThat(phone.composer()).hasValue(draft);
    phone.press("Send");
    await().atMost(Chromium.PATIENCE).until(() -> textsAtOscars().contains(draft));
  }

  @Test
  void aFrozenTabLeavesTheDeviceToTheOneInFront() throws IOException {
    Tab behind = phone();
    Tab front = behind.another(site.address()).open("Triage");

    // Chromium freezes no tab that a debugger is looking at, so the tab is told as it would be.
    behind.page().evaluate("void document.dispatchEvent(new Event('freeze'))");

    front.page().waitForCondition(() -> !front.page().workers().isEmpty());
    oscar.say(ward, "Anyone there?");
    assertThat(front.saved("Anyone there?")).isVisible();
    assertThat(behind.page().workers()).isEmpty();
  }

  @Test
  void aTabThatIsSuspendedWithoutNoticeLeavesTheDeviceToo() throws IOException {
    Tab behind = phone();
    Tab front = behind.another(site.address()).open("Triage");

    // Its worker stands still and keeps its lock, as that of a suspended tab does.
    behind.page().workers().getFirst().evaluate("void setTimeout(() => { for (;;); })");

    front.page().bringToFront();
    front.page().waitForCondition(() -> !front.page().workers().isEmpty());
    oscar.say(ward, "Anyone there?");
    assertThat(front.saved("Anyone there?")).isVisible();
  }

  @Test
  void soDoesOneThatCannotEndItsWorkerWhichTouchesNothingWhenItWakes() throws IOException {
    Tab behind = phone();
    Tab front = behind.another(site.address()).open("Triage");
    hideWithoutFreezing(behind);
    oscar.say(ward, "While hidden");
    assertThat(front.saved("While hidden")).isVisible();
    Worker suspended = behind.page().workers().getFirst();
    behind.page().evaluate("void (Worker.prototype.terminate = () => {})");
    suspended.evaluate(STAND_STILL);

    front.page().waitForCondition(() -> !front.page().workers().isEmpty());
    oscar.say(ward, "Anyone there?");
    assertThat(front.saved("Anyone there?")).isVisible();
    hideWithoutFreezing(front);
    suspended.evaluate("wake()");

    front.page().waitForCondition(() -> "restart".equals(suspended.evaluate("self.told")));
    front.setHidden(false);
    front.send("Yes");
    assertThat(front.saved("Yes")).isVisible();
  }

  @Test
  void aTabThatCannotStartAWorkerInItsPlaceSaysThatNothingRuns() throws IOException {
    Tab behind = phone();
    Tab front = behind.another(site.address()).open("Triage");
    // Its script comes from the service worker, which can be in the process that has stopped.
    front.page().evaluate("void (Worker = class { postMessage() {} terminate() {} })");

    behind.page().workers().getFirst().evaluate(STAND_STILL);

    assertThat(front.page().getByText("not running in this browser")).isVisible();
  }

  @Test
  void aMessageThatAStoppedTabMayYetSendIsNotCalledUnsentAndCannotBeDiscarded() throws IOException {
    Tab behind = phone();
    oscar.device().create("Stores", List.of(mina)).join();
    Tab front = behind.another(site.address()).open("Triage");
    assertThat(front.line("Stores")).isVisible();
    // What it says to the device waits, as it does for a process that is stopped.
    front
        .page()
        .evaluate(
            """
            () => {
              const post = BroadcastChannel.prototype.postMessage;
              const due = [];
              BroadcastChannel.prototype.postMessage = function (it) { due.push([this, it]) };
              navigator.locks.request = () => new Promise(() => {});
              self.wake = () => {
                BroadcastChannel.prototype.postMessage = post;
                due.forEach(([channel, it]) => channel.postMessage(it));
              };
            }
            """);

    front.send("give 5 mg");

    assertThat(front.message("give 5 mg")).containsText("Not confirmed");
    assertThat(front.line("Triage")).containsText("May not be sent");
    assertThat(front.message("give 5 mg")).not().containsText("Discard");
    assertThat(front.find("body")).containsText("Your message in Triage may not have been sent");
    front.line("Stores").click();
    assertThat(front.find(".banners")).containsText("may not have been sent in Triage");
    assertThat(front.find("body")).not().containsText("was not sent");

    front.page().evaluate("wake()");
    assertThat(front.line("Triage")).containsText("You: give 5 mg");
    assertThat(front.open("Triage").saved("give 5 mg")).hasCount(1);
    assertThat(front.find(".unsaved")).hasCount(0);
  }

  /** As in a browser that gives no notice. */
  private static void hideWithoutFreezing(Tab tab) {
    tab.page().evaluate("delete Document.prototype.onfreeze");
    tab.setHidden(true);
  }

  @Test
  @KnownIssue(failsAt = "whether the storage was left to the tab in front")
  void soDoesOneThatIsSuspendedAtWork() throws IOException {
    Tab behind = phone();
    Tab front = behind.another(site.address()).open("Triage");
    behind.page().evaluate("void (Worker.prototype.terminate = () => {})");
    behind.page().workers().getFirst().evaluate(STAND_STILL);

    front.page().waitForCondition(() -> !front.page().workers().isEmpty());
    oscar.say(ward, "Anyone there?");
    front.page().reload();

    Locator advice = front.page().getByText("Another tab still has its storage open");
    Locator listed = front.line("Triage").getByText("Anyone there?");
    assertThat(advice.or(listed)).isVisible();
    assertThat(listed.count()).as("whether the storage was left to the tab in front").isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceThatOneIsClosedTheTabInFrontGoesOnByItself(boolean reloaded) throws IOException {
    Tab behind = phone();
    Tab front = behind.another(site.address()).open("Triage");
    behind.page().evaluate("void (Worker.prototype.terminate = () => {})");
    behind.page().workers().getFirst().evaluate(STAND_STILL);
    front.page().waitForCondition(() -> !front.page().workers().isEmpty());
    oscar.say(ward, "Anyone there?");
    if (reloaded) {
      front.page().reload();
    }
    assertThat(front.page().getByText("Another tab still has its storage open")).isVisible();

    behind.page().close();

    assertThat(front.saved("Anyone there?")).isVisible();
    front.send("Yes");
    assertThat(front.saved("Yes")).isVisible();
  }

  @Test
  void itCanBeInstalledAndMakesRoomWhenItsStorageIsFull() throws IOException {
    Tab phone = phoneWithProfile();
    CDPSession devTools = phone.page().context().newCDPSession(phone.page());
    assertThat(devTools.send("Page.getAppManifest").getAsJsonArray("errors")).isEmpty();
    assertThat(devTools.send("Page.getInstallabilityErrors").getAsJsonArray("installabilityErrors"))
        .isEmpty();
    oscar.sayMany(ward, "x".repeat(50_000), 100);
    oscar.sayMany(ward, "Note ", 2000);
    assertThat(phone.line("Triage")).containsText("Note 2000.");
    JsonObject quota = new JsonObject();
    quota.addProperty("origin", site.address().toString());
    quota.add("quotaSize", devTools.send("Storage.getUsageAndQuota", quota).get("usage"));
    devTools.send("Storage.overrideQuotaForOrigin", quota);

    ConversationId other = oscar.device().create("Imaging", List.of(mina)).join().id();
    oscar.sayMany(other, "y".repeat(50_000), 60);
    assertThat(phone.find(".banners")).containsText("disk is full");
    phone.screenshot("browser-full");

    assertThat(phone.find(".banners")).containsText("older messages were taken off");
    oscar.say(other, "Room again");
    assertThat(phone.line("Imaging")).containsText("Room again");
    phone.screenshot("browser-made-room");
    phone.send("Still writing");
    assertThat(phone.saved("Still writing")).isVisible();
    assertThat(phone.page().getByText("have not been checked")).isHidden(); // They have come back.
    assertThat(phone.errors()).anyMatch(error -> error.contains("has run out of room, from"));
    phone.errors().removeIf(error -> error.contains("The device has stopped"));
  }

  @Test
  void aPageInTheBackForwardCacheLeavesTheDeviceToTheOthers() throws IOException {
    Tab left = phone();
    Tab front = left.another(site.address()).open("Triage");

    // Chromium caches no page that holds a lock, so the tab is told as Safari would tell it.
    left.page()
        .evaluate("void dispatchEvent(new PageTransitionEvent('pagehide', { persisted: true }))");

    front.page().waitForCondition(() -> !front.page().workers().isEmpty());
    oscar.say(ward, "Anyone there?");
    assertThat(front.saved("Anyone there?")).isVisible();
  }

  @Test
  void anUrgentTextGoesBeforeALargeFileAndAReloadLosesNeither() throws IOException {
    Tab phone = phoneWithProfile();
    phone.page().waitForFunction("() => navigator.serviceWorker.controller");
    phone.page().onDialog(Dialog::accept);
    phone
        .find(".composer [type=file]")
        .setInputFiles(Files.write(dir.resolve("echo.dcm"), new byte[20 << 20]));
    phone.send("Echo loop");
    phone.press("Urgent");
    phone.send("Come now");
    assertThat(phone.saved("Come now")).isVisible();
    assertThat(phone.message("Echo loop")).containsText("Uploading");
    network.cut();

    phone.page().reload();
    network.mend();
    assertThat(phone.message("Echo loop")).containsText("Not sent");
    oscar.say(ward, "On my way");
    assertThat(phone.saved("On my way")).isVisible();
    phone.press("Send again");

    assertThat(phone.saved("Echo loop")).containsText("20.0 MB");
    assertThat(textsAtOscars()).containsExactly("Come now", "On my way", "Echo loop");
  }

  @Test
  void anIphoneIsLedToInstallBeforeItsInvitationIsSpent() throws IOException {
    URI link = link();
    Tab safari = iphone(link, "false");
    safari.press("Copy my invitation");
    assertThat(safari.button("Copied")).isVisible();
    assertThat(safari.button("Join on this device")).hasCount(0);
    safari.screenshot("install-first");
    String copied = (String) safari.page().evaluate("navigator.clipboard.readText()");

    Tab app = iphone(site.address(), "true");
    app.page().getByLabel("Or paste the link").fill(copied);
    app.press("Join");

    assertThat(app.find(".sidebar")).containsText("Mina Haddad");
  }

  private Tab iphone(URI link, String isOnHomeScreen) {
    BrowserContext context =
        browser()
            .newContext(
                new Browser.NewContextOptions()
                    .setUserAgent("Mozilla/5.0 (iPhone; CPU iPhone OS 18_0 like Mac OS X) Safari")
                    .setPermissions(List.of("clipboard-read", "clipboard-write"))
                    .setViewportSize(390, 720));
    context.addInitScript("navigator.standalone = " + isOnHomeScreen);
    return closedAfterwards(new Tab(context, link, new ArrayList<>()));
  }

  @Test
  void joiningWhileTheServersAreDownIsExplainedInWordsAndCanBeRepeated() throws IOException {
    Tab phone = browse(link(), network);
    assertThat(phone.button("Join on this device")).isVisible();
    network.cut();

    phone.press("Join on this device");
    assertThat(phone.find("[role=alert]")).containsText("servers cannot be reached");
    phone.screenshot("join-offline");
    network.mend();

    phone.join();
  }

  @Test
  void anUrgentMessageToSeveralRaisesItsBanner() throws IOException {
    Tab phone = phone();
    UserId third = enrol("third-" + LOGINS.incrementAndGet(), "Ines Duarte").device().user();
    ward = oscar.device().create("Resus", List.of(mina, third)).join().id();

    oscar.say(ward, Content.of("Come now").asUrgent());

    assertThat(phone.find(".banner.urgent")).containsText("Resus");
  }

  private List<Message> messagesAtOscars() {
    Conversation conversation = oscar.device().conversation(ward);
    conversation.catchUp().join();
    return Item.messagesIn(conversation.from(0, 100).join());
  }

  private List<String> textsAtOscars() {
    return messagesAtOscars().stream()
        .map(message -> message.content().orElseThrow().text())
        .toList();
  }

  /** Every byte of the origin's files. */
  private static String storedBy(Tab tab) {
    Page page = tab.page();
    return (String)
        page.evaluate(
            """
            async () => {
              const read = async (entry) => entry.kind === "file"
                  ? new TextDecoder("latin1").decode(await (await entry.getFile()).arrayBuffer())
                  : (await Array.fromAsync(entry.values(), read)).join();
              return await read(await navigator.storage.getDirectory()) + JSON.stringify(localStorage);
            }\
            """);
  }
}
