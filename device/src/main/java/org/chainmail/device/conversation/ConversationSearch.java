package org.chainmail.device.conversation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Chats;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Labels;
import org.chainmail.client.store.View;
import org.chainmail.device.content.Partners;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** Finds conversations without summarising all that the device has. */
public record ConversationSearch(DeviceStore store, ActiveConversations conversations) {
  /** Shorter starts of an id say little more than its shard. */
  private static final int SHORTEST_PREFIX = 8;

  /** By its title or the start of its id, and with them all that continue or are continued. */
  public List<Summary> named(String name) {
    Set<ConversationId> found = new HashSet<>();
    views(Labels.titled(name))
        .filter(it -> it.title().equals(name))
        .forEach(it -> found.add(it.id()));
    for (View next : views(Labels.SUCCESSOR).toList()) {
      found.add(next.id());
      found.add(next.origin().predecessor().orElseThrow().conversation());
    }
    boolean isPrefix =
        name.length() >= SHORTEST_PREFIX && name.chars().allMatch(HexFormat::isHexDigit);
    return conversations.summaries(
        store.conversations().stream()
            .filter(id -> found.contains(id) || (isPrefix && id.toString().startsWith(name)))
            .toList());
  }

  /** Those of the user's conversations that a new one with this title would be mistaken for. */
  public List<Summary> titledLike(UserId self, String title) {
    return title.isBlank()
        ? List.of()
        : labelled(Labels.titled(title)).stream()
            .filter(it -> it.members().containsKey(self) && Chats.isOpen(it))
            .toList();
  }

  public Optional<Summary> chat(UserId self, UserId partner) {
    List<Summary> known = new ArrayList<>(labelled(Labels.with(partner)));
    known.addAll(labelled(Labels.DESERTED));
    return Chats.current(self, partner, known);
  }

  /** A chat that this device has no key to yet. A closed shard could not name it to a founder. */
  public Optional<Summary> lockedChat(UserId self, UserId partner) {
    return labelled(Labels.with(partner)).stream()
        .filter(it -> Chats.isOpen(it) && it.members().keySet().containsAll(List.of(self, partner)))
        .filter(
            it ->
                Partners.evenIfLocked(conversations.get(it.id()).state)
                    .equals(Optional.of(partner)))
        .min(Comparator.comparing(it -> it.id().toString()));
  }

  public List<Summary> labelled(String label) {
    return conversations.summaries(views(label).map(View::id).toList());
  }

  private Stream<View> views(String label) {
    return store.labelled(label).stream()
        .map(conversations::view)
        .filter(view -> view != null && Labels.of(view).contains(label));
  }
}
