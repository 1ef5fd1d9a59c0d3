package org.chainmail.lab.liar;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.wire.relay.ProvenEntry;
import org.pcollections.TreePVector;

/**
 * One version of a conversation's history. Immutable, so a fork is just two of them. Unlike an
 * honest chain it may hold entries that break the rules.
 */
public final class Branch {
  /** An entry where it stands, with the state after it. */
  private record Position(Entry entry, Link link, ChainState state) {}

  private final ConversationId conversation;
  private final TreePVector<Position> positions;

  private Branch(ConversationId conversation, TreePVector<Position> positions) {
    this.conversation = conversation;
    this.positions = positions;
  }

  public static Branch empty(ConversationId conversation) {
    return new Branch(conversation, TreePVector.empty());
  }

  public ConversationId conversation() {
    return conversation;
  }

  /** The newest index, or -1. */
  public long head() {
    return positions.size() - 1L;
  }

  public ChainState state() {
    return stateAt(head());
  }

  public ChainState stateAt(long index) {
    return index < 0 ? ChainState.empty(conversation) : at(index).state;
  }

  public Entry entryAt(long index) {
    return at(index).entry;
  }

  /** The history through an index. */
  public Branch through(long index) {
    return index >= head() ? this : new Branch(conversation, positions.subList(0, (int) index + 1));
  }

  /** Appends the entry as an honest relay would, if it is signed for this position and fits. */
  public Optional<Branch> extendedBy(Entry entry, Trust trust) {
    return ChainRules.extend(state(), entry, this::hashAt, trust) instanceof Verdict.Extends next
        ? Optional.of(plus(new Position(entry, next.link(), next.state())))
        : Optional.empty();
  }

  /** Appends the entries whatever their signatures and the rules say. */
  public Branch forcing(List<Entry> entries) {
    Branch branch = this;
    for (Entry entry : entries) {
      branch = branch.plus(branch.forced(entry));
    }
    return branch;
  }

  /** The same history, with one body withheld. */
  public Branch withBodyErased(long index) {
    Position old = at(index);
    Position erased = new Position(old.entry.withBodyErased(), old.link, old.state);
    return new Branch(conversation, TreePVector.from(positions.with((int) index, erased)));
  }

  /** The same entries, but the state at the head, which must be a checkpoint, is false. */
  public Branch withFalseCheckpoint(UnaryOperator<Access> falsify) {
    return withState(ChainState.fromSnapshot(withFalseState(falsify).state().snapshot()));
  }

  /** The same entries, with a state that they do not give, for later ones to be judged by. */
  public Branch withFalseState(UnaryOperator<Access> falsify) {
    ChainState real = state();
    return withState(
        new ChainState(
            conversation,
            real.head(),
            real.frontier(),
            falsify.apply(real.access()),
            real.seqs(),
            real.checkpoints()));
  }

  private Branch withState(ChainState claimed) {
    Position last = at(head());
    return through(head() - 1).plus(new Position(last.entry, last.link, claimed));
  }

  /** The entry at an index, with its inclusion proof in the tree through another. */
  ProvenEntry prove(long index, long through) {
    Merkle.Subtrees tree = Merkle.Subtrees.of(at -> at(at).link);
    return ProvenEntry.newBuilder()
        .setIndex(index)
        .setPrevious(Protos.bytes(hashAt(index - 1)))
        .setEntry(Protos.bytes(entryAt(index).encode()))
        .addAllPath(Merkle.path(tree, index, through + 1).stream().map(Protos::bytes).toList())
        .build();
  }

  Hash hashAt(long index) {
    return stateAt(index).head().hash();
  }

  /** The newest index that a user may read, or -1. */
  long readableBy(UserId user) {
    for (long index = head(); index >= 0; index--) {
      if (stateAt(index).access().isMember(user)) {
        return Math.min(index + 1, head());
      }
    }
    return -1;
  }

  private Position forced(Entry entry) {
    ChainState before = state();
    if (ChainRules.extendUnsigned(before, entry, this::hashAt) instanceof Verdict.Extends next) {
      return new Position(entry, next.link(), next.state());
    }
    Head head = entry.headAfter(before.head());
    Link link = before.frontier().linkFor(head.hash());
    Frontier frontier = before.frontier().with(link);
    return new Position(
        entry,
        link,
        new ChainState(
            conversation, head, frontier, before.access(), before.seqs(), before.checkpoints()));
  }

  private Branch plus(Position position) {
    return new Branch(conversation, positions.plus(position));
  }

  private Position at(long index) {
    return positions.get(Math.toIntExact(index));
  }
}
