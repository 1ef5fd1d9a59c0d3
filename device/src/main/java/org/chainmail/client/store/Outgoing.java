package org.chainmail.client.store;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Condition;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A send in the outbox.
 *
 * @param exposed whether a signature on it may have left the device
 * @param stopReason why the device has stopped trying, if it has
 * @param conditions what must still hold when it leaves
 * @param stamp kept only while it is pending. Releases up to 0.5.0 made none
 */
public record Outgoing(
    SendId id,
    ConversationId conversation,
    Intent intent,
    long writtenAtMillis,
    long expiresAtMillis,
    boolean exposed,
    @Nullable Refusal stopReason,
    Outcome outcome,
    List<Condition> conditions,
    @Nullable Stamp stamp) {

  public Outgoing(
      SendId id,
      ConversationId conversation,
      Intent intent,
      long writtenAtMillis,
      long expiresAtMillis,
      boolean exposed,
      @Nullable Refusal stopReason,
      Outcome outcome) {
    this(
        id,
        conversation,
        intent,
        writtenAtMillis,
        expiresAtMillis,
        exposed,
        stopReason,
        outcome,
        List.of(),
        null);
  }

  /**
   * What a send is given as it is queued.
   *
   * @param clock names a monotonic clock, by which the send ages whatever the wall clock is set to
   * @param settingMillis the wall clock less that one, when it was written
   * @param secret its bodies' nonces follow from this, so that a copy of the store can tell them
   *     even once they are erased
   */
  public record Stamp(long clock, long settingMillis, Hash secret) {}

  public sealed interface Intent {}

  /**
   * A message.
   *
   * @param missedBeforeRestore as in {@link org.chainmail.client.Letter}
   * @param bodies the hash of each body in which it may have left. Erasing a body takes its send's
   *     id with it, and leaves only this to know the entry by
   */
  public record Post(
      Payload payload,
      long seen,
      Spans skipped,
      boolean missedBeforeRestore,
      boolean strict,
      List<Hash> chunks,
      List<Hash> bodies)
      implements Intent {
    public Post(Payload payload, long seen, Spans skipped, boolean strict, List<Hash> chunks) {
      this(payload, seen, skipped, false, strict, chunks, List.of());
    }

    Post withBodies(List<Hash> all) {
      return new Post(payload, seen, skipped, missedBeforeRestore, strict, chunks, all);
    }

    Post missingBeforeRestore() {
      return new Post(payload, seen, skipped, true, strict, chunks, bodies);
    }

    /** Its author has seen nothing of the successor. A feed stays one. */
    public Post inSuccessor(boolean missed) {
      Spans feed = skipped.through(0);
      boolean crossed = feed.isEmpty() && (missed || missedBeforeRestore || !skipped.isEmpty());
      return new Post(payload, 0, feed, crossed, strict, chunks, List.of());
    }
  }

  public record Change(Control control) implements Intent {}

  /** It is sealed only as it leaves, since a removal may change the key first. */
  public record Retitle(String title) implements Intent {}

  /** Whether it is still in the queue. */
  public boolean isPending() {
    return outcome.equals(Outcome.PENDING);
  }

  public boolean isUnknown() {
    return outcome.equals(Outcome.UNKNOWN);
  }

  /** Whether it landed although it had been cancelled or had expired. */
  public boolean isOverruled() {
    return outcome instanceof Outcome.Saved
        && intent instanceof Post
        && (stopReason == Refusal.CANCELLED || stopReason == Refusal.EXPIRED);
  }

  /** Whether it ended otherwise than its author meant, who must be told. */
  public boolean isSetback() {
    return !isEmpty() && (outcome instanceof Outcome.Refused || isUnknown() || isOverruled());
  }

  /** After an outage there can be very many of these. */
  public boolean isRefusedMessage() {
    return intent instanceof Post && outcome instanceof Outcome.Refused;
  }

  /** Whether it carries nothing: it only uses up a seq, or has been {@link #dismissed}. */
  public boolean isEmpty() {
    return intent instanceof Change(Control.Voided _);
  }

  /** Only its id and outcome, so that a repeat under that id still posts nothing. */
  public Outgoing dismissed() {
    Intent nothing = new Change(new Control.Voided());
    return new Outgoing(
        id, conversation, nothing, writtenAtMillis, expiresAtMillis, exposed, null, outcome);
  }

  public Outgoing movedTo(ConversationId successor, Intent intent) {
    return new Outgoing(
        id,
        successor,
        intent,
        writtenAtMillis,
        expiresAtMillis,
        false,
        stopReason,
        Outcome.PENDING,
        conditions,
        stamp);
  }

  public Outgoing writtenEarlierBy(Duration age) {
    return withTerms(writtenAtMillis - age.toMillis(), conditions, stamp);
  }

  public Outgoing requiring(List<Condition> conditions) {
    return withTerms(writtenAtMillis, conditions, stamp);
  }

  public Outgoing stamped(Stamp stamp) {
    return withTerms(writtenAtMillis, conditions, stamp);
  }

  public Outgoing asExposed() {
    return withProgress(intent, true, stopReason, outcome);
  }

  /** For a message that is about to leave in this body. */
  public Outgoing asExposedIn(Hash body) {
    Post post = (Post) intent;
    List<Hash> bodies = Stream.concat(post.bodies.stream(), Stream.of(body)).distinct().toList();
    return withProgress(post.withBodies(bodies), true, stopReason, outcome);
  }

  public Outgoing stoppedFor(@Nullable Refusal stopReason) {
    return withProgress(intent, exposed, stopReason, outcome);
  }

  public Outgoing settled(Outcome outcome) {
    return withProgress(intent, exposed, stopReason, outcome);
  }

  private Outgoing withTerms(
      long writtenAtMillis, List<Condition> conditions, @Nullable Stamp stamp) {
    return with(intent, writtenAtMillis, exposed, stopReason, outcome, conditions, stamp);
  }

  private Outgoing withProgress(
      Intent intent, boolean exposed, @Nullable Refusal stopReason, Outcome outcome) {
    return with(intent, writtenAtMillis, exposed, stopReason, outcome, conditions, stamp);
  }

  private Outgoing with(
      Intent intent,
      long writtenAtMillis,
      boolean exposed,
      @Nullable Refusal stopReason,
      Outcome outcome,
      List<Condition> conditions,
      @Nullable Stamp stamp) {
    // With the secret, a guess at an erased message could be confirmed.
    Stamp kept = outcome.equals(Outcome.PENDING) ? stamp : null;
    return new Outgoing(
        id,
        conversation,
        intent,
        writtenAtMillis,
        expiresAtMillis,
        exposed,
        stopReason,
        outcome,
        conditions,
        kept);
  }
}
