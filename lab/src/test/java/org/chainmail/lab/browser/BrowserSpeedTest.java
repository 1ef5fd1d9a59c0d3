package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.FormatMethod;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Page;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.PersonRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Checks what a browser's device shows at scale, and prints how fast. Each browser has a profile on
 * disk, and is 20 ms and 20 Mbit/s away. Speed is never asserted: machines differ.
 */
class BrowserSpeedTest extends BrowserTest {
  private static final boolean FULL = Boolean.getBoolean("chainmail.full");
  private static final int SLOWDOWN = Integer.getInteger("chainmail.slowdown", 1);
  private static final int VISITS = FULL ? 3 : 1;
  private static final int CONVERSATIONS = FULL ? 500 : 45;
  private static final int SENDS = Integer.getInteger("chainmail.sends", FULL ? 300 : 5);
  private static final int SIGN_INS = Integer.getInteger("chainmail.signIns", FULL ? 24 : 2);
  private static final int HISTORY = Integer.getInteger("chainmail.history", 3000);
  private static final Duration IDLE = Duration.ofSeconds(Integer.getInteger("chainmail.idle", 1));
  private static final AtomicInteger LOGINS = new AtomicInteger();

  /**
   * Presses Join at once, and notes when the frame is drawn that first matches each selector or
   * holds each message.
   */
  private static final String STOPWATCH =
      """
      window.drawnAt = {};
      window.opens = location.hash.includes("=") ? "" : location.hash.slice(1);
      const note = (name) => name in drawnAt || ((drawnAt[name] = 0),
          requestAnimationFrame(() => setTimeout(() => (drawnAt[name] = Date.now()))));
      addEventListener("keydown", ({ key }) => key === "Enter" && (window.sentAt = Date.now()), true);
      addEventListener("submit", () => (window.submittedAt = Date.now()), true);
      new MutationObserver(() => {
        const join = document.querySelector(".entrance [autofocus]");
        if (join && !window.joinedAt) (window.joinedAt = Date.now()), join.click();
        if (document.querySelector(".sidebar") && !document.querySelector(".outage, .connecting")) note("online");
        if (document.querySelector(".line")) note("listed");
        if (window.opens && !history.state)
          [...document.querySelectorAll(".line")].find((it) => it.textContent.includes(opens))?.click();
        if (history.state) window.opens = "";
        const last = document.querySelector(".timeline")?.querySelectorAll("[data-index] .text");
        if (last?.length) note("readable"), note(last[last.length - 1].textContent.trim());
      }).observe(document, { childList: true, subtree: true });
      """;

  private final UserId mina = newUser();
  private Hospital hospital;
  private PageSite site;
  private Network network;
  private SlowCpu cpu = new SlowCpu(1);

  @BeforeEach
  void start() throws IOException {
    hospital = once(Hospital.class, Hospital::new);
    site = hospital.site();
    network = newNetwork();
  }

  @AfterEach
  void stop() throws IOException {
    cpu.close();
    site.close();
    network.close();
  }

  @Test
  void aFirstVisit() throws IOException {
    List<Long> millis = new ArrayList<>();
    cpu = new SlowCpu(SLOWDOWN);
    long bytes = 0;
    for (int i = 0; i < VISITS; i++) {
      long before = network.bytes();
      try (Tab phone = open("first-" + i, network, link(newUser()))) {
        millis.add(sinceNavigation(phone, "online"));
        bytes = Math.max(bytes, network.bytes() - before);
        assertThat(phone.find(".welcome h2")).containsText("Hello");
      }
    }
    assertThat(bytes).as("the download").isLessThan(1_600_000);
    report("First visit, until online: %s ms, %d KB", millis, bytes / 1000);
  }

