package org.chainmail.device.directory;

import com.google.common.primitives.Longs;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityConnection;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.wire.authority.AuthorityRequest;

/**
 * The authority's time, by which a revocation head expires, whatever the device's clock says.
 *
 * <p>A signed head proves that it is at least that late, which corrects a slow clock. Nothing that
 * the relay passes on can prove that it is earlier, since it may be a replay. So a clock is set
 * back only on the authority's own word, which is asked for when a head seems old or early. That
 * word also outweighs a head that the authority signed while its own clock was ahead.
 */
public final class AuthorityClock implements Revocations.Clock {

  private static final String NOTE = "clock-lag";
  private static final long NEGLIGIBLE_MILLIS = 60_000;

  /** A head is signed every minute, so an older one may mean that the device's clock is fast. */
  private static final long SUSPICIOUS_AGE_MILLIS = 120_000;

  private static final long ASK_AGAIN_MILLIS = 5000;

  /** Chat must go on without the authority. */
  private static final long FIRST_ANSWER_MILLIS = 2000;

  /**
   * How the device's clock stood at some moment.
   *
   * @param errorMillis empty if the device could not tell
   */
  public record Reading(long settingMillis, OptionalLong errorMillis) {}

  private final DeviceStore store;
  private final Supplier<AuthorityConnection> authority;
  private final Steps steps;

  private final Runnable onCorrected;
  private final Task patience;
  private final ClockLeaps leaps = new ClockLeaps();

  /** How far the device's clock is behind the authority's. */
  private long lagMillis;

  private long storedLagMillis;

  /** The device's clock less the monotonic one, when last read. */
  private OptionalLong settingMillis = OptionalLong.empty();

  /** The authority's time less the monotonic clock's, at least. No setting of a clock moves it. */
  private long floorMillis = Long.MIN_VALUE / 2;

  /** What the floor would be if every signed head were believed. */
  private long claimedFloorMillis = floorMillis;

  /** Whether a head or the authority has told the error since the clock last jumped. */
  private boolean checked;

  private boolean hasWaited;
  private boolean answered;
  private boolean asking;
  private long askAtMillis;

  public AuthorityClock(
      Steps steps,
      DeviceStore store,
      Supplier<AuthorityConnection> authority,
      Runnable onCorrected) {
    this.steps = steps;
    this.store = store;
    this.authority = authority;
    this.onCorrected = onCorrected;
    patience = steps.task(this::endWait);
  }

  public void load() {
    byte[] stored = store.note(NOTE);
    storedLagMillis = stored == null ? 0 : Longs.fromByteArray(stored);
    lagMillis = storedLagMillis;
  }

  @Override
  public long nowMillis() {
    followSettings();
    return Math.max(steps.wallMillis() + lagMillis, steps.nowMillis() + floorMillis);
  }

  /** It is at least this late by the authority's own word, or 0. No setting of a clock moves it. */
  public long provenMillis() {
    return Math.max(0, steps.nowMillis() + floorMillis);
  }

  /** A clock that jumps by just its lag has been set right. Any other jump may be a sleep. */
  private void followSettings() {
    long setting = steps.wallMillis() - steps.nowMillis();
    long jump = setting - settingMillis.orElse(setting);
    settingMillis = OptionalLong.of(setting);
    if (Math.abs(jump) > NEGLIGIBLE_MILLIS) {
      checked = false;
      // A question that is already out may have had its wait, and its answer will serve.
      hasWaited &= asking;
      askAtMillis = steps.nowMillis();
      if (Math.abs(jump - lagMillis) <= NEGLIGIBLE_MILLIS) {
        setLag(0);
      }
    }
  }

  /** For dating messages. A stored lag does not count, since the clock may have been set since. */
  public DeviceTime now() {
    followSettings();
    long wallMillis = steps.wallMillis();
    long error = Math.min(Math.max(0, -lagMillis), wallMillis - (steps.nowMillis() + floorMillis));
    long heeded = Math.abs(error) > NEGLIGIBLE_MILLIS ? error : 0;
    long hospitalMillis = wallMillis - heeded;
    return new DeviceTime(
        hospitalMillis, heeded, hospitalMillis - leaps.aheadMillis(steps.nowMillis()));
  }

