package org.chainmail.device.sending;

import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Hash;

/**
 * How far the device's clock is known to have been set back since a send was written, by whichever
 * process.
 */
record SendAges(Steps steps, DeviceStore store, AuthorityClock clock) {
  /** A head bears out a clock that is slower than it by a minute, and may be a minute old. */
  private static final long UNMEASURED_SLOWNESS_MILLIS = 120_000;

  /** For a send that is being written. */
  Outgoing.Stamp newStamp() {
    byte[] secret = new byte[Hash.BYTES];
    steps.secrets().nextBytes(secret);
    return new Outgoing.Stamp(steps.longestClock().name(), settingMillis(), Hash.of(secret));
  }

  /** Has a pending send age by this process's clock, if it was stamped by another. */
  Outgoing onOwnClock(Outgoing send) {
    Outgoing.Stamp old = send.stamp();
    long name = steps.longestClock().name();
    if (old != null && old.clock() == name) {
      return send;
    }
    long ahead = Math.max(0, send.writtenAtMillis() - steps.wallMillis());
    // It was set back for a time that nothing measured, so the send may be of any age.
    long setBack =
        ahead > Lapses.JITTER_MILLIS ? send.expiresAtMillis() - steps.wallMillis() : ahead;
    Hash secret = (old == null ? newStamp() : old).secret();
    Outgoing own = send.stamped(new Outgoing.Stamp(name, settingMillis() + setBack, secret));
    store.put(own);
    return own;
  }

  long setBackMillis(Outgoing send) {
    Outgoing.Stamp stamp = send.stamp();
    return stamp != null && stamp.clock() == steps.longestClock().name()
        ? Math.max(stamp.settingMillis() - settingMillis(), byAuthority(send))
        : byAuthority(send);
  }

  /** The least that the clock's error can have been then, less the most that it can be now. */
  private long byAuthority(Outgoing send) {
    return ClockErrors.at(send.id(), store)
        .map(then -> then > 0 ? then : then - UNMEASURED_SLOWNESS_MILLIS)
        .map(then -> Math.max(0, then - (steps.wallMillis() - clock.provenMillis())))
        .orElse(0L);
  }

  private long settingMillis() {
    return steps.wallMillis() - steps.nowMillis() - steps.longestClock().aheadMillis();
  }
}
