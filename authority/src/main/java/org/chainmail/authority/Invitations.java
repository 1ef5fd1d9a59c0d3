package org.chainmail.authority;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Account;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Invite;
import org.chainmail.wire.identity.Issuer;

/**
 * Issues and judges invitations. Each carries its own terms under a MAC. That it was made, and what
 * became of it, is in the directory, so every host knows it.
 */
final class Invitations {
  static final Duration LONGEST_LIFETIME = Duration.ofDays(90);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final TrustAnchor anchor;
  private final HashFunction mac;
  private final Map<Hash, Hash> certificateByInvitation = new HashMap<>();
  private final Map<Hash, Invite> issued = new HashMap<>();
  private final Map<String, Account> accounts = new HashMap<>();
  private final Map<String, Long> cancelledBeforeOffset = new HashMap<>();
  private final Multimap<String, Invite> unused = ArrayListMultimap.create(16, 1);

  /** The first release recorded none. */
  private long recordedFromOffset = Long.MAX_VALUE;

  Invitations(Issuer issuer) {
    anchor = issuer.anchor();
    mac = Hashing.hmacSha256(issuer.secretFor("invitation"));
  }

  Invitation issue(
      UserId user,
      String displayName,
      List<HostAndPort> addresses,
      Instant now,
      Duration lifetime,
      long directoryOffset)
      throws AuthorityRefusal {
    if (!lifetime.isPositive() || lifetime.compareTo(LONGEST_LIFETIME) > 0) {
      throw new AuthorityRefusal(
          "an invitation must last some time, and " + LONGEST_LIFETIME.toDays() + " days at most");
    }
    Instant expiry = now.plus(lifetime).truncatedTo(ChronoUnit.MILLIS);
    Invitation.Terms terms =
        new Invitation.Terms(
            anchor, addresses, user, displayName, expiry, directoryOffset, RANDOM.nextLong() >>> 2);
    return new Invitation(terms, Hash.of(secret(terms).asBytes()));
  }

  static Invite record(Invitation invitation) {
    return Invite.newBuilder()
        .setId(Protos.bytes(invitation.id()))
        .setUser(invitation.user().name())
        .setExpiresMs(invitation.terms().expiry().toEpochMilli())
        .build();
  }

  /** When each of a user's usable invitations expires. */
  List<Long> expiries(UserId user, long nowMillis) {
    return unused.get(user.name()).stream()
        .map(Invite::getExpiresMs)
        .filter(expiry -> expiry >= nowMillis)
        .toList();
  }

  /** A code is only the secret, so the terms are those that the directory recorded. */
  Invitation withSecret(Hash secret, Function<String, String> nameOf) throws AuthorityRefusal {
    Invite invite = issued.get(Hash.digest(secret.bytes()));
    if (invite == null) {
      throw new AuthorityRefusal(
          "this link is not one of this hospital's invitations. Ask for another");
    }
    return new Invitation(
        new Invitation.Terms(
            anchor,
            List.of(),
            new UserId(invite.getUser()),
            nameOf.apply(invite.getUser()),
            Instant.ofEpochMilli(invite.getExpiresMs()),
            0,
            0),
        secret);
  }

  /** The provider's account with which a user has signed in before. */
  Optional<Account> accountOf(String user) {
    return Optional.ofNullable(accounts.get(user));
  }

  List<Account> accounts() {
    return List.copyOf(accounts.values());
  }

  void checkGenuine(Invitation invitation) throws AuthorityRefusal {
    // HashCode compares in constant time.
    if (!secret(invitation.terms()).equals(HashCode.fromBytes(invitation.secret().bytes()))) {
      throw new AuthorityRefusal(
          "this authority did not issue that invitation"
              + (anchor.keys().serial() > 0
                  ? ", or has replaced its key since. Ask for another"
                  : ""));
    }
  }

  /** False for one of a step that never took effect, or that a restore lost. */
  boolean isKnown(Invitation invitation) {
    return issued.containsKey(invitation.id())
        || invitation.terms().directoryOffset() < recordedFromOffset;
  }

  boolean isUsed(Hash invitation) {
    return certificateByInvitation.containsKey(invitation);
  }

  boolean wasUsedFor(Invitation invitation, Certificate certificate) {
    return certificate.id().equals(certificateByInvitation.get(invitation.id()));
  }

  void checkUsable(Invitation invitation, Instant now) throws AuthorityRefusal {
    Invitation.Terms terms = invitation.terms();
    if (isUsed(invitation.id())) {
      throw new AuthorityRefusal(
          "the invitation has been used. Ask for another, and if you did not use it, say so");
    }
    // One that was made by the very change that cancelled the earlier ones is listed as unused.
    if (terms.directoryOffset() < cancelledBeforeOffset.getOrDefault(terms.user().name(), 0L)
        && !unused.containsEntry(terms.user().name(), record(invitation))) {
      throw new AuthorityRefusal("the invitation was cancelled. Ask for another");
    }
    if (now.isAfter(terms.expiry())) {
      throw new AuthorityRefusal(
          "the invitation expired at " + terms.expiry() + ". Ask for another");
    }
  }

  void apply(DirectoryChange change, long offsetAfter) {
    if (!change.getLegacyPart().isEmpty()) { // Any of them may be a thief's.
      issued.clear();
      unused.clear();
    }
    if (!change.getRedeemed().isEmpty()) {
      Hash id = Protos.hash(change.getRedeemed());
      certificateByInvitation.put(id, redeemer(change));
      Optional.ofNullable(issued.get(id))
          .ifPresent(invite -> unused.remove(invite.getUser(), invite));
    }
    for (String user : change.getUninvitedList()) {
      cancelAllOf(user, offsetAfter);
      if (change.getListingsCount() == 0) {
        accounts.remove(user);
      }
    }
    for (Account account : change.getAccountsList()) {
      // One that was left over would let its holder in after the provider has shut them out.
      if (accounts.put(account.getUser(), account) == null) {
        cancelAllOf(account.getUser(), offsetAfter);
      }
    }
    for (Invite invited : change.getInvitedList()) {
      issued.put(Protos.hash(invited.getId()), invited);
      unused.put(invited.getUser(), invited);
      recordedFromOffset = Math.min(recordedFromOffset, offsetAfter);
    }
  }

  private void cancelAllOf(String user, long beforeOffset) {
    cancelledBeforeOffset.put(user, beforeOffset);
    unused.removeAll(user);
  }

  /** Zero for a sign-in. */
  private static Hash redeemer(DirectoryChange change) {
    if (change.getCertificatesCount() > 0) {
      return Certificate.decode(change.getCertificates(0).toByteArray()).id();
    }
    return change.getRedeemedBy().isEmpty() ? Hash.ZERO : Protos.hash(change.getRedeemedBy());
  }

  private HashCode secret(Invitation.Terms terms) {
    return mac.hashBytes(terms.write(new Encoder()).toBytes());
  }
}
