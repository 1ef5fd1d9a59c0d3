package org.chainmail.authority;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;

/** What stands behind the authority's port: its only host, or one of three. Thread-safe. */
interface Service extends AutoCloseable {
  /** This host's own copy, which may be replaced at any time. */
  Authority authority();

  /** A relay node has just been answered by a leader, which this host may be cut off from. */
  default void onLedElsewhere() {}

  /** This host's own, too. What is put there by one of three is dropped. */
  Notebook notes();

  /** Blocks. A {@link Disconnect} sends the caller to another host. */
  AuthorityReply answer(AuthorityRequest request, Caller caller)
      throws Disconnect, InterruptedException;

  default AuthorityReply ownTime() {
    return AuthorityReply.newBuilder().setTimeMs(authority().nowMillis()).build();
  }

  Optional<String> whyNotReady();

  default boolean leads() {
    return true;
  }

  /** Whether this host, or one that it reaches, acts as the authority. Never blocks. */
  default boolean isLed() {
    return true;
  }

  /** Those that are down or behind. */
  default long hostsMissing() {
    return 0;
  }

  void bindTo(MeterRegistry registry);

  @Override
  void close();
}
