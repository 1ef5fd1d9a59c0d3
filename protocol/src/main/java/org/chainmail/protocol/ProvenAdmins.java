package org.chainmail.protocol;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.Set;

/**
 * Who rules a restored conversation, by its last state and by signed changes of members that came
 * after it. An heir counts only once every admin is shown to have gone, by their word or the
 * authority's, and only if she was a member of that part or an admin added her since.
 */
final class ProvenAdmins {
  private final Set<UserId> admins;
  private final Set<UserId> members;

  /** A departure from before someone's return says nothing of them now. */
  private final Set<Hash> spent;

  ProvenAdmins(Access old) {
    admins = new HashSet<>(Maps.filterValues(old.members(), Access.Member::admin).keySet());
    members = new HashSet<>(old.members().keySet());
    spent = new HashSet<>(old.revoked());
  }

  Set<UserId> users() {
    return admins;
  }

  void follow(Control.Members change, boolean isFromAdmin) {
    Warrant warrant = change.warrant().orElse(null);
    if (warrant instanceof Warrant.Departures gone) {
      gone.departures().stream()
          .filter(each -> each.isDeparture() && !spent.contains(each.certificate()))
          .forEach(departure -> admins.remove(departure.subject()));
    } else if (warrant instanceof Warrant.Vacancy) {
      if (admins.isEmpty()) {
        change.added().stream()
            .map(Control.Seat::user)
            .filter(members::contains)
            .forEach(admins::add);
      }
    } else if (warrant == null && isFromAdmin) {
      change.removed().forEach(admins::remove);
      change.revoked().forEach(carried -> spent.add(carried.certificate()));
      for (Control.Seat seat : change.added()) {
        members.add(seat.user());
        var _ = seat.admin() ? admins.add(seat.user()) : admins.remove(seat.user());
      }
    }
  }
}
