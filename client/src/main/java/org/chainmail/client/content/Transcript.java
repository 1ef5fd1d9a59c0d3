package org.chainmail.client.content;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** A whole conversation as plain text, for people to read. It proves nothing by itself. */
public final class Transcript {
  private static final int BATCH = 500;
  private static final Duration BATCH_PATIENCE = Duration.ofSeconds(60);
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss xxx", Locale.ROOT);

  private Transcript() {}

  /** Blocks, and fetches what the device lacks. Never call it on the device's thread. */
  public static void write(Device device, ConversationId id, ZoneId zone, Writer out)
      throws IOException {
    Conversation conversation = device.conversation(id);
    Summary summary = conversation.summary().join();
    page(conversation, 0); // Fetches all the rest, faster than reading back to it would.
    Annotations annotations = new Reading(device, conversation).annotationsSince(0, summary);
    out.write("%s\nConversation %s\n".formatted(Legible.line(summary.title()), summary.id()));
    if (summary.status().state().accuses()) {
      out.write("WARNING: tampering was detected in this conversation.\n");
    }
    out.write(members(device, summary));
    for (long next = 0; next <= summary.shown(); ) {
      List<Item> items = page(conversation, next);
      for (Item item : items) {
        if (item.index() <= summary.shown()) {
          out.write(entry(item, annotations, zone));
        }
      }
      next = items.isEmpty() ? Long.MAX_VALUE : items.getLast().index() + 1;
    }
    out.write("\nEnd of transcript.\n");
  }

  private static List<Item> page(Conversation conversation, long from) {
    return conversation
        .from(from, BATCH)
        .orTimeout(BATCH_PATIENCE.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  private static String members(Device device, Summary summary) {
    Set<UserId> users = summary.members().keySet();
    if (device.isOnline()) {
      Pages.await(device.colleagues().lookUp(users).exceptionally(_ -> List.of()));
    }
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
                            device.colleagues().of(user).label())));
    return list.toString();
  }

  /** As {@link #describe}, and a founding names its members, however many they are. */
  public static String describeInFull(MembershipChange change, Function<UserId, String> nameOf) {
    List<String> others =
        change.added().stream()
            .filter(seat -> change.index() == 0 && !seat.user().equals(change.sender().subject()))
            .map(seat -> nameOf.apply(seat.user()) + (seat.admin() ? " (admin)" : ""))
            .toList();
    return describe(change, nameOf)
        + (others.isEmpty() ? "" : " with " + String.join(", ", others));
  }

  /** What a change did, such as "added Bob", with its author left for the caller to name. */
  public static String describe(MembershipChange change, Function<UserId, String> nameOf) {
    UserId author = change.sender().subject();
    if (change.index() == 0) {
      return "started this conversation";
    }
    if (change.added().isEmpty() && change.removed().equals(List.of(author))) {
      return "left";
    }
    List<String> deeds = new ArrayList<>();
    addDeed(deeds, "removed %s", change.removed(), nameOf);
    addDeed(deeds, "added %s", seated(change, false), nameOf);
    addDeed(deeds, "made %s admin", seated(change, true), nameOf);
    return deeds.isEmpty() ? "changed nothing" : String.join(" and ", deeds);
  }

  private static List<UserId> seated(MembershipChange change, boolean admin) {
    return change.added().stream()
        .filter(seat -> seat.admin() == admin)
        .map(Control.Seat::user)
        .toList();
  }

  private static void addDeed(
      List<String> deeds, String deed, List<UserId> users, Function<UserId, String> nameOf) {
    if (!users.isEmpty()) {
      deeds.add(deed.formatted(Joiner.on(", ").join(users.stream().map(nameOf).toList())));
    }
  }

  private static String entry(Item item, Annotations annotations, ZoneId zone) {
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
              + circumstances(message, annotations, zone)
              + "\n"
              + Legible.text(body(message)).indent(4);
    };
  }

  /** On a line of their own, where a right-to-left name cannot reorder them. */
  private static String circumstances(Message message, Annotations annotations, ZoneId zone) {
    LongFunction<String> time = millis -> TIME.format(Instant.ofEpochMilli(millis).atZone(zone));
    List<String> lines = new ArrayList<>(Caveats.of(message, annotations, time));
    message.letter().ifPresent(_ -> lines.addFirst(time.apply(message.atMillis())));
    return lines.stream().map(line -> "\n  " + line).collect(Collectors.joining());
  }

  /** What a message says, or why that is not known. */
  public static String body(Message message) {
    return switch (message.legibility()) {
      case READABLE -> message.content().map(Content::describe).orElse("[not text]");
      case AWAITING_KEY -> "[this device has no key for it]";
      case UNREADABLE -> "[unreadable]";
      case ERASED -> "[erased]";
    };
  }
}
