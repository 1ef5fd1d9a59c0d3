package org.chainmail.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Optional;

/**
 * Notices that an older copy has taken the place of the files' bucket. Only the node that wrote a
 * file may be able to tell, so it leaves a warning in the copy, for the others and for its own next
 * run. One thread calls {@link #check}.
 */
final class OlderCopies {
  private static final String WARNING = "older-copy";

  /** How many marks a node may have left in a copy before it was warned. */
  private static final int BEATS_UNWARNED = 3;

  private record Write(String key, long beat) {}

  private final Bucket bucket;
  private volatile Optional<Write> lastWrite = Optional.empty();
  private long trustedBeat;

  OlderCopies(Bucket bucket) {
    this.bucket = bucket;
  }

  void wrote(String key, long beat) {
    lastWrite = Optional.of(new Write(key, beat));
  }

  /**
   * @param found this node's mark, as it has just been read
   * @param left the last mark that it wrote
   * @param wasInUse whether all was well until now
   */
  void check(long found, long left, boolean wasInUse) throws IOException {
    Optional<String> lacking = warning();
    if (lacking.isEmpty()) {
      lacking = warnOfOwnFile(found);
    }
    if (lacking.isPresent()) {
      trustedBeat = Math.min(trustedBeat, left - BEATS_UNWARNED);
      throw new IOException(
          "%s is an older copy, which lacks the saved object %s. Put the newer one back. If that is lost for good, restart every node, and then delete the object %s"
              .formatted(bucket, lacking.get(), WARNING));
    }
    if (found < trustedBeat) {
      throw new IOException(
          bucket
              + " is an older copy, which may lack files that were saved. Put the newer one back. If that is lost for good, restart every node");
    }
    if (wasInUse) {
      trustedBeat = found;
    }
  }

  /** A warning holds until the object that it names has been copied too. */
  private Optional<String> warning() throws IOException {
    Optional<String> key = bucket.get(WARNING).map(it -> new String(it, UTF_8));
    if (key.isPresent() && bucket.get(key.get()).isPresent()) {
      bucket.delete(WARNING);
      return Optional.empty();
    }
    return key;
  }

  private Optional<String> warnOfOwnFile(long found) throws IOException {
    // The next mark may have raced with the write. Any later one vouches for it.
    Optional<String> key = lastWrite.filter(it -> found <= it.beat + 1).map(Write::key);
    if (key.isEmpty() || bucket.get(key.get()).isPresent()) {
      return Optional.empty();
    }
    bucket.put(WARNING, key.get().getBytes(UTF_8));
    return key;
  }
}
