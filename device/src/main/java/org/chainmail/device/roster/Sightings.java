package org.chainmail.device.roster;

import java.util.Map;
import java.util.function.BooleanSupplier;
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
 * date an entry, so this is the evidence from which members settle {@link Cutoffs}. Each method
 * gives this same object if nothing changes.
 *
 * @param following false until the device has first caught up with the conversation
 */
record Sightings(TreePMap<Hash, Sighting> byDevice, boolean following) {
  static final Sightings FOLLOWING = new Sightings(TreePMap.empty(), true);
  static final Sightings ARRIVING = new Sightings(TreePMap.empty(), false);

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
    return byDevice.isEmpty() ? FOLLOWING : new Sightings(byDevice, true);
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
        next = next.without(each.getKey());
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
    // A newcomer cannot tell a founder's old phone from a thief, and must lock nobody out.
    boolean foundInPlace =
        !following && (header.kind() == Kind.MEMBERS || header.kind() == Kind.RENAME);
    return with(header.device(), foundInPlace ? sighting.allStanding() : sighting);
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
          && sighting.isDoubtful()
          && sighting.lastIndex() <= base
          && !log.records(each.getKey())
          && isSenderTrusted.getAsBoolean()) {
        next = next.with(each.getKey(), sighting.allStanding());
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

  /** What this device would say of a revoked device on the chain. */
  Control.Cutoff claimOn(Hash device, ChainState chain) {
    Sighting known = byDevice.get(device);
    long lastSeq = chain.lastSeq(device);
    return known == null
        ? new Control.Cutoff(lastSeq, lastSeq, chain.head().index() + 1)
        : known.cutoff();
  }

  private Sightings with(Hash device, Sighting sighting) {
    return new Sightings(byDevice.plus(device, sighting), following);
  }

  Sightings without(Hash device) {
    return new Sightings(byDevice.minus(device), following);
  }

  void write(Encoder out) {
    out.list(byDevice.entrySet(), (each, o) -> each.getValue().write(o.hash(each.getKey())));
    out.bool(following);
  }

  static Sightings read(Decoder in) {
    return new Sightings(in.map(Decoder::hash, Sighting::read), in.bool());
  }
}
