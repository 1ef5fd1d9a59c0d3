package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Item;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.cluster.Processes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Safari's engine as a device, in the browser that comes with WebKitGTK. Playwright cannot drive
 * that, so a script in the page plays the user. That browser cannot open a private file
 * synchronously either, so it is a shared PC, whose store is in memory.
 */
class WebKitTest extends HospitalTest {
  private static final String SHIFT = "webkit-shift.js";
  private static final AtomicInteger LOGINS = new AtomicInteger();

  private Path browser;
  private Clinician oscar;
  private RecoveryPhrase phrase;
  private Conversation ward;

  @BeforeEach
  void foundWard() throws IOException {
    Optional<Path> found = findBrowser();
    assumeTrue(found.isPresent(), "WebKitGTK is not installed, so this test is skipped.");
    browser = found.get();
    oscar = enrol("webkit-desk-" + LOGINS.incrementAndGet(), "Oscar Lund");
    Clinician phone = enrol("webkit-phone-" + LOGINS.incrementAndGet(), "Mina Haddad");
    phrase = RecoveryPhrase.generate(new SecureRandom());
    phone.device().addSpareKey(phrase.key(), "phrase", "").join();
    ward = oscar.device().conversation(oscar.found("Triage", phone));
  }

  @Test
  void itSignsInChatsLocksAndIsLeftAndReturnedTo() throws Exception {
    oscar.say(ward.id(), Content.of("أعط 5 mg").asUrgent());

    assertThat(play("shift", "")).isEqualTo("done");

    ward.catchUp().join();
    assertThat(Item.messagesIn(ward.from(2, 100).join()))
        .map(message -> message.text().orElseThrow())
        .containsExactly(
            "[acknowledges #1]",
            "[file scan.dcm, 600000 bytes] First",
            "Half a thought, finished",
            "From the next page",
            "Back again");
  }

  @Test
  void aPageThatIsLeftInTheMiddleOfAWriteDoesNotHoldUpTheNext() throws Exception {
    assertThat(play("writing", "")).isEqualTo("done");
  }

  @Test
  void awkwardTextIsShownKeptFoundAndSentWhole() throws Exception {
    AwkwardText.post(oscar, ward.id());

    List<String> read = play("text", AwkwardText.TYPED + "|" + AwkwardText.SOUGHT).lines().toList();

    assertThat(read)
        .startsWith(AwkwardText.SHOWN.toArray(String[]::new))
        .hasSize(AwkwardText.SHOWN.size() + 3);
    assertThat(read.get(AwkwardText.SHOWN.size())).isEqualTo(AwkwardText.TYPED);
    assertThat(read.get(AwkwardText.SHOWN.size() + 1)).as("first hit").contains(AwkwardText.DOSE);
    ward.catchUp().join();
    assertThat(ward.last(1).join().getLast().text()).contains(AwkwardText.TYPED);
  }

  /** Gives what the script reported at the end of that story. */
  private String play(String story, String words) throws Exception {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (SiteFolder site =
            new SiteFolder(once(Hospital.class, Hospital::new), dir.resolve("site"));
        InputStream shift = getClass().getResourceAsStream(SHIFT)) {
      Files.copy(shift, dir.resolve("site").resolve(SHIFT));
      site.release(
          """
          <meta name='phrase' content='%s'><meta name='story' content='%s'>
          <meta name='words' content='%s'><script type='module' src='%s'></script>
          """
              .formatted(String.join(" ", phrase.words()), story, words, SHIFT));
      site.server()
          .createContext(
              "/outcome",
              told -> {
                outcome.complete(
                    new String(told.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
                told.sendResponseHeaders(204, -1);
              });
      Process webKit = start(site.address());
      try {
        return outcome.get(5, TimeUnit.MINUTES);
      } finally {
        Processes.killWithDescendants(webKit);
      }
    }
  }

  private Process start(URI link) throws IOException {
    ProcessBuilder run =
        new ProcessBuilder("xvfb-run", "--auto-servernum", browser.toString(), link.toString());
    for (String folder : List.of("XDG_DATA_HOME", "XDG_CACHE_HOME", "XDG_CONFIG_HOME")) {
      run.environment().put(folder, dir.resolve(folder).toString());
    }
    return run.redirectErrorStream(true).redirectOutput(dir.resolve("webkit.log").toFile()).start();
  }

  /** Debian keeps it with the library, in a folder that is named after the processor. */
  private static Optional<Path> findBrowser() throws IOException {
    try (Stream<Path> folders = Files.list(Path.of("/usr/lib"))) {
      return folders
          .map(it -> it.resolve("webkit2gtk-4.1/MiniBrowser"))
          .filter(it -> Files.isExecutable(it) && Chromium.onPath("xvfb-run").isPresent())
          .findFirst();
    }
  }
}
