package org.chainmail.page;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Chats;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** What each conversation is called in the list. No two chats with one colleague look alike. */
final class Titles {
  private static final int NAMES_IN_TITLE = 4;

  private final UserId self;
  private final People people;
  private final Consumer<ConversationId> onChanged;
  private final Map<UserId, Map<ConversationId, Summary>> chats = new HashMap<>();

  /** {@code onChanged} hears of a chat that became, or stopped being, the one to write in. */
  Titles(UserId self, People people, Consumer<ConversationId> onChanged) {
    this.self = self;
    this.people = people;
    this.onChanged = onChanged;
  }

  static Problem inUse(String title) {
    return Problem.needsConfirming(
        "You are already in a conversation called \"%s\". Messages could go to the wrong one."
            .formatted(Legible.line(title)));
  }

  String of(Summary summary) {
    String given = Legible.line(summary.title());
    if (!given.isEmpty()) {
      return given;
    }
    if (summary.partner().isPresent()) {
      String name = people.of(summary.partner().get()).name();
      return replacement(summary).isPresent() ? name + " (earlier chat)" : name;
    }
    if (summary.status().waitingFor().contains(Status.Wait.KEY)) {
      return "Locked conversation";
    }
    List<UserId> others =
        summary.members().keySet().stream()
            .filter(user -> !user.equals(self))
            .sorted()
            .limit(NAMES_IN_TITLE)
            .toList();
    String names =
        people.of(others).stream().map(Shown.Person::name).collect(Collectors.joining(", "));
    return switch (others.size()) {
      case 0 -> "Untitled conversation";
      case 1 -> "Group with " + names;
      default -> names;
    };
  }

  /** The chat with the same colleague that both now write in, unless that is this one. */
  Optional<ConversationId> replacement(Summary summary) {
    UserId partner = summary.partner().orElse(null);
    if (partner == null) {
      // It may have been a chat until a third person was added.
      chats.values().stream()
          .filter(rivals -> rivals.remove(summary.id()) != null)
          .forEach(rivals -> rivals.keySet().forEach(onChanged));
      return Optional.empty();
    }
    Map<ConversationId, Summary> rivals = chats.computeIfAbsent(partner, _ -> new HashMap<>());
    Optional<ConversationId> before = current(partner, rivals);
    rivals.put(summary.id(), summary);
    Optional<ConversationId> now = current(partner, rivals);
    if (!now.equals(before)) {
      rivals.keySet().stream().filter(id -> !id.equals(summary.id())).forEach(onChanged);
    }
    return now.filter(id -> !id.equals(summary.id()));
  }

  private Optional<ConversationId> current(UserId partner, Map<ConversationId, Summary> rivals) {
    return Chats.current(self, partner, rivals.values()).map(Summary::id);
  }
}
