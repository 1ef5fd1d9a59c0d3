package org.chainmail.lab.liar;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.Access;

/**
 * The devices whose keys the adversary holds.
 *
 * @param eve a member, until she is removed
 * @param thief an admin's phone, if one is stolen and revoked
 * @param mallory whom only the thief ever seats
 */
record Gang(Forger eve, boolean eveWasAdmin, Optional<Forger> thief, Forger mallory) {
  List<Forger> all() {
    return Stream.concat(Stream.of(eve, mallory), thief.stream()).toList();
  }

  List<Forger> formerAdmins() {
    return Stream.concat(Stream.of(eve).filter(_ -> eveWasAdmin), thief.stream()).toList();
  }

  /** Those with a seat there and a device that is not revoked. */
  List<Forger> seatedIn(Access roster) {
    return Stream.of(eve, mallory).filter(each -> roster.isMember(each.user())).toList();
  }
}
