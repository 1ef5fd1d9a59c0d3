package org.chainmail.wire.directory;

import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.wire.authority.PersonRecord;

/**
 * When only the operator can say whether an invitation is for a login's owner. The authority
 * cannot, since a namesake's first is asked for in the same words as the owner's second.
 */
public final class Namesakes {
  private Namesakes() {}

  /**
   * Even a login with no device may have been written to. The authority itself refuses a leaver's
   * login, and a number that is not the login's.
   *
   * @param hasNumber whether the invitation comes with a real staff number
   */
  public static boolean couldTake(PersonRecord known, boolean hasNumber) {
    return !known.getLeft() && (!hasNumber || known.getStaffNumber().isEmpty());
  }

  public static AuthorityRefusal refusal(PersonRecord known) {
    return new AuthorityRefusal(
        "%s is already the login of \"%s\", and whoever gets it can read their conversations. Give a new person another. If it is the same one, add %s--same-person"
            .formatted(
                known.getUser(),
                known.getName(),
                known.getStaffNumber().isEmpty() ? "" : "their --staff-number, or "));
  }
}
