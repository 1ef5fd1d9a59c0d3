package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.microsoft.playwright.BrowserContext;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Device;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.devices.Auditor;
import org.chainmail.lab.chaos.devices.Recording;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/**
 * Browsers, each a Chromium of its own, chat in one ward while its leader is killed. The history
 * checker judges what they drew, and what they hold after a reload, against the relay's chain.
 */
class BrowserWardTest extends BrowserTest {
  private static final int BROWSERS = Integer.getInteger("chainmail.browsers", 3);
  private static final Duration EACH_SIDE =
      Duration.ofSeconds(Integer.getInteger("chainmail.seconds", 8) / 2);

  /** The arguments of a {@code chainmail bench} to run beside them, if any. */
  private static final String LOAD = System.getProperty("chainmail.load", "");

  /** The whole ward writes about five messages a second. */
  private static final int MEAN_GAP_MILLIS = 200 * BROWSERS;

  /**
   * Types, and notes each send and each row that is drawn. A row's hash is read off the worker's
   * answers.
   */
  private static final String RECORDER =
      """
      const [rows, sends, drawn] = [new Map(), [], new Map()];
      const text = (bytes) => new TextDecoder().decode(bytes);
      const post = BroadcastChannel.prototype.postMessage;
      let inbox, me;
      const saw = [];
      // A message that has not stood on screen for a moment is crossed, like one that had not come.
      const isUnseen = (saw) => ({ index, kind, sender }) => kind === "message" && sender.user !== me
          && !saw.some(({ from, through }) => from <= index && index <= through);
      const withSeen = ({ head, saw, ...send }) => ({ ...send,
          seen: Math.min(head, ...[...rows.values()].filter(isUnseen(saw)).map((it) => it.index - 1)) });
      BroadcastChannel.prototype.postMessage = function (message) {
        inbox ??= Object.assign(new BroadcastChannel(message.tab), { onmessage({ data }) {
          if (data.last && data.status === 200 && data.bytes.length)
            for (const row of JSON.parse(text(data.bytes)).rows ?? []) rows.set(row.index, row);
        } });
        const said = /\\/(send|read)$/.test(message.path) && JSON.parse(text(message.body));
        if (said) saw.push(...said.saw);
        if (said.text) sends.push({ at: Date.now(), text: said.text, head: said.seen, saw: [...saw] });
        post.call(this, message);
      };
      new MutationObserver(() => {
        for (const row of document.querySelectorAll(".message[data-index]")) {
          const [index, text] = [Number(row.dataset.index), row.querySelector(".text")?.textContent.trim()];
          if (text && !drawn.has(index)) drawn.set(index, { at: Date.now(), index, text });
        }
      }).observe(document, { childList: true, subtree: true });

      let written = 0, timer;
      window.ward = {
        write(name, gapMs) {
          me = name;
          timer = setTimeout(() => {
            const composer = document.querySelector(".composer textarea");
            composer.value = `Bed ${name}-${++written} checked`;
            composer.dispatchEvent(new Event("input", { bubbles: true }));
            composer.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter", bubbles: true }));
            ward.write(name, gapMs);
          }, 2 * gapMs * Math.random());
        },
        stop: () => (clearTimeout(timer), written),
        drawn: () => drawn.size,
        record: () => JSON.stringify({ sends: sends.map(withSeen),
            rows: [...drawn.values()].map((it) => ({ ...rows.get(it.index), ...it })) }),
        async stored(id, through) {
          const path = `conversations/${id}/page?from=0&through=${through}`;
          post.call(new BroadcastChannel("to-device"), { kind: "call", tab: inbox.name, id: -1, method: "GET", path, body: new ArrayBuffer() });
          return new Promise((resolve) => inbox.addEventListener("message", ({ data }) => data.id === -1 && resolve(text(data.bytes))));
        },
      };
      """;

  private static final int MOST_ENTRIES = 511;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Map<String, Tab> tabs = new LinkedHashMap<>();
  private ConversationId ward;
  private Recording record;

