package org.chainmail.client.content;

import com.google.common.collect.Comparators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.content.VersionLine.Said;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * Decides which version of a message is current. An original and all that correct it, directly or
 * through one another, are versions of one message, and the last that its author wrote stands.
 */
public final class Corrections {
  /** A hash names a message. The author is here so that only the author can correct it. */
  private record Name(UserId author, Hash hash) {}

  private record Known(Message correction, Place through) {}

  private final List<ConversationId> parts;
  private final Function<Citation, Optional<Message>> find;
  private final Comparator<Place> along;
  private final Map<Name, VersionLine> lines = new HashMap<>();

  /** By author, the lines whose first version is not at hand. */
  private final Map<UserId, Set<VersionLine>> rootless = new HashMap<>();

  /** By author, the last message that cannot be read here, and so may be any correction. */
  private final Map<UserId, Place> lastIllegible = new HashMap<>();

  /** By a correction's place, how far its device had got. */
  private final NavigableMap<Place, Known> known;

  private Optional<Place> lastUnread = Optional.empty();

  /**
   * @param parts those into which restores have divided the history, the oldest first
   * @param find gives a cited message, wherever it lies
   */
  public Corrections(List<ConversationId> parts, Function<Citation, Optional<Message>> find) {
    this.parts = parts;
    this.find = find;
    along =
        Comparator.comparingInt((Place place) -> parts.indexOf(place.part()))
            .thenComparingLong(Place::index);
    known = new TreeMap<>(along);
  }

  /** In any order, and any number of times. */
  public void add(Message message) {
    if (message.disowned()) {
      return;
    }
    if (isIllegible(message)) {
      lastIllegible.merge(
          message.author(), Place.of(message), (one, other) -> Comparators.max(one, other, along));
    } else if (message.content().flatMap(Content::corrects).isPresent()) {
      message
          .content()
          .flatMap(Content::version)
          .ifPresent(version -> known.put(Place.of(message), new Known(message, version.known())));
      link(message);
    } else if (message.content().isPresent() && lineOf(message).isPresent()) {
      link(message);
    }
  }

  /** Whether it may be a correction that cannot be read here. */
  public static boolean isIllegible(Message message) {
    return message.legibility() != Message.Legibility.READABLE;
  }

  private void link(Message message) {
    UserId author = message.author();
    VersionLine line = join(newLine(), new Name(author, message.hash()));
    Deque<Message> found = new ArrayDeque<>(List.of(message));
    for (Message version = found.poll(); version != null; version = found.poll()) {
      if (!line.holds(version)) {
        line.add(version);
        for (Citation cited : version.content().map(Corrections::earlierOf).orElse(List.of())) {
          boolean isNew = !lines.containsKey(new Name(author, cited.hash()));
          line = join(line, new Name(author, cited.hash()));
          if (isNew) {
            find.apply(cited)
                .filter(cited::matches)
                .filter(it -> it.author().equals(author) && it.content().isPresent())
                .ifPresent(found::add);
          }
        }
      }
    }
    if (line.holdsFirst()) {
      rootlessOf(author).remove(line);
    } else {
      rootlessOf(author).add(line);
    }
  }

  private static List<Citation> earlierOf(Content content) {
    return Stream.concat(
            content.corrects().stream(), content.version().flatMap(Version::first).stream())
        .toList();
  }

  private VersionLine newLine() {
    return new VersionLine(Comparator.comparing(Place::of, along));
  }

  /** Gives the one line that holds both. */
  private VersionLine join(VersionLine line, Name name) {
    VersionLine other = lines.get(name);
    if (other == null) {
      line.names().add(name.hash);
      lines.put(name, line);
    } else if (!other.equals(line)) {
      other.absorb(line);
      line.names().forEach(hash -> lines.put(new Name(name.author, hash), other));
      rootlessOf(name.author).remove(line);
    }
    return other == null ? line : other;
  }

  private Set<VersionLine> rootlessOf(UserId author) {
    return rootless.computeIfAbsent(author, _ -> new LinkedHashSet<>());
  }

