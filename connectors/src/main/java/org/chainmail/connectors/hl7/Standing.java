package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Names.Agreement.DIFFERENT;
import static org.chainmail.connectors.hl7.Names.Agreement.SAME;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.connectors.hl7.Names.Agreement;
import org.chainmail.connectors.hl7.Result.Effect;
import org.chainmail.connectors.hl7.Result.Stage;
import org.chainmail.connectors.hl7.Result.Subject;
import org.chainmail.protocol.Hash;

/**
 * Which results of some reports stand. It depends on the reports alone, and on their order of
 * arrival only where they have the same times and status.
 */
final class Standing {
  /** A result can only be replaced by a later one, so the last always stands. */
  private static final Comparator<Entry> OLDEST_FIRST =
      Comparator.comparing(Entry::report, Report.BY_TIME)
          .thenComparing(it -> it.result.stage())
          .thenComparing(Entry::report, Report.OLDEST_FIRST);

  /** What a result does to an earlier one. */
  private enum Bearing {
    NONE,
    REPLACES,
    /** It would replace it, if it is of the same thing. */
    MAY_BE_MEANT,
    /** It names it, but need not be a newer value. */
    MAY_REPLACE,
    /** It replaces some of several, and does not say which. */
    IS_ONE_OF_SEVERAL,
    /** Its status gives it no right to replace it, and yet it differs. */
    CONTRADICTS,
    /** It would contradict it, if it is of the same thing. */
    MAY_CONTRADICT
  }

  private record Kind(Order order, Subject subject) {
    static Kind of(Entry entry) {
      return new Kind(orderOf(entry), entry.result.subject());
    }

    boolean isOneWith(Kind other) {
      boolean isImported = subject.code().isEmpty() || other.subject.code().isEmpty();
      return order.with(other.order) == SAME
          && (isImported || agreement(subject, other.subject) == SAME);
    }
  }

  private record Twins(Hash message, Order order, Subject subject) {}

  private record Reading(Hash message, String value) {}

  private record Line(Hash message, Names code, Names group) {
    static Line of(Entry entry, Report in) {
      return new Line(in.message(), entry.result.subject().code(), entry.result.subject().group());
    }
  }

  /**
   * One result.
   *
   * @param twins how many results of its message nothing tells from it, with itself
   * @param allies how many of those have its effect
   * @param place how many of those come before it
   */
  private record Entry(
      Report report, Result result, Piece piece, int twins, int allies, int place) {}

  private final Map<Piece, String> values = new HashMap<>();
  private final Map<Piece, String> unnamed = new HashMap<>();
  private final Map<Hash, String> tests = new HashMap<>();
  private final SetMultimap<Hash, String> valuesIn = HashMultimap.create();
  private final Map<Piece, String> notes = new HashMap<>();
  private final Map<Hash, String> orderNotes = new HashMap<>();
  private final ListMultimap<Reading, Entry> byReading = ArrayListMultimap.create();
  private final ListMultimap<Twins, Entry> byTwins = ArrayListMultimap.create();
  private final Set<Line> lines = new HashSet<>();

  /** The lines of each report that say of themselves that they correct or void something. */
  private final SetMultimap<Hash, Piece> corrections = HashMultimap.create();

  /** The stage to which a later line without a value has raised a result. */
  private final Map<Piece, Stage> confirmed = new HashMap<>();

  private final Set<Piece> critical = new HashSet<>();
  private final Set<Piece> hasReplaced = new HashSet<>();
  private final Set<Piece> inDoubt = new HashSet<>();
  private final Set<Piece> notesInDoubt = new HashSet<>();
  private final Map<Piece, Piece> replacements = new HashMap<>();
  private final SetMultimap<Hash, Hash> bearsOn = HashMultimap.create();
  private final ListMultimap<Hash, Entry> byMessage = ArrayListMultimap.create();
  private final List<Report> reports;

  private final Map<Piece, String> struck;

