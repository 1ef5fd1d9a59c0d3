package org.chainmail.device.joining;

import java.util.List;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.roster.RosterHistory;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainRules;

/** A roster that can also be rebuilt from its linked entries alone. */
final class RosterReplay extends RosterHistory {
  RosterReplay(Access first) {
    super(first);
  }

  /** For the linked entries alone, whose signatures and rights nothing else has checked. */
  void addLinks(List<EntryProof> links, Verifier verifier) throws BrokenChain {
    // Signatures are most of the work and need no order, so they go first, on all cores.
    EntryProof forged =
        verifier.firstForged(links, EntryProof::entry, EntryProof::head).orElse(null);
    for (EntryProof link : links) {
      Access after =
          link.equals(forged) || !link.entry().header().isLinked()
              ? null
              : ChainRules.extendRoster(access(), link.entry(), link.head()).orElse(null);
      if (after == null) {
        throw new BrokenChain(
            link.index(), "it does not follow from the changes of members before it");
      }
      add(link.entry(), link.index(), after);
    }
  }
}
