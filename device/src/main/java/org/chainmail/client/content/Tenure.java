package org.chainmail.client.content;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.MembershipChange;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.UserId;

/**
 * One unbroken stay of a member.
 *
 * @param from the {@linkplain Memberships position} that admitted them, or 0 if that is before all
 *     that matters
 * @param until the position that removed them, or {@link Long#MAX_VALUE}
 */
record Tenure(UserId user, long from, long until) {
  boolean lasts() {
    return until == Long.MAX_VALUE;
  }

  /** Those of the present members, and of all whom some changes, given in order, removed. */
  static List<Tenure> all(
      Map<UserId, Access.Member> present, Collection<MembershipChange> changes) {
    List<Tenure> tenures = new ArrayList<>();
    present.forEach(
        (user, member) -> tenures.add(new Tenure(user, member.admittedAt(), Long.MAX_VALUE)));
    Map<UserId, Long> admittedAt = new HashMap<>();
    for (MembershipChange change : changes) {
      for (UserId user : change.leavers()) {
        tenures.add(new Tenure(user, admittedAt.getOrDefault(user, 0L), change.index()));
      }
      change.newcomers().forEach(user -> admittedAt.put(user, change.index()));
    }
    return tenures;
  }
}
