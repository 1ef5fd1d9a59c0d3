package org.chainmail.wire.directory;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;

/**
 * Whom a role's newest handover by hand named, though its timetable may have signed others since.
 *
 * @param people the holder and then the backup, without any who have come off the rota since
 */
public record StandIns(long atMillis, List<UserId> people) {
  /** What stands once {@code next} has followed {@code last}. */
  static Optional<StandIns> after(
      Optional<StandIns> before, Optional<Handover> last, Handover next) {
    Handover.Request request = next.request();
    if (!request.isByTimetable()) {
      Stream<UserId> named = Stream.concat(Stream.of(request.holder()), request.backup().stream());
      return Optional.of(new StandIns(next.atMillis(), named.toList()));
    }
    // A restore may have lost one by hand in between.
    boolean follows = last.filter(it -> it.head().equals(request.previous())).isPresent();
    // One that a fast clock dated must not begin to count when that date comes.
    return before.filter(it -> follows && it.atMillis <= next.atMillis());
  }

  StandIns within(Rota rota) {
    return new StandIns(atMillis, people.stream().filter(rota.people()::contains).toList());
  }
}
