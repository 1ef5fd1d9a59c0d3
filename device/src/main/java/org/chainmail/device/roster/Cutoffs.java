package org.chainmail.device.roster;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * Where each revoked device's powers ended, and whom it seated after that. Devices that hold the
 * same roster entries get the same answer.
 *
 * <p>A device's cut-off starts at the lowest that any member claims. It then rises to whatever was
 * seen in time by a member whose own seat stands, so nobody can vouch for their own admission.
 */
public final class Cutoffs {
  private static final Cutoffs NONE = new Cutoffs();

  /** The last seq that stands, for each device that has a claim on it. */
  private final Map<Hash, Long> lastSeqs = new HashMap<>();

  /** With the index of the entry that admitted each. */
  private final Map<UserId, Long> unconfirmed = new HashMap<>();

  private final Set<UserId> unconfirmedAdmins = new HashSet<>();
  private final Multimap<UserId, Range<Long>> neverConfirmed = ArrayListMultimap.create(0, 1);

  /** With the index at which a successor caught up with that. Nothing they did there stands. */
  private final Map<UserId, Long> removedBeforeRestore = new HashMap<>(0);

  private final Set<Long> doubtedSteps = new HashSet<>(0);

  /** Whether a doubted step has unseated anyone since a confirmed admin last acted. */
  private boolean heirsInDoubt;

  /** The confirmed admins whom those steps removed or demoted. */
  private final Set<UserId> ousted = new HashSet<>(0);

  private long lastLoweredAt = -1;
  private long doubtedFrom = Long.MAX_VALUE;

  private Cutoffs() {}

  /**
   * {@code own} are this device's claims. It doubts at once, but vouches only through the chain.
   */
  public static Cutoffs of(List<RosterStep> steps, Map<Hash, Control.Cutoff> own) {
    return of(steps, own, _ -> 0);
  }

  /**
   * {@code witnessed} gives the last seq of a device that the witness dates before its revocation.
   */
  static Cutoffs of(
      List<RosterStep> steps, Map<Hash, Control.Cutoff> own, ToLongFunction<Hash> witnessed) {
    Cutoffs cutoffs = new Cutoffs();
    cutoffs.lowerToClaims(steps);
    own.forEach((device, claim) -> cutoffs.lastSeqs.merge(device, claim.stands(), Math::min));
    cutoffs.lastSeqs.replaceAll((device, seq) -> Math.max(seq, witnessed.applyAsLong(device)));
    for (RosterStep step : steps) {
      if (step.warrant().orElse(null) instanceof Warrant.LostRemoval lost) {
        lost.removed()
            .forEach(user -> cutoffs.removedBeforeRestore.putIfAbsent(user, step.index()));
        cutoffs.lastLoweredAt = Math.max(cutoffs.lastLoweredAt, step.index());
      }
    }
    if (cutoffs.isEmpty()) {
      return NONE;
    }
    boolean raised;
    do {
      raised = cutoffs.replay(steps);
    } while (raised);
    return cutoffs;
  }

  /** As a device would hold them that doubted each of some steps, and its device's later ones. */
  public static Cutoffs doubting(List<RosterStep> steps, Predicate<RosterStep> isDoubted) {
    Map<Hash, Control.Cutoff> claims = new HashMap<>();
    steps.stream()
        .filter(isDoubted)
        .forEach(
            step ->
                claims.putIfAbsent(
                    step.device(), new Control.Cutoff(step.seq() - 1, 0, step.index())));
    return of(steps, claims);
  }

  /** Members whom only a revoked device vouches for. They get no key until an admin seats them. */
  public Set<UserId> unconfirmed() {
    return ImmutableSet.copyOf(unconfirmed.keySet());
  }

  public boolean isUnconfirmed(UserId user) {
    return unconfirmed.containsKey(user);
  }

