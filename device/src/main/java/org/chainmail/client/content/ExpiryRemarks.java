package org.chainmail.client.content;

import java.util.Optional;
import org.chainmail.client.Arrival;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;

/**
 * A remark that a message had expired says how long its sender had allowed it. A reader who had the
 * message sooner then knows that it was not late.
 */
public final class ExpiryRemarks {
  private static final String EXTENSION = "expiry";

  private ExpiryRemarks() {}

  public static Content allowing(long millis, Content remark) {
    return remark.with(Extension.of(EXTENSION, new Encoder().u64(millis).toBytes()));
  }

  /** Whether the message was in time if it came at once, as readers measure that. */
  static boolean allowedForArrival(Content remark) {
    return remark.cites().filter(cited -> cited.kind() == Citation.Kind.EXPIRED).isPresent()
        && remark.extension(EXTENSION).flatMap(ExpiryRemarks::millisIn).orElse(0L)
            >= Arrival.TOLERANCE_MILLIS;
  }

  private static Optional<Long> millisIn(Extension expiry) {
    return MalformedException.orEmpty(
        () -> Optional.of(Decoder.whole(expiry.data().toByteArray(), EXTENSION, Decoder::u64)));
  }
}
