package org.chainmail.client.people;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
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
   * @param failure why nobody is being called
   */
  public record Leg(
      UserId role,
      String name,
      Optional<Message> call,
      List<UserId> called,
      List<UserId> coming,
      Optional<String> failure) {}

  /** Whether no role is still awaited. */
  public boolean isSettled() {
    return legs.stream().allMatch(leg -> !leg.coming.isEmpty() || leg.failure.isPresent());
  }

  /** Leaves the text out, so that logs cannot leak it. */
  @Override
  public String toString() {
    return "team call " + id;
  }
}
