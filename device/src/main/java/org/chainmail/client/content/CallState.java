package org.chainmail.client.content;

import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.UserId;

/**
 * The whole state of one urgent message's call. Readers are shown its answers, and the authority is
 * told the rest, so those who are called are those who are outstanding.
 *
 * @param named the outstanding who are called by name, and not for holding a role
 * @param bound those of them whom nobody else's answer releases
 * @param role the role that it still calls
 * @param escalated whether that has gone on to the backup
 * @param over whether it calls nobody, and would not call a newcomer either
 */
public record CallState(
    Acknowledgements answers,
    List<UserId> named,
    List<UserId> bound,
    Optional<UserId> role,
    boolean escalated,
    boolean over) {
  /** On an author's own acknowledgement: they have reached people in another way. */
  public static final Extension REACHED = Extension.of("reached", new byte[0]);

  /** Orders the entries of a call's own part, and of those that continue it after restores. */
  public static long position(int restoresSince, long index) {
    return ((long) restoresSince << 40) + index;
  }

  static CallState ended(Acknowledgements answers) {
    return new CallState(answers, List.of(), List.of(), Optional.empty(), false, true);
  }
}
