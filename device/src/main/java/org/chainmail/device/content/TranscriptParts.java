package org.chainmail.device.content;

import com.google.common.base.Joiner;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.CallState;
import org.chainmail.client.content.Caveats;
import org.chainmail.client.content.Content;
import org.chainmail.client.text.Legible;
import org.chainmail.device.directory.ColleagueLookups;
import org.chainmail.device.host.Callback;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** One part of a conversation as plain text, for people to read. It proves nothing by itself. */
public final class TranscriptParts implements Parts {

  private static final int BATCH = 500;

  private enum Stage {
    FETCH,
    LOOK_UP,
    ANNOTATE,
    WRITE,
    WHOLE
  }

  private final Steps steps;
  private final Summary summary;
  private final List<ConversationId> transcribed;
  private final Function<ConversationId, Timeline> timelines;
  private final ConversationReading reading;
  private final ColleagueLookups colleagues;
  private final boolean fresh;
  private final LongFunction<String> time;
  private final boolean isKeepers;
  private Stage stage = Stage.FETCH;
  private long next;

  /**
   * {@code transcribed} has every part in the same file, {@code fresh} says that the relay has just
   * answered, and {@code time} words a Unix time.
   */
  public TranscriptParts(
      Steps steps,
      Summary summary,
      List<ConversationId> transcribed,
      Function<ConversationId, Timeline> timelines,
      ConversationReading reading,
      ColleagueLookups colleagues,
      boolean fresh,
      LongFunction<String> time) {
    this.steps = steps;
    this.summary = summary;
    this.transcribed = transcribed;
    this.timelines = timelines;
    this.reading = reading;
    this.colleagues = colleagues;
    this.fresh = fresh;
    this.time = time;
    isKeepers = reading.isKeeper();
  }

  @Override
  public boolean isWhole() {
    return stage == Stage.WHOLE;
  }

  @Override
  public void next(Callback<byte[]> part) {
    Callback<String> text = part.from(words -> words.getBytes(StandardCharsets.UTF_8));
    switch (stage) {
      case FETCH -> {
        List<ConversationId> later = reading.unfetchedLaterParts(summary);
        if (later.isEmpty()) {
          stage = fresh ? Stage.LOOK_UP : Stage.ANNOTATE;
        }
        // Fetches all the rest, faster than reading back to it would.
        read(later.isEmpty() ? summary.id() : later.getFirst(), 0, text.from(_ -> ""));
      }
      case LOOK_UP -> {
        stage = Stage.ANNOTATE;
        colleagues.lookUp(
            summary.members().keySet(), Callback.of(_ -> text.accept(""), _ -> text.accept("")));
      }
      case ANNOTATE -> {
        stage = reading.readTowards(0, summary) ? stage : Stage.WRITE;
        steps.deferred(text).accept(stage == Stage.WRITE ? heading() : "");
      }
      case WRITE -> {
        Annotations annotations = reading.annotationsSince(0, summary);
        read(summary.id(), next, text.from(items -> entries(items, annotations)));
      }
      case WHOLE -> throw new IllegalStateException("the transcript is whole");
    }
  }

  private void read(ConversationId part, long index, Callback<List<Item>> result) {
    Callback<List<Item>> caller = steps.deferred(result);
    Runnable giveUp = () -> caller.fail("the relay has not supplied entry " + index);
    Consumer<Runnable> first = steps.within(Duration.ofMinutes(1), giveUp, Runnable::run);
    timelines
        .apply(part)
        .from(
            index,
            BATCH,
            Callback.of(
                items -> first.accept(() -> caller.accept(items)),
                why -> first.accept(() -> caller.fail(why))));
  }

  private String heading() {
    return "%s\nConversation %s\n".formatted(Legible.line(title()), summary.id())
        + summary
            .predecessor()
            .map(Control.Predecessor::conversation)
            .filter(earlier -> !transcribed.contains(earlier))
            .map("It continues %s, which this transcript does not hold.\n"::formatted)
            .orElse("")
        + (summary.status().state().accuses()
            ? "WARNING: tampering was detected in this conversation.\n"
            : "")
        + members();
  }

  private String title() {
    return summary.title().isEmpty()
        ? summary
            .partner()
            .map(user -> "Chat with " + colleagues.of(List.of(user)).getFirst().label())
            .orElse("No title")
        : summary.title();
  }

  private String entries(List<Item> items, Annotations annotations) {
    StringBuilder text = new StringBuilder();
    items.stream()
        .filter(item -> item.index() <= summary.shown())
        .forEach(item -> text.append(entry(item, annotations)));
    next = items.isEmpty() ? Long.MAX_VALUE : items.getLast().index() + 1;
    if (next > summary.shown()) {
      stage = Stage.WHOLE;
      text.append(omissions());
      summary.restoreCaution().ifPresent(it -> text.append("\n" + it + "\n"));
      text.append(
          summary.id().equals(transcribed.getLast())
              ? (fresh ? "" : "\nThe relay did not answer, so there may be newer messages.\n")
                  + "\nEnd of transcript.\n"
              : "\nThe relay was restored here, and the numbers start again.\n\n");
    }
    return text.toString();
  }

