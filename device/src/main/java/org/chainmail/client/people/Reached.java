package org.chainmail.client.people;

import org.chainmail.protocol.UserId;

/**
 * How far an urgent message has got with one of those whom it calls.
 *
 * @param paged whether the hospital's paging gateway has been told to call them
 * @param unconfirmed whether they count as not woken only because the authority did not answer
 */
public record Reached(UserId user, Stage stage, boolean paged, boolean unconfirmed) {
  /** The last three rest on what that person's own device signed. */
  public enum Stage {
    /**
     * No device of theirs has said that it has it, and no push service is known to have taken a
     * push for one.
     */
    NOT_WOKEN("could not be woken"),
    /** An alert does not call them. */
    OFF_DUTY("off duty, so not called"),
    CALLING("not reached yet"),
    DEVICE("reached a device"),
    READ("read"),
    ACKNOWLEDGED("acknowledged");

    private final String words;

    Stage(String words) {
      this.words = words;
    }
  }

  /** Such as "could not be woken, paged". */
  public String describe() {
    return unconfirmed
        ? "not known to have been woken, so phone"
        : stage.words + (paged ? ", paged" : "");
  }
}
