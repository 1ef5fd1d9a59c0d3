package org.chainmail.client.people;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;

/**
 * What a sender should know about a conversation's members. A message is saved all the same.
 *
 * @param absent the other members who have no device
 * @param unconfirmed the members who get no key, because only a revoked device admitted them
 * @param formerPartner the other person of a one-to-one chat, if they are no longer in it
 * @param roleEnded whether it is with an on-call role that has been ended
 * @param nobodyElse whether no other member can receive a message
 * @param leaderless whether no admin has a device, so that nobody can change the members
 */
public record Audience(
    List<Person> absent,
    List<Person> unconfirmed,
    Optional<Person> formerPartner,
    boolean roleEnded,
    boolean nobodyElse,
    boolean leaderless,
    List<Summary.Rival> rivals) {
  private static final int NAMED = 3;

  /** Those who might have to be named. */
  public static List<UserId> concerned(Summary conversation) {
    return Streams.concat(
            conversation.members().keySet().stream(),
            conversation.lastLeavers().stream(),
            conversation.partner().stream())
        .distinct()
        .toList();
  }

  /** The people given must include all of those who are absent, unconfirmed or a partner. */
  public static Audience of(UserId self, Summary conversation, List<Person> people) {
    Map<UserId, Access.Member> members =
        Maps.filterKeys(
            conversation.members(), user -> user.equals(self) || !conversation.isOnlyKeeper(user));
    if (!members.containsKey(self)) {
      return new Audience(List.of(), List.of(), Optional.empty(), false, false, false, List.of());
    }
    List<Person> absent =
        people.stream()
            .filter(it -> it.reach() != Person.Reach.DEVICE && !it.user().equals(self))
            .toList();
    List<Person> unconfirmed =
        people.stream().filter(it -> conversation.unconfirmed().contains(it.user())).toList();
    Set<UserId> able = new HashSet<>(members.keySet());
    Stream.concat(absent.stream(), unconfirmed.stream()).map(Person::user).forEach(able::remove);
    // Whoever is off a rota is dropped before the next message.
    conversation
        .duty()
        .ifPresent(duty -> able.removeIf(user -> !duty.lists(user) && !conversation.isAdmin(user)));
    return new Audience(
        absent,
        unconfirmed,
        people.stream()
            .filter(it -> conversation.partner().equals(Optional.of(it.user())))
            .filter(it -> !members.containsKey(it.user()) && !absent.contains(it))
            .findAny(),
        conversation.duty().filter(Duty::hasEnded).isPresent(),
        Set.of(self).containsAll(able),
        able.stream().noneMatch(conversation::isAdmin)
            // An heir takes over from admins who have left, but not from one who lacks a device.
            && absent.stream()
                .anyMatch(it -> it.reach() != Person.Reach.LEFT && conversation.isAdmin(it.user()))
            && conversation.partner().isEmpty(),
        conversation.rivals());
  }

  /** Whole sentences, and none if all is well. */
  public List<String> cautions() {
    List<String> sentences = new ArrayList<>();
    rivals.stream().map(Audience::describe).forEach(sentences::add);
    if (nobodyElse) {
      sentences.add("Nobody else can receive messages here.");
    }
    if (roleEnded) {
      sentences.add("This role has been ended, so nobody is on call for it.");
    }
    formerPartner.ifPresent(
        partner ->
            sentences.add(
                partner.distinctName() + " is no longer in this chat, and will get nothing."));
    named(absent(Person.Reach.LEFT))
        .ifPresent(names -> sentences.add(names + " left the hospital, and will get nothing."));
    named(absent(Person.Reach.NO_DEVICE))
        .ifPresent(
            names ->
                sentences.add(names + " no device, and will get nothing before enrolling one."));
    named(absent(Person.Reach.SUSPENDED))
        .ifPresent(
            names -> sentences.add(names + " been suspended, and will get nothing meanwhile."));
    named(unconfirmed)
        .ifPresent(
            names ->
                sentences.add(
                    names
                        + " been added only by a revoked device, and will get nothing new unless an admin adds them again. If that does not help, IT must confirm that admin."));
    if (leaderless) {
      sentences.add("No admin has a device, so nobody can add or remove members until one enrols.");
    }
    return sentences;
  }

  private static String describe(Summary.Rival rival) {
    String admins =
        rival.admins().stream().limit(NAMED).map(UserId::name).collect(Collectors.joining(", "));
    return "This ward was continued twice, and also goes on in %s (%s). What is written there does not show here, so read both until an admin retires one."
        .formatted(
            rival.id().toString().substring(0, 12),
            admins.isEmpty() ? "no admin" : "run by " + admins);
  }

  private List<Person> absent(Person.Reach reach) {
    return absent.stream().filter(it -> it.reach() == reach).toList();
  }

  /** Ends in "has" or "have". */
  private static Optional<String> named(List<Person> people) {
    List<String> names = people.stream().map(Person::distinctName).toList();
    String first = String.join(", ", names.subList(0, Math.min(names.size(), NAMED)));
    String rest = names.size() > NAMED ? " and " + (names.size() - NAMED) + " more" : "";
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(first + rest + (names.size() == 1 ? " has" : " have"));
  }
}
