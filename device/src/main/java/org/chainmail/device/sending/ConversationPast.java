package org.chainmail.device.sending;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/** What a conversation that now looks like a chat has been, in this part or before a restore. */
record ConversationPast(View newest, DeviceStore store) {
  /** A ward that has had a keeper gets the next, whatever it has shrunk to. So does a held chat. */
  boolean staysCovered() {
    return parts().anyMatch(ConversationPast::hadAKeeper)
        && (LostHolds.binds(newest, store) || newest.chosenMembers().isEmpty() || wasAWard());
  }

  boolean wasAWard() {
    return parts().anyMatch(ConversationPast::wasWard);
  }

  /** Whether an earlier part has settled the departure as that of someone who has returned. */
  boolean hasSettled(Revocation departure) {
    return earlier()
        .map(chain -> chain.old().access())
        .anyMatch(old -> old.isMember(departure.subject()) && !old.awaitsDeparture(departure));
  }

  /** False while an earlier part has yet to be fetched. */
  boolean isKnown() {
    return earlier().allMatch(Seam::isKnown);
  }

  private Stream<View> parts() {
    return Stream.concat(Stream.of(newest), earlier().map(Seam::old));
  }

  private Stream<Seam> earlier() {
    return Seam.allBefore(newest, store).stream();
  }

  private static boolean hadAKeeper(View part) {
    Charter charter = part.access().charter();
    return charter.policy() > 0 || charter.keeper().isPresent();
  }

  private static boolean wasWard(View part) {
    Set<UserId> everChosen = new HashSet<>(part.chosenMembers());
    for (RosterStep step : part.roster().steps()) {
      Warrant warrant = step.warrant().orElse(null);
      if (step.control() instanceof Control.Members change
          && !(warrant instanceof RecordsPolicy || warrant instanceof Warrant.Exemption)) {
        everChosen.addAll(change.removed());
      }
    }
    return everChosen.size() > Coverage.CHAT_MEMBERS
        || part.rename().isPresent()
        || !part.keyring().title().isEmpty();
  }
}
