package org.chainmail.lab.bench.worker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.client.MembershipChange;
import org.chainmail.lab.bench.control.Landing;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.bench.preload.Cast;
import org.chainmail.lab.bench.preload.Library;
import org.chainmail.lab.workload.Event;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Where this worker's devices have found the scheduled changes of members. A sender's receipt is
 * not enough, since a change can land after its sender has dropped. Thread-safe.
 */
final class Landings {
  /** What an entry says of a change. Two scheduled ones may say the same. */
  private record Wording(int conversation, List<UserId> removed, List<Control.Seat> added) {}

  private record Spot(int change, long index) {}

  private final Cast cast;
  private final Library library;
  private final Findings findings;
  private final Map<ConversationId, Integer> changing = new HashMap<>();
  private final Map<Wording, Integer> firstToSay = new HashMap<>();
  private final Map<Spot, Long> knownMicros = new ConcurrentHashMap<>();

  Landings(List<Event.Replace> changes, Cast cast, Library library, Findings findings) {
    this.cast = cast;
    this.library = library;
    this.findings = findings;
    changes.forEach(change -> firstToSay.putIfAbsent(wordingOf(change), change.number()));
    changes.stream()
        .map(Event.Replace::conversation)
        .distinct()
        .forEach(number -> changing.put(library.id(number), number));
  }

  List<UserId> removedBy(Event.Replace change) {
    return List.of(cast.name(change.removed()));
  }

  List<Control.Seat> addedBy(Event.Replace change) {
    return List.of(new Control.Seat(cast.name(change.added()), true));
  }

  /** The number under which a change's landings are reported. */
  int firstLike(Event.Replace change) {
    return Objects.requireNonNull(firstToSay.get(wordingOf(change)));
  }

  void noteSaved(Event.Replace change, long index, long nowMicros) {
    knownMicros.putIfAbsent(new Spot(firstLike(change), index), nowMicros);
  }

  void noteShown(MembershipChange shown, long nowMicros) {
    Integer conversation = changing.get(shown.conversation());
    if (conversation == null || shown.index() < library.preloadedEntries(conversation)) {
      return;
    }
    Integer change = firstToSay.get(new Wording(conversation, shown.removed(), shown.added()));
    if (change == null) {
      findings.add(
          Violation.WRONG_CONTENT,
          "entry %d of conversation %d is a change of members that nobody made"
              .formatted(shown.index(), conversation));
    } else {
      knownMicros.putIfAbsent(new Spot(change, shown.index()), nowMicros);
    }
  }

  List<Landing> known() {
    return knownMicros.entrySet().stream()
        .map(
            found ->
                Landing.newBuilder()
                    .setChange(found.getKey().change)
                    .setIndex(found.getKey().index)
                    .setKnownMicros(found.getValue())
                    .build())
        .toList();
  }

  private Wording wordingOf(Event.Replace change) {
    return new Wording(change.conversation(), removedBy(change), addedBy(change));
  }
}