  /** Whether an entry came after its device's cut-off, or from someone whom nobody confirmed. */
  public boolean disowns(Entry entry, long index) {
    UserId sender = entry.sender().subject();
    return !isEmpty()
        && (entry.header().seq() > lastSeq(entry.header().device())
            || index > unconfirmed.getOrDefault(sender, Long.MAX_VALUE)
            || neverConfirmed.get(sender).stream().anyMatch(seat -> seat.contains(index)));
  }

  /** Changes when what is disowned may have. */
  public int revision() {
    return isEmpty() ? 0 : Objects.hash(lastSeqs, unconfirmed, neverConfirmed);
  }

  /** A key that was wrapped on an earlier base may have reached someone who is now unconfirmed. */
  public long firstSafeBase() {
    return unconfirmed.isEmpty() ? 0 : lastLoweredAt;
  }

  /** Whether only a revoked device made them an admin. */
  public boolean isUnconfirmedAdmin(UserId user) {
    return unconfirmedAdmins.contains(user);
  }

  /** The on-call role that the conversation is with, unless only a revoked device seated it. */
  public Optional<UserId> roleIn(Access access) {
    return access.role().filter(role -> !isUnconfirmed(role));
  }

  /** Whether its device was good, and its sender's rights confirmed, when it was made. */
  public boolean upholds(RosterStep step) {
    return !doubtedSteps.contains(step.index());
  }

  /** Whether it came after its device's cut-off. */
  public boolean isLate(RosterStep step) {
    return step.seq() > lastSeq(step.device());
  }

  /** Nobody can vouch for their own admission or promotion. */
  public boolean mayVouch(UserId user) {
    return !isUnconfirmed(user) && !isUnconfirmedAdmin(user);
  }

  private boolean stands(RosterStep step) {
    return !isLate(step)
        && !isUnconfirmed(step.sender())
        && step.index() > removedBeforeRestore.getOrDefault(step.sender(), -1L);
  }

  boolean isEmpty() {
    return lastSeqs.isEmpty() && removedBeforeRestore.isEmpty();
  }

  long doubtedFrom() {
    return doubtedFrom;
  }

  /** The devices that have a cut-off. */
  Set<Hash> devices() {
    return lastSeqs.keySet();
  }

  public long lastSeq(Hash device) {
    return lastSeqs.getOrDefault(device, Long.MAX_VALUE);
  }

  private void lowerToClaims(List<RosterStep> steps) {
    Map<UserId, RosterStep> admissions = new HashMap<>();
    Set<UserId> onceRemoved = new HashSet<>();
    for (RosterStep step : steps) {
      // Only a first admission counts, or a thief could remove and readmit all who would doubt it.
      if (step.control() instanceof Control.Members change) {
        onceRemoved.addAll(change.removed());
      }
      step.admitted().stream()
          .filter(user -> !onceRemoved.contains(user))
          .forEach(user -> admissions.put(user, step));
      if (step.control() instanceof Control.Revoke revoke && revoke.cutoff().isPresent()) {
        Hash device = revoke.revocation().certificate();
        RosterStep admission = admissions.get(step.sender());
        // Nobody can disown the entry that admitted them, which bounds what a spiteful claim does.
        long least = admission != null && admission.device().equals(device) ? admission.seq() : 0;
        long claimed = Math.max(least, revoke.cutoff().get().stands());
        if (claimed < lastSeq(device)) {
          lastSeqs.put(device, claimed);
          lastLoweredAt = step.index();
          doubtedFrom = Math.min(doubtedFrom, revoke.cutoff().get().doubtedFrom());
        }
      }
    }
  }

