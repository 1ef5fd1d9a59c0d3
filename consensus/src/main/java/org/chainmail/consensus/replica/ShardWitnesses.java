package org.chainmail.consensus.replica;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

  /** Every node's last commit, by the witnesses heard so far. An old map lacks the later hosts. */
  List<Position> heardSoFar() {
    return Stream.of(
            outside.heardSoFar(cluster(), OPEN | shard),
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
              Map<String, Position> all = new HashMap<>(open);
              lodgedUnder(CLOSED, panel)
                  .orElse(Map.of())
                  .forEach((node, position) -> all.merge(node, position, Positions::max));
              return all;
            });
  }

  Optional<Map<String, Position>> lodgedWhileOpen() {
    return lodgedUnder(OPEN, panelInLog());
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
        .flatMap(current -> outside.lodged(cluster(), kind | shard, current))
        .map(words -> kind == OPEN ? withKeptCommits(words) : words);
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
