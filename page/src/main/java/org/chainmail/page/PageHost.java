package org.chainmail.page;

import java.time.Duration;
import java.util.List;
import org.chainmail.device.host.Callback;

/** What the logic behind the page runs on: the process of {@code chainmail app}, or a worker. */
public interface PageHost {
  /**
   * Runs work in a later step of the device. Once the device has ended it runs outside any, since
   * the page must still be told why. No two ever run at once.
   */
  void step(Runnable work);

  /** As {@link #step}, after a delay. */
  void after(Duration delay, Runnable work);

  /** Monotonic, and it moves on within a step. */
  long nowMillis();

  /** Such as "2026-03-01 07:02:00 +01:00". */
  String localTime(long unixMillis);

  /**
   * Rows of "0" and "1", with the quiet zone, or none if the text is too long for a symbol. The
   * callback may come on any thread.
   */
  void drawQr(String text, Callback<List<String>> rows);

  /** Fails with words for the user. The callback may come on any thread. */
  void readQr(byte[] photo, Callback<String> text);

  /** Whether a passphrase is needed to open the device. */
  boolean isLocked();

  /** Something went wrong that only the log can be told. */
  void report(String what, Throwable cause);
}
