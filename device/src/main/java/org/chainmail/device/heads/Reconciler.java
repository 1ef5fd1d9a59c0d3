package org.chainmail.device.heads;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.chainmail.device.chain.Chain;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Notice;
import org.chainmail.wire.witness.Progress;
import org.chainmail.wire.witness.Report;
import org.chainmail.wire.witness.RosterProof;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the witness level with a device's chains, and notices when the witness is ahead of them. It
 * holds nothing for a conversation on which the two agree.
 */
final class Reconciler {
  /** An honest relay has normally supplied a head by then, so only the rest cost a round trip. */
  static final Duration GRACE = Duration.ofMillis(2500);

  private static final Duration REPEATED_DISSENT = Duration.ofSeconds(15);

  /** Bounds what a hostile witness can make a device remember, besides its own conversations. */
  private static final int OPEN = 200_000;

  /** And how many questions it can cause. Further conversations wait for a place. */
  private static final int LAGGING = 1024;

  /** What the reconciler cannot do by itself. */
  interface Help {
    /** Asks the witness for the signed material behind a notice. */
    void ask(ConversationId conversation);

    boolean isAskedAbout(ConversationId conversation);

    /** Whether other members will probably have reported the head before the next turn. */
    boolean leavesToOthers(Chain chain, Notice held);

    /** Checks evidence, and freezes the conversation if it holds. */
    void examine(ConversationId conversation, ByteString evidence);

    /** Has the relay prove what a chain held at an index from before it was joined. */
    void borrowProof(Receipt own, long index);
  }

  /**
   * Each look loads a chain, and a user may have thousands that changed. The rest go in the next
   * post.
   */
  private static final int LOOKS_PER_POST = 256;

  /** To report more conversations again costs more than to have all listed. */
  static final int MOST_REPEATED = 1024;

  private record Lag(long index, long dueMillis) {}

  private final Chains chains;
  private final UserId self;
  private final Help help;
  private final Supplier<RandomGenerator> chance;

  /** What the witness holds, or is assumed to, of each conversation that may need a report. */
  private Map<ConversationId, Notice> open = new HashMap<>();

  /**
   * What the witness held of each conversation that has been reported and has had no notice since.
   * If the connection ends, the report may have been lost with it.
   */
  private final Map<ConversationId, Notice> unanswered = new HashMap<>();

  /** All that the witness has said up to these is reflected in the fields of this class. */
  private List<Long> bookmarks = List.of();

  /** The open conversations in which the witness is ahead. */
  private final Map<ConversationId, Lag> lagging = new HashMap<>();

  /**
   * Those found to be lagging since their last notice. Until their head moves, a second look shows
   * nothing new.
   */
  private final Set<ConversationId> seenLagging = new HashSet<>(0);

  /** Conversations that the witness did not list, and in which nothing has happened since. */
  private final Set<ConversationId> backlog = new HashSet<>();

  /** Forked conversations whose removals have been posted on this connection. */
  private final Set<ConversationId> removalsReported = new HashSet<>(0);

  private int looksLeft;
  private boolean busy;
  private int partitions = 1;

  /** Notices of unknown conversations that were taken while {@link #OPEN} others were open. */
  private int strangers;

  /** Between bulletins, others have mostly posted the heads that this device would. */
  private boolean inTurn;

  private Predicate<Integer> reachable = _ -> false;

  Reconciler(Chains chains, UserId self, Help help, Supplier<RandomGenerator> chance) {
    this.chains = chains;
    this.self = self;
    this.help = help;
    this.chance = chance;
  }

  /** Without a notice since, the witness holds the head that this device had before. */
  void advanced(ConversationId conversation, long previousIndex) {
    seenLagging.remove(conversation);
    Notice last = unanswered.get(conversation);
    if (previousIndex < 0 && last != null && isTroubled(last)) {
      // It could not be judged without a chain, and the witness will not repeat it.
      open.putIfAbsent(conversation, last);
    }
    if (!open.containsKey(conversation)) {
      boolean held = !backlog.remove(conversation) && previousIndex >= 0;
      open.put(conversation, held ? assumed(previousIndex) : Notice.getDefaultInstance());
    }
  }

