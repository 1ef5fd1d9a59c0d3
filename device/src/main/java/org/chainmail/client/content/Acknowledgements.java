package org.chainmail.client.content;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.Message;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.UserId;

/**
 * Who has answered an urgent message, and who has yet to.
 *
 * @param given each person's first, in order, its author's apart
 * @param outstanding present members, by login; nobody once the message has been corrected
 */
public record Acknowledgements(List<Message> given, List<UserId> outstanding) {
  public static final Acknowledgements NONE = new Acknowledgements(List.of(), List.of());

  /** The "6" of "4 of 6". */
  public int expected() {
    return given.size() + outstanding.size();
  }

  /**
   * Everyone who was a member when it was sent owes an answer. So does whoever is added while it is
   * recent and someone still does.
   */
  static Acknowledgements of(
      Message urgent,
      Collection<Message> answers,
      Map<UserId, Access.Member> members,
      boolean recent) {
    Map<UserId, Message> first = new LinkedHashMap<>();
    answers.stream()
        .filter(answer -> !answer.author().equals(urgent.author()))
        .sorted(Comparator.comparingLong(Message::index))
        .forEach(answer -> first.putIfAbsent(answer.author(), answer));
    long openUntil = recent ? answeredAt(urgent, first, members) : urgent.index();
    return new Acknowledgements(
        List.copyOf(first.values()),
        members.entrySet().stream()
            .filter(member -> member.getValue().admittedAt() < openUntil)
            .map(Map.Entry::getKey)
            .filter(user -> !user.equals(urgent.author()) && !first.containsKey(user))
            .sorted()
            .toList());
  }

  /** For a message to an on-call role, which the first answer settles. */
  static Acknowledgements ofAnyOne(
      Message urgent, Collection<Message> answers, List<UserId> called) {
    List<Message> given = of(urgent, answers, Map.of(), false).given;
    return new Acknowledgements(
        given,
        called.stream()
            .filter(user -> given.isEmpty() && !user.equals(urgent.author()))
            .sorted()
            .toList());
  }

  /** The index at which somebody, and all of its first readers, had answered. */
  private static long answeredAt(
      Message urgent, Map<UserId, Message> first, Map<UserId, Access.Member> members) {
    long at = first.values().stream().mapToLong(Message::index).min().orElse(Long.MAX_VALUE);
    for (Map.Entry<UserId, Access.Member> member : members.entrySet()) {
      if (member.getValue().admittedAt() < urgent.index()
          && !member.getKey().equals(urgent.author())) {
        Message answer = first.get(member.getKey());
        at = Math.max(at, answer == null ? Long.MAX_VALUE : answer.index());
      }
    }
    return at;
  }
}
