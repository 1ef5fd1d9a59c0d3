package org.chainmail.bucket;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Tells the files' bucket from an older copy, which lacks the last file that was saved. Each such
 * object is looked for once: whatever this node writes afterwards vouches for it, since a copy
 * cannot have the later without the earlier. Thread-safe, but only one thread beats.
 */
final class OlderCopies {
  /**
   * Before an object's name: the operator's word that it is lost, with all else that is lacking.
   */
  private static final String CONSENT = "give-up-";

  private static final String GIVEN_UP = "given-up/";

  /** How many marks a node may have left in a copy before it heard what that lacks. */
  private static final int BEATS_UNWARNED = 3;

  /** Objects that were saved before this node's last write, or if it is empty, its last mark. */
  record Vouched(Set<String> keys, Optional<String> lastWrite) {}

  private final Bucket bucket;
  private final AtomicReference<Vouched> vouched =
      new AtomicReference<>(new Vouched(Set.of(), Optional.empty()));
  private long trustedBeat;

  OlderCopies(Bucket bucket) {
    this.bucket = bucket;
  }

  Vouched vouched() {
    return Objects.requireNonNull(vouched.get());
  }

  /** For a bucket that has this node's last mark. */
  Optional<String> whyOlder(Set<String> saved, Vouched known) throws IOException {
    List<String> lacking = new ArrayList<>();
    for (String key :
        Iterables.concat(Sets.difference(saved, known.keys), known.lastWrite.stream().toList())) {
      if (!bucket.has(key) && !bucket.has(GIVEN_UP + nameOf(key))) {
        lacking.add(key);
      }
    }
    if (lacking.isEmpty() || giveUpIfAllowed(lacking)) {
      return Optional.empty();
    }
    return Optional.of(
        "%s lacks the saved object %s, so it is an older copy, or is not mounted. Put the right one back. If that is lost for good, restart every node, and then create the empty object %s"
            .formatted(bucket, lacking.getFirst(), CONSENT + nameOf(lacking.getFirst())));
  }

  /** The consent is used up, so that it cannot excuse a later loss. */
  private boolean giveUpIfAllowed(List<String> lacking) throws IOException {
    for (String named : lacking) {
      if (bucket.has(CONSENT + nameOf(named))) {
        for (String key : lacking) {
          bucket.put(GIVEN_UP + nameOf(key), new byte[0]);
        }
        bucket.delete(CONSENT + nameOf(named));
        return true;
      }
    }
    return false;
  }

  private static String nameOf(String key) {
    return key.substring(key.lastIndexOf('/') + 1);
  }

  void wrote(String key, Set<String> found) {
    vouched.set(new Vouched(found, Optional.of(key)));
  }

  /** A write that raced with the mark still has to be looked for. */
  void marked(Set<String> found, Vouched before) {
    vouched.compareAndSet(before, new Vouched(found, Optional.empty()));
  }

  /** The bucket may not be the one in which they were found. */
  void forgetWhatWasFound() {
    vouched.updateAndGet(it -> new Vouched(Set.of(), it.lastWrite));
  }

  /**
   * The marks give away a copy that lacks only files that no message cites yet.
   *
   * <p>For a bucket that lacks this node's last mark.
   */
  void requireTrustedMark(Marks marks, Marks.Run run) throws IOException {
    if (!marks.haveReached(run, trustedBeat)) {
      throw new IOException(
          bucket
              + " is an older copy, which may lack files that were saved. Put the newer one back. If that is lost for good, restart every node");
    }
  }

  /** It was found while all was well. */
  void trustMark(long beat) {
    trustedBeat = beat;
  }

  void distrustMarksNear(long beat) {
    trustedBeat = Math.min(trustedBeat, beat - BEATS_UNWARNED);
  }
}