  private static Notice assumed(long index) {
    return Notice.newBuilder()
        .setIndex(index)
        .setRosterEnd(index + 1)
        .setRosterSize(Integer.MAX_VALUE)
        .build();
  }

  /** Reports the conversation with the next post, without waiting for a bulletin. */
  void announce(ConversationId conversation) {
    advanced(conversation, -1);
    seenLagging.remove(conversation);
    inTurn = true;
  }

  /** Something has been learned of it that may change what is owed. */
  void lookAgain(ConversationId conversation) {
    seenLagging.remove(conversation);
  }

  /** Reports the conversation next time, if the witness may lack it. */
  void promote(ConversationId conversation) {
    if (backlog.remove(conversation)) {
      open.put(conversation, Notice.getDefaultInstance());
    }
  }

  void onDisconnected() {
    doubt(_ -> true);
    lagging.clear();
    seenLagging.clear();
    removalsReported.clear();
    strangers = 0;
    reachable = _ -> false;
  }

  /** Call it before the bulletin's notices. */
  void onOwnersLost(List<Integer> lost) {
    if (!lost.isEmpty()) {
      Set<Integer> gone = ImmutableSet.copyOf(lost);
      doubt(conversation -> gone.contains(partitionOf(conversation)));
    }
  }

  /** Without its conversation a notice counts as assumed, so a listing that lacks it resets it. */
  private void doubt(Predicate<ConversationId> which) {
    Map<ConversationId, Notice> perhapsLost = Maps.filterKeys(unanswered, which::test);
    open.putAll(perhapsLost);
    perhapsLost.clear();
    open.replaceAll(
        (conversation, held) ->
            which.test(conversation) ? held.toBuilder().clearConversation().build() : held);
  }

  List<Long> bookmarks() {
    return bookmarks;
  }

  int unsettledCount() {
    return open.size() + unanswered.size();
  }

  /** All that another process needs to go on, if the reports that are on their way are lost. */
  Progress save() {
    Progress.Builder progress = Progress.newBuilder();
    Map<ConversationId, Notice> unsettled = new HashMap<>(open);
    // A busy witness does not answer what it knew. Without bookmarks, it lists what it holds.
    if (unanswered.size() <= MOST_REPEATED) {
      progress.addAllBookmarks(bookmarks);
      unsettled.putAll(unanswered);
    }
    unsettled.forEach(
        (conversation, held) ->
            progress.addOpen(held.toBuilder().setConversation(Protos.bytes(conversation))));
    backlog.forEach(conversation -> progress.addBacklog(Protos.bytes(conversation)));
    return progress.build();
  }

  /** Every chain that has advanced since it was saved must then be named. */
  void restore(Progress progress) {
    bookmarks = progress.getBookmarksList();
    progress
        .getOpenList()
        .forEach(held -> open.put(Protos.conversation(held.getConversation()), held));
    progress.getBacklogList().forEach(id -> backlog.add(Protos.conversation(id)));
    doubt(_ -> true);
  }

  void onNotice(ConversationId conversation, Notice notice) {
    if (open.size() >= OPEN && chains.headIndex(conversation) < 0 && ++strangers > OPEN) {
      throw new MalformedException("the witness names too many conversations");
    }
    open.put(conversation, notice);
    unanswered.remove(conversation);
    seenLagging.remove(conversation);
    backlog.remove(conversation);
  }

  /** Call it after the bulletin's notices. */
  void onBulletin(Bulletin bulletin) {
    if (bulletin.getPartitions() <= 0) {
      throw new MalformedException("a bulletin has no partitions");
    }
    partitions = bulletin.getPartitions();
    busy = bulletin.getBusy();
    inTurn = true;
    Set<Integer> unreachable = ImmutableSet.copyOf(bulletin.getUnreachableList());
    reachable = partition -> !unreachable.contains(partition);
    if (bulletin.getListedCount() > 0) {
      Set<Integer> listed = ImmutableSet.copyOf(bulletin.getListedList());
      Predicate<ConversationId> isListed = id -> listed.contains(partitionOf(id));
      Stream.concat(
              open.keySet().stream().filter(isListed).toList().stream(),
              chains.conversations(isListed).stream())
          .forEach(this::noteIfUnlisted);
    }
    if (bulletin.getBookmarksCount() > 0) {
      bookmarks = bulletin.getBookmarksList();
    }
    Iterator<ConversationId> old = backlog.iterator();
    for (int left = bulletin.getBacklog(); left > 0 && old.hasNext(); left--) {
      open.put(old.next(), Notice.getDefaultInstance());
      old.remove();
    }
  }