  /** Sets the newest entry that has not been added, in any part. Empty if all have been. */
  public void setLastUnread(Optional<Place> lastUnread) {
    this.lastUnread = lastUnread;
  }

  /**
   * Whether some correction from a place on was written without an entry. That may be a version
   * which was written later, though it landed first. Or it seems to keep something that its author
   * left out, and the entry may be the withdrawal that ended that.
   */
  public boolean needs(Place entry, Place since) {
    return known.tailMap(since).values().stream()
        .anyMatch(
            had ->
                isAfter(entry, had.through)
                    || (gainsAnExtension(had.correction) && mayBeginBy(had.correction, entry)));
  }

  private boolean gainsAnExtension(Message correction) {
    return asRecorded(correction).content().orElseThrow().extensions().size()
        > correction.content().orElseThrow().extensions().size();
  }

  /** Whether it corrects a message that is no later than an entry, or is not at hand. */
  boolean mayBeginBy(Message correction, Place entry) {
    return lineOf(correction)
        .filter(line -> !line.holdsFirst() || !isAfter(Place.of(line.inOrder().getFirst()), entry))
        .isPresent();
  }

  /** For a correction that may have yet to land. */
  boolean hasUrgentVersion(Content correction, UserId author) {
    return lineFor(correction, author).said().stream().anyMatch(it -> it.content().urgent());
  }

  /** The version that stands in its place. Empty if none is known to. */
  public Optional<Message> successorOf(Message message) {
    return lineOf(message)
        .map(line -> withoutWithdrawnPatient(line.shown(line.inOrder().getLast())))
        .filter(last -> !last.hash().equals(message.hash()));
  }

  /** The version that a correction replaced, which need not be the one that it cites. */
  public Optional<Message> predecessorOf(Message correction) {
    return lineOf(correction)
        .filter(line -> line.holds(correction))
        .flatMap(
            line -> {
              List<Message> all = line.inOrder();
              int at = all.stream().map(Message::hash).toList().indexOf(correction.hash());
              return at > 0 ? Optional.of(line.shown(all.get(at - 1))) : Optional.empty();
            })
        .map(this::withoutWithdrawnPatient);
  }

  /** With the file and urgency that it keeps from versions which its device did not know of. */
  public Message completed(Message message) {
    return withoutWithdrawnPatient(
        lineOf(message).map(line -> line.shown(message)).orElse(message));
  }

  /** Without a patient whom it only inherited, from a message that has been withdrawn since. */
  public Message withoutWithdrawnPatient(Message message) {
    return message
        .content()
        .filter(this::losesItsPatient)
        .map(it -> message.saying(it.withPatientWithdrawn()))
        .orElse(message);
  }

  private boolean losesItsPatient(Content content) {
    return PatientSource.in(content).stream()
        .anyMatch(
            source ->
                Optional.ofNullable(lines.get(new Name(source.author(), source.first()))).stream()
                    .flatMap(line -> line.said().stream())
                    .anyMatch(it -> it.content().isWithdrawn() && it.order() >= source.order()));
  }

  /** As {@link #completed}, but with what it said even if it has been withdrawn. */
  public Message asRecorded(Message message) {
    return lineOf(message).map(line -> line.completed(message)).orElse(message);
  }

  /** The version that withdrew it, which may be itself. */
  public Optional<Message> withdrawalOf(Message message) {
    return lineOf(message).flatMap(line -> line.withdrawalOf(message));
  }

  /** Whether it seems to stand, though a version that is not at hand may stand in its place. */
  public boolean mayBeCorrected(Message message) {
    Optional<Content> content = message.content().filter(it -> !it.isRemark());
    if (content.isEmpty() || message.disowned() || successorOf(message).isPresent()) {
      return false;
    }
    Optional<Place> had = content.flatMap(Content::version).map(Version::known);
    Place since = had.orElseGet(() -> Place.of(message));
    boolean isInLackedPart =
        !since.part().equals(message.conversation()) && !parts.contains(since.part());
    return isInLackedPart
        || mayLackAfter(since, message.author())
        || lineOf(message).filter(line -> mayJoinALaterLine(line, message)).isPresent();
  }

