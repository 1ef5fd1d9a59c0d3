package org.chainmail.consensus.replica;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.chainmail.consensus.keeping.OpeningRule;
import org.chainmail.consensus.keeping.Terms;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Positions;

/** One replica's dealings with the {@link OutsideRecord}. Thread-safe. */
final class ShardWitnesses {
  /** A key is the shard's number, in twelve bits, and one of these. 1 << 14 is the record's own. */
  private static final int OPEN = 0;

  /** The index of the entry that replaces a panel. */
  private static final int PANEL_CHANGE = 1 << 12;

  /** The ballot of a {@link StandIn}, and the last index that was then known to be committed. */
  private static final int STAND_IN = 1 << 13;

  /** Apart, so that how far the open shard came stays known. */
  private static final int CLOSED = 1 << 15;

  private final ReplicaContext context;
  private final OutsideRecord outside;
  private final int shard;
  private final ShardKeepers keepers;

  ShardWitnesses(ReplicaContext context) {
    this.context = context;
    this.shard = context.group();
    this.outside = shard == Groups.META ? OutsideRecord.NONE : context.services().outside();
    this.keepers = new ShardKeepers(context, outside);
  }

  ShardKeepers keepers() {
    return keepers;
  }

  /** The last that this replica has applied. A closed shard reuses no index, and so needs none. */
  Panel panel() {
    return context.isClosed() ? Panel.getDefaultInstance() : context.store().state().getPanel();
  }

  /** Only for the record outside, since a closed shard's names no entry of the log. */
  private Panel panelForReceipts() {
    return context.isClosed() ? WitnessRule.OF_A_CLOSED_SHARD : panel();
  }

  List<String> wantedMembers() {
    return outside.choosePanel(shard, panel().getMembersList());
  }

  CompletableFuture<Boolean> lodge(Position committed, List<ByteString> changes) {
    Panel panel = panelForReceipts();
    if (context.isClosed() && keepers.areInUse()) {
      outside.keepers().dropEntries(shard);
    }
    int key = (context.isClosed() ? CLOSED : OPEN) | shard;
    Map<Integer, Position> words =
        panel.getFormerCount() == 0
            ? Map.of(key, committed)
            : Map.of(key, committed, PANEL_CHANGE | shard, Positions.of(0, panel.getIndex()));
    return outside.lodgeWith(changes, cluster(), words, panel);
  }

  /** Whether they fence this shard's terms, and so may stand in for a replica. */
  boolean areKeepers() {
    return !context.isClosed() && keepers.areInUse();
  }

  CompletableFuture<Boolean> noteStandIn(Panel panel, Position standIn) {
    return outside.lodge(cluster(), Map.of(STAND_IN | shard, standIn), panel);
  }

  /** Each node's last, by the witnesses heard so far. */
  Collection<Position> standIns() {
    return outside.heardSoFar(cluster(), STAND_IN | shard).values();
  }

  /** Every node's last commit, by the witnesses heard so far. An old map lacks the later hosts. */
  List<Position> heardSoFar() {
    return Stream.of(
            sinceTheLastLeap(outside.heardSoFar(cluster(), OPEN | shard)),
            outside.heardSoFar(cluster(), CLOSED | shard),
            keepers.commits())
        .flatMap(words -> words.values().stream())
        .toList();
  }

  /** Each node's last commit. Empty until enough have answered, for a log that names that panel. */
  Optional<Map<String, Position>> lodged(Panel panel) {
    return lodgedUnder(OPEN, panel)
        .map(
            open -> {
              Map<String, Position> all = withKeptCommits(sinceTheLastLeap(open));
              lodgedUnder(CLOSED, panel)
                  .orElse(Map.of())
                  .forEach((node, position) -> all.merge(node, position, Positions::max));
              return all;
            });
  }

  Optional<Map<String, Position>> lodgedWhileOpen() {
    return lodgedUnder(OPEN, panelInLog()).map(this::withKeptCommits);
  }

  /** None if the log has lost the entry that named it. */
  Panel panelInLog() {
    Panel panel = context.store().state().getPanel();
    return panel.getIndex() <= context.store().last().getIndex()
        ? panel
        : Panel.getDefaultInstance();
  }

  private Optional<Map<String, Position>> lodgedUnder(int kind, Panel panel) {
    return outside
        .lodged(cluster(), PANEL_CHANGE | shard, panel)
        .map(changes -> WitnessRule.unlessReplaced(panel, changes.values()))
        .flatMap(current -> outside.lodged(cluster(), kind | shard, current));
  }

  /**
   * A silent node's own word can come after a {@link StandIn}, and name entries that have since
   * been adopted at another place. The keepers' word speaks for all that came before the leap.
   */
  private Map<String, Position> sinceTheLastLeap(Map<String, Position> words) {
    if (!areKeepers()) {
      return words;
    }
    long term = Math.max(context.term(), OpeningRule.latest(keepers.told()).ballot());
    return Maps.filterValues(
        words,
        word ->
            !Terms.OF_A_SHARD.mayHaveLeapt(word.getTerm(), term)
                || Lineage.differs(word, Positions.of(term, word.getIndex())));
  }

  /** The nodes' own words come a little after those that the keepers accept. */
  private Map<String, Position> withKeptCommits(Map<String, Position> words) {
    Map<String, Position> all = new HashMap<>(words);
    keepers.commits().forEach((source, commit) -> all.merge(source, commit, Positions::max));
    return all;
  }

  /** Whether this replica could give no receipt as leader, because it reaches too few. */
  boolean areOutOfReach() {
    return !outside.canLodge(panelForReceipts());
  }

  /** Who keeps it from giving receipts, or nothing. */
  String unreached() {
    return areOutOfReach() ? outside.unreached(panel()) : "";
  }

  boolean knewItInAnEarlierCluster() {
    return outside.existedBefore(cluster(), shard);
  }

  private ByteString cluster() {
    return context.services().map().get().getFounding();
  }
}
