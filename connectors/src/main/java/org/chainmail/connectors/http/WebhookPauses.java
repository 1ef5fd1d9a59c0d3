package org.chainmail.connectors.http;

/** How long a webhook waits after a round of posts in which one failed. For one thread. */
final class WebhookPauses {
  /** Far shorter than Standard Webhooks recommends, since people may be waiting. */
  private static final long LONGEST_MILLIS = 15_000;

  private static final long FIRST_MILLIS = 250;

  private long nextMillis = FIRST_MILLIS;

  void onSuccess() {
    nextMillis = FIRST_MILLIS;
  }

  /**
   * The pause grows only while nothing is taken. There is none if a connection ended after some
   * were, since Java's client reuses one that a receiver of HTTP/1.0 is about to close.
   */
  long afterFailure(boolean tookSome, boolean wasAnswered) {
    if (tookSome) {
      onSuccess();
      return wasAnswered ? FIRST_MILLIS : 0;
    }
    long millis = nextMillis;
    nextMillis = Math.min(2 * millis, LONGEST_MILLIS);
    return millis;
  }
}