  private void noteIfUnlisted(ConversationId conversation) {
    Notice notice = open.get(conversation);
    if (notice == null) {
      backlog.add(conversation);
    } else if (notice.getConversation().isEmpty()) {
      open.put(conversation, Notice.getDefaultInstance());
    }
  }

  /** Whether neither the witness nor the relay has brought news of it since the last post. */
  boolean isSettled(ConversationId conversation) {
    return !open.containsKey(conversation);
  }

  boolean isWitnessBusy() {
    return busy;
  }

  int backlogSize() {
    return backlog.size();
  }

  boolean isReachable(ConversationId conversation) {
    return reachable.test(partitionOf(conversation));
  }

  /** Whether the witness lost the conversation's partition for a while, or still has. */
  boolean wasCutOff(ConversationId conversation, Bulletin bulletin) {
    return !isReachable(conversation)
        || bulletin.getListedList().contains(partitionOf(conversation))
        || bulletin.getResumedList().contains(partitionOf(conversation));
  }

  private int partitionOf(ConversationId conversation) {
    return conversation.shard() % partitions;
  }

  /** The conversations that the next post may report. */
  List<ConversationId> unsettled() {
    return open.keySet().stream().filter(each -> !lagging.containsKey(each)).toList();
  }

  /** The conversations in which the witness holds a higher head than this device. */
  List<ConversationId> ahead() {
    return open.entrySet().stream()
        .filter(each -> each.getValue().hasIndex())
        .filter(each -> each.getValue().getIndex() > chains.headIndex(each.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** When a lagging conversation next needs attention, if there is one. */
  OptionalLong nextDueMillis() {
    return lagging.values().stream().mapToLong(Lag::dueMillis).min();
  }

  /** Adds what is owed to the draft, and returns false if some did not fit. */
  boolean fill(PostDraft draft, long nowMillis) {
    Map<ConversationId, Notice> due = open;
    open = new HashMap<>();
    boolean fitted = true;
    looksLeft = LOOKS_PER_POST;
    for (Map.Entry<ConversationId, Notice> each : due.entrySet()) {
      ConversationId conversation = each.getKey();
      fitted &= draft.hasRoom() && looksLeft > 0;
      int headsBefore = draft.heads();
      if (fitted
          && (inTurn || lagging.containsKey(conversation) || help.isAskedAbout(conversation))
          && isReachable(conversation)
          && isWorthALook(conversation, nowMillis)
          && settle(conversation, each.getValue(), draft, nowMillis)) {
        lagging.remove(conversation);
        if (draft.heads() > headsBefore || isTroubled(each.getValue())) {
          unanswered.putIfAbsent(conversation, each.getValue());
        }
      } else {
        open.put(conversation, each.getValue());
      }
    }
    lagging.keySet().removeIf(conversation -> !isReachable(conversation));
    inTurn &= !fitted;
    strangers = open.size() < OPEN ? 0 : strangers;
    return fitted;
  }

  private boolean isWorthALook(ConversationId conversation, long nowMillis) {
    Lag lag = lagging.get(conversation);
    return !seenLagging.contains(conversation)
        || (lag == null ? lagging.size() < LAGGING : nowMillis >= lag.dueMillis);
  }

  /** Every connection tries these again. */
  private static boolean isTroubled(Notice held) {
    return held.getUnresolvedCount() > 0 || !held.getEvidence().isEmpty();
  }

  /** Returns whether nothing more is to be done until the next notice or delivery. */
  private boolean settle(
      ConversationId conversation, Notice held, PostDraft draft, long nowMillis) {
    looksLeft--;
    seenLagging.remove(conversation);
    if (!held.getEvidence().isEmpty()) {
      help.examine(conversation, held.getEvidence()); // The chain may have arrived after it.
    }
    Chain chain = chains.chain(conversation).orElse(null);
    if (chain != null && chain.evidence().isPresent()) {
      if (held.getEvidence().isEmpty()) {
        draft.evidence(chain.evidence().get());
      }
      if (removalsReported.add(conversation)) {
        List<RosterProof> rulings = chains.rulingsAfter(conversation, -1);
        Reports.removals(chain)
            .or(
                () ->
                    Optional.of(Reports.of(chain.receipt()).build())
                        .filter(_ -> !rulings.isEmpty()))
            .ifPresent(report -> draft.report(report.toBuilder().addAllRulings(rulings).build()));
      }
      return true;
    }
    if (held.getRemoved() && (chain == null || hasParted(chain, held))) {
      return true;
    }
    long own = chain == null ? -1 : chain.receipt().head().index();
    if (held.hasIndex() && held.getIndex() > own) {
      lag(conversation, held.getIndex(), chain, draft, nowMillis);
      seenLagging.add(conversation);
      return false;
    }
    if (chain != null && chains.isRevoked(chain.receipt().node().id())) {
      chains.renewReceipt(conversation);
    } else if (chain != null && help.leavesToOthers(chain, held)) {
      lagging.remove(conversation);
      return false;
    } else if (chain != null) {
      Reports.lacking(chain, held, shouldCountersign(conversation, chain, held), chance.get())
          .map(report -> withRulings(conversation, report, held))
          .ifPresent(draft::report);
      for (int i = 0; i < held.getUnresolvedCount(); i++) {
        if (held.getUnresolved(i) >= 0 && held.getUnresolved(i) < chain.firstIndex()) {
          help.borrowProof(chain.receipt(), held.getUnresolved(i));
          break;
        }
      }
    }
    return true;
  }

  /** Whether the user is out by this chain too, on the same branch, with no head left to prove. */
  private boolean hasParted(Chain chain, Notice held) {
    long index = held.getIndex();
    return !chain.access().isMember(self)
        && held.getUnresolvedCount() == 0
        && (held.getRemoval().isEmpty()
            || (index >= chain.oldestIndex()
                && index <= chain.receipt().head().index()
                && Protos.bytes(chain.link(index).hash()).equals(held.getRemoval())));
  }

  private Report withRulings(ConversationId conversation, Report report, Notice held) {
    // A witness that lacks earlier changes of members has its head from a joiner.
    boolean hasPast =
        held.hasIndex()
            && report.getRosterList().stream().allMatch(it -> it.getIndex() > held.getIndex());
    List<RosterProof> rulings =
        report.getReceipt().isEmpty()
            ? List.of()
            : chains.rulingsAfter(conversation, hasPast ? held.getIndex() : -1);
    return rulings.isEmpty() ? report : report.toBuilder().addAllRulings(rulings).build();
  }

  private boolean shouldCountersign(ConversationId conversation, Chain chain, Notice held) {
    return held.getSignatureWanted()
        && (!busy || held.getSolicited() || help.isAskedAbout(conversation))
        && (!held.getSigner().equals(self.name()) || (held.getSolicited() && isOnlyVoucher(chain)));
  }

  /** Where the user is alone, only their other devices can confirm a joiner's checkpoint. */
  private static boolean isOnlyVoucher(Chain chain) {
    return chain.access().members().size() == 1
        && chain.receipt().head().index() >= Limits.CHECKPOINT_INTERVAL;
  }

  private void lag(
      ConversationId conversation,
      long index,
      @Nullable Chain chain,
      PostDraft draft,
      long nowMillis) {
    Lag lag = lagging.get(conversation);
    if (lag == null && lagging.size() >= LAGGING) {
      return;
    }
    if (lag == null
        || chains.headIndex(conversation) >= lag.index
        || chains.awaitsItsTurn(conversation)) {
      lagging.put(conversation, new Lag(index, nowMillis + GRACE.toMillis()));
    } else if (nowMillis - lag.dueMillis >= 0) {
      // Either the relay withholds entries, or this device is on another branch. The receipt shows
      // the first. For the second, a member who is ahead must see this device's head.
      lagging.put(conversation, new Lag(index, nowMillis + REPEATED_DISSENT.toMillis()));
      help.ask(conversation);
      if (chain != null) {
        draft.report(Reports.of(chain.receipt()).build());
      }
    }
  }
}