  private String omissions() {
    if (summary.status().state() == Status.State.FORKED) {
      return "\nINCOMPLETE: the relay signed two histories, and this is at most one of them.\n";
    }
    long last = summary.status().missing().map(Status.Missing::through).orElse(0L);
    last = Math.max(last, summary.head().index());
    return last > summary.shown()
        ? "\nINCOMPLETE: this device lacks entries #%d to #%d, or their key.\n"
            .formatted(summary.shown() + 1, last)
        : "";
  }

  private String members() {
    StringBuilder list = new StringBuilder("\nMembers at the end:\n");
    new TreeMap<>(summary.members())
        .forEach(
            (user, member) ->
                list.append(
                    "    @%s%s, since #%d: %s\n"
                        .formatted(
                            user,
                            member.admin() ? ", admin" : "",
                            member.admittedAt(),
                            colleagues.of(List.of(user)).getFirst().label())));
    return list.toString();
  }

  /** As {@link #describe}, and a founding names its members, however many they are. */
  public static String describeInFull(MembershipChange change, Function<UserId, String> nameOf) {
    List<String> others =
        change.added().stream()
            .filter(
                seat ->
                    change.index() == 0
                        && change.cause() == MembershipChange.Cause.CHOSEN
                        && !seat.user().equals(change.sender().subject()))
            .map(seat -> nameOf.apply(seat.user()) + (seat.admin() ? " (admin)" : ""))
            .toList();
    return describe(change, nameOf)
        + (others.isEmpty() ? "" : " with " + String.join(", ", others));
  }

  /** What a change did, such as "added Bob", with its author left for the caller to name. */
  public static String describe(MembershipChange change, Function<UserId, String> nameOf) {
    UserId author = change.sender().subject();
    Optional<String> cause = change.describeCause(nameOf);
    if (cause.isPresent()) {
      return cause.get();
    }
    if (change.index() == 0) {
      return "started this conversation";
    }
    if (change.added().isEmpty() && change.removed().equals(List.of(author))) {
      return "left";
    }
    List<String> deeds = new ArrayList<>();
    addDeed(deeds, "removed %s", change.removed(), nameOf);
    List<UserId> newcomers = change.newcomers();
    addDeed(deeds, "added %s", seated(change, newcomers, false), nameOf);
    addDeed(deeds, "added %s as admin", seated(change, newcomers, true), nameOf);
    addDeed(deeds, "made %s admin", seated(change, change.staying(), true), nameOf);
    addDeed(deeds, "made %s a plain member", seated(change, change.staying(), false), nameOf);
    return deeds.isEmpty() ? "changed nothing" : String.join(" and ", deeds);
  }

  private static List<UserId> seated(MembershipChange change, List<UserId> among, boolean admin) {
    Set<UserId> wanted = new HashSet<>(among);
    return change.added().stream()
        .filter(seat -> seat.admin() == admin && wanted.contains(seat.user()))
        .map(Control.Seat::user)
        .toList();
  }

  private static void addDeed(
      List<String> deeds, String deed, List<UserId> users, Function<UserId, String> nameOf) {
    if (!users.isEmpty()) {
      deeds.add(deed.formatted(Joiner.on(", ").join(users.stream().map(nameOf).toList())));
    }
  }

  private String entry(Item item, Annotations annotations) {
    String heading =
        "\n#%d @%s (%s)"
            .formatted(
                item.index(),
                item.sender().subject(),
                Legible.line(item.sender().claims().displayName()));
    return switch (item) {
      case MembershipChange change ->
          heading + " " + describeInFull(change, user -> "@" + user) + "\n";
      // Indented, so that no text can pass for another message's heading.
      case Message message ->
          heading
              + circumstances(message, annotations)
              + "\n"
              + Legible.text(
                      body(
                          isKeepers
                              ? annotations.asRecorded(message)
                              : annotations.completed(message)))
                  .indent(4);
    };
  }

  /** On a line of their own, where a right-to-left name cannot reorder them. */
  private String circumstances(Message message, Annotations annotations) {

    List<String> lines = new ArrayList<>(Caveats.of(message, annotations, time));
    annotations
        .completed(message)
        .content()
        .map(Content::mentioned)
        .filter(users -> !users.isEmpty())
        .ifPresent(users -> lines.add("for @" + Joiner.on(", @").join(users)));
    if (message.content().filter(it -> it.extensions().contains(CallState.REACHED)).isPresent()) {
      lines.add("says that people were reached in another way");
    }
    message.letter().ifPresent(_ -> lines.addFirst(time.apply(message.atMillis())));
    return lines.stream().map(line -> "\n  " + line).collect(Collectors.joining());
  }

  /** What a message says, or why that is not known. */
  public static String body(Message message) {
    return switch (message.legibility()) {
      case READABLE -> message.content().map(Content::describe).orElse("[not text]");
      case AWAITING_KEY -> "[this device has no key for it]";
      case UNREADABLE -> "[unreadable]";
      case UNKNOWN_FORM -> "[in a form that this release cannot read]";
      case ERASED -> "[erased]";
      case NOT_SUPPLIED -> "[erased after you left, or withheld by the relay]";
    };
  }
}
