package org.chainmail.witness;

import com.google.common.collect.Maps;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.witness.FeedMark;
import org.chainmail.wire.witness.Told;
import org.chainmail.wire.witness.Want;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far this witness can vouch for each partition, given what the others have fed it.
 *
 * <p>A partition is <i>filled</i> once this disk has had a whole copy: from a witness where it was
 * filled, or else all that every other witness had. It is <i>current</i> once it is filled and the
 * other owner has been heard out since this process started, because that one may have confirmed
 * changes alone meanwhile. For the owner's thread.
 */
final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);
  private static final byte[] FILLED = {'F'};
  private static final int MARK = 'B'; // a witness's certified name -> its last mark

  /** For the witnesses that are up to connect. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Time to undo a mistaken list, or to find that a new witness is no good. */
  private static final Duration KEPT_AFTER_HANDOVER = Duration.ofMinutes(15);

  /** One connection on which another witness feeds this one. */
  static final class Source {
    private final String name;
    private final String certified;
    private Share fed = Share.NONE;
    private long heardAtNanos;

    private Source(String name, UserId certified) {
      this.name = name;
      this.certified = certified.name();
    }
  }

  private final ConversationStore store;
  private final LongSupplier nanoTime;
  private final DirectoryState directory;
  private final AwaitedHandovers handovers;
  private final Map<String, Source> sources = new HashMap<>();

  /** What each witness has fed to its end, since this process came to own it. */
  private final Map<String, Share> heard = new HashMap<>();

  private final Map<String, Share> handedOver = new HashMap<>();

  /** Those that were known here when each witness last fed this one. */
  private final Map<String, List<RestoreNotice>> restoresAtMark = new HashMap<>();

  private final Map<String, FeedMark> marks = new HashMap<>();
  private final Map<String, PartnersBookmarks> partners = new HashMap<>();
  private Ownership ownership = Ownership.UNKNOWN;
  private Share owned = Share.NONE;
  private Share filled;
  private Share fedWhole = Share.NONE;
  private Share current = Share.NONE;
  private Share ready = Share.NONE;
  private volatile boolean cutOff;

  /** Only bookmarks from a later commit can be translated by that witness. */
  private boolean newlyFed;

  private long changedAtNanos;
  private long reportedAtNanos;
  private volatile Optional<String> whyNotReady = Optional.of("it is starting");

  Standing(
      ConversationStore store,
      DirectoryState directory,
      String certifiedName,
      LongSupplier nanoTime) {
    this.directory = directory;
    this.store = store;
    this.nanoTime = nanoTime;
    handovers = new AwaitedHandovers(store, certifiedName);
    byte[] stored = store.facts().get(WitnessTuning.RECORDS, FILLED);
    filled = stored == null ? Share.NONE : Share.decode(Protos.bytes(stored));
  }

  Ownership ownership() {
    return ownership;
  }

  Share filled() {
    return filled;
  }

  /** Those that it has nothing more to wait for, and those that it has yet to hand over. */
  Share ready() {
    return ready;
  }

  /** Whether a witness that is up has yet to finish its copy, as after a cut. */
  boolean isCatchingUp() {
    return !owned.isEmpty()
        && sources.values().stream()
            .anyMatch(it -> it.fed.isEmpty() && !isLongAgo(it.heardAtNanos));
  }

  boolean isCurrent(ConversationId conversation) {
    return current.covers(conversation);
  }

  /** Whether it holds all that the other owner had confirmed before that restore. */
  boolean isLevelSince(RestoreNotice restore) {
    int partition = restore.shard() % Pairing.PARTITIONS;
    return current.has(partition)
        && ownership.ownersOf(partition).stream()
            .filter(owner -> !owner.name().equals(ownership.ownName()))
            .allMatch(
                other ->
                    hasHeard(other, partition)
                        && restoresAtMark.getOrDefault(other.name(), List.of()).stream()
                            .anyMatch(
                                known ->
                                    known.shard() == restore.shard()
                                        && known.atMillis() >= restore.atMillis()));
  }

  boolean awaitsHandoverOf(ConversationId conversation) {
    return handovers.cover(conversation);
  }

  /** A mark with what this witness knows of the list. */
  FeedMark.Builder newMark() {
    return FeedMark.newBuilder()
        .setWitnessList(ownership.fingerprint())
        .putAllAwaited(handovers.encode());
  }

  /** Empty if that witness has sent none to this process. */
  FeedMark newestMarkOf(String name) {
    return marks.getOrDefault(name, FeedMark.getDefaultInstance());
  }

  /** As {@link Bookmarks#timeOf}, for one that another witness gave. */
  OptionalLong timeOf(Told told, Share partitions) {
    if (told.getBookmark() == Bookmarks.VACANT) {
      return store.inhabited().meets(partitions)
          ? OptionalLong.empty()
          : store.bookmarks().timeOf(store.bookmarks().current());
    }
    PartnersBookmarks partner = partners.get(told.getWitness());
    return partner == null ? OptionalLong.empty() : partner.timeOf(told.getBookmark(), partitions);
  }

  /** If so, both owners of each other partition are up, and have had all that is held here. */
  boolean hasLongBeenLevel() {
    return ownership.isKnown()
        && whyNotReady.isEmpty()
        && nanoTime.getAsLong() - reportedAtNanos > KEPT_AFTER_HANDOVER.toNanos()
        && IntStream.range(0, Pairing.PARTITIONS)
            .allMatch(it -> owned.has(it) || !isStillNeeded(it));
  }

  /** Any thread may ask. */
  Optional<String> whyNotReady() {
    return whyNotReady;
  }

  void follow(Ownership next) {
    ownership = next;
    owned = next.owned();
    current = current.filter(owned::has);
    fedWhole = fedWhole.filter(owned::has);
    heard.replaceAll((_, fed) -> fed.filter(owned::has));
    changedAtNanos = nanoTime.getAsLong();
    whyNotReady = Optional.of("the list of witnesses has just changed");
    if (next.isKnown()) {
      store.useNewForms();
      handovers.follow(next, name -> handsOverAll(lastMarkOf(name)));
    }
  }

  Source onOpen(String name, UserId certified) {
    Source source = new Source(name, certified);
    sources.put(name, source);
    return source;
  }

  void onFrame(Source source) {
    source.heardAtNanos = nanoTime.getAsLong();
  }

  void onClose(Source source) {
    sources.remove(source.name, source);
  }

  Want wantFrom(Source source) {
    FeedMark last = lastMarkOf(source.certified);
    return Want.newBuilder()
        .setOwned(owned.encode())
        .setFilled(filled.encode())
        .setResumed(Share.decode(last.getFed()).filter(filled::has).encode())
        .setBookmark(last.getBookmark())
        .build();
  }

  private static byte[] markKey(String certified) {
    return new Encoder().u8(MARK).name(certified).toBytes();
  }

  private FeedMark lastMarkOf(String certified) {
    byte[] stored = store.facts().get(WitnessTuning.RECORDS, markKey(certified));
    try {
      return stored == null ? FeedMark.getDefaultInstance() : FeedMark.parseFrom(stored);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It is saved with the next commit, and so never before what it stands for. */
  void onMark(Source source, FeedMark mark, List<RestoreNotice> restores) {
    restoresAtMark.put(source.name, restores);
    newlyFed |= !source.fed.equals(Share.decode(mark.getFed()));
    source.fed = Share.decode(mark.getFed());
    marks.put(source.name, mark);
    partners
        .computeIfAbsent(source.name, _ -> new PartnersBookmarks(store.bookmarks()))
        .onMark(mark);
    heard.put(source.name, source.fed.within(owned));
    fedWhole = fedWhole.plus(Share.decode(mark.getFilled()).within(owned));
    store
        .facts()
        .write(Changes.of(WitnessTuning.RECORDS, markKey(source.certified), mark.toByteArray()));
    Share unfilled = owned.minus(filled);
    Maps.filterKeys(mark.getAwaitedMap(), name -> !name.equals(ownership.ownName()))
        .forEach((name, some) -> handovers.inherit(name, Share.decode(some).within(unfilled)));
    if (handsOverAll(mark)) {
      handovers.onHeardOut(source.name, source.certified);
    }
  }

  /** Under an earlier list its sender would go on confirming changes. */
  private boolean handsOverAll(FeedMark mark) {
    return Share.decode(mark.getFed()).includes(owned)
        && mark.getWitnessList() == ownership.fingerprint();
  }

  /** That witness has filled these, and has had all that this one holds of them. */
  void onHandedOver(String name, Share partitions) {
    handedOver.put(name, partitions);
  }

  /** Call often. True if it wrote anything. */
  boolean review() {
    cutOff = ownership.isKnown() && !ownership.witnesses().stream().allMatch(this::isInTouch);
    boolean wrote = (whyNotReady.isPresent() && catchUp()) || newlyFed;
    newlyFed = false;
    return handovers.takeUnsaved() || wrote;
  }

  /** True if it wrote anything. */
  private boolean catchUp() {
    if (!ownership.isKnown()) {
      ready = owned;
      whyNotReady = Optional.of(WitnessService.UNLISTED);
      return false;
    }
    Share before = filled;
    Share heardOut = owned.filter(this::isHeardOut);
    filled =
        filled
            .filter(this::isStillNeeded)
            .plus(heardOut.filter(it -> fedWhole.has(it) || hasHeard(ownership.witnesses(), it)));
    awaitUnlistedWitnesses(filled.minus(before).minus(fedWhole));
    current =
        current.plus(heardOut.filter(it -> filled.has(it) && hasHeard(ownership.ownersOf(it), it)));
    ready = ready.filter(this::isStillNeeded).plus(heardOut);
    if (!ownership.isListed() && filled.isEmpty()) {
      handovers.names().forEach(handovers::stopAwaiting); // Its heirs have taken the waits over.
    }
    report(whatIsLeft());
    if (filled.equals(before)) {
      return false;
    }
    store.facts().write(Changes.of(WitnessTuning.RECORDS, FILLED, filled.encode().toByteArray()));
    return true;
  }

  /**
   * No disk is left that knows who owned these before, so any witness that is still certified may
   * have. A new hospital has no devices, and so nothing to hand over.
   */
  private void awaitUnlistedWitnesses(Share filledAfresh) {
    if (filledAfresh.isEmpty() || directory.deviceCount() == 0) {
      return;
    }
    directory.servers().stream()
        .filter(server -> server.role() == Role.WITNESS)
        .map(server -> server.subject().name())
        .filter(name -> ownership.witnesses().stream().noneMatch(it -> it.name().equals(name)))
        .filter(name -> !handsOverAll(lastMarkOf(name))) // A list of addresses names nobody.
        .sorted()
        .forEach(name -> handovers.inherit(name, filledAfresh));
  }

  /**
   * Whether another witness is silent, and so may be confirming changes alone. Any thread may ask.
   */
  boolean isCutOff() {
    return cutOff;
  }

  private boolean isInTouch(ListedWitness witness) {
    Source source = sources.get(witness.name());
    return witness.name().equals(ownership.ownName())
        || (source != null && !isLongAgo(source.heardAtNanos));
  }

  /** Whether nobody who is up has more to give. */
  private boolean isHeardOut(int partition) {
    return sources.values().stream()
            .allMatch(it -> it.fed.has(partition) || isLongAgo(it.heardAtNanos))
        && (isLongAgo(changedAtNanos) || hasHeard(ownership.witnesses(), partition));
  }

  private boolean isLongAgo(long nanos) {
    return nanoTime.getAsLong() - nanos > PATIENCE.toNanos();
  }

  private boolean hasHeard(List<ListedWitness> witnesses, int partition) {
    return witnesses.stream().allMatch(witness -> hasHeard(witness, partition));
  }

  private boolean hasHeard(ListedWitness witness, int partition) {
    return witness.name().equals(ownership.ownName())
        || heard.getOrDefault(witness.name(), Share.NONE).has(partition);
  }

  private boolean isStillNeeded(int partition) {
    return owned.has(partition)
        || ownership.ownersOf(partition).stream()
            .anyMatch(it -> !handedOver.getOrDefault(it.name(), Share.NONE).has(partition));
  }

  private Optional<String> whatIsLeft() {
    if (!current.includes(owned)) {
      String awaited =
          owned.stream()
              .filter(it -> !current.has(it))
              .boxed()
              .flatMap(this::awaitedFor)
              .distinct()
              .collect(Collectors.joining(", "));
      return Optional.of(
          "it has not caught up with "
              + (awaited.isEmpty() ? "the other witnesses" : "witness " + awaited));
    }
    if (!owned.includes(filled.plus(ready))) {
      return Optional.of("it is still handing conversations over to their new owners");
    }
    if (!ownership.isListed()) {
      return Optional.of(WitnessService.UNLISTED + ", and has nothing left to hand over");
    }
    return handovers.names().stream().findFirst().map(this::notHandedOverBy);
  }

  private String notHandedOverBy(String name) {
    String why =
        "witness %s has not handed over what it owned. Start it, or if its disk is lost for good, an empty one under its name"
            .formatted(name);
    return CurrentOwnership.isOnlyAPosition(ownership.ownName())
        ? why + ". If it is off the list, the authority must list the others by name"
        : why;
  }

  private Stream<String> awaitedFor(int partition) {
    return (filled.has(partition) ? ownership.ownersOf(partition) : ownership.witnesses())
        .stream().filter(witness -> !hasHeard(witness, partition)).map(ListedWitness::name);
  }

  private void report(Optional<String> left) {
    if (!left.equals(whyNotReady)) {
      LOG.info("{}", left.map(why -> "Not ready: " + why).orElse("Level with the other witnesses"));
      whyNotReady = left;
      reportedAtNanos = nanoTime.getAsLong();
    }
  }
}