  private boolean mayLackAfter(Place since, UserId author) {
    return Stream.concat(
            lastUnread.stream(), Optional.ofNullable(lastIllegible.get(author)).stream())
        .anyMatch(place -> isAfter(place, since));
  }

  /** A correction of 0.3.0 names only the version before it, where the trail may end. */
  private boolean mayJoinALaterLine(VersionLine line, Message last) {
    Set<VersionLine> others = rootlessOf(last.author());
    return others.contains(line)
        && others.stream()
            .filter(other -> isAfter(Place.of(other.inOrder().getLast()), Place.of(last)))
            .anyMatch(other -> line.first().isEmpty() || other.first().isEmpty());
  }

  /**
   * Makes a draft the next version of its message, with the file and urgency of the one that stands
   * unless its author chose otherwise.
   *
   * @param unsent what the author has written that may yet land
   * @param head the newest entry that has been added
   */
  public Content written(
      Content draft, UserId author, List<Content> unsent, Place head, long nowMillis) {
    Version meant = draft.version().orElseThrow();
    VersionLine line = lineFor(draft, author);
    List<Said> earlier = new ArrayList<>(line.said());
    versionsAmong(unsent, line).forEach(it -> earlier.add(Said.of(it, nowMillis)));
    List<Extension> extensions = VersionLine.extensionsAfter(earlier, draft.extensions());
    long after =
        Stream.concat(
                earlier.stream().map(Said::order),
                Stream.of(meant.fileOrder(), meant.urgencyOrder()).filter(it -> it < meant.order()))
            .reduce(0L, Math::max);
    long order = Math.clamp(after + 1, nowMillis, Version.LAST_ORDER);
    earlier.add(
        new Said(
            draft,
            order,
            Math.min(meant.fileOrder(), order),
            Math.min(meant.urgencyOrder(), order)));
    Said file = VersionLine.latest(earlier, Said::fileOrder);
    Said urgency = VersionLine.latest(earlier, Said::urgencyOrder);
    Content next =
        new Content(
            draft.text(),
            urgency.content().urgent(),
            draft.cites(),
            file.content().file(),
            Optional.of(
                new Version(
                    meant.first().or(line::first),
                    order,
                    file.fileOrder(),
                    urgency.urgencyOrder(),
                    mayLackAfter(meant.known(), author) ? meant.known() : head,
                    meant.answers().or(line::answers))),
            extensions);
    // A reader who begins at this version would not meet the withdrawal.
    return losesItsPatient(next) ? next.withPatientWithdrawn() : next;
  }

  /** {@code unsent} is what its author has written that may yet land. */
  public Latest latest(Message anyVersion, List<Content> unsent) {
    Message standing = successorOf(anyVersion).orElseGet(() -> completed(anyVersion));
    VersionLine line = lineFor(Content.of("").correcting(anyVersion), anyVersion.author());
    return new Latest(standing, versionsAmong(unsent, line), !mayBeCorrected(standing));
  }

  /** A copy of the line that a draft would join. */
  private VersionLine lineFor(Content draft, UserId author) {
    VersionLine line = newLine();
    for (Citation cited : earlierOf(draft)) {
      line.names().add(cited.hash());
      Optional.ofNullable(lines.get(new Name(author, cited.hash()))).ifPresent(line::absorb);
    }
    return line;
  }

  private static List<Content> versionsAmong(List<Content> unsent, VersionLine line) {
    return unsent.stream()
        .filter(it -> earlierOf(it).stream().map(Citation::hash).anyMatch(line.names()::contains))
        .sorted(Comparator.comparingLong(it -> it.version().map(Version::order).orElse(0L)))
        .toList();
  }

  private boolean isAfter(Place one, Place other) {
    return along.compare(one, other) > 0;
  }

  private Optional<VersionLine> lineOf(Message message) {
    return Optional.ofNullable(lines.get(new Name(message.author(), message.hash())));
  }
}
