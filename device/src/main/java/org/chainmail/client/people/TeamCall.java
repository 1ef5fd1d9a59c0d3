package org.chainmail.client.people;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.UserId;

/**
 * One urgent message to several on-call roles, as it stands.
 *
 * @param text empty if corrections have left the roles with different words
 */
public record TeamCall(SendId id, String text, long atMillis, List<Leg> legs) {
  /**
   * One role's part in it.
   *
   * @param call empty until it is saved
   * @param coming those who have acknowledged it
   * @param failure why nobody is being called to come
   * @param unwoken those who are called and have no device, or are not known to have been woken
   */
  public record Leg(
      UserId role,
      String name,
      Optional<Message> call,
      List<UserId> called,
      List<UserId> coming,
      Optional<String> failure,
      List<UserId> unwoken) {
    /** Those who are called then have yet to acknowledge the withdrawal. */
    public boolean isWithdrawn() {
      return call.flatMap(Message::content).filter(Content::isWithdrawn).isPresent();
    }

    /** Whether its caller ended it, having reached people in another way. */
    public boolean isCalledOff() {
      return call.isPresent() && failure.isEmpty() && called.isEmpty() && coming.isEmpty();
    }
  }

  /** Whether no role is still awaited. */
  public boolean isSettled() {
    return legs.stream()
        .allMatch(leg -> !leg.coming.isEmpty() || leg.failure.isPresent() || leg.isCalledOff());
  }

  /** Leaves the text out, so that logs cannot leak it. */
  @Override
  public String toString() {
    return "team call " + id;
  }
}