  /**
   * Some words may be missing. They only tell a repeated value from another.
   *
   * @param struck the words of results that are no longer shown
   */
  Standing(Collection<Report> all, Map<Piece, String> words, Map<Piece, String> struck) {
    this.struck = struck;
    reports = all.stream().sorted(Report.OLDEST_FIRST).toList();
    for (Report report : reports) {
      String said = "\n" + words.getOrDefault(new Piece(report.id(), Piece.NOTES), "");
      if (said.contains(ResultReader.NOTE)) {
        orderNotes.put(
            report.id(), ResultReader.unpadded(said.substring(said.indexOf(ResultReader.NOTE))));
      }
      String title = words.getOrDefault(new Piece(report.id(), Piece.TITLE), "");
      tests.put(report.id(), Heading.of("\n" + title).test());
    }
    List<Entry> entries = entries();
    entries.stream()
        .filter(it -> words.containsKey(it.piece))
        .forEach(it -> read(it, words.getOrDefault(it.piece, "")));
    entries.forEach(it -> lines.add(Line.of(it, it.report)));
    entries.stream().filter(it -> it.result.critical()).forEach(it -> critical.add(it.piece));
    entries.forEach(it -> byMessage.put(it.report.message(), it));
    weighEach(entries, this::replace);
    entries.stream().filter(Standing::onlyAnnounces).forEach(it -> overtake(it, entries));
    doubtWhatGaveWayToNothing();
    weighEach(entries, this::doubt);
    entries.stream()
        .filter(it -> it.result.effect() == Effect.CANCELS_THE_ORDER)
        .forEach(it -> cancel(it, entries));
    entries.stream()
        .filter(it -> it.result.subject().equals(Subject.NONE) && it.result.effect().leavesAll())
        .forEach(it -> doubtNotesOf(it, words));
    reports.stream()
        .filter(it -> it.facts().corrected() && !it.facts().cancels() && !it.isImported())
        .forEach(this::doubtOtherHeadings);
    for (Report report : reports) {
      if (!report.facts().order().parent().isEmpty()) {
        doubtIfItsParentChanged(report, entries);
        doubtIfItsParentIsRenamed(report);
      }
    }
  }

  /** Oldest first. */
  List<Report> reports() {
    return reports;
  }

  static List<Piece> resultsOf(Report report) {
    return IntStream.range(0, report.facts().results().size())
        .mapToObj(i -> new Piece(report.id(), Piece.FIRST_RESULT + i))
        .toList();
  }

  boolean stands(Piece result) {
    return !replacements.containsKey(result);
  }

  boolean isInDoubt(Piece result) {
    return inDoubt.contains(result);
  }

  /** For the empty result of a report that says all in its notes. */
  boolean hasNotesInDoubt(Piece result) {
    return notesInDoubt.contains(result);
  }

  /** For one that may conflict with something outside these reports. */
  void putInDoubt(Report report) {
    inDoubt.addAll(resultsOf(report));
  }

  boolean isCritical(Piece result) {
    return critical.contains(result);
  }

  /** A result that stands, and is that one or has taken its place. */
  Piece inPlaceOf(Piece result) {
    Piece last = result;
    while (!stands(last)) {
      last = replacements.getOrDefault(last, last);
    }
    return last;
  }

  /** Whether whoever was shown the one must be shown the other. */
  boolean followsUp(Report later, Report earlier) {
    return bearsOn.containsEntry(later.id(), earlier.id())
        || ((later.facts().corrected() || earlier.facts().preliminary())
            && !later.message().equals(earlier.message())
            && precedes(earlier, later));
  }

  /** Whether it is an earlier report of the same order. */
  static boolean precedes(Report earlier, Report later) {
    return !later.isImported()
        && Report.OLDEST_FIRST.compare(earlier, later) < 0
        && later.facts().order().with(earlier.facts().order()) == SAME;
  }

  private void read(Entry entry, String words) {
    String value = ResultReader.readingIn(words, entry.result.subject());
    values.put(entry.piece, value);
    unnamed.put(entry.piece, ResultReader.withoutName(value, entry.result.subject()));
    valuesIn.put(entry.report.id(), value);
    byReading.put(new Reading(entry.report.message(), value), entry);
    notes.put(entry.piece, ResultReader.notesInPlaceOfANumber(words, entry.result.subject()));
    if (ResultReader.saysCorrected(words) || entry.result.effect() == Effect.VOIDS) {
      corrections.put(entry.report.id(), entry.piece);
    }
  }

  /** Its reading after its name. Empty if it is not shown. */
  private String valueOf(Entry entry) {
    return unnamed.getOrDefault(entry.piece, "");
  }

  /** The same, or what it was before it was struck out. */
  private String lastValueOf(Entry entry) {
    Subject subject = entry.result.subject();
    return unnamed.containsKey(entry.piece)
        ? valueOf(entry)
        : ResultReader.withoutName(
            ResultReader.readingIn(struck.getOrDefault(entry.piece, ""), subject), subject);
  }

