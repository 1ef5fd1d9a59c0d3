package org.chainmail.device.roster;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePVector;

/**
 * How a conversation's roster came to be, as far as one device has verified it. Immutable, and the
 * same object until something changes, so that a store can tell when to write it.
 */
public final class RosterLog {
  /** Before entry 0. */
  public static final RosterLog EMPTY =
      new RosterLog(Head.ZERO, TreePVector.empty(), Proof.WHOLE, Sightings.ARRIVING);

  /** How far the roster is proved. The order gives the codes of the encoding. */
  public enum Proof {
    /** Only a checkpoint asserts it, so the device may neither send nor pass on a key. */
    NONE,
    /** To this device, but a joiner would have to read from entry 0 until an admin signs a link. */
    LOCAL,
    /** And any joiner can prove it from the roster's own entries. */
    WHOLE
  }

  /** The roster's hash before the first step, and the index from which it is known to have held. */
  private final Head start;

  private final TreePVector<RosterStep> steps;
  private final Proof proof;
  private final Sightings sightings;

  /** Those that members have posted in later parts, since a restore closed this one. */
  private final List<LaterClaim> laterClaims;

  // Worked out when first asked for. Several threads can only arrive at equal values.
  private volatile @Nullable Cutoffs cutoffs;
  private volatile @Nullable Cutoffs agreed;
  private volatile @Nullable Set<Hash> recorded;
  private volatile @Nullable Set<Hash> undated;
  private volatile @Nullable List<RosterStep> renames;
  private volatile @Nullable List<RosterStep> earlierCutoffs;
  private volatile @Nullable Set<UserId> presumedSeats;

  private RosterLog(Head start, TreePVector<RosterStep> steps, Proof proof, Sightings sightings) {
    this(start, steps, proof, sightings, List.of());
  }

  private RosterLog(
      Head start,
      TreePVector<RosterStep> steps,
      Proof proof,
      Sightings sightings,
      List<LaterClaim> laterClaims) {
    this.laterClaims = laterClaims;
    this.start = start;
    this.steps = steps;
    this.proof = proof;
    this.sightings = sightings;
  }

  /** For a device that has been following a chain, and kept no steps. */
  public static RosterLog at(ChainState chain, Proof proof) {
    Head start = new Head(chain.head().index(), chain.access().rosterHash());
    return new RosterLog(start, TreePVector.empty(), proof, Sightings.FOLLOWING);
  }

  /** For a device that joins at a checkpoint. It starts from what the founding record proves. */
  public static RosterLog joinedAt(
      ChainState checkpoint, Control.Found founding, RevocationNews news) {
    Head start = new Head(0, Access.NONE.after(founding, 0).rosterHash());
    return new RosterLog(
        start, TreePVector.empty(), Proof.NONE, Sightings.joinedAt(checkpoint, news));
  }

  public Proof proof() {
    return proof;
  }

  public boolean isVerified() {
    return proof != Proof.NONE && !lacksDoubtedSteps();
  }

  /** Whether a member doubts entries from before the first step, which only the chain can show. */
  public boolean lacksDoubtedSteps() {
    return start.index() > 0 && agreed().doubtedFrom() <= start.index();
  }

  private Cutoffs agreed() {
    Cutoffs known = agreed;
    if (known == null) {
      known = Cutoffs.of(stepsAnd(laterClaims), Map.of());
      agreed = known;
    }
    return known;
  }

  /** Whether a roster is the one that the founding record gives. */
  public boolean isFoundedAs(Hash rosterHash) {
    return start.equals(new Head(0, rosterHash));
  }

  /** The roster's hash once the entry at an index had landed, if this device has verified that. */
  public Optional<Hash> hashAt(long index) {
    if (!isVerified() || index < start.index()) {
      return Optional.empty();
    }
    for (int i = steps.size() - 1; i >= 0; i--) {
      if (steps.get(i).index() <= index) {
        return Optional.of(steps.get(i).rosterHash());
      }
    }
    return Optional.of(start.hash());
  }

