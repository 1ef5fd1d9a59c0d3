package org.chainmail.protocol;

/** Why an entry does not extend a chain. */
public enum Fault {
  WRONG_CONVERSATION("it belongs to another conversation"),
  BAD_SIGNATURE("its sender did not sign this content at this position"),
  MISSING_BODY("its body is missing, and no admin ordered that"),
  MALFORMED_BODY("its control body does not parse"),
  BAD_FOUNDING("entry 0, and no other, must hold the founding record that the id names"),
  NOT_A_MEMBER("its sender is not a member"),
  NOT_AN_ADMIN("its sender is not an admin"),
  NO_LONGER_A_MEMBER("it changes the rights of someone who has been removed"),
  UNWARRANTED(
      "it is not the change that the authority's word, or the rule of succession, calls for"),
  REMOVES_KEEPER("it removes the records keeper, whom only the hospital can replace"),
  NOT_THE_KEEPER("its sender is not the records keeper"),
  ON_HOLD("a legal hold forbids erasure"),
  REVOKED_DEVICE("its sender's device is revoked"),
  REPEATED_SEQ("its device has already used this seq"),
  SKIPPED_SEQ("an earlier entry of its device is missing"),
  ENDED_SIGN_IN("its sender has since signed in elsewhere"),
  STALE_BASE("its base is too far back, or before its sender was admitted"),
  FOREIGN_BASE("its base is not on this chain"),
  WRONG_CHECKPOINT("it cites a checkpoint that is not on this chain"),
  WRONG_ROSTER("it does not cite the members as they stood at its base"),
  CLOSED_EPOCH("it does not use an open epoch"),
  STALE_EPOCH("its key was wrapped for another membership"),
  REPEATED_EPOCH("it opens an epoch that is already open"),
  NOTHING_TO_REVOKE("it revokes a device that has no part in this conversation"),
  TOO_MANY_MEMBERS("it passes the limit of " + Limits.MEMBERS + " members"),
  ERASES_AHEAD("it orders the erasure of entries that its sender had not seen");

  private final String explanation;

  Fault(String explanation) {
    this.explanation = explanation;
  }

  /** A clause that follows "because". */
  public String explanation() {
    return explanation;
  }
}