  /** Gives each result that can replace another, with what it does to those before it. */
  private void weighEach(
      List<Entry> entries, BiConsumer<Entry, ListMultimap<Bearing, Entry>> judge) {
    ListMultimap<Long, Entry> byCode = ArrayListMultimap.create();
    for (Entry later : entries) {
      List<Long> codes = codesOf(later.result.subject());
      if (later.result.effect().leavesAll()) {
        codes.forEach(code -> confirm(later, byCode.get(code)));
      } else if (later.result.effect().isAResult() || later.result.effect() == Effect.VOIDS) {
        Map<Hash, Agreement> orders = new HashMap<>();
        ListMultimap<Bearing, Entry> found = ArrayListMultimap.create();
        for (Entry other : Iterables.concat(Lists.transform(codes, byCode::get))) {
          Agreement order =
              orders.computeIfAbsent(
                  other.report.id(),
                  _ ->
                      later.report.facts().corrected()
                          ? orderOf(later).asCorrectionOf(orderOf(other))
                          : orderOf(later).with(orderOf(other)));
          found.put(bearing(later, other, order), other);
        }
        found.removeAll(Bearing.NONE);
        judge.accept(later, found);
      }
      codes.forEach(code -> byCode.put(code, later));
    }
  }

  private void confirm(Entry line, List<Entry> earlier) {
    earlier.reversed().stream()
        .filter(it -> it.result.effect().isAResult() && Kind.of(line).isOneWith(Kind.of(it)))
        .findFirst()
        .ifPresent(
            it -> confirmed.put(it.piece, Comparators.max(stageOf(it), line.result.stage())));
  }

  private Stage stageOf(Entry entry) {
    return confirmed.getOrDefault(entry.piece, entry.result.stage());
  }

  /** If it fits results that are not of one thing, it replaces only those that it names exactly. */
  private void replace(Entry later, ListMultimap<Bearing, Entry> found) {
    List<Entry> fitting = found.get(Bearing.REPLACES);
    List<Kind> kinds =
        Stream.of(Bearing.REPLACES, Bearing.MAY_REPLACE, Bearing.IS_ONE_OF_SEVERAL)
            .flatMap(it -> found.get(it).stream())
            .filter(it -> stands(it.piece))
            .filter(it -> agreement(later.result.subject(), it.result.subject()) == SAME)
            .map(Kind::of)
            .distinct()
            .toList();
    boolean areOneThing =
        kinds.stream().allMatch(one -> kinds.stream().allMatch(one::isOneWith))
            && fitting.stream().noneMatch(it -> mayBeAnotherSample(it, later, fitting));
    for (Entry earlier : fitting) {
      if (areOneThing || Kind.of(earlier).equals(Kind.of(later))) {
        bearsOn.put(later.report.id(), earlier.report.id());
        // Twins replace together.
        if (stands(earlier.piece) || inPlaceOf(earlier.piece).report().equals(later.report.id())) {
          replacements.put(earlier.piece, later.piece);
          hasReplaced.add(later.piece);
        }
      }
    }
  }

  /** Release 0.5.0 kept no result's time or specimen, so only its value shows that it is a copy. */
  private boolean mayBeAnotherSample(Entry old, Entry later, List<Entry> fitting) {
    String value = values.getOrDefault(old.piece, "");
    if (!old.report.isImported() || value.isEmpty() || !stands(old.piece)) {
      return false;
    }
    boolean namesASample =
        !later.result.subject().taken().isEmpty()
            || orderOf(later).sample().stream().anyMatch(it -> !it.isEmpty());
    // A line that corrects, or ends a preliminary one, shows that its sample was reported before.
    boolean followsUp =
        corrections.containsEntry(later.report.id(), later.piece)
            || old.result.stage() == Stage.PRELIMINARY;
    Names taken = later.result.subject().taken();
    boolean isTheOrders = taken.isEmpty() || taken.equals(orderOf(later).taken());
    if (namesASample
        && !(followsUp && isTheOrders)
        && Stream.concat(Stream.of(later), fitting.stream())
            .noneMatch(it -> !it.report.isImported() && value.equals(values.get(it.piece)))) {
      return true;
    }
    return fitting.stream()
        .filter(it -> !it.report.id().equals(old.report.id()))
        .filter(it -> stands(it.piece) || inPlaceOf(it.piece).report().equals(later.report.id()))
        .filter(it -> !"".equals(values.get(it.piece)))
        .anyMatch(
            it ->
                !value.equals(values.get(it.piece))
                    || (namesASample
                        && it.report.isImported()
                        && it.result.stage() == Stage.FINAL));
  }

  private void doubt(Entry later, ListMultimap<Bearing, Entry> found) {
    List<Entry> named = new ArrayList<>(found.get(Bearing.CONTRADICTS));
    if (hasReplaced.contains(later.piece)) {
      named.addAll(found.get(Bearing.REPLACES));
    }
    found.forEach(
        (bearing, earlier) -> {
          if (stands(earlier.piece) && castsDoubt(later, bearing, earlier, named)) {
            inDoubt.add(earlier.piece);
            inDoubt.add(later.piece);
            bearsOn.put(later.report.id(), earlier.report.id());
          }
        });
  }