  /** Whether a device wrote the last step, or one of those that lead up to it without a gap. */
  public boolean wasJustChangedBy(Hash device) {
    int last = steps.size() - 1;
    for (int i = last; i >= 0 && steps.getLast().index() - steps.get(i).index() == last - i; i--) {
      if (steps.get(i).device().equals(device)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a device wrote the last step, and that was no repeat of another's revocation. */
  public boolean wasLastAdvancedBy(Hash device) {
    if (steps.isEmpty() || !steps.getLast().device().equals(device)) {
      return false;
    }
    return !(steps.getLast().control() instanceof Control.Revoke revoke)
        || claimsOn(revoke.revocation().certificate()).size() == 1;
  }

  public List<RosterStep> steps() {
    return steps;
  }

  /** Whether its steps go back to the founding. */
  public boolean isFromFounding() {
    return start.index() == 0;
  }

  /** The newest change of title that stands. */
  public Optional<RosterStep> lastRename() {
    List<RosterStep> known = steps.isEmpty() ? List.of() : renames;
    if (known == null) {
      known = steps.stream().filter(step -> step.control() instanceof Control.Rename).toList();
      renames = known;
    }
    return known.isEmpty()
        ? Optional.empty()
        : known.reversed().stream().filter(cutoffs()::upholds).findFirst();
  }

  /** The steps that carry a claim on an earlier part. */
  public List<RosterStep> earlierCutoffs() {
    List<RosterStep> known = earlierCutoffs;
    if (known == null) {
      known =
          steps.stream()
              .filter(
                  step -> step.control() instanceof Control.Revoke it && it.earlier().isPresent())
              .toList();
      earlierCutoffs = known;
    }
    return known;
  }

  public boolean hasAdminStepAfter(long index) {
    return steps.stream().anyMatch(step -> step.index() > index && step.needsAdmin());
  }

  /** Puts verified steps through an index in place of what a checkpoint asserted. */
  public RosterLog verifiedFrom(
      Head first, List<RosterStep> earlier, long through, Proof newProof) {
    List<RosterStep> later = steps.stream().filter(step -> step.index() > through).toList();
    Set<Hash> revoked = earlier.stream().map(RosterLog::revokedBy).collect(Collectors.toSet());
    return new RosterLog(
        first,
        TreePVector.from(earlier).plusAll(later),
        newProof,
        sightings.afterFinding(earlier, revoked::contains).awaitingAgain(),
        laterClaims);
  }

  /** The cut-offs as this device holds them: all members' claims together with its own. */
  public Cutoffs cutoffs() {
    Cutoffs known = cutoffs;
    if (known == null) {
      known = cutoffsWith(laterClaims);
      cutoffs = known;
    }
    return known;
  }

  /** The same, without what only claims in later parts have put in doubt. */
  public Cutoffs cutoffsWithoutLaterDoubts() {
    return laterClaims.isEmpty()
        ? cutoffs()
        : cutoffsWith(Lists.transform(laterClaims, LaterClaim::withoutDoubt));
  }

  private Cutoffs cutoffsWith(List<LaterClaim> later) {
    Map<Hash, Control.Cutoff> own = new HashMap<>();
    sightings
        .byDevice()
        .forEach(
            (device, sighting) -> {
              if (sighting.revoked()) {
                own.put(device, sighting.cutoff());
              }
            });
    return Cutoffs.of(stepsAnd(later), own, device -> sightings.dated(device).witnessed());
  }

  private List<RosterStep> stepsAnd(List<LaterClaim> later) {
    TreePVector<RosterStep> all = steps;
    for (LaterClaim claim : later) {
      all = all.plus(claim.asStep(all.size()));
    }
    return all;
  }

  public List<LaterClaim> laterClaims() {
    return laterClaims;
  }

  /** Takes all the claims on this part that later parts hold. {@code chain} is this part's. */
  public RosterLog withLaterClaims(List<LaterClaim> claims, ChainState chain) {

    Sightings seen = sightings;
    for (LaterClaim claim : claims) {
      Hash device = claim.revocation().certificate();
      if (!chain.access().revoked().contains(device) && !seen.byDevice().containsKey(device)) {
        seen = seen.afterRecording(device, chain.lastSeq(device), chain.head().index());
      }
    }
    return new RosterLog(start, steps, proof, seen, claims);
  }

  public Control.Cutoff claimOn(Hash device, ChainState chain) {
    return sightings.claimOn(device, chain);
  }

  /**
   * The revoked devices whose cut-off would change if this one said what it saw. A newcomer's doubt
   * counts too: only once it is on the chain will those who saw the entries in time vouch for them.
   */
  public List<Hash> disputed(Certificate self) {
    List<Hash> disputed = new ArrayList<>(0);
    for (Map.Entry<Hash, Sighting> each : sightings.byDevice().entrySet()) {
      Hash device = each.getKey();
      Sighting sighting = each.getValue();
      if (lowers(device, sighting)
          ? ownClaimsOn(device, self).findAny().isEmpty()
          : raises(device, sighting)
              && agreed().mayVouch(self.subject())
              && ownClaimsOn(device, self)
                  .allMatch(claim -> claim.seen() < sighting.cutoff().seen())) {
        disputed.add(device);
      }
    }
    return disputed;
  }

  private Stream<Control.Cutoff> ownClaimsOn(Hash device, Certificate self) {
    return stepsAnd(laterClaims).stream()
        .filter(step -> device.equals(revokedBy(step)) && step.device().equals(self.id()))
        .flatMap(step -> ((Control.Revoke) step.control()).cutoff().stream());
  }

  /**
   * The revoked devices with entries that are not known to have been in time, and of which the
   * witness may yet say more. A revoked device's last seq changes only along with this log.
   */
  public Set<Hash> undated(ChainState chain) {
    if (steps.isEmpty() && laterClaims.isEmpty() && sightings.byDevice().isEmpty()) {
      return Set.of(); // As in most conversations, at every message.
    }
    Set<Hash> known = undated;
    if (known == null) {
      known = inDoubt(chain, /* closed= */ false);
      undated = chain.isEmpty() ? null : known; // A joiner has its log before its chain.
    }
    return known;
  }

  /** Those with entries that do not stand, of which the witness has said that it knows no more. */
  public Set<Hash> disownedByDating(ChainState chain) {
    return sightings.dates().isEmpty()
        ? Set.of()
        : Sets.filter(
            inDoubt(chain, /* closed= */ true),
            device -> cutoffs().lastSeq(device) < chain.lastSeq(device));
  }

  private Set<Hash> inDoubt(ChainState chain, boolean closed) {
    Stream<Hash> unseen =
        sightings.byDevice().entrySet().stream()
            .filter(
                it ->
                    it.getValue().revoked()
                        && it.getValue().cutoff().seen() < it.getValue().lastSeq())
            .map(Map.Entry::getKey);
    Stream<Hash> disowned =
        agreed().devices().stream()
            .filter(device -> agreed().lastSeq(device) < chain.lastSeq(device))
            .sorted();
    return Streams.concat(unseen, disowned, unvouched())
        .filter(device -> sightings.dated(device).closed() == closed)
        .filter(device -> sightings.dated(device).witnessed() < chain.lastSeq(device))
        .collect(ImmutableSet.toImmutableSet());
  }

  /**
   * Whether nothing may be shown, sent or granted until the witness has had its chance to answer.
   */
  public boolean awaitsDating(ChainState chain) {
    return !awaited(chain).isEmpty();
  }

  /** Those of the {@link #undated} for which the device has not done waiting. */
  public Set<Hash> awaited(ChainState chain) {
    Set<Hash> devices = undated(chain);
    return devices.isEmpty()
        ? devices
        : Sets.filter(devices, device -> sightings.dated(device).awaited() < chain.lastSeq(device));
  }

  /**
   * The members whose seats rest on a revoked device's entry that nobody has dated, and that this
   * device only found in place. It could be a thief's, so it leaves their keys to those who know.
   */
  public Set<UserId> presumedSeats(ChainState chain) {
    Set<Hash> devices = undated(chain);
    if (devices.isEmpty()) {
      return Set.of();
    }
    Set<UserId> known = presumedSeats;
    if (known == null) {
      Cutoffs strictest =
          Cutoffs.doubting(steps, step -> devices.contains(step.device()) && isPresumed(step));
      known = Sets.difference(strictest.unconfirmed(), cutoffs().unconfirmed()).immutableCopy();
      presumedSeats = known;
    }
    return known;
  }

  /** Whether this device, a colleague or the witness saw it before its device was revoked. */
  public boolean cameInTime(RosterStep step, ChainState chain) {
    return !cutoffs().isLate(step)
        && !isPresumed(step)
        && step.seq() <= claimOn(step.device(), chain).seen();
  }

  private boolean isPresumed(RosterStep step) {
    Dated dated = sightings.dated(step.device());
    return step.seq() > dated.witnessed() && step.seq() <= dated.presumed();
  }

  /** Whoever a thief seats can record the revocation first, with a claim that doubts nothing. */
  private Stream<Hash> unvouched() {
    if (agreed().devices().isEmpty()) {
      return Stream.empty();
    }
    Cutoffs strictest = Cutoffs.doubting(steps, step -> records(step.device()));
    return steps.stream().filter(strictest::isLate).map(RosterStep::device);
  }

  /** An index past which a revoked device has no entry. */
  public long lastIndexOf(Hash device, ChainState chain) {
    Sighting known = sightings.byDevice().get(device);
    return known != null ? known.lastIndex() : recordedAt(device).orElse(chain.head().index());
  }

  /** Where the chain first records a device's revocation. */
  public OptionalLong recordedAt(Hash device) {
    return claimsOn(device).stream().mapToLong(RosterStep::index).findFirst();
  }

  public RosterLog afterDating(Hash device, InTime inTime, ChainState chain, Certificate self) {
    long agreedSeq = Math.min(agreed().lastSeq(device), chain.lastSeq(device));
    boolean disputes =
        inTime.seq() < agreedSeq
            ? ownClaimsOn(device, self).findAny().isEmpty()
            : inTime.seq() > agreedSeq && inTime.exact();
    return with(
        sightings.afterDating(
            device, inTime, chain.lastSeq(device), lastIndexOf(device, chain), disputes));
  }

  /** {@code closed} if the witness will say no more. */
  public RosterLog afterAsking(Hash device, long lastSeq, boolean closed) {
    return with(sightings.afterAsking(device, lastSeq, closed));
  }

  private boolean lowers(Hash device, Sighting sighting) {
    return sighting.revoked() && cutoffs().lastSeq(device) < settled(device, sighting);
  }

  private boolean raises(Hash device, Sighting sighting) {
    return sighting.revoked() && sighting.cutoff().seen() > settled(device, sighting);
  }

  private long settled(Hash device, Sighting sighting) {
    return Math.min(agreed().lastSeq(device), sighting.lastSeq());
  }

  /** Whether entries came while the device could not tell who is revoked, and it still cannot. */
  public boolean awaitsRevocationList() {
    return !sightings.byDevice().isEmpty()
        && !sightings.byDevice().values().stream().allMatch(Sighting::revoked);
  }

  /** Whether this device may yet have to post a claim. */
  public boolean isUnsettled() {
    if (sightings.byDevice().isEmpty()) {
      return false;
    }
    return awaitsRevocationList()
        || sightings.byDevice().entrySet().stream()
            .anyMatch(
                it -> lowers(it.getKey(), it.getValue()) || raises(it.getKey(), it.getValue()));
  }

  /**
   * The revoked devices whose entries this one took in after it knew, and the chain has not named.
   */
  public List<Hash> unrecorded(Access access) {
    return sightings.byDevice().entrySet().stream()
        .filter(each -> each.getValue().revoked() && !access.revoked().contains(each.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The steps that record a device's revocation. */
  public List<RosterStep> claimsOn(Hash device) {
    return steps.stream().filter(step -> device.equals(revokedBy(step))).toList();
  }

  boolean records(Hash device) {
    Set<Hash> known = recorded;
    if (known == null) {
      known = steps.stream().map(RosterLog::revokedBy).collect(Collectors.toSet());
      recorded = known;
    }
    return known.contains(device);
  }

  private static Hash revokedBy(RosterStep step) {
    return step.control() instanceof Control.Revoke revoke
        ? revoke.revocation().certificate()
        : Hash.ZERO;
  }

  /** The device has caught up, so whatever arrives from now on, it sees arrive. */
  public RosterLog following() {
    return sightings.following() ? this : with(sightings.asFollowing());
  }

  /**
   * This device's claim is on the chain, where it counts as any other's does. Held apart, it would
   * also disown this user's own admission, which no colleague's device does.
   */
  public RosterLog afterOwnClaim(Hash revoked) {
    return with(sightings.without(revoked));
  }

  public boolean isFollowing() {
    return sightings.following();
  }

  public RosterLog reviewed(RevocationNews news) {
    return with(sightings.reviewed(news));
  }

  /**
   * After any verified entry.
   *
   * @param before the roster before it
   * @param after the roster after it
   * @param chain a state at or after it
   */
  public RosterLog after(
      Entry entry, long index, Access before, Access after, ChainState chain, RevocationNews news) {
    Header header = entry.header();
    Sightings seen = sightings.afterEntry(header, index, news);
    if (header.kind() == Kind.FOUND) {
      return new RosterLog(new Head(0, after.rosterHash()), steps, proof, seen, laterClaims);
    }
    if (header.kind() != Kind.REVOKE && header.kind() != Kind.VOID && news.current()) {
      seen =
          seen.afterVouching(
              header.base().index(),
              this,
              () ->
                  !news.isRevoked().test(header.device())
                      && cutoffs().mayVouch(entry.sender().subject()));
    }
    if (!header.kind().changesRoster()) {
      return with(seen);
    }
    RosterStep step = RosterStep.of(entry, index, before, after);
    Hash revoked = revokedBy(step);
    if (header.kind() == Kind.REVOKE && !before.revoked().contains(revoked)) {
      seen = seen.afterRecording(revoked, chain.lastSeq(revoked), index);
    }
    RosterLog next =
        new RosterLog(start, steps.plus(step), proofAfter(header, step), seen, laterClaims);
    if (step.control() instanceof Control.Members change && change.warrant().isEmpty()) {
      passOnFindings(next);
    }
    return next;
  }

  /**
   * What a plain change of members cannot alter. To work it out again would make each change cost
   * every device more than the last.
   */
  private void passOnFindings(RosterLog next) {
    next.recorded = recorded;
    next.renames = renames;
    next.earlierCutoffs = earlierCutoffs;
    Cutoffs known = agreed;
    if (known != null && known.isEmpty()) {
      next.agreed = known;
      next.cutoffs = next.sightings.byDevice().isEmpty() ? known : null;
    }
  }

  private Proof proofAfter(Header header, RosterStep step) {
    if (proof == Proof.NONE) {
      return proof;
    }
    return !header.isLinked() ? Proof.LOCAL : step.needsAdmin() ? Proof.WHOLE : proof;
  }

  @SuppressWarnings("ReferenceEquality") // Sightings are the same object until they change.
  private RosterLog with(Sightings next) {
    return next == sightings ? this : new RosterLog(start, steps, proof, next, laterClaims);
  }

  public byte[] encode() {
    Encoder out = start.write(new Encoder()).list(steps, RosterStep::write);
    sightings.write(out.u8(List.of(Proof.values()).indexOf(proof)));
    return (laterClaims.isEmpty() ? out : out.list(laterClaims, LaterClaim::write)).toBytes();
  }

  public static RosterLog decode(byte[] bytes) {
    return Decoder.whole(
        bytes,
        "stored roster",
        in ->
            new RosterLog(
                Head.read(in),
                TreePVector.from(in.list(RosterStep::read)),
                in.choice(List.of(Proof.values())),
                Sightings.read(in),
                in.hasMore() ? in.list(LaterClaim::read) : List.of()));
  }
}
