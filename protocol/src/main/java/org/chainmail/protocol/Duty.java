package org.chainmail.protocol;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An on-call role as it stands: its rota, and its newest handover. */
public record Duty(Rota rota, Optional<Handover> handover) {
  public UserId role() {
    return rota.role();
  }

  public String name() {
    return rota.name();
  }

  public boolean hasEnded() {
    return rota.people().isEmpty();
  }

  public boolean lists(UserId user) {
    return rota.people().contains(user);
  }

  /** Whether one whom the handover names is on the rota, and has not lost that place since. */
  public boolean stillCounts(UserId user) {
    return lists(user)
        && rota.lapse()
            .filter(it -> it.handover() == handoverSerial() && it.users().contains(user))
            .isEmpty();
  }

  /** What the next rota must say, so that those of the holder and the backup have no place. */
  public Optional<Rota.Lapse> lapseOf(Predicate<UserId> hasNoPlace) {
    List<UserId> users =
        handover.stream()
            .map(Handover::request)
            .flatMap(named -> Stream.concat(Stream.of(named.holder()), named.backup().stream()))
            .filter(hasNoPlace)
            .toList();
    return users.isEmpty()
        ? Optional.empty()
        : Optional.of(new Rota.Lapse(handoverSerial(), users));
  }

  /** Nobody holds it before its first handover, or once its holder has lost that place. */
  public Optional<UserId> holder() {
    return handover.map(it -> it.request().holder()).filter(this::stillCounts);
  }

  public Optional<UserId> backup() {
    return handover.flatMap(it -> it.request().backup()).filter(this::stillCounts);
  }

  /** Whom a message calls at first: the holder, or failing one, all who are listed. */
  public List<UserId> firstCalled() {
    return holder().map(List::of).orElse(rota.people());
  }

  /** To whom an unanswered urgent message goes on: the backup, or failing one, all the rest. */
  public List<UserId> nextCalled() {
    return backup().map(List::of).orElse(rota.people()).stream()
        .filter(user -> !firstCalled().contains(user))
        .toList();
  }

  /**
   * Whom an admin's urgent message calls besides the role. If she is on the rota, she may be
   * answering the role's caller, who made her an admin.
   */
  public List<UserId> alsoCalledBy(UserId admin, Map<UserId, Access.Member> members) {
    return members.entrySet().stream()
        .filter(it -> lists(admin) && !lists(it.getKey()))
        .filter(it -> it.getValue().admin() && it.getValue().admittedAt() == 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** 0 before the first. Unlike a handover's number, it is not used again after a restore. */
  public long handoverSerial() {
    return handover.map(Handover::serial).orElse(0L);
  }

  /** What the next handover must cite. */
  public Head head() {
    return handover.map(Handover::head).orElse(Head.ZERO);
  }
}