  /**
   * Doubt is the default. That it certainly names some results does not clear another, which may be
   * a copy of them.
   */
  private boolean castsDoubt(Entry later, Bearing bearing, Entry earlier, List<Entry> named) {
    return switch (bearing) {
      case MAY_BE_MEANT -> !hasReplaced.contains(later.piece) || !isApart(earlier, later, named);
      case MAY_CONTRADICT ->
          stands(later.piece)
              && (!continuesASeries(later, earlier)
                  || named.stream().anyMatch(it -> repeats(it, earlier)))
              && !isApart(earlier, later, named)
              && !isListedBeside(earlier, Kind.of(later));
      default -> true;
    };
  }

  /** A correction that found nothing to replace may have moved the time of any sample. */
  private boolean continuesASeries(Entry later, Entry earlier) {
    String value = valueOf(later);
    String before = valueOf(earlier);
    return (earlier.result.stage() != Stage.CORRECTED || hasReplaced.contains(earlier.piece))
        && !earlier.result.subject().isProse()
        && (Times.differ(orderOf(later).taken(), orderOf(earlier).taken())
            || Times.differ(later.result.subject().taken(), earlier.result.subject().taken()))
        && (ResultReader.numbersDiffer(value, before)
            || (ResultReader.isANumber(value) && value.equals(before)));
  }

  /** Only the laboratory can show that they are two things, as by listing them side by side. */
  private boolean isApart(Entry earlier, Entry later, List<Entry> named) {
    return named.stream().anyMatch(it -> areSideBySide(it, earlier))
        || isAnotherSample(earlier, named)
        || Stream.concat(named.stream(), Stream.of(later))
            .anyMatch(it -> isListedBeside(it, Kind.of(earlier)));
  }

  /** It stood undisputed beside a final result that has another time and another number. */
  private boolean isAnotherSample(Entry earlier, List<Entry> named) {
    Names taken = earlier.result.subject().taken();
    return earlier.result.stage() == Stage.FINAL
        && !earlier.result.subject().isProse()
        && !inDoubt.contains(earlier.piece)
        && named.stream()
            .filter(it -> it.result.stage() == Stage.FINAL)
            .anyMatch(it -> it.result.subject().taken().with(taken) == DIFFERENT)
        && named.stream()
            .allMatch(it -> ResultReader.numbersDiffer(lastValueOf(it), valueOf(earlier)));
  }

  private boolean isListedBeside(Entry entry, Kind kind) {
    return byMessage.get(entry.report.message()).stream()
        .filter(it -> Kind.of(it).isOneWith(kind) && !Kind.of(it).isOneWith(Kind.of(entry)))
        .anyMatch(it -> areSideBySide(it, entry));
  }

  /** Two orders of one message may each give the same result. */
  private boolean areSideBySide(Entry one, Entry other) {
    return one.report.id().equals(other.report.id())
        || (one.report.message().equals(other.report.message())
            && (!repeats(one, other) || isFromElsewhere(one, other)));
  }

  /** What replaced them has been withdrawn or erased, and so cannot be shown in their place. */
  private void doubtWhatGaveWayToNothing() {
    List<Piece> orphans =
        replacements.keySet().stream().filter(it -> !values.containsKey(inPlaceOf(it))).toList();
    orphans.forEach(replacements::remove);
    inDoubt.addAll(orphans);
  }

  private Bearing bearing(Entry later, Entry earlier, Agreement order) {
    int rise = later.result.stage().compareTo(stageOf(earlier));
    if (order == DIFFERENT
        || later.report.isImported()
        || (rise <= 0 && later.report.message().equals(earlier.report.message()))
        || later.report.id().equals(earlier.report.id())) {
      return Bearing.NONE;
    }
    Agreement subject = agreement(later.result.subject(), earlier.result.subject());
    boolean mayReplace =
        later.report.facts().corrected()
            || rise > 0
            || (rise == 0 && later.result.stage() != Stage.FINAL);
    if (subject == DIFFERENT) {
      return areLinesOfOneText(later.result.subject(), earlier.result.subject())
              && (mayReplace || leavesOut(later, earlier))
          ? Bearing.IS_ONE_OF_SEVERAL
          : Bearing.NONE;
    }
    boolean isCertain = order == SAME && subject == SAME;
    if (!mayReplace) {
      if (!differs(later, earlier) || isAccountedFor(later, earlier)) {
        return Bearing.NONE;
      }
      return isCertain ? Bearing.CONTRADICTS : Bearing.MAY_CONTRADICT;
    }
    boolean mayBeNoNews =
        isCertain && (mayBeTheOlder(later, earlier) || mayOnlyBePending(later, earlier));
    if (!isCertain
        || mayBeNoNews
        || mayOnlyComment(later.result, earlier.result, valueOf(earlier))) {
      if (repeats(later, earlier) && !describesAnew(later, earlier)) {
        return Bearing.NONE;
      }
      return mayBeNoNews ? Bearing.MAY_REPLACE : Bearing.MAY_BE_MEANT;
    }
    boolean mayLeaveAnAddendum =
        earlier.result.effect() == Effect.APPENDS
            && !valuesIn.containsEntry(later.report.id(), values.get(earlier.piece));
    return later.allies >= earlier.twins
            && !mayLeaveAnAddendum
            && !mayOnlyBePending(twinFor(earlier, later), earlier)
        ? Bearing.REPLACES
        : Bearing.IS_ONE_OF_SEVERAL;
  }