  @Test
  void aLaterVisitWithManyConversations() throws IOException, InterruptedException {
    Clinician writer = enrol(newUser().name(), "Victor Hale");
    try (Tab phone = open("later", network, link(mina))) {
      assertThat(phone.find(".sidebar")).isVisible();
      addBays(writer, CONVERSATIONS, List.of(mina));
      writer.say(writer.device().create("Handover", List.of(mina)).join().id(), "Starting");
      awaitListed(phone, CONVERSATIONS + 1);
      phone.page().waitForFunction("() => navigator.serviceWorker.controller");
      phone.setHidden(true);
      assertThat(phone.open("Handover").saved("Starting")).isVisible();
    }

    List<Long> readable = new ArrayList<>();
    List<Long> first = new ArrayList<>();
    List<Long> all = new ArrayList<>();
    cpu = new SlowCpu(SLOWDOWN);
    for (int i = 0; i < VISITS; i++) {
      try (Tab phone = open("later", network, URI.create(site.address() + "#Handover"))) {
        first.add(sinceNavigation(phone, "listed"));
        readable.add(sinceNavigation(phone, "Starting"));
        phone.page().goBack();
        awaitListed(phone, CONVERSATIONS);
        all.add(((Number) phone.page().evaluate("performance.now()")).longValue());
        if (i == VISITS - 1) {
          // It first asks what was read on other devices, for each conversation that has unread.
          phone.page().waitForTimeout((double) IDLE.toMillis());
          report("Idle at the list: %d bytes a minute", bytesAMinute(phone));
          assertThat(phone.open("Handover").saved("Starting")).isVisible();
          report("Idle with a conversation open: %d bytes a minute", bytesAMinute(phone));
        }
      }
    }
    report(
        "Later visit: the newest listed in %s ms, opened in %s ms, all %d listed in %s ms",
        first, readable, CONVERSATIONS, all);
  }

  @Test
  void aSignInAtAWardPc() throws IOException {
    Clinician phone = enrol(mina.name(), "Mina Haddad");
    RecoveryPhrase phrase = addPhrase(phone);
    Clinician writer = enrol(newUser().name(), "Victor Hale");
    int made = 0;
    for (int conversations : FULL ? List.of(50, CONVERSATIONS) : List.of(3)) {
      addBays(writer, conversations - made, List.of(mina));
      made = conversations;
      writer.say(writer.device().create("Handover " + made, List.of(mina)).join().id(), "Starting");
      phone.device().catchUp().join();

      List<SignIn> signIns = new ArrayList<>();
      cpu = new SlowCpu(SLOWDOWN);
      for (int i = 0; i < VISITS; i++) {
        try (Tab pc = open("pc-" + made + "-" + i, network, site.address())) {
          pc.press("This is a shared computer");
          signIns.add(signIn(pc, phrase, "Handover " + made, made));
        }
      }
      cpu.close();
      report("Sign-in with %d conversations: %s", made, signIns);
    }
  }

  /** Each nurse has as many chats and care teams as the average user of shift-change.json. */
  @Test
  void aShiftOfSignInsAtOnePc() throws IOException {
    int chats = FULL ? 81 : 1;
    int teams = FULL ? 57 : 1;
    List<Clinician> nurses = new ArrayList<>();
    List<Clinician> doctors = new ArrayList<>();
    for (int i = 0; i < (FULL ? 3 : 1); i++) {
      nurses.add(enrol(newUser().name(), "Nurse " + i));
      doctors.add(enrol(newUser().name(), "Doctor " + i));
    }
    List<RecoveryPhrase> phrases = nurses.stream().map(BrowserSpeedTest::addPhrase).toList();
    List<UserId> ward = nurses.stream().map(nurse -> nurse.device().user()).toList();
    addBays(doctors.getFirst(), teams, ward);
    IntStream.range(0, ward.size())
        .parallel()
        .forEach(i -> addBays(doctors.get(i), chats, List.of(ward.get(i))));

    List<SignIn> signIns = new ArrayList<>();
    Clinician writer = doctors.getFirst();
    Tab pc = open("pc", network, site.address());
    pc.press("This is a shared computer");
    cpu = new SlowCpu(SLOWDOWN);
    for (int i = 0; i < SIGN_INS; i++) {
      int nurse = i % nurses.size();
      String title = "Round " + i + ".";
      writer.say(writer.found(title, nurses.get(nurse)), "Starting");
      nurses.get(nurse).device().catchUp().join();
      signIns.add(signIn(pc, phrases.get(nurse), title, chats + teams));
      pc.page().goBack();
      pc.press("Sign out");
      assertThat(pc.find("h1")).hasText("Sign in to Chainmail");
    }
    report("A shift's sign-ins, with %d conversations: %s", chats + teams, signIns);
  }

