package org.chainmail.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.protocol.Cast.ALICE;
import static org.chainmail.protocol.Cast.AUTHORITY;
import static org.chainmail.protocol.Cast.BOB;
import static org.chainmail.protocol.Cast.CAROL;
import static org.chainmail.protocol.Cast.DAVE;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LateErasureTest {
  private static final List<Control.Seat> TRUE_SEATS =
      List.of(Cast.admin(ALICE), Cast.member(BOB), Cast.member(CAROL));
  private static final RecordsPolicy POLICY =
      RecordsPolicy.issue(1, Optional.of(Cast.user(DAVE)), false, AUTHORITY);

  private final TestChain old = TestChain.ward().post(CAROL, "years ago");

  @Test
  void anAdminOfALaterPartErasesTheFirst() {
    TestChain second = successorOf(old, TRUE_SEATS);
    TestChain third = successorOf(second, TRUE_SEATS);
    third.post(ALICE, new Control.Members(List.of(), List.of(Cast.admin(CAROL))));

    assertThat(flaw(order(CAROL, -1, second, third))).isEmpty();
    assertThat(flaw(order(CAROL, -1, third)))
        .hasValueSatisfying(it -> assertThat(it).contains("not given in a successor"));
  }

  @Test
  void aMemberWhoMakesHerselfTheSuccessorsAdminErasesNothing() {
    TestChain usurped = successorOf(old, List.of(Cast.admin(ALICE), Cast.admin(BOB)));

    assertThat(flaw(order(BOB, -1, usurped)))
        .hasValueSatisfying(it -> assertThat(it).contains("an admin of that part"));
  }

  @Test
  void aMemberWhoCallsHerselfHeirBesideAnAdminErasesNothing() {
    TestChain usurped = successorOf(old, List.of(new Control.Seat(Cast.user(BOB), false)));
    usurped.post(BOB, new Warrant.Vacancy().change(Cast.user(BOB)));

    assertThat(flaw(order(BOB, -1, usurped)))
        .hasValueSatisfying(it -> assertThat(it).contains("an admin of that part"));
  }

  @Test
  void aRelayThatSignsForAPlainMembersOrderErasesNothing() {
    TestChain next = successorOf(old, TRUE_SEATS);
    LateErasure sound = order(ALICE, -1, next);
    Head previous = next.stateAt(0).head();
    Entry forged = next.prefix(1).control(CAROL, new Control.EraseEarlier(old.id(), 2)).sign();
    Head head = forged.headAfter(previous);
    Hash root = next.stateAt(0).frontier().plus(head.hash()).root();
    Receipt lie =
        Receipt.sign(
            new Statement(next.id(), head, root, sound.receipt().statement().checkpoint()),
            Cast.NODE);
    LateErasure.Placed order = new LateErasure.Placed(previous, forged, sound.order().path());

    assertThat(flaw(new LateErasure(sound.foundings(), List.of(), lie, order, Optional.empty())))
        .hasValueSatisfying(it -> assertThat(it).contains("an admin of that part"));
  }

  @Test
  void anOrderThatNoReceiptCoversErasesNothing() {
    TestChain next = successorOf(old, TRUE_SEATS);
    Receipt earlier = Receipt.sign(next.state().statement(), Cast.NODE);
    LateErasure order = order(ALICE, -1, next);

    assertThat(
            flaw(
                new LateErasure(
                    order.foundings(), List.of(), earlier, order.order(), Optional.empty())))
        .contains("no receipt covers it");
  }

  @Test
  void aHoldOnTheOldChainStandsUntilTheKeeperLiftsItInTheSuccessor() {
    old.post(BOB, POLICY.change(old.state().access())).post(DAVE, new Control.Hold(true));
    TestChain next = successorOf(old, TRUE_SEATS);
    assertThat(flaw(order(ALICE, -1, next)))
        .hasValueSatisfying(it -> assertThat(it).contains("legal hold"));
    assertThat(flaw(order(ALICE, 1, next))).isPresent();

    next.post(BOB, POLICY.change(next.state().access())).post(DAVE, new Control.Hold(false));

    assertThat(flaw(order(ALICE, next.entries.size() - 1, next))).isEmpty();
  }

  private Optional<String> flaw(LateErasure order) {
    return LateErasure.decode(order.encode()).flaw(old.state(), Cast.TRUST);
  }

  private static TestChain successorOf(TestChain before, List<Control.Seat> seats) {
    int shard = before.id().shard();
    Control.Predecessor cited =
        new Control.Predecessor(
            before.id(),
            before.state().head(),
            Hash.ZERO,
            Optional.of(RestoreNotice.issue(shard, shard + 1, 1, AUTHORITY)));
    Control found =
        new Control.Found(seats, TestChain.FIRST_EPOCH, new byte[0], Optional.of(cited));
    return TestChain.awaiting(shard + 1, found).post(BOB, found);
  }

  /** Posts it in the last part. {@code release} is the index of the entry shown as that, or -1. */
  private LateErasure order(Signer admin, int release, TestChain... parts) {
    TestChain last = parts[parts.length - 1].post(admin, new Control.EraseEarlier(old.id(), 2));
    return new LateErasure(
        Stream.of(parts).map(part -> part.entries.getFirst()).toList(),
        Stream.of(parts)
            .flatMap(
                part -> IntStream.range(1, part.entries.size()).mapToObj(at -> placed(part, at)))
            .toList(),
        Receipt.sign(last.state().statement(), Cast.NODE),
        placed(last, last.entries.size() - 1),
        release < 0 ? Optional.empty() : Optional.of(placed(last, release)));
  }

  private static LateErasure.Placed placed(TestChain chain, int index) {
    return new LateErasure.Placed(
        chain.stateAt(index - 1).head(),
        chain.entries.get(index),
        Merkle.path(
            Merkle.Subtrees.of(at -> chain.links.get((int) at)), index, chain.entries.size()));
  }
}
