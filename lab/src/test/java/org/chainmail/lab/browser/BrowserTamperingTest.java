package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.microsoft.playwright.options.FilePayload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.authority.AuthorityConfig;
import org.chainmail.authority.AuthorityServer;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.lab.liar.Lies;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Gate;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A relay lies to a browser that has no process beside it, and the browser catches it. */
class BrowserTamperingTest extends LyingRelayTest {
  private static final String EVERY_ORDER_SHOWN =
      """
      () => {
        window.shown = new Set();
        new MutationObserver(() => {
          const texts = [...document.querySelectorAll(".message .text")].map((it) => it.textContent.trim());
          if (texts.length > 1) shown.add(texts.slice(1).join());
        }).observe(document, { childList: true, subtree: true });
      }\
      """;

  private final UserId mina = new UserId("mina");
  private AuthorityServer authority;
  private DirectoryMirror copy;
  private PageSite site;
  private Network network;
  private Tab phone;

  @BeforeEach
  void joinWard() throws IOException {
    authority =
        AuthorityServer.start(
            hospital.authority(),
            AuthorityConfig.local(
                keysByHome.get(nurse.home()).relays(), hospital.witnessAddresses()));
    copy = hospital.copyDirectoryFrom(authority.address());
    site = new PageSite(hospital.authority().anchor(), authority.address());
    network = new Network();
    Identity operator = hospital.authority().newIdentity(Role.OPERATOR, "operator");
    try (AuthorityClient desk = AuthorityClient.connect(operator, List.of(authority.address()))) {
      phone =
          browse(site.link(desk.inviteOwner(mina, "Mina Haddad", Duration.ofHours(1))), network)
              .join();
    }
    ward = doctor.device().create("Ward 9", List.of(mina)).join().id();
    doctor.say(ward, "Checking the platelets first");
    assertThat(phone.open("Ward 9").saved("platelets")).isVisible();
  }

  @AfterEach
  void stop() throws IOException {
    network.close();
    site.close();
    copy.close();
    authority.close();
  }

  @Test
  void swappedMessagesAreBlocked() throws IOException {
    network.cut();
    assertThat(phone.find(".banner.outage")).isVisible();
    hospital.relay().tamper(mina, Lies.atPair(2, List::reversed));
    doctor.say(ward, "Give the dose");
    doctor.say(ward, "Stop the dose");
    phone.page().evaluate(EVERY_ORDER_SHOWN);
    network.mend();

    assertThat(phone.find(".panel.alarm")).containsText("arrived altered or out of order");

    phone.screenshot("browser-broken-link");

    hospital.relay().tamper(mina, frame -> frame);
    assertThat(phone.message("the dose").locator(".text"))
        .hasText(new String[] {"Give the dose", "Stop the dose"});
    assertThat((String) phone.page().evaluate("[...shown].join(';')"))
        .matches("(Give the dose;)?Give the dose,Stop the dose");
    phone.page().reload();
    assertThat(phone.find(".panel.alarm")).isVisible();
  }

  @Test
  void aForkIsCaughtThroughTheWitnessWithEvidenceThatVerifiesOffline() throws IOException {
    fork();
    hospital.startWitness(0, "witness-0");

    assertThat(phone.find(".panel.alarm")).containsText("Do not act on anything after message 1");
    phone.screenshot("browser-fork");
    byte[] evidence = phone.download("Save the evidence");
    assertThat(
            new Audit(hospital.node().trust(), _ -> false)
                .check(new ByteArrayInputStream(evidence)))
        .isInstanceOf(Audit.ProvenFork.class);
  }

  @Test
  void aForkIsCaughtFaceToFaceByPhotosOfCodes() {
    fork();
    Tab desk = browse(doctor).open("Ward 9");
    desk.find(".standing").click();
    phone.find(".standing").click();

    showCode(desk, phone);
    assertThat(phone.find("dialog .panel")).containsText("shown different messages");
    showCode(phone, desk);
    assertThat(desk.find("dialog .panel")).containsText("shown different messages");
  }

  @Test
  void aRelaysWordThatTheDeviceIsRevokedWipesNothing() throws IOException {
    AtomicInteger refusals = new AtomicInteger();
    HostAndPort address = keysByHome.get(nurse.home()).relays().getFirst();
    Gate turnsAway =
        (_, peer) -> {
          refusals.addAndGet(peer.subject().equals(mina) ? 1 : 0);
          throw new Disconnect(Disconnect.Reason.REVOKED, "revoked");
        };
    hospital.relay().close();

    try (var _ =
        WebSocketServer.start(
            hospital.node(),
            Transport.address(address.getHost(), address.getPort()),
            hospital.group(),
            turnsAway)) {
      assertThat(phone.find(".banners")).containsText("has been revoked");
      await().atMost(Chromium.PATIENCE).until(() -> refusals.get() >= 3);
      phone.page().reload();

      assertThat(phone.saved("platelets")).isVisible();
    }
  }

  private void fork() {
    hospital.relay().fork(ward, mina);
    hospital.stopWitness(0);
    doctor.say(ward, "Stop the dose: platelets are 41");
    phone.send("Heard nothing, so giving the dose");
    assertThat(phone.saved("Heard nothing")).isVisible();
  }

  private static void showCode(Tab from, Tab to) {
    byte[] photo = from.find(".qr").screenshot();
    to.find("dialog [type=file]").setInputFiles(new FilePayload("code.png", "image/png", photo));
  }
}
