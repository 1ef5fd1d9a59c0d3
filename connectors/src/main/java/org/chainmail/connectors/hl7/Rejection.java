package org.chainmail.connectors.hl7;

/**
 * Why a message is not accepted. The words go to its sender and the log, so they quote no result.
 */
public final class Rejection extends Exception {
  private static final long serialVersionUID = 1;

  private final String code;

  private Rejection(String code, String why) {
    super(why);
    this.code = code;
  }

  /** Something is wrong with what it holds. */
  public static Rejection error(String why) {
    return new Rejection("AE", why);
  }

  /** It is of a kind that is not taken, or cannot be taken now. */
  public static Rejection refusal(String why) {
    return new Rejection("AR", why);
  }

  public static Rejection noReceiptYet() {
    return refusal(
        "a result of its order has no receipt yet. Send it again, with the same control id");
  }

  Rejection after(String words) {
    return new Rejection(code, words + getMessage());
  }

  boolean isError() {
    return code.equals("AE");
  }

  String code() {
    return code;
  }
}
