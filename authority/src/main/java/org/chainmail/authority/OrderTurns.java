package org.chainmail.authority;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Order;

/**
 * Keeps an order that its giver has abandoned from undoing a later one. An order counts only with a
 * turn that was handed out since the last order on that matter, and only a giver who is still
 * waiting can fetch another. No turn outlasts a term of office. Thread-safe.
 */
final class OrderTurns {
  private static final String WHOLE_LIST = "the staff list";
  private static final String ANY_PERSON = "any person";

  static final class OutOfTurn extends IOException {
    private static final long serialVersionUID = 1;
    final long turn;

    OutOfTurn(long turn) {
      this.turn = turn;
    }
  }

  private record Matters(Set<String> overtakenBy, Set<String> settled) {
    static Optional<Matters> only(String matter) {
      return Optional.of(new Matters(Set.of(matter), Set.of(matter)));
    }

    /** A list is applied with no names, and also speaks of those whom it leaves as they are. */
    static Optional<Matters> ofPeople(List<String> logins) {
      Set<String> people = logins.stream().map(it -> "person " + it).collect(Collectors.toSet());
      return Optional.of(
          people.isEmpty()
              ? new Matters(Set.of(WHOLE_LIST, ANY_PERSON), Set.of(WHOLE_LIST))
              : new Matters(
                  Sets.union(people, Set.of(WHOLE_LIST)), Sets.union(people, Set.of(ANY_PERSON))));
    }
  }

  private final long first = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2);
  private final Map<String, Long> settledAt = new HashMap<>();
  private long current = first;

  /** The caller holds the lock under which it then carries the order out. */
  synchronized void take(AuthorityRequest request, Certificate giver) throws OutOfTurn {
    Optional<Matters> matters = mattersOf(request, giver).filter(_ -> request.hasTurn());
    if (matters.isEmpty()) {
      return;
    }
    long turn = request.getTurn();
    if (turn > current
        || matters.get().overtakenBy.stream()
            .anyMatch(it -> turn < settledAt.getOrDefault(it, first))) {
      throw new OutOfTurn(current);
    }
    current++;
    matters.get().settled.forEach(it -> settledAt.put(it, current));
  }

  /** Empty for a request that undoes nothing. */
  private static Optional<Matters> mattersOf(AuthorityRequest request, Certificate giver) {
    String kind = request.getKindCase().name();
    return switch (request.getKindCase()) {
      case NAME_KEEPER, LIST_ROLES -> Matters.only(kind);
      case SUSPEND -> Matters.only(kind);
      case CHANGE_GROUP -> Matters.only(kind + " " + request.getChangeGroup().getId());
      case MUTE, GO_OFF_DUTY -> Matters.only(kind + " " + giver.subject());
      case ORDERS ->
          Matters.ofPeople(Lists.transform(request.getOrders().getOrdersList(), Order::getUser))
              .filter(_ -> request.getOrders().getApply());
      case REVOKE ->
          Matters.ofPeople(List.of(request.getRevoke().getSubject()))
              .filter(_ -> request.getRevoke().hasLeaver() || request.getRevoke().hasInvitations());
      default -> Optional.empty();
    };
  }
}
