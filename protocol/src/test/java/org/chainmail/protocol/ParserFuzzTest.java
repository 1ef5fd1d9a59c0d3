package org.chainmail.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ParserFuzzTest {
  private static final List<Entry> ENTRIES =
      RuleCases.all().stream().filter(c -> c.fault().isEmpty()).map(RuleCases.Case::entry).toList();

  private final TestChain ward = TestChain.ward().post(Cast.BOB, "hello");

  @Test
  void entries() {
    Fuzz.checkCanonical(
        ENTRIES.stream().map(Entry::encode).toList(),
        bytes -> Entry.decode(ward.id(), bytes),
        Entry::encode);
  }

  /** A member can sign anything, so the rules must judge whatever parses without failing. */
  @Test
  void entriesThatAMemberSigned() {
    Fuzz.run(
        ENTRIES.stream().map(Entry::encode).toList(),
        bytes -> ChainRules.extendUnsigned(ward.state(), Entry.decode(ward.id(), bytes), ward));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "MESSAGE")
  void controlBodies(Kind kind) {
    Control.Predecessor frozen = new Control.Predecessor(ward.id(), ward.state().head(), Hash.ZERO);
    List<Control.Seat> seats = List.of(Cast.admin(Cast.ALICE), Cast.member(Cast.BOB));
    Optional<Control.CatchUp> mark = Optional.of(new Control.CatchUp(ward.id(), 5));
    List<byte[]> samples =
        Stream.of(
                TestChain.founding(seats),
                new Control.Found(seats, Hash.ZERO, new byte[9], Optional.of(frozen)),
                new Control.Members(List.of(Cast.user(Cast.CAROL)), seats),
                Cast.epoch("next", 3),
                Cast.revoke(Cast.BOB),
                new Control.Voided(),
                new Control.Erase(5),
                new Control.Rename(Hash.ZERO, 2, new byte[5]),
                new Control.Rename(Hash.ZERO, 2, new byte[5], mark),
                new Control.Members(List.of(), seats).marked(mark),
                new Control.Hold(true),
                new Warrant.Departures(
                        List.of(Revocation.departure(Cast.user(Cast.BOB), 1, Cast.AUTHORITY)))
                    .change(),
                new Warrant.Vacancy().change(Cast.user(Cast.BOB)),
                RecordsPolicy.issue(1, Optional.of(Cast.user(Cast.DAVE)), true, Cast.AUTHORITY)
                    .change(ward.state().access()),
                new Warrant.LostRemoval(
                        Head.ZERO, ward.control(Cast.ALICE, Cast.remove(Cast.BOB)).sign())
                    .change(ward.state().access()),
                new Control.Found(
                    seats,
                    Hash.ZERO,
                    new byte[0],
                    Optional.of(
                        new Control.Predecessor(
                            ward.id(),
                            Head.ZERO,
                            Hash.ZERO,
                            Optional.of(RestoreNotice.issue(7, 8, 9, Cast.AUTHORITY))))))
            .filter(control -> control.kind() == kind)
            .map(Control::encode)
            .toList();
    Fuzz.checkCanonical(samples, bytes -> Control.decode(kind, bytes), Control::encode);
  }

  @Test
  void certificates() {
    Fuzz.checkCanonical(
        List.of(Cast.ALICE.certificate().encode(), Cast.NODE.certificate().encode()),
        Certificate::decode,
        Certificate::encode);
  }

  @Test
  void revocationHeads() {
    byte[] head = RevocationHead.issue(3, Cast.hash("list"), 1000, Cast.AUTHORITY).encode();
    Fuzz.checkCanonical(List.of(head), RevocationHead::decode, RevocationHead::encode);
  }

  @Test
  void receipts() {
    List<Statement> batch = List.of(ward.stateAt(0).statement(), ward.stateAt(1).statement());
    List<byte[]> samples = Receipt.signAll(batch, Cast.NODE).stream().map(Receipt::encode).toList();
    Fuzz.checkCanonical(samples, Receipt::decode, Receipt::encode);
    Fuzz.run(
        samples,
        bytes -> {
          Receipt receipt = Receipt.decode(bytes);
          assertThat(!receipt.isAuthentic(Cast.TRUST) || batch.contains(receipt.statement()))
              .isTrue();
        });
  }

  @Test
  void snapshots() {
    ward.post(Cast.ALICE, Cast.revoke(Cast.BOB)).post(Cast.ALICE, Cast.epoch("next", 1));
    byte[] snapshot = ward.fillThrough(Limits.CHECKPOINT_INTERVAL - 1).state().snapshot();
    Fuzz.checkCanonical(List.of(snapshot), ChainState::fromSnapshot, ChainState::snapshot);
  }

  @Test
  void anUnknownVersionACutAndAnOversizedBodyAreNamed() {
    byte[] entry = ward.entries.getLast().encode();
    assertThatThrownBy(() -> Entry.decode(ward.id(), Arrays.copyOf(entry, 100)))
        .hasMessage("the entry is cut off");
    entry[0] = 3;
    assertThatThrownBy(() -> Entry.decode(ward.id(), entry))
        .hasMessage("the entry has format version 3, and this release reads 1 to 2");
    assertThatThrownBy(() -> ward.message(Cast.BOB, "x".repeat(Limits.BODY_BYTES + 1)).sign())
        .hasMessageContaining("over the limit of " + Limits.BODY_BYTES);
  }
}
