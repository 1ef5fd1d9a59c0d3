package org.chainmail.device.heads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.device.TestAuthority;
import org.chainmail.device.chain.Chain;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.witness.Notice;
import org.junit.jupiter.api.Test;

/** Entries 11 and 12 arrive at 0 and 900 ms, in a ward of 200. */
class FreshEntriesTest {
  private static final ConversationId WARD = new ConversationId(0, Hash.ZERO);
  private static final int TURNS = 1000;

  private final FreshEntries fresh = new FreshEntries();
  private final Random dice = new Random(1);
  private Branch own = Branch.of(1, 12, 200);

  FreshEntriesTest() {
    fresh.add(WARD, 10, 0);
    fresh.add(WARD, 11, 900);
  }

  @Test
  void fewReportAnEntryThatHasJustArrivedAndAllOneThatIsASecondOld() {
    assertThat(reportsAt(900, noticeOf(1, 11))).isBetween(1L, 25L);
    assertThat(reportsAt(1400, noticeOf(1, 11))).isBetween(100L, 200L);
    assertThat(reportsAt(1900, noticeOf(1, 11))).isEqualTo(TURNS);
  }

  @Test
  void aFreshEntryExcusesNoOlderOne() {
    assertThat(reportsAt(1000, noticeOf(1, 10))).isEqualTo(TURNS);
    assertThat(reportsAt(900, noticeOf(1, 9))).isEqualTo(TURNS);
  }

  @Test
  void aHeadOfAnotherBranchIsAlwaysAnswered() {
    assertThat(reportsAt(900, noticeOf(2, 11))).isEqualTo(TURNS);
    assertThat(reportsAt(900, noticeOf(2, 12))).isEqualTo(TURNS);
  }

  @Test
  void soIsAnythingElseThatTheWitnessLacks() {
    assertThat(reportsAt(900, noticeOf(1, 11).addUnresolved(4))).isEqualTo(TURNS);
    assertThat(reportsAt(900, noticeOf(1, 11).setSolicited(true))).isEqualTo(TURNS);
    assertThat(reportsAt(900, noticeOf(1, 11).setRosterEnd(0))).isEqualTo(TURNS);
    assertThat(reportsAt(900, noticeOf(1, 11).clearIndex())).isEqualTo(TURNS);
  }

  @Test
  void inAChatOfTwoNobodyWaits() {
    own = Branch.of(1, 12, 2);

    assertThat(reportsAt(900, noticeOf(1, 11))).isEqualTo(TURNS);
  }

  private long reportsAt(long millis, Notice.Builder held) {
    return IntStream.range(0, TURNS)
        .filter(_ -> !fresh.leavesToOthers(own, held.build(), millis, dice))
        .count();
  }

  private static Notice.Builder noticeOf(int branch, long index) {
    Statement head = Branch.of(branch, index, 2).receipt.statement();
    return Notice.newBuilder()
        .setIndex(index)
        .setDigest(Protos.bytes(head.digest()))
        .setRosterEnd(1);
  }

  private record Branch(Receipt receipt, Access access, List<Link> links) implements Chain {
    static Branch of(int number, long index, int members) {
      List<Link> links = new ArrayList<>();
      Frontier tree = Frontier.EMPTY;
      for (long at = 0; at <= index; at++) {
        links.add(tree.linkFor(new Hash(number, at, 0, 0)));
        tree = tree.with(links.getLast());
      }
      Statement head =
          new Statement(WARD, new Head(index, links.getLast().hash()), tree.root(), Hash.ZERO);
      List<Control.Seat> seats =
          LongStream.range(0, members)
              .mapToObj(it -> new Control.Seat(new UserId("user" + it), true))
              .toList();
      Control found = new Control.Found(seats, Hash.ZERO, new byte[64], Optional.empty());
      return new Branch(
          Receipt.sign(head, new TestAuthority().newServer(Role.RELAY, "n1")),
          ChainState.empty(WARD).access().after(found, 0),
          links);
    }

    @Override
    public long firstIndex() {
      return 0;
    }

    @Override
    public Link link(long index) {
      return links.get((int) index);
    }

    @Override
    public Merkle.Subtrees tree() {
      return Merkle.Subtrees.of(this::link);
    }

    @Override
    public List<Long> rosterIndexes() {
      return List.of(0L);
    }

    @Override
    public Optional<Entry> entry(long index) {
      return Optional.empty();
    }

    @Override
    public Optional<Evidence> evidence() {
      return Optional.empty();
    }
  }
}