  /**
   * Of a report that release 0.5.0 posted, only when it did so is known, and by another clock than
   * the laboratory's. So it takes a higher status too to show which is the later.
   */
  private boolean mayBeTheOlder(Entry entry, Entry old) {
    long reported = entry.report.facts().reportedMillis();
    return old.report.isImported()
        && ((reported > 0 && reported < old.report.facts().sentMillis())
            || (entry.result.stage().compareTo(old.result.stage()) <= 0
                && values.containsKey(old.piece)
                && !repeats(entry, old)
                && !plainlyFollows(entry, old)));
  }

  /** It withdraws that very value, or the old one was preliminary and had none. */
  private boolean plainlyFollows(Entry entry, Entry old) {
    String before = values.getOrDefault(old.piece, "");
    return (entry.result.effect() == Effect.VOIDS
            && values.getOrDefault(entry.piece, "").endsWith(", " + before))
        || (old.result.stage() == Stage.PRELIMINARY && ResultReader.isEmpty(before));
  }

  /** The one of its twins that has the earlier one's place. */
  private Entry twinFor(Entry earlier, Entry later) {
    List<Entry> twins = byTwins.get(twinsOf(later.report, later.result));
    return earlier.twins > 1 && earlier.place < twins.size() ? twins.get(earlier.place) : later;
  }

  /** A corrected report may list what it does not correct in words, and with any status. */
  private boolean mayOnlyBePending(Entry later, Entry earlier) {
    if (earlier.result.effect() != Effect.GIVES_A_VALUE) {
      return false;
    }
    boolean isPreliminary = later.result.stage() == Stage.PRELIMINARY;
    if (isPreliminary && stageOf(earlier).compareTo(Stage.PRELIMINARY) > 0) {
      return true;
    }
    String value = valueOf(later);
    String before = valueOf(earlier);
    if (value.isEmpty() || before.isEmpty() || later.result.effect() == Effect.VOIDS) {
      return false;
    }
    if (ResultReader.saysPending(value, later.result.subject())
        && earlier.result.stage() != Stage.AWAITED) {
      return !ResultReader.isEmpty(before)
          && !ResultReader.saysPending(before, earlier.result.subject());
    }
    boolean deletes =
        later.result.effect() == Effect.GIVES_A_VALUE
            && later.result.stage() != Stage.AWAITED
            && ResultReader.isEmpty(value);
    return ResultReader.isANumber(before)
        && !ResultReader.mayHoldANumber(value)
        && (isPreliminary
            || (later.report.facts().corrected()
                && !deletes
                && !earlier.result.subject().isProse()
                && !(earlier.report.isImported() && later.result.subject().isProse())));
  }

  /** An empty or pending line, or prose under a measurement's code, need not be a new value. */
  private static boolean mayOnlyComment(Result later, Result earlier, String reading) {
    return earlier.effect() == Effect.GIVES_A_VALUE
        && earlier.stage() != Stage.AWAITED
        && (later.effect() == Effect.GIVES_NO_VALUE
            || later.stage() == Stage.AWAITED
            || (later.effect() == Effect.GIVES_A_VALUE
                && later.subject().isProse()
                && !earlier.subject().isProse()
                && !isAPlaceholder(earlier, reading, later)
                && !earlier.subject().code().isEmpty()));
  }

  /** A word such as "Pending", which final prose is meant to replace. */
  private static boolean isAPlaceholder(Result earlier, String reading, Result later) {
    return earlier.stage() == Stage.PRELIMINARY
        && later.stage().compareTo(Stage.FINAL) >= 0
        && !earlier.critical()
        && !ResultReader.mayHoldANumber(reading);
  }

  /** Their groups may only number them, so a shorter text may be meant to replace them all. */
  private static boolean areLinesOfOneText(Subject later, Subject earlier) {
    return later.isProse() && earlier.isProse() && later.code().with(earlier.code()) == SAME;
  }

  /** It begins the text again, and its message lacks that line. */
  private boolean leavesOut(Entry later, Entry earlier) {
    return lines.contains(Line.of(later, earlier.report))
        && !lines.contains(Line.of(earlier, later.report))
        && later.result.stage() != Stage.AWAITED
        && earlier.result.effect().isAResult();
  }

