package org.chainmail.lab.checker;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.lab.checker.EventIndex.DeviceView;
import org.chainmail.lab.checker.Observation.Sending;
import org.chainmail.lab.checker.Observation.Shown;

/** The rule on where a message stands, and how it is marked, given what its author had read. */
final class CrossingRules {
  private final EventIndex ledger;

  /** The indexes of the messages that anyone was shown, by conversation and author. */
  private final Table<String, String, NavigableSet<Long>> written = HashBasedTable.create();

  /** A device cannot mark a message for crossing one that it has never had. */
  private final Map<DeviceView, Long> heldFrom = new HashMap<>();

  private final Map<String, Long> cited = new HashMap<>();
  private final Map<String, Long> receipted = new HashMap<>();

  /** The entries of one part of a ward that lie strictly between two indexes. */
  private record Stretch(String conversation, long after, long before) {}

  private CrossingRules(EventIndex ledger) {
    this.ledger = ledger;
    ledger.all(Observation.Continues.class).forEach(it -> cited.put(it.conversation(), it.cited()));
    ledger
        .all(Observation.Receipted.class)
        .forEach(it -> receipted.merge(it.conversation(), it.index(), Math::max));
    ledger
        .all(Shown.class)
        .forEach(it -> writtenBy(it.sender(), it.conversation()).add(it.index()));
  }

  static Stream<String> crossed(EventIndex ledger) {
    CrossingRules rules = new CrossingRules(ledger);
    Map<String, String> violations = new LinkedHashMap<>();
    Set<DeviceView> hedging = new HashSet<>();
    for (Observation event : ledger.events()) {
      if (event instanceof Observation.Holds holds) {
        rules.heldFrom.put(new DeviceView(holds.device(), holds.conversation()), holds.from());
      } else if (event instanceof Observation.CrossedErased it) {
        hedging.add(new DeviceView(it.device(), it.conversation()));
      } else if (event instanceof Shown shown) {
        boolean onlyErased = hedging.remove(new DeviceView(shown.device(), shown.conversation()));
        ledger
            .send(shown.send())
            .flatMap(sending -> rules.faultOf(sending, shown, onlyErased))
            .ifPresent(fault -> violations.putIfAbsent(shown.send(), fault + ": " + shown));
      }
    }
    return violations.values().stream();
  }

  private Optional<String> faultOf(Sending sending, Shown shown, boolean onlyErased) {
    if (sending.conversation().equals(shown.conversation()) && shown.index() <= sending.seen()) {
      return Optional.of("placed ahead of entry " + sending.seen() + ", which its author had read");
    }
    List<Stretch> unseen = unseen(sending, shown);
    if (sending.strict()
        && unseen.stream().anyMatch(it -> authorsIn(it, 0).findAny().isPresent())) {
      return Optional.of("a strict send was not placed straight after " + sending.seen());
    }
    if (shown.crossed() && onlyErased) {
      // An erased remark cannot be told from a message, and this mark says so.
      return unseen.stream().anyMatch(this::holdsErased)
          ? Optional.empty()
          : Optional.of("said to have crossed an erased entry, though it crossed none");
    }
    if (shown.crossed()) {
      return unseen.stream().allMatch(it -> holdsOnlyOwn(it, shown))
              && !mayHaveMissedEntries(sending, shown)
          ? Optional.of("marked as crossed for no reason")
          : Optional.empty();
    }
    return unseen.stream().anyMatch(it -> showsAnother(it, shown))
        ? Optional.of("not marked as crossed, though written at " + sending.seen())
        : Optional.empty();
  }

  /** All between what the author had read and the message, which a restore may have moved. */
  private List<Stretch> unseen(Sending sending, Shown shown) {
    return ledger.partsThrough(shown.conversation()).stream()
        .dropWhile(part -> !part.equals(sending.conversation()))
        .map(
            part ->
                new Stretch(
                    part,
                    part.equals(sending.conversation()) ? sending.seen() : -1,
                    part.equals(shown.conversation())
                        ? shown.index()
                        : citedEndOf(part, shown) + 1))
        .toList();
  }

  /** An entry after this one may have been handed back when the send had already moved. */
  private long citedEndOf(String part, Shown shown) {
    List<String> parts = ledger.partsThrough(shown.conversation());
    return cited.getOrDefault(parts.get(parts.indexOf(part) + 1), -1L);
  }

  /** A send that moves is marked if its device knows of any entry that it cannot see into. */
  private boolean mayHaveMissedEntries(Sending sending, Shown shown) {
    return ledger.partsThrough(shown.conversation()).stream()
        .dropWhile(part -> !part.equals(sending.conversation()))
        .takeWhile(part -> !part.equals(shown.conversation()))
        .anyMatch(
            part ->
                receipted.getOrDefault(part, -1L)
                    > (part.equals(sending.conversation()) ? sending.seen() : 0));
  }

  private boolean holdsErased(Stretch stretch) {
    return LongStream.range(stretch.after + 1, stretch.before)
        .anyMatch(ledger.chain(stretch.conversation)::isErased);
  }

  private boolean showsAnother(Stretch stretch, Shown shown) {
    long from = heldFrom.getOrDefault(new DeviceView(shown.device(), stretch.conversation), 0L);
    return authorsIn(stretch, from).anyMatch(author -> !author.equals(shown.sender()));
  }

  /** Whether every entry there is known to be something else than another's message. */
  private boolean holdsOnlyOwn(Stretch stretch, Shown shown) {
    FinalChain chain = ledger.chain(stretch.conversation);
    return shown.index() <= ledger.chain(shown.conversation()).headIndex()
        && !showsAnother(stretch, shown)
        && chain.messagesBetween(stretch.after, stretch.before).stream()
            .allMatch(writtenBy(shown.sender(), stretch.conversation)::contains);
  }

  private Stream<String> authorsIn(Stretch stretch, long from) {
    long first = Math.max(stretch.after + 1, from);
    return written.row(stretch.conversation).entrySet().stream()
        .filter(it -> !it.getValue().subSet(first, Math.max(first, stretch.before)).isEmpty())
        .map(Map.Entry::getKey);
  }

  private NavigableSet<Long> writtenBy(String author, String conversation) {
    return written.row(conversation).computeIfAbsent(author, _ -> new TreeSet<>());
  }
}
