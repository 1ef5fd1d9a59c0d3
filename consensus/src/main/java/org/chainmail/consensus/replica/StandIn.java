package org.chainmail.consensus.replica;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.keeping.Keepers;
import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.keeping.OpeningRule;
import org.chainmail.consensus.keeping.Terms;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ProbeReply;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.replica.ReturnRule.Answers;
import org.chainmail.consensus.replica.ReturnRule.Floor;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.PanelEntry;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the witnesses stand in for replicas that a restart does not hear. Once they are fenced, the
 * silent ones can give no receipt, and a log that holds their word lacks none. See
 * journal/standing-in.md. Only the replica's lane may use it.
 */
final class StandIn {
  /** With fewer, a receipt is on one witness alone, which may have gone back with a node. */
  private static final int WITNESSES = 3;

  /** Only spares a fence when the nodes start together. Safety does not rest on it. */
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  private static final Duration BETWEEN_READINGS = Duration.ofMillis(500);

  /** Each fence uses terms up, so one that keeps failing is tried ever less often. */
  private static final Duration MOST_BETWEEN_FENCES = Duration.ofSeconds(8);

  private static final Logger log = LoggerFactory.getLogger(StandIn.class);

  private final ReplicaContext context;
  private final ShardWitnesses witnesses;
  private Optional<Floor> settled = Optional.empty();
  private boolean asking;
  private long nextNanos = System.nanoTime() + PATIENCE.toNanos();
  private long betweenFencesNanos = BETWEEN_READINGS.toNanos();
  private Position searched = Positions.START;
  private boolean changesPanel;

  StandIn(ReplicaContext context) {
    this.context = context;
    this.witnesses = context.witnesses();
  }

  /** Whether this replica has nothing against it. A shard that has a leader needs none. */
  boolean isWelcome() throws IOException {
    return context.services().silentReplica() == SilentReplica.WITNESSES
        && witnesses.areKeepers()
        && context.services().reports().leader(context.group()).isEmpty()
        && !context.store().state().getRefilling()
        && !holdsAnUnappliedPanel();
  }

  /** Receipts may have gone to that panel alone. */
  private boolean holdsAnUnappliedPanel() throws IOException {
    Position last = context.store().last();
    long applied = Math.max(context.applied(), witnesses.panel().getIndex());
    if (changesPanel || !last.equals(searched)) {
      searched = last;
      changesPanel = false;
      for (long index = last.getIndex(); index > applied && !changesPanel; index--) {
        LogRecord entry = context.store().log().read(index);
        changesPanel = entry != null && !entry.isVoters() && PanelEntry.is(entry.payload());
      }
    }
    return changesPanel;
  }

  /** The best log of those that answered, if the witnesses could speak for the rest. */
  Optional<Floor> candidate(Answers answers) {
    Panel panel = answers.panel();
    return ReturnRule.floorIfNoneWentBack(answers)
        .filter(
            found ->
                panel.getMembersCount() == WITNESSES
                    && panel.getFormerCount() == 0
                    && !Groups.isMoving(answers.placement())
                    && answers.placement().getVotersList().contains(context.self())
                    && answers.all().stream().allMatch(ProbeReply::getWelcomesAStandIn)
                    && context.applied() <= found.position().getIndex());
  }

  boolean isDue() {
    return !asking && System.nanoTime() - nextNanos >= 0;
  }

  /**
   * Empty until the witnesses have stood in, which a call begins if they can.
   *
   * @param lodged each node's own word
   */
  Optional<Floor> floor(Answers answers, Collection<Position> lodged) {
    Optional<Floor> found = candidate(answers);
    if (found.isPresent() && settled.isPresent()) {
      return Optional.of(
          new Floor(
              Math.max(found.get().term(), settled.get().term()),
              Positions.max(found.get().position(), settled.get().position()),
              false));
    }
    if (found.isPresent() && isDue()) {
      asking = true;
      var _ =
          settle(answers, found.get(), lodged)
              .exceptionally(_ -> Optional.empty())
              .thenAccept(outcome -> context.inLane(() -> onAnswered(outcome, answers)));
    }
    return Optional.empty();
  }