  /** Until the newest conversation is readable, and until all are listed. */
  private record SignIn(long readableMillis, long readableBytes, long allMillis, long allBytes) {
    @Override
    public String toString() {
      return "%d ms %d KB, all %d ms %d KB"
          .formatted(readableMillis, readableBytes / 1000, allMillis, allBytes / 1000);
    }
  }

  private SignIn signIn(Tab pc, RecoveryPhrase phrase, String newest, int unread) {
    pc.press("Use my recovery phrase");
    pc.page().getByLabel("Recovery phrase").fill(String.join(" ", phrase.words()));
    pc.page().evaluate("title => void (window.opens = title)", newest);
    long before = network.bytes();
    pc.press("Sign in");
    long readable = drawnAt(pc, "Starting") - number(pc, "submittedAt");
    long readableBytes = network.bytes() - before;
    assertThat(pc.find("#title")).hasText(newest);
    awaitListed(pc, unread);
    return new SignIn(
        readable, readableBytes, number(pc, "Date.now() - submittedAt"), network.bytes() - before);
  }

  private static RecoveryPhrase addPhrase(Clinician phone) {
    RecoveryPhrase phrase = RecoveryPhrase.generate(new SecureRandom());
    phone.device().addSpareKey(phrase.key(), "phrase", "").join();
    return phrase;
  }

  @Test
  void aSendUntilItIsDrawnInAnotherBrowser() throws IOException {
    UserId ben = newUser();
    try (Network other = newNetwork();
        Tab sender = open("sender", network, link(mina));
        Tab reader = open("reader", other, link(ben))) {
      assertThat(sender.find(".sidebar")).isVisible();
      assertThat(reader.find(".sidebar")).isVisible();
      enrol(newUser().name(), "Uma Nair").device().create("Ward", List.of(mina, ben)).join();
      sender.open("Ward").send("Good morning");
      assertThat(reader.open("Ward").saved("Good morning")).isVisible();

      cpu = new SlowCpu(SLOWDOWN);
      timeSends("among three", SENDS, sender, reader);
      assertThat(reader.texts().last()).hasText("Observation " + (SENDS - 1));
    }
  }

