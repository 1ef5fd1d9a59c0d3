package org.chainmail.device.roster;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.pcollections.TreePMap;

/**
 * Which entries reached this device only after it knew that their device was revoked. No clock can
 * date an entry, so from this and the witness's word members settle {@link Cutoffs}. Each method
 * gives this same object if nothing changes.
 *
 * @param following false until the device has first caught up with the conversation
 */
record Sightings(
    TreePMap<Hash, Sighting> byDevice, boolean following, TreePMap<Hash, Dated> dates) {
  static final Sightings FOLLOWING = new Sightings(TreePMap.empty(), true, TreePMap.empty());
  static final Sightings ARRIVING = new Sightings(TreePMap.empty(), false, TreePMap.empty());

  /** A joiner saw none of the entries before its checkpoint, and takes them as they are. */
  static Sightings joinedAt(ChainState checkpoint, RevocationNews news) {
    Sightings sightings = ARRIVING;
    for (Map.Entry<Hash, Long> last : checkpoint.seqs().entrySet()) {
      Hash device = last.getKey();
      boolean revoked = news.isRevoked().test(device);
      if ((revoked || !news.current()) && !checkpoint.access().revoked().contains(device)) {
        long index = checkpoint.head().index();
        sightings =
            sightings.with(device, Sighting.through(last.getValue(), index, revoked, false));
      }
    }
    return sightings;
  }

  Sightings asFollowing() {
    return byDevice.isEmpty() && dates.isEmpty() ? FOLLOWING : new Sightings(byDevice, true, dates);
  }

  /** A current list that lacks a device shows that all its earlier entries were in time. */
  Sightings reviewed(RevocationNews news) {
    Sightings next = this;
    for (Map.Entry<Hash, Sighting> each : byDevice.entrySet()) {
      if (each.getValue().revoked()) {
        continue;
      }
      if (news.isRevoked().test(each.getKey())) {
        next = next.with(each.getKey(), each.getValue().asRevoked());
      } else if (news.current()) {
        next =
            new Sightings(
                next.byDevice.minus(each.getKey()), following, next.dates.minus(each.getKey()));
      }
    }
    return next;
  }

  Sightings afterEntry(Header header, long index, RevocationNews news) {
    boolean revoked = news.isRevoked().test(header.device());
    if (!revoked && news.current()) {
      return this;
    }
    Sighting known = byDevice.get(header.device());
    Sighting sighting =
        (known == null ? Sighting.through(header.seq() - 1, index, revoked, following) : known)
            .withEntry(header.seq(), index);
    // Without the witness a newcomer cannot tell a founder's old phone from a thief, and must lock
    // nobody out.
    boolean foundInPlace =
        !following && (header.kind() == Kind.MEMBERS || header.kind() == Kind.RENAME);
    return foundInPlace
        ? with(header.device(), sighting.allStanding()).presuming(header.device(), header.seq())
        : with(header.device(), sighting);
  }

  /** A joiner has verified the steps before its checkpoint, and saw none of them arrive. */
  Sightings afterFinding(List<RosterStep> earlier, Predicate<Hash> isRecorded) {
    Sightings next = this;
    for (RosterStep step : earlier) {
      if (isRecorded.test(step.device()) || byDevice.containsKey(step.device())) {
        next = next.presuming(step.device(), step.seq());
      }
    }
    return next;
  }

  private Sightings presuming(Hash device, long seq) {
    return with(device, dated(device).withPresumed(Math.max(seq, dated(device).presumed())));
  }

  /**
   * A device records each revocation that it knows of before it sends anything else. So a member's
   * entry shows that whatever lies before its base reached that member in time.
   */
  Sightings afterVouching(long base, RosterLog log, BooleanSupplier isSenderTrusted) {
    Sightings next = this;
    for (Map.Entry<Hash, Sighting> each : byDevice.entrySet()) {
      Sighting sighting = each.getValue();
      if (sighting.revoked()
          && Math.max(sighting.cutoff().seen(), dated(each.getKey()).builtOn()) < sighting.lastSeq()
          && sighting.lastIndex() <= base
          && !log.records(each.getKey())
          && isSenderTrusted.getAsBoolean()) {
        next =
            next.with(each.getKey(), sighting.allStanding())
                .with(each.getKey(), dated(each.getKey()).withBuiltOn(sighting.lastSeq()));
      }
    }
    return next;
  }

  /** The chain has recorded a revocation. Only what was seen at first hand can still dispute it. */
  Sightings afterRecording(Hash device, long lastSeq, long index) {
    Sighting known = byDevice.get(device);
    if (known == null) {
      return following && lastSeq > 0
          ? with(device, Sighting.through(lastSeq, index, true, true))
          : this;
    }
    return known.firstHand() ? with(device, known.asRevoked()) : without(device);
  }

  Dated dated(Hash device) {
    return dates.getOrDefault(device, Dated.UNKNOWN);
  }

  /** The device has asked about entries through a seq, and has waited long enough or been told. */
  Sightings afterAsking(Hash device, long lastSeq, boolean closed) {
    Dated known = dated(device);
    Dated next = new Dated(known.witnessed(), known.builtOn(), known.presumed(), lastSeq, closed);
    return next.equals(known) ? this : with(device, next);
  }

  /** Steps have come to light that the witness's word has not been held against. */
  Sightings awaitingAgain() {
    Sightings next = this;
    for (Hash device : dates.keySet()) {
      next = next.afterAsking(device, 0, false);
    }
    return next;
  }

  /**
   * The witness's word replaces a newcomer's presumption, and counts as seen.
   *
   * @param disputes whether this device should say so on the chain, even if it saw nothing itself
   */
  Sightings afterDating(
      Hash device, InTime inTime, long lastSeq, long lastIndex, boolean disputes) {
    Dated before = dated(device);
    long witnessed = Math.max(before.witnessed(), inTime.exact() ? inTime.seq() : 0);
    // Whoever built on a late change of members that was only presumed good may owe her seat to it.
    long builtOn = before.presumed() > inTime.seq() ? 0 : before.builtOn();
    Sightings next = with(device, before.withWitnessed(witnessed).withBuiltOn(builtOn));
    Sighting known = byDevice.get(device);
    if (known == null && !disputes) {
      return next;
    }
    long seen = Math.max(witnessed, known == null ? 0 : known.cutoff().seen());
    long stands = Math.max(Math.max(seen, inTime.seq()), builtOn);
    long last = known == null ? lastIndex : known.lastIndex();
    Control.Cutoff cutoff =
        new Control.Cutoff(stands, seen, (stands < lastSeq ? inTime.index() : last) + 1);
    return next.with(device, new Sighting(cutoff, lastSeq, last, true, true));
  }

  /** What this device would say of a revoked device on the chain. */
  Control.Cutoff claimOn(Hash device, ChainState chain) {
    Sighting known = byDevice.get(device);
    long lastSeq = chain.lastSeq(device);
    return known == null
        ? new Control.Cutoff(lastSeq, lastSeq, chain.head().index() + 1)
        : known.cutoff();
  }

  private Sightings with(Hash device, Sighting sighting) {
    return new Sightings(byDevice.plus(device, sighting), following, dates);
  }

  private Sightings with(Hash device, Dated dated) {
    return new Sightings(byDevice, following, dates.plus(device, dated));
  }

  Sightings without(Hash device) {
    return new Sightings(byDevice.minus(device), following, dates);
  }

  void write(Encoder out) {
    out.list(byDevice.entrySet(), (each, o) -> each.getValue().write(o.hash(each.getKey())));
    out.bool(following);
    out.list(dates.entrySet(), (each, o) -> each.getValue().write(o.hash(each.getKey())));
  }

  /** Releases up to 0.3.0 end before the dates. */
  static Sightings read(Decoder in) {
    return new Sightings(
        in.map(Decoder::hash, Sighting::read),
        in.bool(),
        in.hasMore() ? in.map(Decoder::hash, Dated::read) : TreePMap.empty());
  }
}
