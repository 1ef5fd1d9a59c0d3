package org.chainmail.client.engine;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Trust;

/** A roster, rebuilt from the entries that changed it. */
final class RosterReplay {
  private final List<RosterStep> steps = new ArrayList<>();
  private Access first;
  private Access access;

  RosterReplay(Access first) {
    this.first = first;
    this.access = first;
  }

  /** The roster before the first step. */
  Access first() {
    return first;
  }

  Access access() {
    return access;
  }

  List<RosterStep> steps() {
    return steps;
  }

  long nextIndex() {
    return steps.isEmpty() ? 0 : steps.getLast().index() + 1;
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
              : ChainRules.extendRoster(access, link.entry(), link.head()).orElse(null);
      if (after == null) {
        throw new Broken(link.index(), "it does not follow from the changes of members before it");
      }
      add(link.entry(), link.index(), after);
    }
  }

  /** For any entry of a chain that is verified from entry 0. */
  void addVerified(Entry entry, Head head) {
    Kind kind = entry.header().kind();
    if (kind == Kind.FOUND) {
      first = access.after(Control.of(entry), 0);
      access = first;
    } else if (kind.changesRoster()) {
      add(entry, head.index(), access.after(entry.header(), Control.of(entry), head));
    }
  }

  private void add(Entry entry, long index, Access after) {
    steps.add(RosterStep.of(entry, index, access, after));
    access = after;
  }
}
