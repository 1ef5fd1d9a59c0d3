package org.chainmail.device.directory;

import com.google.protobuf.ByteString;
import java.util.List;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.LaterFormException;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Trust;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the hospital has moved past what this release can read. Only the authority's
 * signature counts, so neither a member nor a relay can halt a device, or excuse a bad entry.
 */
public final class LevelWatch {
  private static final String NOTE = "level";

  private final Level supported;
  private final Trust trust;
  private final DeviceStore store;
  private final Revocations list;
  private final Runnable onOutdated;

  private volatile boolean outdated;

  public LevelWatch(
      Level supported, Trust trust, DeviceStore store, Revocations list, Runnable onOutdated) {
    this.supported = supported;
    this.trust = trust;
    this.store = store;
    this.list = list;
    this.onOutdated = onOutdated;
    list.onLearned(() -> onSigned(list.level()));
  }

  /** After the list. */
  public void load() {
    onSigned(list.level());
    store.note(NOTE, in -> new Level(in.u32())).ifPresent(this::onSigned);
  }

  /** Thread-safe. */
  public boolean isOutdated() {
    return outdated;
  }

  /** A node that turns the device away first pushes the item of the list that says why. */
  public void onPush(List<ByteString> items) {
    items.forEach(item -> consider(Revocation.decode(item.toByteArray())));
  }

  /** Whether this is how bytes failed to parse that the authority's word shows to be too new. */
  public boolean excuses(@Nullable Throwable failure) {
    return failure instanceof LaterFormException later && consider(later.signedLevel());
  }

  private boolean consider(Revocation item) {
    boolean outdates = supported.isOutdatedBy(item, trust);
    if (outdates && !outdated) {
      Level level = Level.shownBy(item);
      store.putNote(NOTE, new Encoder().u32(level.number()).toBytes());
      onSigned(level);
    }
    return outdates;
  }

  private void onSigned(Level level) {
    if (!outdated && supported.isBelow(level)) {
      outdated = true;
      onOutdated.run();
    }
  }
}
