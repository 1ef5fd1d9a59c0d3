package org.chainmail.client.heads;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.protocol.evidence.SignedHead;

/** Which conversations another member has confirmed lately. */
final class Confirmations {
  /** How long a confirmation counts. */
  static final Duration LIFETIME = Duration.ofSeconds(15);

  private static final Duration TOLERATED_SKEW = Duration.ofMinutes(1);

  private record Checked(Confirmation confirmation, long atNanos) {}

  private final EventLoop loop;
  private final Chains chains;
  private final UserId self;
  private final InstantSource clock;
  private final Map<ConversationId, Checked> current = new ConcurrentHashMap<>();

  Confirmations(EventLoop loop, Chains chains, UserId self, InstantSource clock) {
    this.loop = loop;
    this.chains = chains;
    this.self = self;
    this.clock = clock;
  }

  /** Any thread may ask. */
  Optional<Confirmation> get(ConversationId conversation) {
    return Optional.ofNullable(current.get(conversation)).map(Checked::confirmation);
  }

  /** Takes what a member's device signed. One's own user confirms nothing. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void put(SignedHead head, long throughIndex, long checkedAtNanos) {
    ConversationId conversation = head.receipt().conversation();
    UserId by = head.member().subject();
    Checked present = current.get(conversation);
    boolean superseded =
        present != null
            && present.confirmation.throughIndex() > throughIndex
            && present.atNanos - checkedAtNanos >= 0;
    long leftNanos = checkedAtNanos + LIFETIME.toNanos() - System.nanoTime();
    if (by.equals(self) || superseded || leftNanos <= 0) {
      return;
    }
    Checked checked = new Checked(new Confirmation(throughIndex, by, dateOf(head)), checkedAtNanos);
    current.put(conversation, checked);
    chains.confirmationChanged(conversation);
    loop.schedule(() -> expire(conversation, checked), leftNanos, TimeUnit.NANOSECONDS);
  }

  /** A time that is still to come is wrong, and capping it would make it move with the clock. */
  private OptionalLong dateOf(SignedHead head) {
    long signedAtMillis = head.endorsement().signedAtMillis();
    return signedAtMillis == Endorsement.UNDATED
            || signedAtMillis > clock.millis() + TOLERATED_SKEW.toMillis()
        ? OptionalLong.empty()
        : OptionalLong.of(signedAtMillis);
  }

  void withdraw(ConversationId conversation) {
    if (current.remove(conversation) != null) {
      chains.confirmationChanged(conversation);
    }
  }

  private void expire(ConversationId conversation, Checked checked) {
    if (current.remove(conversation, checked)) {
      chains.confirmationChanged(conversation);
    }
  }
}
