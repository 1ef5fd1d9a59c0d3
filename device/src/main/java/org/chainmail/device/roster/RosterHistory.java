package org.chainmail.device.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;

/** A roster, rebuilt from the entries that changed it. */
public class RosterHistory {
  private final List<RosterStep> steps = new ArrayList<>();
  private Access first;
  private Access access;

  public RosterHistory(Access first) {
    this.first = first;
    this.access = first;
  }

  /** The roster before the first step. */
  public final Access first() {
    return first;
  }

  public final Access access() {
    return access;
  }

  public final List<RosterStep> steps() {
    return steps;
  }

  public final long nextIndex() {
    return steps.isEmpty() ? 0 : steps.getLast().index() + 1;
  }

  /** For any entry of a chain that is verified from entry 0. */
  public final void addVerified(Entry entry, Head head) {
    Kind kind = entry.header().kind();
    if (kind == Kind.FOUND) {
      first = access.after(Control.of(entry), 0);
      access = first;
    } else if (kind.changesRoster()) {
      add(entry, head.index(), access.after(entry.header(), Control.of(entry), head));
    }
  }

  /** As the chain's own claims give them, for a reader who saw nothing arrive. */
  public final Cutoffs cutoffs() {
    return Cutoffs.of(steps, Map.of());
  }

  protected final void add(Entry entry, long index, Access after) {
    steps.add(RosterStep.of(entry, index, access, after));
    access = after;
  }
}
