package org.chainmail.client;

import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * What a message's body holds.
 *
 * @param seen the last index that the author had read
 * @param skipped the messages before that one which the author had not read
 * @param missedBeforeRestore whether it was written before a restore, without sight of all that the
 *     old chain holds
 * @param dateUnchecked whether its device's clock may have been fast, for all that it could tell.
 *     Only from feature level 2
 */
public record Letter(
    SendId id,
    long writtenAtMillis,
    long seen,
    Spans skipped,
    boolean missedBeforeRestore,
    boolean dateUnchecked,
    Payload payload) {
  public static final int MOST_SKIPPED_SPANS = 16;
  private static final int MISSED_BEFORE_RESTORE = 1;
  private static final int DATE_UNCHECKED = 2;

  public Letter(SendId id, long writtenAtMillis, long seen, Payload payload) {
    this(id, writtenAtMillis, seen, Spans.NONE, false, payload);
  }

  public Letter(
      SendId id,
      long writtenAtMillis,
      long seen,
      Spans skipped,
      boolean missedBeforeRestore,
      Payload payload) {
    this(id, writtenAtMillis, seen, skipped, missedBeforeRestore, false, payload);
  }

  public long firstUnseen() {
    return skipped.isEmpty() ? seen + 1 : skipped.list().getFirst().from();
  }

  /** Whether its author reads nothing here. Only such a one has skipped even the founding. */
  public boolean isFromFeed() {
    return skipped.contains(0);
  }

  /** All but the id, which travels outside the encryption. */
  public Encoder write(Encoder out) {
    payload.write(out.u64(writtenAtMillis).u64(seen));
    int flags =
        (missedBeforeRestore ? MISSED_BEFORE_RESTORE : 0) | (dateUnchecked ? DATE_UNCHECKED : 0);
    if (flags != 0) {
      return skipped.write(out).u8(flags);
    }
    return skipped.isEmpty() ? out : skipped.write(out);
  }

  public static Letter read(SendId id, Decoder in) {
    long writtenAtMillis = in.u64();
    long seen = in.u64();
    Payload payload = Payload.read(in);
    if (!in.hasMore()) {
      return new Letter(id, writtenAtMillis, seen, payload);
    }
    Spans skipped = Spans.read(in);
    boolean hasFlags = in.hasMore();
    int flags = hasFlags ? in.u8() : 0;
    if ((hasFlags ? flags == 0 : skipped.isEmpty())
        || flags > (MISSED_BEFORE_RESTORE | DATE_UNCHECKED)
        || skipped.list().size() > MOST_SKIPPED_SPANS
        || skipped.last() > seen) {
      throw in.malformed("lists skipped messages wrongly");
    }
    return new Letter(
        id,
        writtenAtMillis,
        seen,
        skipped,
        (flags & MISSED_BEFORE_RESTORE) != 0,
        (flags & DATE_UNCHECKED) != 0,
        payload);
  }
}
