package org.chainmail.protocol.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadExchangeTest {
  private final Ward ward = new Ward();
  private final Ward.Chain trunk = ward.found().say("shared", 4);

  @Test
  void everyPrefixAgreesAndEveryOtherBranchIsForked() {
    List<Ward.Chain> prefixes = Stream.iterate(ward.found(), c -> c.say("a", 1)).limit(35).toList();
    for (int longer = 0; longer < prefixes.size(); longer++) {
      HeadExchange exchange = prefixes.get(longer).exchange();
      for (int shorter = 0; shorter <= longer; shorter++) {
        Ward.Chain prefix = prefixes.get(shorter);
        assertThat(exchange.compare(prefix.receipt()))
            .isEqualTo(new Comparison.Agreed(prefix.state.head()));
        if (shorter < longer) {
          assertThat(exchange.compare(prefix.say("b", 1).receipt()))
              .isInstanceOf(Comparison.Forked.class);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,6", "6,1"})
  void bothSidesOfAForkHoldEvidenceAfterOneExchange(int alices, int bobs) {
    for (Comparison verdict : exchange(trunk.say("stop", alices), trunk.say("give", bobs))) {
      assertThat(((Comparison.Forked) verdict).evidence().flaw(ward.trust, _ -> false)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,6", "6,0"})
  void bothSidesOfOneChainAgreeThroughTheLowerHead(int alices, int bobs) {
    assertThat(exchange(trunk.say("more", alices), trunk.say("more", bobs)))
        .containsOnly(new Comparison.Agreed(trunk.state.head()));
  }

  @Test
  void aProofStillCountsAfterTheAskerHasMovedOn() {
    HeadCode asked = trunk.open(ward.alice);
    HeadCode reply = trunk.say("more", 9).reply(asked, ward.bob);
    assertThat(trunk.say("more", 2).exchange().judge(reply))
        .isEqualTo(new Comparison.Agreed(trunk.state.head()));
  }

  @Test
  void aBadOrAbsentProofResolvesNothing() {
    Ward.Chain longer = trunk.say("more", 9);
    PrefixProof good = longer.prove(4).orElseThrow();
    List<Optional<PrefixProof>> proofs = new ArrayList<>();
    proofs.add(Optional.empty());
    proofs.add(longer.prove(3));
    proofs.add(Optional.of(new PrefixProof(new Head(4, Hash.ZERO), good.path())));
    for (int i = 0; i < good.path().size(); i++) {
      List<Hash> path = new ArrayList<>(good.path());
      path.set(i, Hash.ZERO);
      proofs.add(Optional.of(new PrefixProof(good.earlier(), path)));
    }
    assertThat(proofs)
        .map(proof -> Comparison.of(trunk.receipt(), longer.receipt(), proof))
        .containsOnly(new Comparison.Unresolved());
  }

  @Test
  void aFalseRootOrCheckpointUnderATrueHashIsAFork() {
    Statement real = trunk.state.statement();
    Hash other = Hash.digest(new byte[1]);
    for (Statement lie :
        List.of(
            new Statement(real.conversation(), real.head(), other, real.checkpoint()),
            new Statement(real.conversation(), real.head(), real.root(), other))) {
      assertThat(trunk.say("more", 3).exchange().compare(Receipt.sign(lie, ward.node)))
          .isInstanceOf(Comparison.Forked.class);
    }
  }

  @Test
  void aMemberCannotPassOffItsOwnSignatureAsAReceipt() {
    Receipt forged = Receipt.sign(trunk.say("give", 1).state.statement(), ward.bob);
    HeadExchange alices = trunk.say("stop", 1).exchange();
    assertThat(alices.compare(forged)).isEqualTo(new Comparison.Unresolved());
    HeadCode code = HeadCode.sign(forged, trunk.open(ward.bob).rest(), ward.bob, 1);
    assertThatThrownBy(() -> alices.judge(code)).hasMessageContaining("altered");
  }

  @Test
  void aRevokedNodesReceiptAccusesNobody() {
    Signer stolen = ward.certify(Role.RELAY, "n2");
    Ward.Chain own = trunk.say("stop", 1);
    HeadExchange exchange =
        new HeadExchange(own.receipt(), own::prove, ward.trust, stolen.certificate().id()::equals);
    assertThat(exchange.compare(Receipt.sign(trunk.say("give", 1).state.statement(), stolen)))
        .isEqualTo(new Comparison.Unresolved());
  }

  @Test
  void aReceiptFromARevokedNodeEndsTheExchangeAtOnce() {
    HeadExchange exchange = new HeadExchange(trunk.receipt(), trunk::prove, ward.trust, _ -> true);

    assertThat(exchange.judge(trunk.say("more", 1).open(ward.bob)))
        .isEqualTo(new Comparison.Incomparable(Obstacle.REVOKED_NODE));
  }

  @Test
  void twoPathsAreEvidenceExactlyWhenASubtreeThatTheyShareHoldsTheFork() {
    List<Ward.Chain> prefixes = Stream.iterate(ward.found(), c -> c.say("a", 1)).limit(24).toList();
    Ward.Chain longer = prefixes.getLast();
    for (int shared = 1; shared < 20; shared++) {
      for (int own = 0; own < 4; own++) {
        Ward.Chain shorter = prefixes.get(shared - 1).say("b", own);
        int size = shared + own;
        for (int first = size; first < prefixes.size(); first++) {
          Evidence evidence =
              new Evidence(
                  shorter.receipt(),
                  longer.receipt(),
                  List.of(
                      shorter.prove(size - 1).orElseThrow(), longer.prove(first).orElseThrow()));
          int coveredByBoth = first + 1;
          while (coveredByBoth > size) {
            coveredByBoth -= Integer.lowestOneBit(coveredByBoth);
          }
          assertThat(Evidence.decode(evidence.encode()).showsContradiction())
              .isEqualTo(own > 0 && coveredByBoth > shared);
        }
      }
    }
  }

  @Test
  void aHeadsDateIsSigned() {
    SignedHead head = SignedHead.decode(SignedHead.sign(trunk.receipt(), ward.bob, 1000).encode());
    Endorsement real = head.endorsement();

    assertThat(real.signedAtMillis()).isEqualTo(1000);
    assertThat(head.isAuthentic(ward.trust)).isTrue();
    for (long date : new long[] {1001, Endorsement.UNDATED}) {
      Endorsement redated =
          new Endorsement(date, 0, 1, real.path(), real.member(), real.signature());
      assertThat(redated.covers(head.statement(), ward.trust)).isFalse();
    }
  }

  @Test
  void allOfACodeIsSigned() {
    HeadCode real = trunk.open(ward.bob);
    HeadCode.Reply excuse = new HeadCode.Excuse(Obstacle.DIFFERENT_MEMBERS);
    HeadCode.Rest rest =
        new HeadCode.Rest(
            real.rest().roster(), false, real.rest().edge(), excuse, Optional.empty());

    assertThatThrownBy(() -> trunk.exchange().judge(new HeadCode(real.head(), rest)))
        .hasMessageContaining("altered");
  }

  @Test
  void aCodeSurvivesLineWrapping() {
    String text = trunk.open(ward.alice).text();
    assertThat(HeadCode.parse(" " + text.replaceAll("(.{60})", "$1\r\n")).text()).isEqualTo(text);
  }

  /** Head, head, proof, through text. Gives both verdicts. */
  private List<Comparison> exchange(Ward.Chain alices, Ward.Chain bobs) {
    HeadCode first = pasted(alices.open(ward.alice));
    HeadCode second = pasted(bobs.reply(first, ward.bob));
    HeadCode last =
        second.rest().settledWith().isPresent() ? first : pasted(alices.reply(second, ward.alice));
    return List.of(alices.exchange().judge(second), bobs.exchange().judge(last));
  }

  private static HeadCode pasted(HeadCode code) {
    return HeadCode.parse(code.text());
  }
}