  /** The reading only decides whether to try. What counts is what the fence returns. */
  private CompletableFuture<Optional<Floor>> settle(
      Answers answers, Floor found, Collection<Position> lodged) {
    Panel panel = answers.panel();
    return witnesses
        .keepers()
        .fence(0, panel, Needs.ALL)
        .thenComposeAsync(
            read -> {
              if (!areHeld(read, panel, found.position())) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              betweenFencesNanos = Math.min(2 * betweenFencesNanos, MOST_BETWEEN_FENCES.toNanos());
              nextNanos = System.nanoTime() + betweenFencesNanos;
              Floor leapt = new Floor(ballotAbove(read, found, answers), found.position(), false);
              return witnesses
                  .keepers()
                  .fence(leapt.term(), panel, Needs.ALL)
                  .thenCompose(fenced -> writeBack(fenced, leapt, answers, lodged))
                  .thenApply(written -> Optional.of(leapt).filter(_ -> written));
            },
            context.lane());
  }

  private long ballotAbove(Keepers.Answers read, Floor found, Answers answers) {
    List<String> voters = answers.placement().getVotersList();
    return Terms.OF_A_SHARD.leap(
        Math.max(found.term(), read.highestPromise()),
        voters.indexOf(context.self()),
        voters.size());
  }

  /** One witness may have lost its disk, but two that know nothing prove nothing. */
  private static boolean areHeld(Keepers.Answers heard, Panel panel, Position best) {
    List<Word> words = wordsOf(heard);
    long ballot = OpeningRule.latest(words).ballot();
    return heard.byKeeper().keySet().containsAll(panel.getMembersList())
        && panel.getMembersList().stream()
                .filter(it -> heard.byKeeper().getOrDefault(it, Kept.NOTHING).word().ballot() == 0)
                .count()
            <= 1
        && words.stream()
            .filter(word -> word.ballot() == ballot)
            .map(StandIn::lastThatOnlyALogHolds)
            .allMatch(needed -> Positions.holds(best, needed) && !Lineage.differs(best, needed));
  }

  private CompletableFuture<Boolean> writeBack(
      Keepers.Answers fenced, Floor leapt, Answers answers, Collection<Position> lodged) {
    if (!fenced.enough() || !areHeld(fenced, answers.panel(), leapt.position())) {
      return CompletableFuture.completedFuture(false);
    }
    Word latest = OpeningRule.latest(wordsOf(fenced));
    long receipted =
        lodged.stream().mapToLong(Position::getIndex).reduce(latest.committed().index(), Math::max);
    // A replica that has been away since an earlier stand-in must still find that one's note.
    boolean noted = context.store().state().getStoodInForList().containsAll(answers.silent());
    return witnesses
        .keepers()
        .lodge(latest.under(leapt.term()), answers.panel(), Needs.ALL, _ -> false)
        .thenCompose(
            written ->
                written && !noted
                    ? witnesses.noteStandIn(answers.panel(), Positions.of(leapt.term(), receipted))
                    : CompletableFuture.completedFuture(written));
  }

  private static List<Word> wordsOf(Keepers.Answers heard) {
    return heard.byKeeper().values().stream().map(Kept::word).toList();
  }

  /** The opening adopts the rest from the word. */
  private static Position lastThatOnlyALogHolds(Word word) {
    boolean whole = word.tail().stream().noneMatch(entry -> entry.command().isEmpty());
    return LogMarks.positionOf(whole ? word.committed() : word.end());
  }

  private void onAnswered(Optional<Floor> outcome, Answers answers) throws IOException {
    asking = false;
    settled = outcome;
    long soonest = System.nanoTime() + BETWEEN_READINGS.toNanos();
    nextNanos = soonest - nextNanos > 0 ? soonest : nextNanos;
    if (outcome.isPresent()) {
      log.warn("The witnesses stand in for {} in {}", answers.silent(), context);
      storeAbsent(Set.copyOf(answers.silent()));
    }
  }

  /** Forgets the absent ones that have come back. */
  void tick() throws IOException {
    Set<String> absent = Set.copyOf(context.store().state().getStoodInForList());
    if (!absent.isEmpty() && context.services().reports().leader(context.group()).isPresent()) {
      storeAbsent(Sets.filter(absent, this::isStillAway));
    }
  }

  private boolean isStillAway(String node) {
    return context.placement().getVotersList().contains(node)
        && !context.services().reports().serves(node, context.group());
  }

  private void storeAbsent(Set<String> nodes) throws IOException {
    List<String> sorted = nodes.stream().sorted().toList();
    context.store().update(state -> state.clearStoodInFor().addAllStoodInFor(sorted));
  }
}
