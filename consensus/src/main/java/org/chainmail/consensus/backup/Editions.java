package org.chainmail.consensus.backup;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.chainmail.bucket.Bucket;
import org.chainmail.consensus.storage.Disk;

/** A folder of the editions of one thing, each named by a number that grows, and by its time. */
record Editions(Bucket bucket, String folder) {
  record Edition(String key, long number, long atMillis) {
    /** How the keys of all editions with this number begin. */
    String keyWithoutTime() {
      return key.substring(0, key.lastIndexOf('-') + 1);
    }
  }

  static final Comparator<Edition> BY_TIME = Comparator.comparingLong(Edition::atMillis);
  static final Comparator<Edition> BY_NUMBER =
      Comparator.comparingLong(Edition::number).thenComparing(BY_TIME);

  static Editions ofMap(Bucket bucket) {
    return new Editions(bucket, "map/");
  }

  void put(long number, MessageLite content) throws IOException {
    bucket.put(folder + Names.of(number, System.currentTimeMillis()), Disk.encode(content));
  }

  /** The highest number first. */
  List<Edition> list() throws IOException {
    List<Edition> all = new ArrayList<>();
    for (Bucket.Item item : bucket.list(folder)) {
      Names.numbersIn(item, 2).ifPresent(n -> all.add(new Edition(item.key(), n[0], n[1])));
    }
    return all;
  }

  /** Call it after a {@link #put}. Gives those that stay. */
  List<Edition> expire(long beforeMillis) throws IOException {
    List<Edition> kept = new ArrayList<>();
    for (Edition edition : list()) {
      if (edition.atMillis < beforeMillis) {
        bucket.delete(edition.key);
      } else {
        kept.add(edition);
      }
    }
    return kept;
  }
}