  /** Works out who is confirmed under the cut-offs so far. True if their claims raised one. */
  private boolean replay(List<RosterStep> steps) {
    unconfirmed.clear();
    unconfirmedAdmins.clear();
    neverConfirmed.clear();
    doubtedSteps.clear();
    ousted.clear();
    heirsInDoubt = false;
    boolean raised = false;
    Set<Hash> confirmations = new HashSet<>(0);
    for (RosterStep step : steps) {
      if (step.warrant().orElse(null) instanceof Confirmation given) {
        // It is the operator's word, whoever posts it.
        if (confirmations.add(given.word().certificate())) {
          unconfirmedAdmins.remove(given.admin());
        }
        continue;
      }
      // Any member may seat the records keeper, so an admin's rights have no part in that.
      boolean seatsKeeper = step.warrant().orElse(null) instanceof RecordsPolicy;
      boolean reinstates = reinstates(step);
      if (!stands(step) || (isUnconfirmedAdmin(step.sender()) && !seatsKeeper && !reinstates)) {
        doubtedSteps.add(step.index());
      }
      if (step.warrant().orElse(null) instanceof Warrant.Vacancy) {
        // Whoever posts it vouches for nobody. The rule chose, but from the roster as it was left.
        if (heirsInDoubt) {
          unconfirmedAdmins.addAll(step.promoted());
        }
      } else if (step.control() instanceof Control.Members change) {
        if (upholds(step) && showsAnAdmin(step) && !reinstates) {
          ousted.clear();
        } else if (!upholds(step) && unseats(step, change)) {
          step.deposed().stream().filter(this::mayVouch).forEach(ousted::add);
        }
        heirsInDoubt =
            upholds(step)
                ? heirsInDoubt && !showsAnAdmin(step)
                : heirsInDoubt || unseats(step, change);
        apply(step, change, upholds(step));
      } else if (upholds(step) && step.control() instanceof Control.Revoke revoke) {
        Hash device = revoke.revocation().certificate();
        long seen = revoke.cutoff().map(Control.Cutoff::seen).orElse(0L);
        if (seen > lastSeq(device)) {
          lastSeqs.put(device, seen);
          raised = true;
        }
      }
    }
    return raised;
  }

  /** It only undoes what a revoked device did, so it needs no confirmed admin. */
  private boolean reinstates(RosterStep step) {
    return step.control() instanceof Control.Members change
        && change.warrant().isEmpty()
        && change.removed().isEmpty()
        && !change.added().isEmpty()
        && change.added().stream().allMatch(seat -> seat.admin() && ousted.contains(seat.user()));
  }

  private static boolean showsAnAdmin(RosterStep step) {
    return step.needsAdmin() && !step.names(step.sender());
  }

  /** Whether it removes or demotes anyone who belongs, on nobody's word but its sender's. */
  private boolean unseats(RosterStep step, Control.Members change) {
    return !(change.warrant().orElse(null) instanceof Warrant.Departures)
        && (change.removed().stream().anyMatch(user -> !isUnconfirmed(user))
            || change.added().stream()
                .anyMatch(seat -> !seat.admin() && !step.admitted().contains(seat.user())));
  }

  /** A removal always counts, since it gives nobody a key. */
  private void apply(RosterStep step, Control.Members change, boolean stands) {
    for (UserId user : change.removed()) {
      Long since = unconfirmed.remove(user);
      unconfirmedAdmins.remove(user);
      if (since != null) {
        neverConfirmed.put(user, Range.openClosed(since, step.index()));
      }
    }
    if (stands) {
      for (Control.Seat seat : change.added()) {
        unconfirmed.remove(seat.user());
        unconfirmedAdmins.remove(seat.user());
      }
      // A policy seats nobody who is a member, so naming the keeper again must confirm the seat.
      if (change.warrant().orElse(null) instanceof RecordsPolicy policy) {
        policy.keeper().ifPresent(unconfirmed::remove);
      }
      // A device that had no doubt of the role seats its rota unasked, which confirms nobody.
      if (unconfirmed.keySet().stream().anyMatch(UserId::isRole)) {
        step.admitted().forEach(user -> unconfirmed.put(user, step.index()));
      }
    } else {
      step.admitted().forEach(user -> unconfirmed.put(user, step.index()));
      unconfirmedAdmins.addAll(step.promoted());
    }
  }
}
