package org.chainmail.protocol;

/**
 * Bytes that claim to be of a form from a later level. They begin with the authority's word for
 * that level, so a reader need not have heard of it. Until that is checked, they are only
 * malformed.
 */
public final class LaterFormException extends MalformedException {
  /** In place of a layout's version. */
  public static final int MARK = 255;

  private static final long serialVersionUID = 1;

  private final transient Revocation signedLevel;

  LaterFormException(String what, Revocation signedLevel) {
    super("the " + what + " claims to be of a later form than the authority has allowed");
    this.signedLevel = signedLevel;
  }

  /** Nobody has checked it. See {@link Level#isOutdatedBy}. */
  public Revocation signedLevel() {
    return signedLevel;
  }
}