  private static Agreement agreement(Subject later, Subject earlier) {
    if (earlier.code().isEmpty()) {
      return later.hasSuffix() ? Agreement.UNKNOWN : SAME; // It was found by its old code.
    }
    if (later.code().with(earlier.code()) != SAME) {
      boolean mayBeCodedAnew =
          later.name().with(earlier.name()) == SAME
              && !later.code().sharesAnIssuerWith(earlier.code())
              && later.group().with(earlier.group()) != DIFFERENT;
      return mayBeCodedAnew ? Agreement.UNKNOWN : DIFFERENT;
    }
    Agreement group = later.group().withOptional(earlier.group());
    // Some laboratories date a result by its sample, and some by its measurement.
    return group == SAME
            && (later.taken().with(earlier.taken()) == DIFFERENT
                || later.name().with(earlier.name()) == DIFFERENT)
        ? Agreement.UNKNOWN
        : group;
  }

  private boolean repeats(Entry later, Entry earlier) {
    return values.containsKey(later.piece)
        && values.get(later.piece).equals(values.get(earlier.piece))
        && !notesDiffer(later, earlier);
  }

  private boolean notesDiffer(Entry later, Entry earlier) {
    return conflict(notes.getOrDefault(later.piece, ""), notes.getOrDefault(earlier.piece, ""))
        || (!ResultReader.isANumber(valueOf(later))
            && !later.report.message().equals(earlier.report.message())
            && orderNotesDiffer(later.report, earlier.report));
  }

  private boolean orderNotesDiffer(Report later, Report earlier) {
    return conflict(
        orderNotes.getOrDefault(later.id(), ""), orderNotes.getOrDefault(earlier.id(), ""));
  }

  /** Notes that have only been added to, as when the ward was phoned, do not. */
  private static boolean conflict(String said, String before) {
    return !(said + "\n").contains(before + "\n") && !(before + "\n").contains(said + "\n");
  }

  private boolean differs(Entry later, Entry earlier) {
    return later.result.stage() != Stage.AWAITED
        && !earlier.result.effect().leavesAll()
        && values.containsKey(earlier.piece)
        && values.containsKey(later.piece)
        && (!repeatsInItsPlace(later, earlier) || describesAnew(later, earlier));
  }

  /** Only their order tells twins apart, as with the lines of a text. */
  private boolean repeatsInItsPlace(Entry later, Entry earlier) {
    List<Entry> twins = byTwins.get(twinsOf(earlier.report, earlier.result));
    return later.twins >= earlier.twins
        && later.place < twins.size()
        && repeats(later, twins.get(later.place));
  }

  /** The value is not all that a result says: what it is of may be what has been put right. */
  private boolean describesAnew(Entry later, Entry earlier) {
    boolean corrects = later.report.facts().corrected();
    if (!corrects && earlier.result.stage() == Stage.PARTIAL) {
      return false; // The rest of a partial report may find the same in another sample.
    }
    // Many laboratories date every line anew whenever they send it.
    Set<Piece> marked = corrections.get(later.report.id());
    boolean mayCorrectItsTime = corrects && (marked.isEmpty() || marked.contains(later.piece));
    return isFromElsewhere(later, earlier)
        || Times.differ(orderOf(later).taken(), orderOf(earlier).taken())
        || (mayCorrectItsTime
            && Times.differ(later.result.subject().taken(), earlier.result.subject().taken()))
        || (orderOf(later).test().with(orderOf(earlier).test()) == DIFFERENT
            && !hasReplaced.contains(later.piece));
  }

  private static boolean isFromElsewhere(Entry one, Entry other) {
    return orderOf(one).hasAnotherSpecimenThan(orderOf(other))
        || one.result.subject().isFromElsewhereThan(other.result.subject());
  }

  /** One of them only repeats a line that the laboratory listed beside the other. */
  private boolean isAccountedFor(Entry later, Entry earlier) {
    return !later.result.subject().equals(earlier.result.subject())
        && (isRepeatedBeside(later, earlier) || isRepeatedBeside(earlier, later));
  }

  private boolean isRepeatedBeside(Entry entry, Entry other) {
    Subject own = entry.result.subject();
    Agreement fit = agreement(own, other.result.subject());
    return byReading
        .get(new Reading(other.report.message(), values.getOrDefault(entry.piece, "")))
        .stream()
        .anyMatch(
            it ->
                !it.result.subject().equals(other.result.subject())
                    && orderOf(it).equals(orderOf(other))
                    && agreement(own, it.result.subject()).compareTo(fit) <= 0
                    && repeats(entry, it)
                    && !describesAnew(entry, it));
  }