  private static void timeSends(String where, int count, Tab sender, Tab reader) {
    List<Long> millis = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      sender.composer().fill("Observation " + i);
      sender.page().waitForTimeout(100 + i * 37 % 100);
      sender.keys("Enter");
      millis.add(drawnAt(reader, "Observation " + i) - number(sender, "sentAt"));
    }
    report(
        "Send until drawn, of %d %s: median %.0f ms, p90 %.0f ms, p99 %.0f ms, worst %d ms",
        count,
        where,
        Quantiles.median().compute(millis),
        Quantiles.percentiles().index(90).compute(millis),
        Quantiles.percentiles().index(99).compute(millis),
        Collections.max(millis));
  }

  @Test
  void openingALongChannel() throws IOException {
    ObjectNode workload =
        (ObjectNode) new ObjectMapper().readTree(new File("../workloads/join.json"));
    int members = FULL ? 400 : 10;
    workload.put("users", members).put("online_share", 0.5).putArray("joins");
    ((ObjectNode) workload.at("/kinds/0"))
        .put("history", HISTORY)
        .withArray("members")
        .set(0, workload.arrayNode().add(members).add(members).add(1));
    ((ObjectNode) workload.at("/phases/1")).put("seconds", FULL ? 90 : 10);
    Path file = Files.writeString(dir.resolve("channel.json"), workload.toString());
    BackgroundBench colleagues =
        new BackgroundBench(hospital, List.of(file.toString(), "--workers", FULL ? "4" : "1"));

    List<Long> millis = new ArrayList<>();
    List<Long> behind = new ArrayList<>();
    cpu = new SlowCpu(SLOWDOWN);
    List<PersonRecord> joiners = hospital.peopleNamed("Bench user").subList(0, VISITS);
    for (PersonRecord member : joiners) {
      URI link = site.link(hospital.invitation(new UserId(member.getUser()), member.getName()));
      try (Tab phone = open(member.getUser(), network, link)) {
        phone.page().evaluate("void (window.opens = 'Conversation')");
        millis.add(drawnAt(phone, "readable") - drawnAt(phone, "online"));
        // It opens at the first unread message if that is within reach, and else at the newest.
        long shown = Long.parseLong(phone.find("[data-index]").last().getAttribute("data-index"));
        behind.add(Math.max(0, HISTORY - shown));
        assertThat(shown).isGreaterThan(HISTORY - DeviceListener.LOOK_BACK);
        if (shown < HISTORY) {
          phone.find(".to-newest").click();
        }
        phone
            .page()
            .waitForFunction(
                "n => [...document.querySelectorAll('[data-index]')].some(row => row.dataset.index >= n)",
                HISTORY);
      }
    }
    report(
        "A channel of %d, from a new device's first connection until readable: %s ms, %s from its end",
        HISTORY, millis, behind);
    cpu.close();
    List<Tab> pair = FULL ? joiners.stream().limit(2).map(this::inChannel).toList() : List.of();
    colleagues.finish();
    if (FULL) {
      // A new device first looks through this shift's messages for urgent ones.
      while (bytesAMinute(pair.getFirst()) > 1_000_000) {
        pair.getFirst().page().waitForTimeout(500);
      }
      for (Tab phone : pair) {
        phone.send("Back");
        assertThat(phone.saved("Back").last()).isVisible();
      }
      cpu = new SlowCpu(SLOWDOWN);
      timeSends("among " + members, SENDS / 10, pair.getFirst(), pair.getLast());
    }
  }

  private Tab inChannel(PersonRecord member) {
    Tab phone = open(member.getUser(), network, URI.create(site.address() + "#Conversation"));
    assertThat(phone.composer()).isVisible();
    return phone;
  }

  private Tab open(String profile, Network through, URI address) {
    BrowserContext browser = chromium().launch(dir.resolve(profile), through);
    browser.addInitScript(STOPWATCH);
    return closedAfterwards(new Tab(browser, address, new ArrayList<>()));
  }

  private void addBays(Clinician writer, int count, List<UserId> members) {
    IntStream.range(0, count)
        .mapToObj(i -> writer.device().create("Bay " + i, members))
        .toList()
        .forEach(bay -> writer.sayMany(bay.join().id(), "Note ", 10));
  }

  private URI link(UserId user) throws IOException {
    return site.link(hospital.invitation(user, "Mina Haddad"));
  }

  private static UserId newUser() {
    return new UserId("timed-" + LOGINS.incrementAndGet());
  }

  private static Network newNetwork() throws IOException {
    return new Network(Duration.ofMillis(20), 20);
  }

  /** The tab's title counts the conversations that have something unread. */
  private static void awaitListed(Tab tab, int count) {
    tab.page()
        .waitForFunction(
            "count => parseInt(document.title.slice(1)) >= count",
            count,
            new Page.WaitForFunctionOptions().setTimeout(120_000));
  }

  private long bytesAMinute(Tab tab) {
    tab.page().waitForTimeout((double) IDLE.toMillis() / 4);
    long before = network.bytes();
    tab.page().waitForTimeout((double) IDLE.toMillis());
    return (network.bytes() - before) * 60 / IDLE.toSeconds();
  }

  private static long sinceNavigation(Tab tab, String name) {
    return drawnAt(tab, name) - number(tab, "performance.timeOrigin");
  }

  private static long drawnAt(Tab tab, String name) {
    Page.WaitForFunctionOptions seldom = new Page.WaitForFunctionOptions().setPollingInterval(50);
    return ((Number) tab.page().waitForFunction("name => drawnAt[name]", name, seldom).jsonValue())
        .longValue();
  }

  private static long number(Tab tab, String expression) {
    return ((Number) tab.page().evaluate(expression)).longValue();
  }

  @FormatMethod
  private static void report(String format, Object... values) {
    System.out.println("Slowed " + SLOWDOWN + "x. " + format.formatted(values));
  }
}
