package org.chainmail.client.engine;

import com.google.common.primitives.Longs;
import org.chainmail.client.DeviceTime;
import org.chainmail.wire.directory.AuthorityTime;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The authority's time, by which a revocation head expires, whatever the device's clock says.
 *
 * <p>A signed head proves that it is at least that late, which corrects a slow clock. Nothing that
 * the relay passes on can prove that it is earlier, since it may be a replay. So a clock is set
 * back only on the authority's own word, which is asked for when the newest head seems old.
 */
final class AuthorityClock {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityClock.class);
  private static final String NOTE = "clock-lag";
  private static final long NEGLIGIBLE_MILLIS = 60_000;

  /** A head is signed every minute, so an older one may mean that the device's clock is fast. */
  private static final long SUSPICIOUS_AGE_MILLIS = 120_000;

  private static final long ASK_AGAIN_MILLIS = 5000;

  private final Setup setup;
  private final Steps steps;
  private final Nodes nodes;
  private final Runnable onCorrected;

  /** How far the device's clock is behind the authority's. */
  private long lagMillis;

  private long storedLagMillis;

  /** The authority's time less the monotonic clock's, at least. No setting of a clock moves it. */
  private long floorMillis = Long.MIN_VALUE / 2;

  private boolean asking;
  private long askAtMillis = Steps.nowMillis();

  AuthorityClock(Setup setup, Steps steps, Nodes nodes, Runnable onCorrected) {
    this.setup = setup;
    this.steps = steps;
    this.nodes = nodes;
    this.onCorrected = onCorrected;
  }

  void load() {
    byte[] stored = setup.store().note(NOTE);
    storedLagMillis = stored == null ? 0 : Longs.fromByteArray(stored);
    lagMillis = storedLagMillis;
  }

  long nowMillis() {
    return Math.max(setup.clock().millis() + lagMillis, Steps.nowMillis() + floorMillis);
  }

  /** For dating messages. A stored lag does not count, since the clock may have been set since. */
  DeviceTime now() {
    long wallMillis = setup.clock().millis();
    long error = Math.min(Math.max(0, -lagMillis), wallMillis - (Steps.nowMillis() + floorMillis));
    return Math.abs(error) > NEGLIGIBLE_MILLIS
        ? new DeviceTime(wallMillis - error, error)
        : new DeviceTime(wallMillis, 0);
  }

  /** Whether the authority is being asked, so that the time may be about to change. */
  boolean isAsking() {
    return asking;
  }

  /** The authority signed something at this time. */
  void onSigned(long atMillis) {
    floorMillis = Math.max(floorMillis, atMillis - Steps.nowMillis());
    setLag(Math.max(lagMillis, atMillis - setup.clock().millis()));
    if (nowMillis() - atMillis > SUSPICIOUS_AGE_MILLIS) {
      doubt();
    }
  }

  void doubt() {
    if (asking || Steps.nowMillis() < askAtMillis) {
      return;
    }
    asking = true;
    long askedAtMillis = Steps.nowMillis();
    var _ =
        AuthorityTime.ask(
                setup.credentials().anchor(), nodes.authority(), steps.loop(), setup.route())
            .whenComplete(
                (time, failure) -> steps.submit(() -> onAnswer(time, failure, askedAtMillis)));
  }

  private void onAnswer(@Nullable Long time, @Nullable Throwable failure, long askedAtMillis) {
    asking = false;
    askAtMillis = Steps.nowMillis() + Backoff.jittered(ASK_AGAIN_MILLIS);
    if (time == null) {
      LOG.debug("The authority did not give the time", failure);
    } else {
      floorMillis = time - askedAtMillis; // So that holding the answer up gains nobody any time.
      setLag(Steps.nowMillis() + floorMillis - setup.clock().millis());
    }
    onCorrected.run();
  }

  /** Only slowness is stored: a stale record of it errs on the safe side, and is then corrected. */
  private void setLag(long millis) {
    lagMillis = millis;
    long slowness = Math.max(0, millis);
    if (Math.abs(slowness - storedLagMillis) > NEGLIGIBLE_MILLIS) {
      storedLagMillis = slowness;
      setup.store().putNote(NOTE, Longs.toByteArray(slowness));
    }
  }
}
