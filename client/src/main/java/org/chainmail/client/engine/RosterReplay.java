package org.chainmail.client.engine;

import java.util.List;
import org.chainmail.client.roster.RosterHistory;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.Trust;

/** A roster that can also be rebuilt from its linked entries alone. */
final class RosterReplay extends RosterHistory {
  RosterReplay(Access first) {
    super(first);
  }

  /** For the linked entries alone, whose signatures and rights nothing else has checked. */
  void addLinks(List<Proven> links, Trust trust) throws Broken {
    // Signatures are most of the work and need no order, so they go first, on all cores.
    Proven forged =
        Bulk.stream(links)
            .filter(link -> !link.entry().isAuthentic(link.head(), trust))
            .findFirst()
            .orElse(null);
    for (Proven link : links) {
      Access after =
          link.equals(forged) || !link.entry().header().isLinked()
              ? null
              : ChainRules.extendRoster(access(), link.entry(), link.head()).orElse(null);
      if (after == null) {
        throw new Broken(link.index(), "it does not follow from the changes of members before it");
      }
      add(link.entry(), link.index(), after);
    }
  }
}
