package org.chainmail.device.link;

/**
 * How long a dial is left alone before the next node is tried beside it. In a crowd every extra
 * handshake slows all the others, so haste is kept for a node that has not said a word.
 */
final class DialPatience {
  private static final long URGENT_MILLIS = 500;
  private static final long BLIND_MILLIS = 1200;
  private static final long CALM_MILLIS = 3000;

  /** TCP, TLS, WebSocket and admission, and one to spare. */
  private static final int ROUND_TRIPS = 5;

  private long sinceMillis;
  private boolean answered;
  private long ownDelayMillis;

  DialPatience(long dialledAtMillis) {
    sinceMillis = dialledAtMillis;
  }

  boolean isAnswered() {
    return answered;
  }

  void onAnswered(long nowMillis) {
    answered = true;
    sinceMillis = nowMillis;
  }

  /** The device's own thread is this far behind, which each round trip will wait for too. */
  void onLate(long millis) {
    ownDelayMillis = Math.max(ownDelayMillis, millis);
  }

  /**
   * For a device that has never connected, or waits with a removal. Those come in no crowds. Each
   * silent server makes a lost site likelier, in which the next may lie too.
   */
  long blindlyOverdueAtMillis(int silentServers) {
    return sinceMillis + BLIND_MILLIS / silentServers + ROUND_TRIPS * ownDelayMillis;
  }

  long overdueAtMillis(boolean urgent, long roundTripMillis) {
    long pause = urgent && !answered ? URGENT_MILLIS : CALM_MILLIS;
    return sinceMillis + pause + ROUND_TRIPS * (roundTripMillis + ownDelayMillis);
  }
}
