package org.chainmail.client.content;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.protocol.UserId;

/**
 * Who has answered an urgent message, and who has yet to.
 *
 * @param given each person's first, in order, its author's apart
 * @param outstanding present members, by login; nobody once the message has been corrected
 * @param departed those who owed an answer, and left or were removed without giving it
 * @param excused those who would owe one, had its author not reached them in another way
 */
public record Acknowledgements(
    List<Message> given, List<UserId> outstanding, List<UserId> departed, List<UserId> excused) {
  public static final Acknowledgements NONE = new Acknowledgements(List.of(), List.of(), List.of());

  public Acknowledgements(List<Message> given, List<UserId> outstanding, List<UserId> departed) {
    this(given, outstanding, departed, List.of());
  }

  /** The "6" of "4 of 6". */
  public int expected() {
    return given.size() + outstanding.size() + departed.size() + excused.size();
  }

  Acknowledgements calledOff() {
    return new Acknowledgements(given, List.of(), departed, outstanding);
  }

  /**
   * Everyone who was a member when it was sent owes an answer. So does whoever is added while it is
   * recent and someone still does.
   */
  static Acknowledgements of(
      Message urgent,
      Collection<Message> answers,
      List<Tenure> tenures,
      boolean recent,
      ToLongFunction<Message> position) {
    Map<UserId, Message> first = firstOfEach(urgent, answers);
    List<Tenure> readers =
        tenures.stream().filter(it -> !it.user().equals(urgent.author())).toList();
    long openUntil =
        recent
            ? settledAt(Maps.transformValues(first, position::applyAsLong), readers)
            : urgent.index();
    List<Tenure> silent =
        readers.stream()
            .filter(it -> it.from() <= openUntil && !first.containsKey(it.user()))
            .toList();
    List<UserId> outstanding =
        silent.stream().filter(Tenure::lasts).map(Tenure::user).sorted().toList();
    return new Acknowledgements(
        List.copyOf(first.values()),
        outstanding,
        silent.stream()
            .map(Tenure::user)
            .filter(user -> !outstanding.contains(user))
            .distinct()
            .sorted()
            .toList());
  }

  /**
   * For a message that the first answer settles, as one to an on-call role is.
   *
   * @param bound those who owe an answer of their own all the same
   */
  static Acknowledgements ofAnyOne(
      Message urgent,
      Collection<Message> answers,
      List<UserId> called,
      List<UserId> bound,
      Set<UserId> members) {
    Map<UserId, Message> first = firstOfEach(urgent, answers);
    List<UserId> silent = bound.stream().filter(user -> !first.containsKey(user)).toList();
    return new Acknowledgements(
        List.copyOf(first.values()),
        Stream.concat(
                called.stream().filter(user -> first.isEmpty() && !user.equals(urgent.author())),
                silent.stream().filter(members::contains))
            .distinct()
            .sorted()
            .toList(),
        silent.stream().filter(user -> !members.contains(user)).sorted().toList());
  }

  /** The answers are in order. */
  static Map<UserId, Message> firstOfEach(Message urgent, Collection<Message> answers) {
    Map<UserId, Message> first = new LinkedHashMap<>();
    answers.stream()
        .filter(answer -> !answer.author().equals(urgent.author()))
        .forEach(answer -> first.putIfAbsent(answer.author(), answer));
    return first;
  }

  /** The first position at which somebody had answered, and every member of that moment had. */
  private static long settledAt(Map<UserId, Long> first, List<Tenure> readers) {
    long at = first.values().stream().reduce(Long.MAX_VALUE, Math::min);
    for (Tenure reader : readers.stream().sorted(Comparator.comparingLong(Tenure::from)).toList()) {
      if (reader.from() <= at) {

        at =
            Math.max(
                at, Math.min(reader.until(), first.getOrDefault(reader.user(), Long.MAX_VALUE)));
      }
    }
    return at;
  }
}
