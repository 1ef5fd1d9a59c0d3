package org.chainmail.consensus.replica;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.chainmail.consensus.keeping.Keepers;
import org.chainmail.consensus.keeping.Keepers.Answers;
import org.chainmail.consensus.keeping.Keepers.Ask;
import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.keeping.OpeningRule;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ProbeReply;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Mark;

/**
 * One replica's dealings with the {@link Keepers}. A restart hears all of them and an opening only
 * a quorum, so the replicas pass on where the tail that a restart heard of ends. Thread-safe.
 */
final class ShardKeepers {
  private record Commits(List<Word> told, Map<String, Position> bySource) {}

  private final ReplicaContext context;
  private final OutsideRecord outside;
  private final AtomicReference<Position> votersTail = new AtomicReference<>(Positions.START);
  private volatile Commits commits = new Commits(List.of(), Map.of());

  ShardKeepers(ReplicaContext context, OutsideRecord outside) {
    this.context = context;
    this.outside = outside;
  }

  boolean areInUse() {
    return outside.keepers().areInUse();
  }

  CompletableFuture<Answers> fence(long ballot, Panel panel, Needs needs) {
    return outside.keepers().fence(new Ask(cluster(), context.group(), panel, needs), ballot);
  }

  CompletableFuture<Boolean> lodge(
      Word word, Panel panel, Needs needs, Predicate<Mark> mayReplace) {
    return outside
        .keepers()
        .lodge(new Ask(cluster(), context.group(), panel, needs), word, mayReplace);
  }

  /** See {@link Keepers#told}. */
  List<Word> told() {
    return outside.keepers().told(cluster(), context.group());
  }

  /** Those that the keepers have told of, by whose word. */
  @SuppressWarnings("ReferenceEquality") // Each commit asks, and news is rare.
  Map<String, Position> commits() {
    List<Word> told = told();
    Commits known = commits;
    if (known.told != told) {
      Map<String, Position> all = new HashMap<>();
      for (Word word : told) {
        all.merge("the last leader", LogMarks.positionOf(word.committed()), Positions::max);
        word.formerLeaders()
            .forEach((node, end) -> all.merge(node, LogMarks.positionOf(end), Positions::max));
      }
      known = new Commits(told, Map.copyOf(all));
      commits = known;
    }
    return known.bySource;
  }

  Optional<Position> endOfTail() {
    return Optional.of(OpeningRule.latest(told()))
        .filter(word -> !word.tail().isEmpty())
        .map(word -> LogMarks.positionOf(word.end()));
  }

  /** A restart has heard all the keepers, and found that log to be the best. */
  void noteTailBeyond(Position best) throws IOException {
    store(tailBeyond(best));
  }

  private Position tailBeyond(Position last) {
    return endOfTail()
        .filter(end -> last.getTerm() != end.getTerm() || last.getIndex() < end.getIndex())
        .orElse(Positions.START);
  }

  /**
   * A replica that was resumed has heard all the keepers too, and may vouch for a restarted one.
   */
  Position heardTail() {
    return Positions.max(
        context.store().state().getHeardTail(), tailBeyond(context.store().last()));
  }

  void onProbed(Collection<ProbeReply> replies) throws IOException {
    for (ProbeReply reply : replies) {
      store(reply.getHeardTail());
    }
  }

  private void store(Position end) throws IOException {
    if (!Positions.reaches(context.store().state().getHeardTail(), end)) {
      context.store().update(state -> state.setHeardTail(end));
    }
  }

  PeerReply addToVote(PeerReply vote) {
    return vote.toBuilder().setHeardTail(heardTail()).build();
  }

  void onVote(PeerReply vote) {
    if (vote.hasHeardTail()) {
      votersTail.accumulateAndGet(vote.getHeardTail(), Positions::max);
    }
  }

  /** Whether a restart heard of a tail that this node has not, and no later opening has judged. */
  boolean mayHaveMissedATail(long lastOpened) {
    Position end =
        Positions.max(
            Objects.requireNonNull(votersTail.get()), context.store().state().getHeardTail());
    return lastOpened <= end.getTerm()
        && !Positions.reaches(LogMarks.positionOf(OpeningRule.latest(told()).end()), end);
  }

  private ByteString cluster() {
    return context.services().map().get().getFounding();
  }
}
