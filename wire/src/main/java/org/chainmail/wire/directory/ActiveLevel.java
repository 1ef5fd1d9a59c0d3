package org.chainmail.wire.directory;

import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;

/** The highest feature level that a server knows the authority to have signed. Thread-safe. */
public final class ActiveLevel {
  private volatile Level level = Level.ONE;
  private Optional<Revocation> signed = Optional.empty();
  private Consumer<Revocation> listener = _ -> {};

  public Level get() {
    return level;
  }

  /**
   * The one listener hears of the present level, and of each later one before anybody acts on it.
   */
  public synchronized void beforeRise(Consumer<Revocation> next) {
    listener = next;
    signed.ifPresent(listener);
  }

  /** Takes any authentic item of the revocation list. */
  public synchronized void learn(Revocation item) {
    if (level.isBelow(Level.shownBy(item))) {
      listener.accept(item);
      signed = Optional.of(item);
      level = Level.shownBy(item);
    }
  }

  /** Empty at level 1. */
  public synchronized Optional<Revocation> signed() {
    return signed;
  }

  /** Present if this server is too old to serve. */
  public Optional<String> whyUnsupported() {
    return Level.NEWEST.isBelow(level)
        ? Optional.of("the hospital is at feature " + level + ", so this server must be upgraded")
        : Optional.empty();
  }
}