  /** The laboratory does not say whether what it reported before still holds. */
  private void cancel(Entry cancellation, List<Entry> all) {
    for (Entry other : all) {
      if (OLDEST_FIRST.compare(other, cancellation) < 0
          && other.result.effect().isAResult()
          && orderOf(other).with(orderOf(cancellation)) != DIFFERENT) {
        inDoubt.add(other.piece);
        bearsOn.put(cancellation.report.id(), other.report.id());
      }
    }
  }

  private void doubtNotesOf(Entry heading, Map<Piece, String> words) {
    String said = words.getOrDefault(heading.piece.beside(Piece.NOTES), "");
    if (!orderNotes.containsKey(heading.report.id())) {
      return;
    }
    for (Report later : reports) {
      if (later.message().equals(heading.report.message())
          || Report.OLDEST_FIRST.compare(heading.report, later) >= 0
          || later.facts().order().with(orderOf(heading)) == DIFFERENT) {
        continue;
      }
      if (later.facts().revises()) {
        if (later.facts().cancels()
            || !said.equals(words.get(new Piece(later.id(), Piece.NOTES)))) {
          notesInDoubt.add(heading.piece);
          bearsOn.put(later.id(), heading.report.id());
        }
      } else if (stands(heading.piece) && orderNotesDiffer(later, heading.report)) {
        doubtAllOf(later, heading.report);
      }
    }
  }

  /** A correction whose heading no earlier report has may put right the heading itself. */
  private void doubtOtherHeadings(Report correction) {
    Order order = correction.facts().order();
    List<Report> before =
        reports.subList(0, reports.indexOf(correction)).stream()
            .filter(it -> !it.message().equals(correction.message()))
            .filter(it -> order.asCorrectionOf(it.facts().order()) != DIFFERENT)
            .toList();
    if (before.stream().anyMatch(it -> order.with(it.facts().order()) == SAME)) {
      return;
    }
    boolean addsNoLine =
        correction.facts().results().stream()
            .allMatch(line -> before.stream().anyMatch(it -> sendsAgain(line, it)));
    for (Report earlier : before) {
      Order old = earlier.facts().order();
      boolean isAnother =
          order.test().with(old.test()) == DIFFERENT
              ? !addsNoLine
                  || (!namesAnAnalyte(order)
                      && correction.facts().results().stream()
                          .anyMatch(it -> sendsAgain(it, earlier)))
              : order.hasAnotherSpecimenThan(old) || Times.differ(order.taken(), old.taken());
      if (isAnother
          && reports.stream()
              .filter(it -> it.message().equals(correction.message()))
              .noneMatch(it -> it.facts().order().with(old) == SAME)) {
        doubtAllOf(correction, earlier);
      }
    }
  }

  /** Its test has the code or the name of one of its lines, and so may be part of a panel. */
  private boolean namesAnAnalyte(Order order) {
    for (Report report : reports) {
      if (report.facts().order().test().equals(order.test())
          && report.facts().results().stream()
              .map(it -> it.subject().code().and(it.subject().name()))
              .anyMatch(
                  it ->
                      it.sharesAnyWith(order.test())
                          || it.has(tests.getOrDefault(report.id(), "")))) {
        return true;
      }
    }
    return false;
  }

  /** Sensitivities hold only for the organism that had been reported when they were. */
  private void doubtIfItsParentChanged(Report child, List<Entry> all) {
    Order order = child.facts().order();
    List<Entry> known = new ArrayList<>();
    List<Entry> since = new ArrayList<>();
    for (Entry entry : all) {
      if (order.mayFollowUp(orderOf(entry)) && order.mayHaveAsParent(entry.result.subject())) {
        (wasKnownTo(child, entry.report) ? known : since).add(entry);
      }
    }
    Set<Piece> knownPieces = known.stream().map(Entry::piece).collect(Collectors.toSet());
    List<String> then =
        known.stream()
            .filter(it -> !knownPieces.contains(replacements.get(it.piece)))
            .map(this::lastValueOf)
            .toList();
    for (Entry line : since) {
      boolean cancels =
          line.result.effect() == Effect.CANCELS_THE_ORDER
              && known.stream()
                  .filter(it -> it.result.effect().isAResult())
                  .anyMatch(it -> orderOf(it).with(orderOf(line)) != DIFFERENT);
      boolean changes =
          revises(line)
              && !then.contains(valueOf(line))
              && since.stream()
                  .filter(it -> it.report.id().equals(line.report.id()))
                  .noneMatch(it -> isNamedInTheTitle(it, child));
      if (cancels || changes) {
        doubtBecauseOf(line.report, child);
      }
    }
  }

  /** A correction may keep its report's time, so when it was sent counts too. */
  private static boolean wasKnownTo(Report child, Report parent) {
    return parent.message().equals(child.message())
        || parent.isImported()
        || (Report.OLDEST_FIRST.compare(parent, child) < 0
            && parent.facts().sentMillis() <= child.facts().sentMillis());
  }

