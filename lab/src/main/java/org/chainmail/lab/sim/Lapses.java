package org.chainmail.lab.sim;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;

/** Finds what a closed chain had settled, and the part in which its ward goes on has lost. */
final class Lapses {
  private final SimulatedServers site;
  private final ChainAudit audit;

  Lapses(SimulatedServers site, ChainAudit audit) {
    this.site = site;
    this.audit = audit;
  }

  /** For when every member has had all that there is, and has written since. */
  void record() {
    List<Integer> open = site.relay().shards(false);
    Maps.filterKeys(audit.outcomes(), id -> open.contains(id.shard()))
        .forEach(
            (id, access) ->
                in(id, access)
                    .forEach(
                        what ->
                            site.world()
                                .record(
                                    new Observation.Lapsed(
                                        site.world().millis(), Texts.prefix(id), what))));
  }

  private List<String> in(ConversationId id, Access now) {
    Access old =
        now.charter().restored().map(it -> audit.outcomes().get(it.predecessor())).orElse(null);
    if (old == null || old.members().isEmpty()) {
      return List.of();
    }
    Charter.Restored founded = now.charter().restored().orElseThrow();
    List<Control> since =
        audit.chains().getOrDefault(id, List.of()).stream()
            .skip(1)
            .filter(entry -> entry.header().kind() != Kind.MESSAGE)
            .map(Control::of)
            .filter(control -> control.catchUp().filter(it -> isOnChain(it, founded)).isEmpty())
            .toList();
    List<Entry> lost =
        audit.chains().getOrDefault(founded.predecessor(), List.of()).stream()
            .skip(founded.lastAgreed() + 1)
            .toList();
    List<String> lapses = new ArrayList<>();
    for (UserId user : now.members().keySet()) {
      if (since.stream().noneMatch(control -> seats(control, user))
          && !now.charter().isKeeper(user)) {
        if (!old.isMember(user)) {
          lapses.add("the removal of " + user);
        } else if (now.isAdmin(user) && !old.isAdmin(user)) {
          lapses.add("the dismissal of " + user + " as an admin");
        }
      }
    }
    for (UserId user : old.members().keySet()) {
      if (!now.isMember(user)
          && old.charter().guest().filter(user::equals).isEmpty()
          && since.stream().noneMatch(control -> names(control, user))
          && lastToSeat(user, lost).filter(entry -> stillCounts(entry, now)).isPresent()) {
        lapses.add("the addition of " + user);
      }
    }
    if (old.charter().held()
        && !now.charter().held()
        && since.stream().noneMatch(Control.Hold.class::isInstance)) {
      lapses.add("the legal hold");
    }
    return lapses;
  }

  /** Such an entry decides nothing, so the old chain still says what should hold. */
  private boolean isOnChain(Control.CatchUp mark, Charter.Restored founded) {
    return mark.part().equals(founded.predecessor())
        && mark.index() < audit.chains().getOrDefault(mark.part(), List.of()).size();
  }

  private static boolean seats(Control control, UserId user) {
    return control instanceof Control.Members change
        && change.added().stream().anyMatch(seat -> seat.user().equals(user));
  }

  private static boolean names(Control control, UserId user) {
    return seats(control, user)
        || (control instanceof Control.Members change && change.removed().contains(user));
  }

  private static Optional<Entry> lastToSeat(UserId user, List<Entry> chain) {
    return chain.reversed().stream()
        .filter(entry -> entry.header().kind() == Kind.MEMBERS && seats(Control.of(entry), user))
        .findFirst();
  }

  /** An addition is repeated if a present admin made it, on a device that is still good. */
  private boolean stillCounts(Entry addition, Access now) {
    return ((Control.Members) Control.of(addition)).warrant().isEmpty()
        && now.isAdmin(addition.sender().subject())
        && !site.authority().isRevoked(addition.sender());
  }
}