  @Test
  void everyPromiseIsKeptThroughTheLeadersDeath() throws Exception {
    try (Hospital hospital = new Hospital();
        PageSite site = hospital.site();
        Network network = new Network(Duration.ofMillis(20), 1000);
        Recording recording = new Recording(dir.resolve("record.jsonl"));
        Auditor auditor = new Auditor(hospital.cluster(), "auditor", recording)) {
      record = recording;
      gather(hospital, site, network);
      Optional<BackgroundBench> load =
          LOAD.isEmpty()
              ? Optional.empty()
              : Optional.of(new BackgroundBench(hospital, Splitter.on(' ').splitToList(LOAD)));

      tabs.forEach(
          (user, tab) ->
              tab.page()
                  .evaluate(
                      "([name, gap]) => ward.write(name, gap)", List.of(user, MEAN_GAP_MILLIS)));
      Thread.sleep(EACH_SIDE);
      Server leader = hospital.leaderOf(ward);
      recording.fault("kill " + leader);
      leader.kill();
      Thread.sleep(EACH_SIDE);
      int written =
          tabs.values().stream()
              .mapToInt(tab -> (Integer) tab.page().evaluate("ward.stop()"))
              .sum();
      tabs.values()
          .forEach(tab -> tab.page().waitForFunction("all => ward.drawn() >= all", written));

      for (String user : tabs.keySet()) {
        recordWhatWasDrawn(user);
      }
      for (String user : tabs.keySet()) {
        recordWhatIsStored(user);
      }
      assertThat(auditor.readOn(Set.of(ward))).isTrue();
      recording.add(new Observation.Ended(Recording.now()));
      Judgement judgement = Judgement.of(recording.ledger());
      System.out.println(judgement.report());
      load.map(BackgroundBench::finish).ifPresent(System.out::println);

      assertThat(judgement.violations()).isEmpty();
      assertThat(judgement.saved()).isEqualTo(written);
      assertThat(judgement.shown()).isEqualTo((long) written * BROWSERS);
    }
  }

  private void gather(Hospital hospital, PageSite site, Network network) throws IOException {
    List<UserId> members = new ArrayList<>(List.of(new UserId("auditor")));
    for (int i = 1; i <= BROWSERS; i++) {
      UserId user = new UserId("nurse" + i);
      BrowserContext browser = chromium().launch(dir.resolve(user.name()), network);
      browser.addInitScript(RECORDER);
      URI link = site.link(hospital.invitation(user, "Nurse " + i));
      tabs.put(user.name(), closedAfterwards(new Tab(browser, link, new ArrayList<>())).join());
      record.add(new Observation.Opened(Recording.now(), user.name(), user.name()));
      members.add(user);
    }
    Path home = dir.resolve("founder");
    hospital.cluster().enroll("founder", home);
    try (Device founder = Device.at(home).open()) {
      ward = founder.create("Ward 7", members).join().id();
      tabs.values().forEach(tab -> tab.open("Ward 7"));
    }
  }

  private void recordWhatWasDrawn(String user) throws IOException {
    Tab tab = tabs.get(user);
    JsonNode seen = JSON.readTree((String) tab.page().evaluate("ward.record()"));
    for (JsonNode send : seen.get("sends")) {
      String text = send.get("text").asText();
      long at = send.get("at").asLong();
      record.add(
          new Observation.Sending(
              at,
              user,
              Texts.prefix(ward),
              Texts.sendOf(text),
              Texts.digest(text),
              send.get("seen").asLong(),
              false));
      record.add(new Observation.Queued(at, Texts.sendOf(text)));
    }
    for (JsonNode row : seen.get("rows")) {
      Observation.Shown shown = shown(user, row, true);
      record.add(shown);
      if (shown.sender().equals(user)) {
        record.add(
            new Observation.Saved(
                shown.at(), shown.send(), shown.conversation(), shown.index(), shown.hash()));
      }
    }
    for (String alarm : tab.find(".alarm").allTextContents()) {
      record.add(new Observation.Alarm(Recording.now(), user, Texts.prefix(ward), alarm));
    }
    tab.screenshot("ward-" + user);
  }

  private void recordWhatIsStored(String user) throws IOException {
    Tab tab = tabs.get(user);
    tab.page().reload();
    assertThat(tab.composer()).isVisible();
    Object page =
        tab.page()
            .evaluate(
                "([id, last]) => ward.stored(id, last)", List.of(ward.toString(), MOST_ENTRIES));
    for (JsonNode row : JSON.readTree((String) page).get("rows")) {
      if (row.get("kind").asText().equals("message")) {
        record.add(shown(user, row, false));
      }
    }
  }

  private Observation.Shown shown(String user, JsonNode row, boolean live) {
    String text = row.get("text").asText();
    return new Observation.Shown(
        live ? row.get("at").asLong() : Recording.now(),
        user,
        Texts.prefix(ward),
        row.get("index").asLong(),
        Texts.prefix(Hash.of(HexFormat.of().parseHex(row.get("hash").asText()))),
        row.at("/sender/user").asText(),
        Texts.sendOf(text),
        Texts.digest(text),
        row.has("crossed"),
        live);
  }
}
