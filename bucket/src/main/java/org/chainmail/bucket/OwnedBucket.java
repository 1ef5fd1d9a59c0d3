package org.chainmail.bucket;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * A node's bucket, which it uses only while that is seen to be its cluster's: it has the recorded
 * identity and the files that were saved last, most referees write to it too, and no other copy of
 * the cluster is in charge of it. One thread keeps calling {@link #tend}. The rest is thread-safe.
 */
public final class OwnedBucket implements Bucket {
  public static final int TENDINGS_A_BEAT = 8;

  private static final int BEATS_OF_PATIENCE = 3;
  private static final int BEATS_FOR_LEADERS = 15;
  private static final int BEATS_A_PAGE = 512;
  private static final String TRIAL = "chainmail-trial";

  private record Pulse(Marks.Run run, long beat) {}

  private final Bucket bucket;
  private final BucketUse use;
  private final long beatNanos;
  private final Marks marks;
  private final BucketIdentity identity;
  private final Sharers sharers;
  private final Rivals rivals;
  private final OlderCopies olderCopies;
  private final LastSaved lastSaved = new LastSaved();

  private volatile Pulse pulse;
  private volatile Optional<String> problem = Optional.empty();
  private volatile Optional<String> whyOlder = Optional.empty();
  private volatile boolean hasIdentity = true;
  private volatile boolean isShared;
  private volatile boolean isInCharge;
  private Marks.Run nextPage;
  private long beatenAtNanos;
  private int tendingsInDoubt;
  private int tendingsUnheard;

  /**
   * @param beat how often it changes its mark
   * @param random differs at each start
   */
  public OwnedBucket(
      Bucket bucket, BucketUse use, String hospital, String node, Duration beat, long random) {
    this.bucket = bucket;
    this.use = use;
    beatNanos = beat.toNanos();
    marks = new Marks(bucket);
    identity = new BucketIdentity(bucket, use, hospital, random);
    sharers = new Sharers(marks, node);
    rivals = new Rivals(marks, beat.multipliedBy(BEATS_OF_PATIENCE));
    olderCopies = new OlderCopies(bucket);
    pulse = new Pulse(new Marks.Run(node, random), 0);
    nextPage = pulse.run;
  }

  /** Also shows that the key may do all that a node will. */
  public static void requireUnclaimed(Bucket bucket) throws IOException {
    BucketIdentity.requireUnlabelled(bucket);
    bucket.put(TRIAL, new byte[1]);
    bucket.list("", _ -> false);
    bucket.delete(TRIAL);
  }

  /** The object by which release 0.5.0 tells that a node keeps files in the same bucket. */
  public static String fixedMarkOf(String node) {
    return "nodes/" + node;
  }

  /** Why it cannot be used, unless it is only too early to say. */
  public Optional<String> problem() {
    return problem.or(() -> whyOlder);
  }

  /** False while a cluster that has had no such bucket is being given one. */
  public boolean hasIdentity() {
    return hasIdentity;
  }

  public boolean mayAdd() {
    return isOwn() && whyOlder.isEmpty() && (use == BucketUse.BACKUP || lastSaved.isKnown());
  }

  /** What was last saved in the shards whose leader is silent, to pass on to nodes that start. */
  public Map<Integer, List<String>> hearsay() {
    return lastSaved.withoutLeader();
  }

  private boolean isOwn() {
    return isShared && problem.isEmpty() && (use == BucketUse.FILES || isInCharge);
  }

  public boolean mayDelete() {
    return mayAdd() && isInCharge;
  }

  /** Changes whenever what was written may be gone. */
  public long run() {
    return Marks.withoutPage(pulse.run.number());
  }

  /** May block. */
  public boolean isSharedWith(String node, Tenants tenants) throws IOException {
    return sharers.include(node, tenants).orElse(false);
  }

  public void tend(Tenants tenants, long nowNanos) {
    boolean isDue = (pulse.beat == 0 && problem.isEmpty()) || nowNanos - beatenAtNanos >= beatNanos;
    if (tenants.referees().isEmpty() || (!isDue && problem.isPresent())) {
      return;
    }
    boolean wasKnown = lastSaved.isKnown();
    if (use == BucketUse.FILES) {
      lastSaved.listen(tenants);
    }
    try {
      if (isDue || wasKnown != lastSaved.isKnown()) {
        beatenAtNanos = nowNanos;
        identity.check(tenants);
        beat(tenants);
      }
      compareWithReferees(tenants);
      takeCharge(tenants, nowNanos);
      awaitShards(tenants);
      adopt(tenants);
      problem = Optional.empty();
    } catch (IOException e) {
      problem = Optional.of(String.valueOf(e.getMessage()));
    }
    hasIdentity = identity.expected(tenants).isPresent() || whyOlder.isPresent();
  }

  private void beat(Tenants tenants) throws IOException {
    boolean hasLastMark = hasLastMark();
    if (use == BucketUse.FILES) {
      beatAfterLooking(hasLastMark, tenants);
      return;
    }
    if (!hasLastMark) {
      deleteMarks(pulse.run::isOnAnyPage, Set.of());
      nextPage = new Marks.Run(nextPage.node(), nextPage.number() + 1);
    }
    leaveMark(tenants);
  }

  private boolean hasLastMark() throws IOException {
    Pulse last = pulse;
    return marks.haveReached(last.run, last.beat);
  }

  private void beatAfterLooking(boolean hasLastMark, Tenants tenants) throws IOException {
    boolean wasInUse = mayAdd();
    if (!hasLastMark) {
      olderCopies.forgetWhatWasFound();
    }
    Set<String> saved = ImmutableSet.copyOf(lastSaved.keys());
    OlderCopies.Vouched known = olderCopies.vouched();
    whyOlder = olderCopies.whyOlder(saved, known);
    if (whyOlder.isPresent()) {
      olderCopies.distrustMarksNear(pulse.beat);
    }
    if (!hasLastMark) {
      olderCopies.requireTrustedMark(marks, pulse.run);
    } else if (wasInUse && whyOlder.isEmpty()) {
      olderCopies.trustMark(pulse.beat);
    }
    leaveMark(tenants);
    if (whyOlder.isEmpty()) {
      olderCopies.marked(saved, known);
    }
  }

  private void leaveMark(Tenants tenants) throws IOException {
    Marks.Run before = pulse.run;
    Pulse next = new Pulse(nextPage, pulse.beat + 1);
    nextPage = next.run.nextPage(); // A page that refuses a write may be full.
    marks.put(next.run, new Marks.Mark(next.beat, isInCharge && tenants.isHeardByAll()));
    if (next.beat % BEATS_A_PAGE != 0) {
      nextPage = next.run;
    }
    pulse = next;
    tell(tenants);
    if (!next.run.equals(before)) {
      // The others may still be looking for the last page.
      deleteMarks(before::isOnAnyPage, Set.of(before, next.run));
    }
  }

  private void deleteMarks(LongPredicate ofRun, Set<Marks.Run> but) throws IOException {
    for (Marks.Run run : marks.runs()) {
      if (run.node().equals(pulse.run.node()) && ofRun.test(run.number()) && !but.contains(run)) {
        marks.delete(run);
      }
    }
  }

  private void tell(Tenants tenants) {
    tenants.tell(new Tenants.Word(pulse.run.number(), pulse.beat, identity.proposal()));
  }

  private void compareWithReferees(Tenants tenants) throws IOException {
    List<String> referees = tenants.referees();
    List<String> with = new ArrayList<>();
    List<String> against = new ArrayList<>();
    for (String referee : referees) {
      sharers.include(referee, tenants).ifPresent(shares -> (shares ? with : against).add(referee));
    }
    // A second backup loses nothing, so one node may send it while the others cannot.
    isShared =
        use == BucketUse.FILES ? with.size() > referees.size() / 2 : with.size() >= against.size();
    if (isShared) {
      tendingsInDoubt = 0;

    } else if (!against.isEmpty()) {
      throw new IOException(
          "%s is not where the nodes %s keep '%s'. Every node must name the same bucket"
              .formatted(bucket, against, use.setting()));
    } else if (++tendingsInDoubt > BEATS_OF_PATIENCE * TENDINGS_A_BEAT) {
      throw new IOException(
          "most of the nodes %s must be seen to use %s too. Start them, with that setting"
              .formatted(referees, bucket));
    }
  }

  private void awaitShards(Tenants tenants) throws IOException {
    if (use == BucketUse.FILES
        && !lastSaved.isKnown()
        && ++tendingsUnheard > BEATS_FOR_LEADERS * TENDINGS_A_BEAT) {
      throw new IOException(
          "the shards %s must have a leader, to say which files %s should hold"
              .formatted(lastSaved.unheard(tenants), bucket));
    }
  }

  /** A place without a label may be an unmounted share's, so every shard must have had its say. */
  private void adopt(Tenants tenants) throws IOException {
    if (isShared
        && identity.expected(tenants).isEmpty()
        && (use == BucketUse.BACKUP || holdsWhatWasSaved(tenants))) {
      identity.propose();
      tell(tenants);
    }
  }

  private boolean holdsWhatWasSaved(Tenants tenants) throws IOException {
    return lastSaved.isKnown()
        && whyOlder.isEmpty()
        && (lastSaved.unheard(tenants).isEmpty() || identity.isLabelled())
        && olderCopies
            .whyOlder(ImmutableSet.copyOf(lastSaved.keys()), olderCopies.vouched())
            .isEmpty();
  }

  private void takeCharge(Tenants tenants, long nowNanos) throws IOException {
    if (!isInCharge && !rivals.hasSeenTwin() && rivals.areGone(pulse.run, tenants, nowNanos)) {
      deleteMarks(_ -> true, Set.of(pulse.run));
      isInCharge = true;
    }
    if (rivals.hasSeenTwin()) {
      throw new IOException(
          "another copy of this cluster was running on %s, so this one only reads it. Give a rehearsal its own copy of the bucket. If this is the real cluster, stop the other, and restart this node"
              .formatted(bucket));
    }
  }

  /** A share can go between two beats, so each call looks for this node's mark itself. */
  private void require(boolean isAllowed) throws IOException {
    if (!isAllowed) {
      throw new IOException(problem().orElse(bucket + " is still being checked"));
    }
    if (!hasLastMark()) {
      throw new IOException(
          bucket + " lacks what this node has written there. It may have been unmounted");
    }
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    put(key, content, List.of());
  }

  /**
   * Fails in an older copy, but writes there all the same. The shard has logged the name by now,
   * and a modified device that cited an object that is nowhere would stop everyone's files.
   *
   * @param savedBefore what the shard's leader has just named, which its reports may not have yet
   */
  public void put(String key, byte[] content, List<String> savedBefore) throws IOException {
    require(isOwn() && (whyOlder.isPresent() || mayAdd()));
    Set<String> saved = ImmutableSet.copyOf(Iterables.concat(savedBefore, lastSaved.keys()));
    OlderCopies.Vouched known = olderCopies.vouched();
    Optional<String> older = olderCopies.whyOlder(saved, known);
    bucket.put(key, content);
    if (older.isEmpty()) {
      older = olderCopies.whyOlder(saved, known);
    }
    if (older.isPresent()) {
      throw new IOException(older.get());
    }
    require(mayAdd());
    if (use == BucketUse.FILES && !key.equals(fixedMarkOf(pulse.run.node()))) {
      olderCopies.wrote(key, saved);
    }
  }

  /** Only the cluster's own bucket can say that there is no such object. */
  @Override
  public Optional<byte[]> get(String key) throws IOException {
    Optional<byte[]> content = bucket.get(key);
    if (content.isEmpty()) {
      require(mayAdd());
    }
    return content;
  }

  @Override
  public void delete(String key) throws IOException {
    require(mayDelete());
    bucket.delete(key);
    require(mayDelete());
  }

  @Override
  public void list(String folder, Visitor visitor) throws IOException {
    require(mayAdd());
    bucket.list(folder, visitor);
    require(mayAdd());
  }

  @Override
  public Optional<String> whyHung() {
    return bucket.whyHung();
  }

  @Override
  public String toString() {
    return bucket.toString();
  }
}
