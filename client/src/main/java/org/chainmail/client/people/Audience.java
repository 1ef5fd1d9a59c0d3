package org.chainmail.client.people;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.UserId;

/**
 * What a sender should know about a conversation's members. A message is saved all the same.
 *
 * @param absent the other members who have no device
 * @param nobodyElse whether that is all of them
 * @param leaderless whether no admin has a device, so that nobody can change the members
 */
public record Audience(List<Person> absent, boolean nobodyElse, boolean leaderless) {
  private static final int NAMED = 3;

  /** Members who are not among the people given are taken to have a device. */
  public static Audience of(UserId self, Summary conversation, List<Person> people) {
    Map<UserId, Access.Member> members = conversation.members();
    if (!members.containsKey(self)) {
      return new Audience(List.of(), false, false);
    }
    List<Person> absent =
        people.stream()
            .filter(it -> it.reach() != Person.Reach.DEVICE && !it.user().equals(self))
            .toList();
    Set<UserId> admins = new HashSet<>(Maps.filterValues(members, Access.Member::admin).keySet());
    absent.forEach(person -> admins.remove(person.user()));
    return new Audience(
        absent,
        !absent.isEmpty() && absent.size() == members.size() - 1,
        admins.isEmpty() && conversation.partner().isEmpty());
  }

  /** Whole sentences, and none if all is well. */
  public List<String> cautions() {
    List<String> sentences = new ArrayList<>();
    if (nobodyElse) {
      sentences.add("Nobody else can receive messages here.");
    }
    named(Person.Reach.LEFT)
        .ifPresent(names -> sentences.add(names + " left the hospital, and will get nothing."));
    named(Person.Reach.NO_DEVICE)
        .ifPresent(
            names ->
                sentences.add(names + " no device, and will get nothing before enrolling one."));
    if (leaderless) {
      sentences.add("No admin is left with a device, so nobody can add or remove members.");
    }
    return sentences;
  }

  /** Ends in "has" or "have". */
  private Optional<String> named(Person.Reach reach) {
    List<String> names =
        absent.stream().filter(it -> it.reach() == reach).map(Person::distinctName).toList();
    String first = String.join(", ", names.subList(0, Math.min(names.size(), NAMED)));
    String rest = names.size() > NAMED ? " and " + (names.size() - NAMED) + " more" : "";
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(first + rest + (names.size() == 1 ? " has" : " have"));
  }
}
