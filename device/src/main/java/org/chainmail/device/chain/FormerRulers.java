package org.chainmail.device.chain;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;

/**
 * Which of a restored part's entries count for nothing: those that the witness did not know of at
 * the restore, by admins who have been unseated since. With a relay's help they may have written
 * them afterwards.
 *
 * @param size how many entries were in time
 * @param users those admins, and whoever they have made an admin past those entries
 */
public record FormerRulers(long size, Set<UserId> users) {
  private static final String NOTE = "size-at-restore/";

  /** No encoding holds a larger number. */
  private static final long MOST_ENTRIES = 1L << 62;

  /** Takes the witness's word, in which 0 says nothing. True if it is news. */
  public static boolean onWitnessed(ConversationId old, long size, DeviceStore store) {
    boolean isNews = size < MOST_ENTRIES && size > store.note(NOTE + old, Decoder::u64).orElse(0L);
    if (isNews) {
      store.putNote(NOTE + old, new Encoder().u64(size).toBytes());
    }
    return isNews;
  }

  /** {@code later} are the parts after the old one, of which there must be one. */
  public static FormerRulers of(View old, List<View> later, DeviceStore store) {
    long agreed =
        later.getFirst().access().charter().restored().map(Charter.Restored::lastAgreed).orElse(0L);
    long size =
        Math.max(agreed + 1, store.note(NOTE + old.id(), Decoder::u64).orElse(Long.MAX_VALUE));
    Access now = later.getLast().access();
    Set<UserId> users = new HashSet<>();
    later.stream()
        .flatMap(part -> part.roster().steps().stream())
        .filter(step -> step.follows().isEmpty())
        .forEach(step -> users.addAll(step.deposed()));
    users.removeIf(now::isAdmin);
    for (RosterStep step : old.roster().steps()) {
      if (step.index() >= size && users.contains(step.sender())) {
        Seats.addedBy(step.control()).stream()
            .filter(seat -> seat.admin() && !now.isAdmin(seat.user()))
            .forEach(seat -> users.add(seat.user()));
      }
    }
    return new FormerRulers(size, users);
  }

  /** Whether the entry is known to have been in time. */
  boolean isDated(long index) {
    return index < size && size != Long.MAX_VALUE;
  }

  public boolean voids(long index, UserId sender) {
    return index >= size && users.contains(sender);
  }
}
