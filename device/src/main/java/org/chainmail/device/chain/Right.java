package org.chainmail.device.chain;

import org.chainmail.client.store.View;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;

/** What someone is to a ward, the least first. */
public enum Right {
  OUT,
  MEMBER,
  ADMIN;

  static Right in(Access access, UserId user) {
    return access.isAdmin(user) ? ADMIN : access.isMember(user) ? MEMBER : OUT;
  }

  /** Without what only a revoked device gave. */
  static Right confirmedIn(View part, UserId user) {
    Cutoffs cutoffs = part.roster().cutoffs();
    return in(part.access(), user)
        .atMost(
            cutoffs.isUnconfirmed(user) ? OUT : cutoffs.isUnconfirmedAdmin(user) ? MEMBER : ADMIN);
  }

  static Right of(Control.Seat seat) {
    return seat.admin() ? ADMIN : MEMBER;
  }

  boolean exceeds(Right other) {
    return compareTo(other) > 0;
  }

  Right atMost(Right limit) {
    return exceeds(limit) ? limit : this;
  }

  Right atLeast(Right floor) {
    return exceeds(floor) ? this : floor;
  }
}
