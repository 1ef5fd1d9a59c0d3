package org.chainmail.client;

/**
 * Something about this device or its user that the user must be told. It stays until dismissed.
 *
 * @param text whole sentences
 */
public record Notice(String id, Kind kind, String text, long atMillis) {
  public enum Kind {
    /** Another device was enrolled in the user's name. The id is that of its certificate. */
    NEW_DEVICE,
    /** The device's store was damaged, and has been set aside for a new one. */
    REBUILT,
    /** The device has stopped trying a send, and cannot tell whether it was saved. */
    UNSENT,
    /** A browser's storage was nearly full, and older entries were dropped from it. */
    MADE_ROOM,
    /** For the records keeper: an admin has ordered messages erased, which a hold would stop. */
    ERASURE,
    /** The user was woken for an urgent message that this device could not show. */
    CALLED,
    /**
     * For an admin: a restore has left someone with the lesser of two rights, and she must choose.
     */
    MEMBERS,
    /** The authority's key was replaced, which retired the user's spare keys. */
    SPARE_KEY,
    /** Whoever took one of the user's alerts has since been suspended, or has left. */
    TAKER_GONE
  }
}
