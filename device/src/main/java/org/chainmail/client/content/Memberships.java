package org.chainmail.client.content;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.chainmail.client.MembershipChange;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Who has belonged to the parts that continue a conversation after restores. A position orders the
 * entries of all parts: in the first it is the index.
 */
final class Memberships {

  private final Map<ConversationId, NavigableMap<Long, MembershipChange>> changes = new HashMap<>();
  private List<Annotations.LaterPart> parts = List.of();

  void setParts(List<Annotations.LaterPart> later) {
    parts = later;
  }

  void add(MembershipChange change) {
    changesIn(change.conversation()).put(change.index(), change);
  }

  private NavigableMap<Long, MembershipChange> changesIn(ConversationId part) {
    return changes.computeIfAbsent(part, _ -> new TreeMap<>());
  }

  /** In order. */
  List<MembershipChange> changes() {
    return parts.stream().flatMap(part -> changesIn(part.id()).values().stream()).toList();
  }

  long positionOf(Place place) {
    int restores = parts.stream().map(Annotations.LaterPart::id).toList().indexOf(place.part()) + 1;
    return CallState.position(restores, place.index());
  }

  /** False for two parts of which neither continues the first, since their order is not known. */
  boolean isAfter(Place one, Place other) {
    return one.part().equals(other.part())
        ? one.index() > other.index()
        : positionOf(new Place(one.part(), 0)) > positionOf(new Place(other.part(), 0));
  }

  /** The members now, given those at the end of the first part. */
  Map<UserId, Access.Member> present(Map<UserId, Access.Member> first) {
    return fetched().stream()
        .map(Annotations.LaterPart::members)
        .reduce(first, (_, later) -> later);
  }

  /** Carries the first part's stays on. A restore does not break one. */
  List<Tenure> continuing(List<Tenure> first) {
    List<Tenure> all = first;
    for (Annotations.LaterPart part : fetched()) {
      long start = positionOf(new Place(part.id(), 0));
      Map<UserId, Long> carried = new HashMap<>();
      all.stream().filter(Tenure::lasts).forEach(it -> carried.put(it.user(), it.from()));
      List<Tenure> next = new ArrayList<>(all.stream().filter(it -> !it.lasts()).toList());
      for (Tenure stay : Tenure.all(part.members(), changesIn(part.id()).values())) {
        Long since = stay.from() == 0 ? carried.remove(stay.user()) : null;
        next.add(
            new Tenure(
                stay.user(),
                since == null ? start + stay.from() : since,
                stay.lasts() ? stay.until() : start + stay.until()));
      }
      carried.forEach((user, since) -> next.add(new Tenure(user, since, start)));
      all = next;
    }
    return all;
  }

  private List<Annotations.LaterPart> fetched() {
    return parts.stream().filter(part -> !part.members().isEmpty()).toList();
  }
}
