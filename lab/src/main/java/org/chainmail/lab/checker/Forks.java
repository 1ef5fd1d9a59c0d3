package org.chainmail.lab.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What a fork excuses. A conversation is forked from the moment that a device first writes to the
 * relay's copy of it. Nothing else is excused.
 */
final class Forks {
  private final EventIndex whole;
  private final Map<String, Long> forkedAt = new HashMap<>();
  private final Set<String> apart = new HashSet<>();
  private final Map<String, String> conversationOfSend = new HashMap<>();

  Forks(EventIndex whole) {
    this.whole = whole;
    whole.all(Observation.Forked.class).forEach(it -> apart.addAll(it.devices()));
    whole
        .all(Observation.Branched.class)
        .forEach(it -> forkedAt.putIfAbsent(it.conversation(), it.at()));
    whole.sends().forEach(it -> conversationOfSend.put(it.send(), it.conversation()));
    whole
        .all(Observation.ChangingIn.class)
        .forEach(it -> conversationOfSend.put(it.id(), it.conversation()));
  }

  /** Without what the copy told the devices that were steered to it. */
  EventIndex onTheOriginal() {
    return forkedAt.isEmpty()
        ? whole
        : new EventIndex(whole.events().stream().filter(it -> !isOfTheCopy(it)).toList());
  }

  /** Each forked conversation ends where it forked, since it then freezes. */
  EventIndex untilForked() {
    return forkedAt.isEmpty()
        ? whole
        : new EventIndex(
            whole.events().stream()
                .filter(it -> !isForkedBy(conversationOf(it), it.at()) && !isCutShort(sendOf(it)))
                .map(this::withoutSendsCutShort)
                .toList());
  }

  private boolean isOfTheCopy(Observation event) {
    // Whoever was added on the copy was given its keys, and a frozen chain settles no cut-off.
    return isForkedBy(conversationOf(event), event.at())
        && (event instanceof Observation.KeyLeak
            || event instanceof Observation.Described
            || apart.contains(deviceOf(event)));
  }

  private boolean isCutShort(String send) {
    return isForkedBy(conversationOfSend.getOrDefault(send, ""), whole.decidedAt(send));
  }

  private boolean isForkedBy(String conversation, long at) {
    Long since = forkedAt.get(conversation);
    return since != null && since <= at;
  }

  private Observation withoutSendsCutShort(Observation event) {
    return event instanceof Observation.Undecided it
        ? new Observation.Undecided(
            it.at(),
            it.device(),
            it.orders(),
            it.ids().stream().filter(id -> !isCutShort(id)).toList())
        : event;
  }

  /** Empty if it is of none. */
  private String conversationOf(Observation event) {
    return switch (event) {
      case Observation.Claim it -> it.conversation();
      case Observation.Alarm it -> it.conversation();
      case Observation.CaughtUp it -> it.conversation();
      case Observation.Described it -> it.conversation();
      case Observation.KeyLeak it -> it.conversation();
      default -> conversationOfSend.getOrDefault(sendOf(event), "");
    };
  }

  private static String sendOf(Observation event) {
    return switch (event) {
      case Observation.Queued it -> it.send();
      case Observation.Refused it -> it.send();
      case Observation.Marked it -> it.send();
      case Observation.Changing it -> it.id();
      case Observation.Abandoned it -> it.id();
      default -> "";
    };
  }

  private String deviceOf(Observation event) {
    return switch (event) {
      case Observation.Saved it -> senderOf(it.send());
      case Observation.Refused it -> senderOf(it.send());
      case Observation.Receipted it -> it.device();
      case Observation.Shown it -> it.device();
      case Observation.Locked it -> it.device();
      case Observation.Remarked it -> it.device();
      case Observation.Read it -> it.device();
      default -> "";
    };
  }

  private String senderOf(String send) {
    return whole.send(send).map(Observation.Sending::device).orElse("");
  }
}
