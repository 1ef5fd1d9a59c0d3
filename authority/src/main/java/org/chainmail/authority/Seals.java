package org.chainmail.authority;

import com.google.common.collect.Iterables;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.GroupChange;
import org.chainmail.wire.identity.Issuer;

/**
 * Dates and seals each record of the directory. So what has no signature of its own can still be
 * taken back from a server, and never in place of something later.
 */
final class Seals {
  private static final int BYTES = 16;

  /** What a later record replaces, for one login, device or role. */
  enum Matter {
    ACCOUNT,
    AFFIRMATION,
    GROUP,
    INVITATIONS,
    LOGIN,
    PROFILE,
    /** Of one user in one group. */
    SEAT,
    STAFF_NUMBER,
    SUBSCRIPTION,
    TIMETABLE
  }

  private record Key(Matter matter, Object whose) {}

  private final HashFunction mac;
  private final Serials serials;
  private final Map<Key, Long> settled = new HashMap<>();
  private long lastSerial;

  Seals(Issuer issuer, Serials serials) {
    mac = Hashing.hmacSha256(issuer.secretFor("directory"));
    this.serials = serials;
  }

  DirectoryChange seal(DirectoryChange record) {
    long serial = record.getSerial() != 0 ? record.getSerial() : serials.after(lastSerial);
    DirectoryChange dated = record.toBuilder().setSerial(serial).build();
    return dated.toBuilder().setSeal(sealOf(dated)).build();
  }

  boolean isSealed(DirectoryChange record) {
    return MessageDigest.isEqual(record.getSeal().toByteArray(), sealOf(record).toByteArray());
  }

  /** The serial of the latest record on that matter, or 0. */
  long settledAt(Matter matter, Object whose) {
    return settled.getOrDefault(new Key(matter, whose), 0L);
  }

  void apply(DirectoryChange change) {
    lastSerial = Math.max(lastSerial, change.getSerial());
    change.getAccountsList().forEach(it -> note(Matter.ACCOUNT, it.getUser(), change));
    change.getStaffNumbersList().forEach(it -> note(Matter.STAFF_NUMBER, it.getUser(), change));
    change.getAffirmedList().forEach(subject -> note(Matter.AFFIRMATION, subject, change));
    if (change.getListingsCount() == 0) {
      change.getUninvitedList().forEach(user -> note(Matter.INVITATIONS, user, change));
    }
    if (change.hasSubscription()) {
      note(Matter.SUBSCRIPTION, change.getSubscription().getDevice(), change);
    }
    change.getLoginsList().forEach(it -> note(Matter.LOGIN, it.getUser(), change));
    if (change.hasProfile()) {
      note(Matter.PROFILE, change.getProfile().getUser(), change);
    }
    GroupChange group = change.getGroup();
    if (group.hasName() || group.getDeletes()) {
      note(Matter.GROUP, group.getId(), change);
    }
    for (String user : Iterables.concat(group.getAddedList(), group.getRemovedList())) {
      note(Matter.SEAT, List.of(group.getId(), user), change);
    }
    if (change.hasTimetable()) {
      note(Matter.TIMETABLE, change.getTimetable().getRole(), change);
    }
  }

  private void note(Matter matter, Object whose, DirectoryChange change) {
    settled.merge(new Key(matter, whose), change.getSerial(), Math::max);
  }

  private ByteString sealOf(DirectoryChange record) {
    byte[] rest = record.toBuilder().clearSeal().build().toByteArray();
    return ByteString.copyFrom(mac.hashBytes(rest).asBytes(), 0, BYTES);
  }
}
