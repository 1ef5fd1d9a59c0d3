package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.frames.directory.Enrolling;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.AuthorityKeys;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Legacy;
import org.chainmail.protocol.Mutes;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.SignIn;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AttentionNews;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Mute;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenAuthorityKeyTest {
  private final SigningKey root = SigningKey.generate(Ed25519.fastest());
  private Hospital hospital;
  private Issuer stolen;
  private Identity node;
  private DirectoryMirror mirror;
  private Signer alice;
  private int replacements;
  private boolean newPushKey;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    hospital = new Hospital(folder);
    hospital.authority.nameRoot(RootKey.of(root));
    stolen = presentKey();
    hospital.authority.newIdentity(Role.RELAY, "n1").save(folder.resolve("identity"));
    node = Identity.load(folder.resolve("identity"));
    mirror = hospital.mirror(node, _ -> {});
    alice = hospital.device("alice");
  }

  @AfterEach
  void stop() throws IOException {
    hospital.close();
  }

  @Test
  void aNewKeyKeepsTheDirectoryAndShutsTheThiefOut() throws Exception {
    Identity witness = stolen.newIdentity(Role.WITNESS, "thief");
    assertThat(node.trust().certifies(witness.certificate(), Role.WITNESS)).isTrue();
    Invitation earlier = hospital.invite("bob");

    replaceKey(Optional.empty());
    Certificate bob = hospital.enrol("bob");
    Issuer second = presentKey();
    replaceKey(Optional.empty());

    assertThat(hospital.authority.directory().certificates(new UserId("n1"))).hasSize(1);
    for (Trust trust :
        List.of(node.trust(), Identity.load(hospital.root.resolve("identity")).trust())) {
      assertThat(List.of(alice.certificate(), bob))
          .allMatch(it -> trust.certifies(it, Role.DEVICE));
      assertThat(trust.certifies(witness.certificate(), Role.WITNESS)).isFalse();
      for (Issuer old : List.of(stolen, second)) {
        SigningKey key = old.signingKey();
        assertThat(
                trust.certifies(
                    old.newIdentity(Role.OPERATOR, "thief").certificate(), Role.OPERATOR))
            .isFalse();
        assertThat(RevocationHead.issue(0, Hash.ZERO, 1, key).isAuthentic(trust)).isFalse();
        assertThat(Revocation.issue(bob.id(), bob.subject(), key).isAuthentic(trust)).isFalse();
        assertThat(RecordsPolicy.issue(1, Optional.empty(), true, key).isAuthentic(trust))
            .isFalse();
      }
    }
    assertThatThrownBy(
            () -> hospital.ask(witness.signer(), AuthorityRequest.newBuilder().setTime(true)))
        .hasMessageContaining("not from this server's authority");
    for (String invitation : List.of(earlier.toText(), earlier.code())) {
      Hospital.Keys keys = Hospital.Keys.fresh();
      assertThatThrownBy(
              () ->
                  hospital.ask(
                      null,
                      new Enrolling(keys.signing(), keys.encryption(), "").redeem(invitation)))
          .hasMessageContaining("Ask for another");
    }
  }

  @Test
  void whatTheThiefDidThroughTheAuthorityIsUndoneUnlessItIsKept() throws Exception {
    hospital.enrol("bob");
    UserId role = listRole("alice");
    Instant theft = Instant.now().plusSeconds(60);
    hospital.clockAhead = Duration.ofSeconds(60);
    Certificate honest = hospital.enrol("bob");
    Certificate planted = hospital.enrol("alice");
    Certificate witness = hospital.operator().newIdentity(Role.WITNESS, "w9").certificate();
    listRole("bob");
    hospital.operator().nameKeeper(Optional.of(honest.subject()), true);

    replaceKey(Optional.of(theft), honest.id().toString().substring(0, 12));

    DirectoryState directory = mirror.directory();
    assertThat(List.of(planted, witness)).allMatch(it -> directory.isRevoked(it.id()));
    assertThat(List.of(honest, alice.certificate())).allMatch(directory::lists);
    assertThat(node.trust().certifies(planted, Role.DEVICE))
        .as("histories that it wrote in")
        .isTrue();
    assertThat(directory.decrees().rota(role).orElseThrow().people())
        .containsExactly(new UserId("alice"));
    assertThat(directory.decrees().policy().orElseThrow().keeper()).isEmpty();
  }

  @Test
  void aStaffNumberThatChangedSinceTheTheftIsPointedOut() throws Exception {
    Order.Builder bob = Order.newBuilder().setUser("bob").setName("Bob Ray").setStaffNumber("17");
    hospital.operator().draft(List.of(bob.build())).apply();
    Instant theft = Instant.now().plusSeconds(60);
    hospital.clockAhead = Duration.ofSeconds(60);
    bob.setStaffNumber("18").setRenumbered(true);
    hospital.operator().draft(List.of(bob.build())).apply();

    assertThat(plan(root, Optional.of(theft)).relisted()).containsExactly(new UserId("bob"));
  }

  @Test
  void aFormerKeysSignInCountsOnlyUnderASpareKeyThatWasRetiredWithIt() throws Exception {
    Certificate before = spareKey();
    replaceKey(Optional.empty());
    Certificate after = spareKey();

    SignIn stay = new SignIn(1, 2, root.publicKey());
    assertThat(node.trust().certifies(before.signedIn(stay, stolen.signingKey()), Role.DEVICE))
        .isTrue();
    assertThat(mirror.directory().retiredSpareKeys(before.subject())).containsExactly(before);
    assertThat(node.trust().certifies(after.signedIn(stay, stolen.signingKey()), Role.DEVICE))
        .isFalse();
  }

  @Test
  void aServerThatFollowedTheThiefsAuthorityComesBackAndNobodyFollowsItAfterwards()
      throws Exception {
    hospital.stop();
    Path thiefs = copyOfAuthority("thief");
    hospital.start(thiefs);
    hospital.operator().revoke(alice.certificate().subject(), alice.certificate().id());
    hospital
        .operator()
        .certify(
            IntStream.range(0, 100)
                .mapToObj(i -> Hospital.Keys.fresh().claims("u" + i, "U"))
                .toList());

    replaceKey(Optional.empty());
    assertThat(mirror.directory().isRevoked(alice.certificate().id())).isFalse();
    Invitation later = hospital.invite("bob");

    hospital.stop();
    assertThatThrownBy(() -> hospital.start(thiefs))
        .hasMessageContaining("not from the present key");
    assertThatThrownBy(() -> hospital.redeem(later, Hospital.Keys.fresh()))
        .hasMessageContaining("has not shown the present key");
  }

  @Test
  void onlyThePinnedRootNamesASuccessor() {
    SigningKey own = SigningKey.generate(Ed25519.fastest());
    AuthorityKeys keys = node.anchor().keys();
    for (SigningKey named : List.of(own, root)) {
      keys.adopt(
          new Legacy.Draft(keys, own.publicKey())
              .sign(
                  new byte[1], Head.ZERO, 1, RootKey.of(named).signedBy(stolen.signingKey()), own));
    }

    assertThat(keys.legacy()).isEmpty();
    assertThatThrownBy(() -> plan(own, Optional.empty()))
        .hasMessageContaining("not the hospital's root key");
  }

  @Test
  void neitherAKeyNorADirectoryFromBeforeStartsBesideTheOtherFromAfter() throws Exception {
    Path oldDirectory = copyOfAuthority("old-directory");
    Path oldKey = copyOfAuthority("old-key");
    assertThatThrownBy(
            () ->
                plan(root, Optional.empty()).writeTo(hospital.root.resolve("early"), KeyCover.NONE))
        .hasMessageContaining("already open");
    replaceKey(Optional.empty());

    copy(Authority.KEY_FILE, hospital.folder(), oldDirectory);
    copy(DirectoryLog.FILE_NAME, hospital.folder(), oldKey);

    assertThatThrownBy(() -> Authority.open(oldDirectory))
        .hasMessageContaining("from before the authority's key was replaced");
    assertThatThrownBy(() -> Authority.open(oldKey)).hasMessageContaining("has been replaced");
  }

  @Test
  void thePushKeyChangesOnlyIfAskedAndMutesCarryOver() throws Exception {
    hospital.ask(alice, AuthorityRequest.newBuilder().setMute(Mute.getDefaultInstance()));
    ByteString pushKey = hospital.operator().site().getPushKey();

    replaceKey(Optional.empty());
    assertThat(hospital.operator().site().getPushKey()).isEqualTo(pushKey);
    newPushKey = true;
    replaceKey(Optional.empty());

    assertThat(hospital.operator().site().getPushKey()).isNotEqualTo(pushKey);
    AttentionNews news =
        hospital
            .ask(node.signer(), AuthorityRequest.newBuilder().setAttentionAfter(0))
            .getAttentionNews();
    assertThat(Mutes.decode(news.getChanged(0).getMutes().toByteArray()).isAuthentic(node.trust()))
        .isTrue();
  }

  /** Returns once the node has followed. */
  private void replaceKey(Optional<Instant> theft, String... kept) throws IOException {
    hospital.stop();
    Path out = hospital.root.resolve("key" + ++replacements);
    plan(root, theft, kept).writeTo(out, KeyCover.NONE);
    copy(Authority.KEY_FILE, out, hospital.folder());
    copy(DirectoryLog.FILE_NAME, out, hospital.folder());
    hospital.start(hospital.folder());
    Hash list = hospital.authority.directory().head().orElseThrow().list();
    ThreeHosts.until(
        () ->
            mirror.directory().head().orElseThrow().list().equals(list)
                && mirror.whyNotReady().isEmpty());
  }

  private KeyReplacement plan(SigningKey signer, Optional<Instant> theft, String... kept)
      throws IOException {
    return new KeyReplacement(
        hospital.folder().resolve(DirectoryLog.FILE_NAME),
        presentKey(),
        new KeyReplacement.Orders(signer, theft, Set.of(kept), newPushKey));
  }

  private Issuer presentKey() throws IOException {
    return Issuer.load(hospital.folder().resolve(Authority.KEY_FILE), KeyCover.NONE);
  }

  private UserId listRole(String person) throws IOException {
    return hospital
        .operator()
        .listRoles(List.of(ListRole.newBuilder().setName("ICU").addPeople(person).build()))
        .getFirst()
        .role();
  }

  private Certificate spareKey() throws Exception {
    return hospital
        .redeem(
            hospital.invite("alice"),
            new Hospital.Keys(Certificate.noSigningKey(), Hospital.Keys.fresh().encryption()))
        .certificate();
  }

  private Path copyOfAuthority(String name) throws IOException {
    Path to = Files.createDirectory(hospital.root.resolve(name));
    copy(Authority.KEY_FILE, hospital.folder(), to);
    copy(DirectoryLog.FILE_NAME, hospital.folder(), to);
    return to;
  }

  private static void copy(String file, Path from, Path to) throws IOException {
    Files.copy(from.resolve(file), to.resolve(file), StandardCopyOption.REPLACE_EXISTING);
  }
}
