package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.chainmail.authority.Authority;
import org.chainmail.authority.KeyReplacement;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Browsers through a replacement of the authority's key, on a cluster of their own. */
class ReplacedKeyTest extends BrowserTest {
  private static final UserId MINA = new UserId("mina");

  private LocalCluster cluster;

  @Test
  void anOpenPageAReloadedOneAndANewOneAllGoOn() throws IOException {
    var _ = chromium();
    cluster = LocalCluster.create(dir.resolve("cluster"), ClusterPlan.ofNodes(1).withShards(1));
    archiveALostPhone();
    cluster.start();
    SigningKey root = SigningKey.generate(Ed25519.fastest());
    try (AuthorityClient authority = cluster.connectToAuthority()) {
      authority.revoke(
          RootKey.SUBJECT, Revoke.newBuilder().setUnlisted(Protos.bytes(RootKey.of(root).key())));
    }
    try (PageSite before = site()) {
      Tab phone = browse(link(before)).join();
      Clinician oscar = enrol("Oscar Lund");
      ConversationId ward = oscar.device().create("Triage", List.of(MINA)).join().id();
      phone.open("Triage").send("Bed 4 is free");
      assertThat(phone.saved("Bed 4 is free")).isVisible();

      phone.press("Prepare for a lost phone");
      phone.press("Make a recovery phrase");
      assertThat(phone.find(".phrase li")).hasCount(12);
      String phrase = String.join(" ", phone.find(".phrase li").allTextContents());
      phone.press("I have written them down");
      phone.press("Done");
      Tab pc = browse(before.address());
      pc.press("This is a shared computer");
      givePhrase(pc, phrase, "Sign in");
      pc.open("Triage").press("Lock");
      assertThat(pc.find("h1")).hasText("Chainmail is locked");
      assertThat(pc.find(".entrance")).not().containsText("was revoked");
      givePhrase(pc, phrase, "Unlock");
      pc.open("Triage");

      replaceKey(root);
      assertThat(pc.find("h1")).hasText("Chainmail is locked");
      assertThat(pc.find(".entrance")).containsText("The last sign-in here was revoked");
      givePhrase(pc, phrase, "Unlock");
      assertThat(pc.find(".entrance")).containsText("make a new one");
      oscar.say(ward, "On my way");
      assertThat(phone.saved("On my way")).isVisible();
      phone.page().reload();
      phone.press("Show", phone.find(".banner:has-text('Make a new one')"));
      assertThat(phone.button("Replace my spare key")).isVisible();
      phone.keys("Escape");

      cluster.connectToAuthority().close();
      try (PageSite after = site()) {
        Tab tablet = browse(link(after)).join().open("Triage");
        assertThat(tablet.saved("Bed 4 is free")).isVisible();
        assertThat(tablet.find(".banner:has-text('make a new one')")).containsText("been retired");
        assertThat(tablet.find(".banner:has-text('key has been replaced')")).hasCount(0);
        tablet.send("Thank you");
        assertThat(phone.saved("Thank you")).isVisible();
      }
    }
  }

  private static void givePhrase(Tab pc, String phrase, String verb) {
    pc.press("Use my recovery phrase");
    pc.page().getByLabel("Recovery phrase").fill(phrase);
    pc.press(verb);
  }

  @AfterEach
  void stop() {
    if (cluster != null) {
      cluster.kill();
    }
  }

  @Override
  void provision(Path home, String login, String name) throws IOException {
    cluster.enroll(login, home);
  }

  /** So that the browsers also get their revocations in an archive, and need one of them whole. */
  private void archiveALostPhone() throws IOException {
    AtomicReference<Instant> now = new AtomicReference<>(Instant.now());
    try (Authority authority = Authority.open(cluster.authorityFolder(), now::get)) {
      byte[] key = SigningKey.generate(Ed25519.fastest()).publicKey();
      Certificate lost =
          authority
              .certify(List.of(new Certificate.Claims(Role.DEVICE, MINA, "mina", key, key)))
              .getFirst();
      authority.revoke(MINA, lost.id());
      for (int i = 0; i < 11; i++) {
        UserId leaver = new UserId("locum" + i);
        authority.certify(
            Stream.generate(
                    () ->
                        new Certificate.Claims(
                            Role.DEVICE, leaver, "Locum", key, Entropy.bytes(key.length)))
                .limit(100)
                .toList());
        authority.revokeLeaver(leaver);
      }
      now.set(now.get().plus(Duration.ofDays(8)));
      authority.archiveOldRevocations();
      assertThat(authority.directory().archivedCount()).isPositive();
    }
  }

  private void replaceKey(SigningKey root) throws IOException {
    Path old = cluster.authorityFolder();
    cluster.authorityServer().stop();
    new KeyReplacement(
            old.resolve(DirectoryLog.FILE_NAME),
            Issuer.load(old.resolve(Authority.KEY_FILE), KeyCover.NONE),
            new KeyReplacement.Orders(root, Optional.empty(), Set.of(), false))
        .writeTo(dir.resolve("new"), KeyCover.NONE);
    cluster.installAuthority(dir.resolve("new"));
    cluster.start(cluster.authorities());
  }

  private PageSite site() throws IOException {
    return new PageSite(cluster.trustAnchor(), cluster.authorityServer().address());
  }

  private URI link(PageSite site) throws IOException {
    return site.link(Invitation.parse(cluster.invite(MINA.name())));
  }
}
