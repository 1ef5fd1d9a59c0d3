package org.chainmail.protocol;

import static org.chainmail.protocol.Cast.ALICE;
import static org.chainmail.protocol.Cast.BOB;
import static org.chainmail.protocol.Cast.CAROL;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A conversation in memory, which only valid entries extend. */
final class TestChain implements History {
  static final Hash FIRST_EPOCH = Cast.hash("first epoch");

  final List<Entry> entries = new ArrayList<>();
  final List<Link> links = new ArrayList<>();
  private final List<ChainState> states = new ArrayList<>();
  private long erasedBefore;

  TestChain(ConversationId conversation) {
    states.add(ChainState.empty(conversation));
  }

  /** Alice is the admin, and Bob and Carol are members. */
  static TestChain ward() {
    return ward(7);
  }

  static TestChain ward(int shard) {
    Control found = founding(List.of(Cast.admin(ALICE), Cast.member(BOB), Cast.member(CAROL)));
    return awaiting(shard, found).post(ALICE, found);
  }

  static Control.Found founding(List<Control.Seat> seats) {
    return new Control.Found(seats, FIRST_EPOCH, new byte[] {1, 2, 3}, Optional.empty());
  }

  static TestChain awaiting(int shard, Control found) {
    return new TestChain(ConversationId.foundedBy(shard, found.encode()));
  }

  ConversationId id() {
    return state().conversation();
  }

  ChainState state() {
    return states.getLast();
  }

  ChainState stateAt(long index) {
    return states.get((int) index + 1);
  }

  /** Another chain with the same first entries. */
  TestChain prefix(int length) {
    TestChain prefix = new TestChain(id());
    prefix.entries.addAll(entries.subList(0, length));
    prefix.links.addAll(links.subList(0, length));
    prefix.states.addAll(states.subList(1, length + 1));
    return prefix;
  }

  /** As a reader that has verified an admin's order, further on, to erase. */
  TestChain allowErasureBefore(long index) {
    erasedBefore = index;
    return this;
  }

  Draft message(Signer sender, String text) {
    Hash newest =
        state().access().openEpochs().entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(FIRST_EPOCH);
    return new Draft(this, sender, Kind.MESSAGE, newest, text.getBytes(StandardCharsets.UTF_8));
  }

  Draft control(Signer sender, Control control) {
    return new Draft(this, sender, control.kind(), Hash.ZERO, control.encode());
  }

  TestChain post(Signer sender, String text) {
    return append(message(sender, text).sign());
  }

  TestChain post(Signer sender, Control control) {
    return append(control(sender, control).sign());
  }

  /** Adds Carol's messages until the head has this index. */
  TestChain fillThrough(long index) {
    while (state().head().index() < index) {
      post(CAROL, "filler");
    }
    return this;
  }

  TestChain append(Entry entry) {
    offer(entry)
        .ifPresent(
            broken -> {
              throw new AssertionError("the chain was to take this entry, but gave " + broken);
            });
    return this;
  }

  /** Extends the chain, or says why not. */
  Optional<Verdict.BrokenLink> offer(Entry entry) {
    return switch (ChainRules.extend(state(), entry, this, Cast.TRUST)) {
      case Verdict.BrokenLink broken -> Optional.of(broken);
      case Verdict.Extends next -> {
        entries.add(entry);
        links.add(next.link());
        states.add(next.state());
        yield Optional.empty();
      }
    };
  }

  @Override
  public Hash hashAt(long index) {
    if (state().head().index() - index >= Limits.BASE_REACH) {
      throw new AssertionError("the rules asked for a hash that a verifier need not keep");
    }
    return links.get((int) index).hash();
  }

  @Override
  public long erasedBefore() {
    return erasedBefore;
  }
}
