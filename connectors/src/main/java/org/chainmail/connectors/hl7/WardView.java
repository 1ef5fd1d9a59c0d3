package org.chainmail.connectors.hl7;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.connectors.hl7.Posting.Shown;
import org.chainmail.protocol.Hash;

/** Works out what one ward should see of an order, and the messages that would make it so. */
final class WardView {
  /** A message to send, or a correction of one that is shown. */
  record Step(Optional<Shown> corrects, Draft draft, boolean urgent) {}

  /** What one message holds, and is to hold. */
  private static final class Slot {
    final Optional<Shown> shown;
    final Set<Piece> before;
    final Set<Piece> after = new HashSet<>();

    Slot(Optional<Shown> shown) {
      this.shown = shown;
      before = shown.map(it -> it.version().results()).orElse(Set.of());
    }
  }

  private final Standing standing;
  private final Map<Piece, String> words;
  private final List<Slot> slots = new ArrayList<>();
  private final Set<Piece> seen = new HashSet<>();
  private final Set<Piece> struck = new HashSet<>();
  private final Set<Hash> addressed = new HashSet<>();

  private WardView(List<Shown> messages, Standing standing, Map<Piece, String> words) {
    this.standing = standing;
    this.words = words;
    for (Shown message : messages) {
      Slot slot = new Slot(Optional.of(message));
      slot.before.stream().filter(standing::stands).forEach(slot.after::add);
      slots.add(slot);
      seen.addAll(slot.before);
      struck.addAll(message.version().struck());
      addressed.addAll(message.posting().addressed());
    }
  }

  /**
   * Empty once the ward sees what it should.
   *
   * @param arriving a report whose route leads to this ward
   */
  static Optional<Step> nextStep(
      List<Shown> messages,
      Optional<Report> arriving,
      Standing standing,
      Map<Piece, String> words) {
    WardView view = new WardView(messages, standing, words);
    if (arriving.isPresent()) {
      view.addressed.add(arriving.get().id());
      // They are shown and then struck out, as they would have been had they come in time.
      List<Piece> late =
          Standing.resultsOf(arriving.get()).stream()
              .filter(
                  it ->
                      !standing.stands(it) && !view.seen.contains(it) && !view.struck.contains(it))
              .toList();
      if (!late.isEmpty()) {
        return Optional.of(new Step(Optional.empty(), Draft.tooLate(late, words), false));
      }
    }
    view.due().reversed().forEach(view::place);
    return view.slots.reversed().stream().flatMap(it -> view.stepFor(it).stream()).findFirst();
  }

  /**
   * The reports that were sent here, those of the order before them, and all that follow those up.
   */
  private List<Report> due() {
    List<Report> sentHere =
        standing.reports().stream().filter(it -> addressed.contains(it.id())).toList();
    Set<Hash> known = Sets.union(addressed, reportsOf(seen));
    // Release 0.5.0 made a report of its own for each ward that it sent one to.
    boolean hasOldCopy = sentHere.stream().anyMatch(Report::isImported);
    List<Report> due = new ArrayList<>();
    List<Report> rest = new ArrayList<>();
    for (Report report : standing.reports()) {
      boolean cameBefore =
          !(report.isImported() && hasOldCopy)
              && sentHere.stream().anyMatch(it -> Standing.precedes(report, it));
      (known.contains(report.id()) || cameBefore ? due : rest).add(report);
    }
    for (int i = 0; i < due.size(); i++) {
      Report earlier = due.get(i);
      List<Report> following = rest.stream().filter(it -> standing.followsUp(it, earlier)).toList();
      due.addAll(following);
      rest.removeAll(following);
    }
    return due.stream().sorted(Report.OLDEST_FIRST).toList();
  }

  /** A result goes where the one that it replaces was, and the rest of its report with it. */
  private void place(Report report) {
    List<Piece> missing =
        Standing.resultsOf(report).stream()
            .filter(it -> standing.stands(it) && words.containsKey(it) && !seen.contains(it))
            .toList();
    if (missing.isEmpty()) {
      return;
    }
    Map<Piece, Slot> vacated = new HashMap<>();
    slots.forEach(slot -> slot.before.forEach(it -> vacated.put(standing.inPlaceOf(it), slot)));
    Slot usual =
        missing.stream()
            .flatMap(it -> Optional.ofNullable(vacated.get(it)).stream())
            .findFirst()
            .or(() -> slots.reversed().stream().filter(it -> takes(it, report)).findFirst())
            .orElseGet(this::newSlot);
    missing.forEach(it -> vacated.getOrDefault(it, usual).after.add(it));
    if (!slots.stream()
        .allMatch(it -> Draft.fits(Draft.showing(it.after, standing, words).text()))) {
      slots.forEach(slot -> missing.forEach(slot.after::remove));
      newSlot().after.addAll(missing);
    }
  }

  /** One message never holds two orders. */
  private boolean takes(Slot slot, Report report) {
    Set<Hash> there = reportsOf(Sets.union(slot.before, slot.after));
    boolean changesAnyway = !slot.before.equals(slot.after);
    return standing.reports().stream()
        .filter(
            it ->
                there.contains(it.id())
                    && it.facts().order().with(report.facts().order()) == Names.Agreement.SAME)
        .anyMatch(it -> changesAnyway || standing.followsUp(report, it));
  }

  private Slot newSlot() {
    slots.add(new Slot(Optional.empty()));
    return slots.getLast();
  }

  private Optional<Step> stepFor(Slot slot) {
    Draft draft = Draft.showing(slot.after, standing, words);
    if (slot.before.equals(slot.after) && slot.shown.stream().allMatch(this::marksEveryDoubt)) {
      return Optional.empty();
    }
    if (slot.after.isEmpty()) {
      draft = Draft.emptied(slot.before.iterator().next(), words);
    }
    boolean urgent =
        Sets.difference(slot.after, slot.before).stream().anyMatch(standing::isCritical);
    return Optional.of(new Step(slot.shown, draft, urgent));
  }

  /** And no other. */
  private boolean marksEveryDoubt(Shown message) {
    return message.version().layout().entrySet().stream()
        .filter(
            it ->
                standing.hasNotesInDoubt(it.getKey())
                    || (it.getKey().isResult() && it.getValue().end() > it.getValue().start()))
        .allMatch(
            it ->
                (standing.isInDoubt(it.getKey()) || standing.hasNotesInDoubt(it.getKey()))
                    == message.text().startsWith("\n" + Draft.IN_DOUBT, it.getValue().end()));
  }

  private static Set<Hash> reportsOf(Set<Piece> pieces) {
    return pieces.stream().map(Piece::report).collect(Collectors.toSet());
  }
}
