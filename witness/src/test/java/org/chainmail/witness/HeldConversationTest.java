package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import com.google.common.collect.Collections2;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.witness.Dossier;
import org.junit.jupiter.api.Test;

class HeldConversationTest {
  private static final ConversationId WARD = new ConversationId(0, Hash.ZERO);

  private final Issuer issuer = Issuer.generate();
  private final Signer node = issuer.newIdentity(Role.RELAY, "n1").signer();
  private final Signer alice = device("alice");
  private final Signer bob = device("bob");
  private final Signer carol = device("carol");
  private final Certificates certificates =
      new Certificates() {
        private final Map<Hash, Certificate> kept = new HashMap<>();

        @Override
        public Hash keep(Certificate certificate) {
          kept.put(certificate.id(), certificate);
          return certificate.id();
        }

        @Override
        public Certificate get(Hash id) {
          return Objects.requireNonNull(kept.get(id));
        }
      };
  private final Map<Long, RosterChange> posted = new HashMap<>();
  private HeldConversation held = new HeldConversation(WARD);

  @Test
  void aHeadIsKeptUntilItIsProvedAPrefix() {
    add(3, "a", alice);
    add(7, "a", bob);
    add(5, "a", carol);
    assertThat(held.notice().getUnresolvedList()).containsExactly(5L, 3L);

    add(7, "a", bob, 3);
    assertThat(held.notice().getUnresolvedList()).containsExactly(5L);
    add(9, "a", bob, 5, 7);
    assertThat(held.notice().getIndex()).isEqualTo(9);
    assertThat(held.notice().getUnresolvedList()).isEmpty();
  }

  @Test
  void aLatePostOfAProvedPrefixNeedsNoSecondProofButAnotherBranchsDoes() {
    add(3, "a", alice);
    add(7, "a", bob, 3);
    assertThat(held.isSettledAbout(add(3, "a", carol))).isTrue();
    assertThat(held.notice().getUnresolvedList()).isEmpty();

    assertThat(held.isSettledAbout(add(3, "b", carol))).isFalse();
    assertThat(held.notice().getUnresolvedList()).containsExactly(3L);
  }

  @Test
  void aPrefixOfADiscreditedHeadCanBePostedAgain() {
    add(3, "a", alice);
    add(7, "a", bob, 3);
    held.dropDiscredited(_ -> true);
    add(3, "a", alice);

    assertThat(held.notice().getIndex()).isEqualTo(3);
  }

  @Test
  void aProofThatContradictsAHeldHeadMakesEvidence() {
    add(3, "a", alice);
    add(7, "b", bob);
    assertThat(held.isForked()).isFalse();

    add(7, "b", bob, 3);
    Evidence evidence = Evidence.decode(held.notice().getEvidence().toByteArray());
    assertThat(evidence.flaw(issuer.anchor().newTrust(Ed25519.portable()), _ -> false)).isEmpty();
  }

  @Test
  void oneMemberCannotCrowdOutAnothersHead() {
    add(50, "a", alice);
    IntStream.range(0, 40).forEach(index -> add(index, "a", bob));
    add(45, "b", carol);

    assertThat(held.notice().getUnresolvedList())
        .hasSize(HeldConversation.HEADS_PER_USER + 1)
        .contains(45L);
  }

  @Test
  void signaturesAreWantedUntilTwoPeopleHaveSignedTheHighestHead() {
    Receipt receipt = add(3, "a", alice);
    endorse(SignedHead.sign(receipt, alice));
    assertThat(endorse(SignedHead.sign(receipt, device("alice")))).isFalse();
    assertThat(held.notice().getSigner()).isEqualTo("alice");

    endorse(SignedHead.sign(receipt, bob));
    assertThat(held.notice().getSignatureWanted()).isFalse();
    assertThat(endorse(SignedHead.sign(receipt, carol))).isFalse();
  }

  @Test
  void theHighestEntryDecidesASeatAndAFormerMemberVouchesForNothing() {
    Receipt receipt = add(9, "a", bob);
    endorse(SignedHead.sign(receipt, bob));

    post(8, alice, removal(bob));
    post(2, alice, seating(bob, false));
    post(0, alice, seating(alice, true));
    held.dropDiscredited(_ -> false);

    assertThat(endorse(SignedHead.sign(receipt, bob))).isFalse();
    assertThat(dossier(held).getSignedHeadsList()).isEmpty();
  }