  /** The time since a date, less any by which the authority's clock may have been set since. */
  public long ageMillis(long dateMillis) {
    return leaps.leastAge(now().hospitalMillis() - dateMillis, steps.nowMillis());
  }

  private void noteLeap() {
    leaps.note(
        new ClockLeaps.Reading(now().hospitalMillis(), steps.wallMillis(), steps.nowMillis()),
        checked);
  }

  public Reading read() {
    long error = now().errorMillis();
    return new Reading(
        settingMillis.orElseThrow(), checked ? OptionalLong.of(error) : OptionalLong.empty());
  }

  /** What has been learnt since counts, unless the clock has jumped and its error was known. */
  public long errorAt(Reading then) {
    long error = now().errorMillis();
    return Math.abs(settingMillis.orElseThrow() - then.settingMillis) > NEGLIGIBLE_MILLIS
        ? then.errorMillis.orElse(error)
        : error;
  }

  /**
   * Whether a message should wait for its date, since the clock disagrees with the newest head. A
   * command would otherwise end before it learnt the time. Only the first answer since the start,
   * or since the clock last jumped, is awaited.
   */
  boolean awaitsFirstAnswer(long signedAtMillis) {
    followSettings();
    if (!hasWaited
        && !checked
        && Math.abs(now().hospitalMillis() - signedAtMillis) > SUSPICIOUS_AGE_MILLIS) {
      doubt();
    }
    return asking && !hasWaited;
  }

  /** Whether nothing has borne the clock out since it was last set, not even the newest head. */
  public boolean mayBeFast(long signedAtMillis) {
    return now().hospitalMillis() - signedAtMillis > SUSPICIOUS_AGE_MILLIS && !checked;
  }

  private void endWait() {
    hasWaited = true;
    patience.cancel();
    onCorrected.run();
  }

  /** Whether the authority is being asked, so that the time may be about to change. */
  public boolean isAsking() {
    return asking;
  }

  @Override
  public void onSigned(long atMillis) {
    boolean early = atMillis - nowMillis() > NEGLIGIBLE_MILLIS;
    claimedFloorMillis = Math.max(claimedFloorMillis, atMillis - steps.nowMillis());
    if (!early || !answered) {
      raiseFloor(atMillis - steps.nowMillis());
    }
    if (early || nowMillis() - atMillis > SUSPICIOUS_AGE_MILLIS) {
      doubt();
    } else {
      checked = true;
    }
    noteLeap();
  }

  private void raiseFloor(long millis) {
    floorMillis = Math.max(floorMillis, millis);
    setLag(Math.max(lagMillis, steps.nowMillis() + millis - steps.wallMillis()));
  }

  /** Asks the authority. TLS shows who answers, and that the answer is no replay. */
  public void doubt() {
    if (!asking && steps.nowMillis() >= askAtMillis) {
      asking = true;
      if (!hasWaited) {
        patience.in(FIRST_ANSWER_MILLIS);
      }
      long askedAtMillis = steps.nowMillis();
      authority
          .get()
          .ask(
              AuthorityRequest.newBuilder().setTime(true),
              Callback.of(reply -> onAnswer(reply.getTimeMs(), askedAtMillis), _ -> onSilence()));
    }
  }

  private void onAnswer(long time, long askedAtMillis) {
    followSettings();
    checked = true;
    floorMillis = time - askedAtMillis; // So that holding the answer up gains nobody any time.
    claimedFloorMillis = floorMillis;
    answered = true;
    setLag(steps.nowMillis() + floorMillis - steps.wallMillis());
    onAsked();
  }

  private void onSilence() {
    answered = false;
    raiseFloor(claimedFloorMillis);
    onAsked();
  }

  private void onAsked() {
    noteLeap();
    asking = false;
    askAtMillis = steps.nowMillis() + steps.jittered(ASK_AGAIN_MILLIS);
    endWait();
  }

  /** Only slowness is stored: a stale record of it errs on the safe side, and is then corrected. */
  private void setLag(long millis) {
    lagMillis = millis;
    long slowness = Math.max(0, millis);
    if (Math.abs(slowness - storedLagMillis) > NEGLIGIBLE_MILLIS) {
      storedLagMillis = slowness;
      store.putNote(NOTE, Longs.toByteArray(slowness));
    }
  }
}
