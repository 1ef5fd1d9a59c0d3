package org.chainmail.device.keys;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.chainmail.client.store.View;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;

/**
 * Any member can seat people under a rota, and the chain's rules cannot tell that it has been
 * replaced. So such a seat earns a key only while a rota that stands lists its user.
 */
final class RotaSeats {
  private RotaSeats() {}

  static Set<UserId> lapsedIn(View view, Revocations revocations, KnownDecrees decrees) {
    Access access = view.access();
    if (access.role().isEmpty()) {
      return Set.of();
    }
    Map<UserId, Rota> seatedUnder = new HashMap<>();
    for (RosterStep step : view.roster().steps()) {
      step.admitted().forEach(seatedUnder::remove);
      if (step.warrant().orElse(null) instanceof Rota rota) {
        step.admitted().forEach(user -> seatedUnder.put(user, rota));
      }
    }
    seatedUnder
        .entrySet()
        .removeIf(
            seat ->
                access.isAdmin(seat.getKey())
                    || access.charter().isKeeper(seat.getKey())
                    || revocations.stands(seat.getValue())
                    || isListed(seat.getKey(), seat.getValue().role(), decrees));
    return seatedUnder.keySet();
  }

  private static boolean isListed(UserId user, UserId role, KnownDecrees decrees) {
    return !decrees.awaitsRota(role)
        && decrees.rota(role).filter(rota -> rota.people().contains(user)).isPresent();
  }
}
