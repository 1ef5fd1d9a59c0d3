package org.chainmail.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.chainmail.protocol.Hash;

/**
 * How to send. Start from {@link #DEFAULT}.
 *
 * @param strict whether it may land only directly after {@code seen}
 * @param expiry how long the device keeps trying
 * @param seen the last index that the author had read; by default, the last that the device showed
 * @param skipped the messages before {@code seen} that the author had not read
 * @param missedBeforeRestore whether the author had not read some message of an earlier part
 * @param id by default, a random one
 * @param chunks the attachment chunks that belong to it, which the relay erases with it
 * @param age how long ago it was written
 */
public record SendOptions(
    boolean strict,
    Duration expiry,
    OptionalLong seen,
    Spans skipped,
    boolean missedBeforeRestore,
    Optional<SendId> id,
    List<Hash> chunks,
    Duration age) {
  private static final Duration LONGEST_EXPIRY = Duration.ofDays(365);

  public static final SendOptions DEFAULT =
      new SendOptions(
          false,
          Duration.ofMinutes(2),
          OptionalLong.empty(),
          Spans.NONE,
          false,
          Optional.empty(),
          List.of(),
          Duration.ZERO);

  /** Send only if nothing new has arrived. */
  public static final SendOptions STRICT = DEFAULT.withStrict(true);

  private static final int CHUNKS = 1024;

  public SendOptions {
    if (!expiry.isPositive() || expiry.compareTo(LONGEST_EXPIRY) > 0) {
      throw new IllegalArgumentException("an expiry is more than zero and a year at most");
    }
    if (age.isNegative() || age.compareTo(LONGEST_EXPIRY) > 0) {
      throw new IllegalArgumentException("an age is from zero to a year");
    }
    if (chunks.size() > CHUNKS) {
      throw new IllegalArgumentException("a message has " + CHUNKS + " chunks at most");
    }
    chunks = List.copyOf(chunks);
    if (seen.orElse(0) < 0) {
      throw new IllegalArgumentException("seen is an index, so it cannot be negative");
    }
  }

  public SendOptions withStrict(boolean strict) {
    return new SendOptions(strict, expiry, seen, skipped, missedBeforeRestore, id, chunks, age);
  }

  public SendOptions withExpiry(Duration expiry) {
    return new SendOptions(strict, expiry, seen, skipped, missedBeforeRestore, id, chunks, age);
  }

  /** For a message that has waited, as for its file: its date and its expiry count from then. */
  public SendOptions withAge(Duration age) {
    return new SendOptions(strict, expiry, seen, skipped, missedBeforeRestore, id, chunks, age);
  }

  /** The index counts in the part that is sent to, which for a message is its conversation. */
  public SendOptions withSeen(long index) {
    return new SendOptions(
        strict, expiry, OptionalLong.of(index), skipped, missedBeforeRestore, id, chunks, age);
  }

  /** The message is then crossed, or refused if it is strict. */
  public SendOptions withSkipped(Spans skipped) {
    return new SendOptions(strict, expiry, seen, skipped, missedBeforeRestore, id, chunks, age);
  }

  /** As {@link #withSkipped}, for what lies before a restore. */
  public SendOptions withMissedBeforeRestore(boolean missedBeforeRestore) {
    return new SendOptions(strict, expiry, seen, skipped, missedBeforeRestore, id, chunks, age);
  }

  /** For a program that posts and never reads. Readers are told that, and not what it crossed. */
  public SendOptions asFeed() {
    return withSeen(0).withSkipped(Spans.of(0, 0)).withMissedBeforeRestore(false);
  }

  public SendOptions withId(SendId id) {
    return new SendOptions(
        strict, expiry, seen, skipped, missedBeforeRestore, Optional.of(id), chunks, age);
  }

  public SendOptions withChunks(List<Hash> chunks) {
    return new SendOptions(strict, expiry, seen, skipped, missedBeforeRestore, id, chunks, age);
  }
}