  @Test
  void anEntryCountsOnlyIfItsSenderWasAnAdminInWhateverOrderTheyArrive() {
    List<Runnable> posts =
        List.of(
            () -> post(0, alice, seating(alice, true)),
            () -> post(1, alice, seating(bob, true)),
            () -> post(2, bob, seating(carol, false)),
            () -> post(3, alice, removal(bob)),
            () -> post(4, bob, seating(bob, true)),
            () -> post(5, carol, removal(alice)));
    for (List<Runnable> order : Collections2.permutations(posts)) {
      held = new HeldConversation(WARD);
      posted.clear();
      order.forEach(Runnable::run);

      assertThat(held.seating().seats())
          .containsOnly(
              entry(alice.certificate().subject(), new Seating.Seat(0, false)),
              entry(carol.certificate().subject(), new Seating.Seat(2, false)),
              entry(bob.certificate().subject(), new Seating.Seat(3, true)));
    }
  }

  @Test
  void aBadSignatureCanTakeAGoodOnesPlaceOnlyOnce() {
    Receipt receipt = add(3, "a", bob);
    SignedHead bad = SignedHead.sign(receipt, new Signer(bob.certificate(), carol.key()));
    endorse(SignedHead.sign(receipt, alice));
    endorse(bad);

    assertThat(held.dropBadSignatures(this::isGood)).isTrue();
    assertThat(stored().endorse(MemberSignature.of(bad, certificates), this::isGood)).isFalse();
    assertThat(endorse(SignedHead.sign(receipt, carol))).isTrue();
  }

  @Test
  void aStoredConversationSaysTheSame() {
    endorse(SignedHead.sign(add(3, "a", alice), alice));
    endorse(SignedHead.sign(add(7, "a", bob), bob));
    post(0, bob, seating(bob, true));
    add(7, "b", carol);

    HeldConversation stored = stored();
    assertThat(stored.notice()).isEqualTo(held.notice());
    assertThat(dossier(stored)).isEqualTo(dossier(held));
    assertThat(stored.seating().seats()).isEqualTo(held.seating().seats());
  }

  /** Posts the head of a branch, with proofs at some lower indexes. */
  private Receipt add(int index, String branch, Signer poster, int... proved) {
    List<Hash> hashes =
        IntStream.rangeClosed(0, index)
            .mapToObj(i -> Hash.digest((branch + i).getBytes(StandardCharsets.UTF_8)))
            .toList();
    Merkle.Subtrees tree = Merkle.Subtrees.ofLeaves(hashes);
    Head head = new Head(index, hashes.getLast());
    Receipt receipt =
        Receipt.sign(new Statement(WARD, head, Merkle.root(tree, index + 1), Hash.ZERO), node);
    List<PrefixProof> proofs =
        IntStream.of(proved)
            .mapToObj(at -> PrefixProof.of(new Head(at, hashes.get(at)), head, tree))
            .toList();
    held.add(receipt, proofs, poster.certificate().subject());
    return receipt;
  }

  private void post(long index, Signer sender, Control.Members change) {
    Entry entry =
        Entry.unsigned(
            ChainState.empty(WARD),
            sender.certificate(),
            1,
            Kind.MEMBERS,
            Hash.ZERO,
            change.encode());
    posted.put(index, new RosterChange(entry, new Head(index - 1, Hash.ZERO), change));
    held.seating().add(List.of(posted.get(index)), at -> Optional.of(posted.get(at)), _ -> {});
  }

  private static Control.Members seating(Signer device, boolean admin) {
    return new Control.Members(
        List.of(), List.of(new Control.Seat(device.certificate().subject(), admin)));
  }

  private static Control.Members removal(Signer device) {
    return new Control.Members(List.of(device.certificate().subject()), List.of());
  }

  private boolean endorse(SignedHead head) {
    return held.endorse(MemberSignature.of(head, certificates), this::isGood);
  }

  private HeldConversation stored() {
    return HeldConversation.decode(
        WARD, held.write(certificates, new Encoder()).drain(), certificates);
  }

  private boolean isGood(MemberSignature signature) {
    return signature
        .toSignedHead(certificates)
        .isAuthentic(issuer.anchor().newTrust(Ed25519.portable()));
  }

  private Dossier dossier(HeldConversation held) {
    Dossier.Builder dossier = Dossier.newBuilder();
    held.addHeadsTo(dossier, certificates);
    return dossier.build();
  }

  private Signer device(String user) {
    SigningKey key = SigningKey.generate(Ed25519.portable());
    Certificate.Claims claims =
        new Certificate.Claims(Role.DEVICE, new UserId(user), user, key.publicKey(), new byte[32]);
    return new Signer(issuer.certify(claims), key);
  }
}
