package org.chainmail.lab.heads;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.device.chain.Chain;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Evidence;
import org.jspecify.annotations.Nullable;

/** One conversation as all its members hold it. Only its founding entry is real. */
final class MockChain implements Chain {
  final ConversationId id;
  private final byte[] founding;
  private final Access access;
  private final List<Link> links = new ArrayList<>(2);
  private Frontier frontier = Frontier.EMPTY;
  private @Nullable Receipt receipt;

  MockChain(int shard, int number, List<UserId> members, Signer founder) {
    List<Control.Seat> seats = members.stream().map(user -> new Control.Seat(user, true)).toList();
    Control found =
        new Control.Found(seats, new Hash(number, 0, 0, 1), new byte[64], Optional.empty());
    id = ConversationId.foundedBy(shard, found.encode());
    ChainState empty = ChainState.empty(id);
    Entry entry =
        Entry.unsigned(empty, founder.certificate(), 1, Kind.FOUND, Hash.ZERO, found.encode());
    founding = entry.encode();
    access = empty.access().after(found, 0);
    append(entry.headAfter(empty.head()).hash());
  }

  /** Adds an entry, which members do not hold until it is {@linkplain #deliver delivered}. */
  Statement append(Hash hash) {
    links.add(frontier.linkFor(hash));
    frontier = frontier.with(links.getLast());
    return new Statement(id, new Head(links.size() - 1, hash), frontier.root(), Hash.ZERO);
  }

  void deliver(Receipt newest) {
    receipt = newest;
  }

  long headIndex() {
    return receipt == null ? -1 : receipt.head().index();
  }

  @Override
  public Receipt receipt() {
    return Objects.requireNonNull(receipt);
  }

  @Override
  public Access access() {
    return access;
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
    return index == 0 ? Optional.of(Entry.decode(id, founding)) : Optional.empty();
  }

  @Override
  public Optional<Evidence> evidence() {
    return Optional.empty();
  }
}
