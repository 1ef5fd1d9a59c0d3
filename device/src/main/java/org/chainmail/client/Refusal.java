package org.chainmail.client;

import org.chainmail.protocol.Limits;

/** Why a send can never land. */
public enum Refusal {
  CANCELLED("it was cancelled"),
  EXPIRED("it was not saved before it expired"),
  POSITION_TAKEN("it was strict, and something new arrived first"),
  EARLIER_SEND_VOIDED("it was in flight behind a send that was cancelled or expired"),
  SUPERSEDED("it was queued in another copy of this device, which may have cancelled it"),
  NOT_A_MEMBER("you are not a member of this conversation"),
  NOT_AN_ADMIN("only an admin may do that"),
  LAST_ADMIN("you are the only admin: make another member an admin first"),
  NO_LONGER_A_MEMBER("it was meant for a member who has since been removed"),
  REMOVES_KEEPER("only the hospital can replace the records keeper"),
  NOT_THE_KEEPER("only the records keeper may do that"),
  ON_HOLD("a legal hold forbids erasure"),
  ERASES_TOO_MUCH(
      "a message that it would keep takes its file, patient or standing from one that it would erase, or this device lacks the key to tell"),
  SET_BY_ROTA(
      "the members of a conversation with an on-call role follow its rota: add anyone else as an admin"),
  DEVICE_REVOKED("this device is revoked"),
  UNKNOWN_USER("it names a user who has no enrolled device, and is not on the staff list"),
  TOO_MANY_MEMBERS(
      "a conversation has " + Limits.MEMBERS + " members at most, with any records keeper"),
  FORKED("the conversation is frozen, because its history was forked"),
  RESTORED("the relay was restored from a backup meanwhile"),
  STARTED_TWICE("this conversation had just been started elsewhere, and goes on there"),
  CONTINUED("an admin has continued this conversation in another with the same title"),
  NO_SUCH_SHARD("the relay lacks the shard that one of its nodes offered for this conversation"),
  OUTBOX_FULL("too many sends are already waiting in this conversation"),
  OVER_BUDGET("you have lately stored more than one user's share of the relay's disks"),
  FILE_GONE(
      "its file has been erased or discarded, or is another conversation's: attach the file again"),
  BREAKS_RULES("the conversation's rules do not allow it"),
  /** Only releases up to 0.6.0 gave it. */
  LEVEL_TOO_LOW("it needs a feature level that the hospital has yet to move to"),
  RENAMED("it was addressed by a title that the conversation no longer has"),
  PATIENT_CHANGED("the conversation's patient is no longer the one it was written under"),
  CORRECTED_SINCE("the version that it replaces or answers has since been corrected or withdrawn"),
  CHANGED_SINCE(
      "it would undo a change of title, patient or members that may have been made while it waited"),
  NO_LONGER_PRIVATE("it was for one colleague, and this is no longer a chat with them alone"),
  ROLE_ENDED("the role has been ended, so nobody is on call for it"),
  NOTICES_ONLY("a channel of notices takes nothing but notices, and keeps its title"),
  POSTED_ALREADY("another of your devices has just posted that very notice"),
  ID_USED("another copy of this device had used its id for another message"),
  MAY_BE_A_REPEAT(
      "this device made the same change before its store was put back or rebuilt, perhaps under this id. If it is wanted again, ask under a new one"),
  SIGNED_IN_ELSEWHERE(
      "you have since written here from another shared PC. Lock and unlock this one");

  private final String explanation;

  Refusal(String explanation) {
    this.explanation = explanation;
  }

  /** A clause that follows "because". */
  public String explanation() {
    return explanation;
  }
}
