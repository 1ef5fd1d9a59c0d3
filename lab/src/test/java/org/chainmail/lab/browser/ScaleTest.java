package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.math.Quantiles;
import com.microsoft.playwright.Page;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.content.Attachment;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/** Checks what is shown at scale, and prints how fast. Speed is never asserted: machines differ. */
class ScaleTest extends BrowserTest {
  private static final int TIMED = Integer.getInteger("chainmail.timed", 20);
  private static final int HISTORY = Integer.getInteger("chainmail.history", 1000);
  private static final int SCROLLED = Math.min(HISTORY, 50_000);

  /**
   * Notes when the frame that first holds each row has been drawn, and the longest frozen spell.
   */
  private static final String STOPWATCH =
      """
      () => {
        window.drawnAt = {};
        window.longestTask = 0;
        new PerformanceObserver((tasks) => {
          longestTask = Math.max(longestTask, ...tasks.getEntries().map((task) => task.duration));
        }).observe({ type: "longtask" });
        new MutationObserver(() => {
          const index = [...document.querySelectorAll("[data-index]")].at(-1).dataset.index;
          requestAnimationFrame(() => setTimeout(() => (drawnAt[index] ??= Date.now())));
        }).observe(document.querySelector(".timeline"), { childList: true });
      }\
      """;

  @Test
  void messagesAndABurstAppearWithFiveHundredConversationsListed() throws IOException {
    Clinician reader = enrol("Uma Nair");
    Clinician writer = enrol("Victor Hale");
    List<UserId> members = List.of(reader.device().user());
    IntStream.range(1, 500)
        .mapToObj(i -> writer.device().create("Bay " + i, members))
        .toList()
        .forEach(CompletableFuture::join);
    ConversationId ward = writer.found("Handover", reader);
    Map<Long, Long> verifiedAt = new ConcurrentHashMap<>();
    reader
        .device()
        .listen(
            new DeviceListener() {
              @Override
              public void onMessage(Message message) {
                verifiedAt.put(message.index(), System.currentTimeMillis());
              }
            });
    // The list is in the order of arrival, so the message must come after every founding.
    await()
        .atMost(Chromium.PATIENCE)
        .until(
            () ->
                reader.device().conversations().join().stream()
                        .filter(summary -> summary.head().index() >= 0)
                        .count()
                    == 500);
    writer.say(ward, "Starting the handover");
    Tab uma = browse(reader);
    uma.page()
        .waitForFunction(
            """
            () => {
              document.querySelector(".list")?.scrollBy(0, 5000);
              return document.querySelectorAll(".line").length === 500;
            }\
            """);
    uma.screenshot("long-list");
    uma.find(".list").evaluate("list => list.scrollTo(0, 0)");
    assertThat(uma.find(".line").first()).containsText("Starting the handover");
    assertThat(uma.find(".line")).hasCount(40);
    uma.open("Handover");
    uma.page().evaluate(STOPWATCH);

    List<Long> delays = new ArrayList<>();
    for (int i = 0; i < TIMED; i++) {
      long index = writer.say(ward, "Observation " + i);
      delays.add(drawnAt(uma, index) - verifiedAt.get(index));
    }
    writer.sayMany(ward, "Burst ", 300);
    long burstDelay = drawnAt(uma, TIMED + 301) - verifiedAt.get(TIMED + 301L);

    assertThat(uma.message("Burst 300.")).isInViewport();
    List<String> shown = uma.texts().allTextContents();
    assertThat(shown)
        .isEqualTo(
            IntStream.rangeClosed(301 - shown.size(), 300)
                .mapToObj(i -> "Burst " + i + ".")
                .toList());
    System.out.printf(
        "Verified to drawn: median %.0f ms, p99 %.0f ms, worst %d ms. End of burst: %d ms. Longest"
            + " task over 50 ms: %s%n",
        Quantiles.median().compute(delays),
        Quantiles.percentiles().index(99).compute(delays),
        Collections.max(delays),
        burstDelay,
        uma.page().evaluate("longestTask"));
  }

  @Test
  void historyScrollsBackThroughABoundedWindowAndCanBeSearched() throws IOException {
    Clinician nurse = enrol("Wren Taylor");
    nurse.sayMany(nurse.found("Long ward"), "Note ", HISTORY);
    long startNanos = System.nanoTime();
    Tab wren = browse(nurse).open("Long ward");
    assertThat(wren.message("Note " + HISTORY + ".")).isInViewport();

    System.out.printf("Opened a tab on the newest in %d ms%n", millisSince(startNanos));

    startNanos = System.nanoTime();
    wren.page()
        .waitForFunction(
            """
            (goal) => {
              window.mostRows = Math.max(window.mostRows ?? 0, document.querySelectorAll("[data-index]").length);
              document.querySelector(".timeline").scrollTop = 0;
              return document.querySelector("[data-index]").dataset.index <= goal;
            }\
            """,
            HISTORY - SCROLLED,
            new Page.WaitForFunctionOptions().setTimeout(0));
    System.out.printf(
        "Scrolled back through %d messages in %d ms%n", SCROLLED, millisSince(startNanos));
    assertThat((Integer) wren.page().evaluate("mostRows")).isLessThanOrEqualTo(240);

    wren.search("note " + (HISTORY - 300) + ".");
    wren.find(".hit").click();
    assertThat(wren.message("Note " + (HISTORY - 300) + ".")).isInViewport();
    wren.screenshot("search");
    wren.press("Latest");
    assertThat(wren.message("Note " + HISTORY + ".")).isInViewport();
  }

  @Test
  void chatGoesOnWhileTheLargestFileIsUploaded() throws IOException {
    Clinician nurse = enrol("Tariq Aziz");
    Conversation ward = nurse.device().conversation(nurse.found("Imaging"));
    List<Double> delays = new ArrayList<>();
    long startNanos = System.nanoTime();

    CompletableFuture<Attachment> upload =
        Attachment.upload(ward, "scan", "", new byte[Attachment.MAX_BYTES]);
    while (!upload.isDone()) {
      long sentNanos = System.nanoTime();
      assertThat(ward.send("meanwhile").settled().join()).isInstanceOf(Outcome.Saved.class);
      delays.add((System.nanoTime() - sentNanos) / 1e6);
    }
    Attachment file = upload.join();

    assertThat(file.size()).isEqualTo(Attachment.MAX_BYTES);
    assertThat(delays).as("messages sent before the file was saved").hasSizeGreaterThan(10);
    System.out.printf(
        "Upload: %d ms. %d messages saved meanwhile: median %.0f ms, worst %.0f ms%n",
        millisSince(startNanos),
        delays.size(),
        Quantiles.median().compute(delays),
        Collections.max(delays));
  }

  private static long millisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  private static long drawnAt(Tab tab, long index) {
    return ((Number) tab.page().waitForFunction("index => drawnAt[index]", (int) index).jsonValue())
        .longValue();
  }
}
