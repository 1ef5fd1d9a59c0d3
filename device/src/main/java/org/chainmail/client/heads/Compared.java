package org.chainmail.client.heads;

import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.HeadCode;
import org.chainmail.protocol.evidence.Obstacle;

/**
 * What came of another device's code.
 *
 * @param reply the code to pass back, unless the exchange is {@code finished}
 * @param finished whether both sides now have their verdict
 * @param with the device that made the code
 */
public record Compared(
    Comparison verdict,
    HeadCode reply,
    boolean finished,
    Certificate with,
    Relation relation,
    long ownIndex,
    long theirIndex) {
  /** Only a colleague's agreement confirms a conversation. */
  public enum Relation {
    COLLEAGUE,
    OWN_DEVICE,
    /** Not a member as far as this device has verified, or revoked. */
    OUTSIDER
  }

  /** For scripts. */
  public String verdictName() {
    return switch (verdict) {
      case Comparison.Agreed _ -> "agreed";
      case Comparison.Forked _ -> "forked";
      case Comparison.Unresolved _ -> "unresolved";
      case Comparison.Incomparable _ -> "incomparable";
    };
  }

  /** The verdict in a sentence, for any interface. {@code name} is that of the other's user. */
  public String headline(String name) {
    String other = other(name);
    return switch (verdict) {
      case Comparison.Agreed(Head through) ->
          "You and %s have the same messages, up to #%d.".formatted(other, through.index());
      case Comparison.Forked _ ->
          "Stop. You and %s were shown different messages.".formatted(other);
      case Comparison.Unresolved _ -> "Not settled yet with %s.".formatted(other);
      case Comparison.Incomparable _ ->
          "Your messages cannot be compared with those of %s.".formatted(other);
    };
  }

  /** What else the user must know, and what to do next. */
  public String advice(String name) {
    String other = other(name);
    String detail =
        switch (verdict) {
          case Comparison.Agreed _ -> lag(other) + worth(name);
          case Comparison.Forked _ -> "";
          case Comparison.Unresolved _ -> lag(other);
          case Comparison.Incomparable(Obstacle obstacle) -> reason(obstacle, other);
        };
    if (finished) {
      return detail + "The comparison is finished.";
    }
    return detail
        + (verdict instanceof Comparison.Unresolved
            ? "Give %s your new code, then enter the one that comes back.".formatted(other)
            : "To finish, give %s your new code.".formatted(other));
  }

  private String other(String name) {
    return relation == Relation.OWN_DEVICE ? "your other device" : name;
  }

  private String lag(String other) {
    if (ownIndex == theirIndex) {
      return "";
    }
    return ownIndex < theirIndex
        ? "You are behind: %s has up to #%d, and you have up to #%d. "
            .formatted(other, theirIndex, ownIndex)
        : "You have up to #%d, and %s is behind at #%d. ".formatted(ownIndex, other, theirIndex);
  }

  private String worth(String name) {
    return switch (relation) {
      case COLLEAGUE -> "";
      case OWN_DEVICE -> "Your own device confirms nothing: compare with a colleague. ";
      case OUTSIDER ->
          "This confirms nothing, because %s is not a member here or that device is revoked. "
              .formatted(name);
    };
  }

  private String reason(Obstacle obstacle, String other) {
    String newer = ownIndex > theirIndex ? "This device" : "The device of " + other;
    long lower = Math.min(ownIndex, theirIndex);
    return switch (obstacle) {
      case JOINED_LATER ->
          ("%s joined after #%d, where the other stops, and the relay did not supply what lies"
                  + " between. Try again when it answers, or compare with a device that has been"
                  + " here longer. ")
              .formatted(newer, lower);
      case UNPROVABLE_DIFFERENCE ->
          ("%s holds something else at or before #%d, but joined too late to prove it. Do not rely"
                  + " on this conversation, and tell your security team. ")
              .formatted(newer, lower);
      case DIFFERENT_MEMBERS ->
          ("Your devices have different members at #%d, so one was given a false list. Do not rely"
                  + " on this conversation, and tell your security team. ")
              .formatted(lower);
      case REVOKED_NODE ->
          "One of you last heard from a relay node that has since been revoked. Try again after"
              + " the next message. ";
    };
  }
}