  private boolean revises(Entry line) {
    return stands(line.piece)
        && (line.result.effect() == Effect.VOIDS
            || (line.result.effect() == Effect.GIVES_A_VALUE
                && line.result.stage() != Stage.AWAITED
                && (line.report.facts().corrected()
                    || hasReplaced.contains(line.piece)
                    || inDoubt.contains(line.piece))));
  }

  private boolean isNamedInTheTitle(Entry line, Report child) {
    return line.result.effect() == Effect.GIVES_A_VALUE
        && ResultReader.gives(valueOf(line), parentOf(child));
  }

  /** A later report of its own order names another organism. */
  private void doubtIfItsParentIsRenamed(Report child) {
    for (Report later : reports) {
      if (precedes(child, later)
          && !later.message().equals(child.message())
          && !parentOf(child).isEmpty()
          && !parentOf(later).isEmpty()
          && !parentOf(later).equalsIgnoreCase(parentOf(child))) {
        doubtBecauseOf(later, child);
      }
    }
  }

  private void doubtBecauseOf(Report later, Report earlier) {
    if (resultsOf(earlier).stream().anyMatch(this::stands)) {
      bearsOn.put(later.id(), earlier.id());
      doubtAllOf(earlier);
    }
  }

  private String parentOf(Report child) {
    return ReportReader.parentIn(tests.getOrDefault(child.id(), ""));
  }

  private static boolean sendsAgain(Result line, Report earlier) {
    List<Long> codes = codesOf(line.subject());
    return !line.effect().leavesAll()
        && earlier.facts().results().stream()
            .map(Result::subject)
            .filter(it -> !Collections.disjoint(codes, codesOf(it)))
            .anyMatch(it -> agreement(line.subject(), it) != DIFFERENT);
  }

  private void doubtAllOf(Report later, Report earlier) {
    if (resultsOf(earlier).stream().anyMatch(this::stands)) {
      doubtBecauseOf(later, earlier);
      doubtAllOf(later);
    }
  }

  private void doubtAllOf(Report report) {
    if (report.facts().results().stream().anyMatch(it -> !it.subject().equals(Subject.NONE))) {
      inDoubt.addAll(resultsOf(report));
    } else if (!report.facts().cancels() && orderNotes.containsKey(report.id())) {
      notesInDoubt.addAll(resultsOf(report));
    }
  }

  /** A report that only says that results are to come. */
  private static boolean onlyAnnounces(Entry entry) {
    return entry.result.subject().equals(Subject.NONE) && entry.report.facts().preliminary();
  }

  private void overtake(Entry announcement, List<Entry> all) {
    all.stream()
        .filter(
            it ->
                OLDEST_FIRST.compare(announcement, it) < 0
                    && followsUp(it.report, announcement.report))
        .findFirst()
        .ifPresent(it -> replacements.put(announcement.piece, it.piece));
  }

  private List<Entry> entries() {
    Map<Twins, Multiset<Effect>> effects = new HashMap<>();
    for (Report report : reports) {
      for (Result result : report.facts().results()) {
        effects
            .computeIfAbsent(twinsOf(report, result), _ -> HashMultiset.create())
            .add(sideOf(result));
      }
    }
    List<Entry> entries = new ArrayList<>();
    for (Report report : reports) {
      for (Piece piece : resultsOf(report)) {
        Result result = report.facts().results().get(piece.number() - Piece.FIRST_RESULT);
        Multiset<Effect> twins =
            effects.getOrDefault(twinsOf(report, result), HashMultiset.create());
        List<Entry> before = byTwins.get(twinsOf(report, result));
        entries.add(
            new Entry(
                report, result, piece, twins.size(), twins.count(sideOf(result)), before.size()));
        before.add(entries.getLast());
      }
    }
    entries.sort(OLDEST_FIRST);
    return entries;
  }

  /** A blank line is part of its text. */
  private static Effect sideOf(Result result) {
    return result.subject().isProse() && result.effect().isAResult()
        ? Effect.GIVES_A_VALUE
        : result.effect();
  }

  /** A partial report's final lines are given its order's time, which tells them from no other. */
  private static Twins twinsOf(Report report, Result result) {
    Report.Facts facts = report.facts();
    Names given = facts.preliminary() && !facts.corrected() ? facts.order().taken() : Names.NONE;
    return new Twins(report.message(), facts.order(), result.subject().without(given));
  }

  private static Order orderOf(Entry entry) {
    return entry.report.facts().order();
  }

  private static List<Long> codesOf(Subject subject) {
    return Stream.concat(
            subject.code().and(subject.name()).all().stream().map(Names.Name::value),
            Stream.of(subject.oldCode()))
        .filter(it -> it != 0)
        .distinct()
        .toList();
  }
}
