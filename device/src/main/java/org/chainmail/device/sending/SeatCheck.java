package org.chainmail.device.sending;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.chainmail.client.Refusal;
import org.chainmail.device.chain.Seats;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** The changes of members that the chain's rules allow, but that no user can have meant. */
record SeatCheck(UserId self, Access before, Control control, Access after) {
  /** The users whose devices {@link #objection} must be given. */
  Set<UserId> concerned() {
    return stepsDown() ? after.members().keySet() : newcomers();
  }

  @Nullable Refusal objection(List<Certificate> devices, Predicate<UserId> isOnStaffList) {
    Set<UserId> enrolled = devices.stream().map(Certificate::subject).collect(Collectors.toSet());
    // Whoever later enrolled under a mistyped name would read everything.
    if (!newcomers().stream().allMatch(isOnStaffList.or(enrolled::contains))) {
      return Refusal.UNKNOWN_USER;
    }
    Set<UserId> remaining = Sets.intersection(after.members().keySet(), enrolled);
    return stepsDown() && !remaining.isEmpty() && remaining.stream().noneMatch(after::isAdmin)
        ? Refusal.LAST_ADMIN
        : null;
  }

  /** A successor has none: it carries over its predecessor's members, leavers included. */
  private Set<UserId> newcomers() {
    return control instanceof Control.Found found && found.predecessor().isPresent()
        ? Set.of()
        : Sets.difference(Seats.usersAddedBy(control), before.members().keySet());
  }

  private boolean stepsDown() {
    return before.isAdmin(self) && !after.isAdmin(self);
  }
}
