package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.gson.JsonObject;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.CDPSession;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A browser whose storage is really on disk, and lets it down. */
class BrowserStorageTest extends BrowserTest {
  private static final AtomicInteger LOGINS = new AtomicInteger();

  /** The pool of files keeps each one's name there. */
  private static final int NAME_BYTES = 4096;

  private final UserId mina = new UserId("worn-" + LOGINS.incrementAndGet());
  private Hospital hospital;
  private PageSite site;
  private Network network;
  private Clinician oscar;

  @BeforeEach
  void start() throws IOException {
    hospital = once(Hospital.class, Hospital::new);
    site = hospital.site();
    network = new Network();
    oscar = enrol("sound-" + LOGINS.incrementAndGet(), "Oscar Lund");
  }

  @AfterEach
  void stop() throws IOException {
    network.close();
    site.close();
  }

  @Test
  void oneThatWasShortOfRoomAtItsFirstInvitationJoinsLater() throws IOException {
    URI link = link();
    try (BrowserContext context = launch()) {
      Tab phone = new Tab(context, site.address().resolve("/site.json"), new ArrayList<>());
      CDPSession devTools = context.newCDPSession(phone.page());
      JsonObject quota = new JsonObject();
      quota.addProperty("origin", site.address().toString());
      quota.addProperty("quotaSize", 100_000);
      devTools.send("Storage.overrideQuotaForOrigin", quota);
      phone.page().navigate(link.toString());
      phone.press("Join on this device");
      assertThat(phone.page().getByText("Free some space").first()).isVisible();
    }

    Tab phone = closedAfterwards(new Tab(launch(), link, new ArrayList<>())).join();
    oscar.say(oscar.device().create("Triage", List.of(mina)).join().id(), "Come now");

    assertThat(phone.open("Triage").saved("Come now")).isVisible();
  }

  @Test
  void oneWhoseDatabaseIsDamagedSaysSoAndJoinsAgain() throws IOException {
    try (BrowserContext context = launch()) {
      Tab phone = new Tab(context, link(), new ArrayList<>()).join();
      ConversationId ward = oscar.device().create("Triage", List.of(mina)).join().id();
      oscar.say(ward, "Come now");
      assertThat(phone.open("Triage").saved("Come now")).isVisible();
      network.cut();
      phone.send("Never left");
      assertThat(phone.line("Triage")).containsText("Sending");
    }
    network.mend();
    damageDatabase();

    Tab phone = closedAfterwards(new Tab(launch(), site.address(), new ArrayList<>()));
    assertThat(phone.find(".panel"))
        .containsText(new String[] {"is damaged", "1 message of yours may not have been sent"});
    phone.page().getByLabel("Or paste the link").fill(link().toString());
    phone.press("Join");

    assertThat(phone.open("Triage").saved("Come now")).isVisible();
    phone.errors().removeIf(error -> error.contains("The device has stopped"));
  }

  private void damageDatabase() throws IOException {
    try (Stream<Path> all = Files.walk(dir.resolve("profile/Default/File System"))) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > NAME_BYTES && new String(bytes, 0, 7, US_ASCII).equals("/device")) {
          Arrays.fill(bytes, NAME_BYTES + 100, bytes.length, (byte) 0);
          Files.write(file, bytes);
        }
      }
    }
  }

  private BrowserContext launch() {
    return chromium().launch(dir.resolve("profile"), network);
  }

  private URI link() throws IOException {
    return site.link(hospital.invitation(mina, "Mina Haddad"));
  }
}
