package org.chainmail.consensus.backup;

import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.chainmail.bucket.Bucket;
import org.chainmail.consensus.storage.DamageException;
import org.chainmail.consensus.storage.Disk;

/** Reads a backup's objects. A missing or damaged one is named. */
final class Fetching {
  private static final int AT_ONCE = 16;

  interface Fetch<N, T> {
    T get(N name) throws IOException;
  }

  private Fetching() {}

  /** Reads ahead. Its failures are {@link UncheckedIOException}s. */
  static <N, T> Iterator<T> inOrder(List<N> names, Fetch<N, T> fetch) {
    return names.stream()
        .gather(
            Gatherers.mapConcurrent(
                AT_ONCE,
                (N name) -> {
                  try {
                    return fetch.get(name);
                  } catch (IOException e) {
                    throw new UncheckedIOException(e.getMessage(), e);
                  }
                }))
        .iterator();
  }

  static <N, T> void forEach(List<N> names, Fetch<N, T> fetch, Consumer<T> action)
      throws IOException {
    try {
      inOrder(names, fetch).forEachRemaining(action);
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }

  static byte[] required(Bucket bucket, String key) throws IOException {
    return bucket
        .get(key)
        .orElseThrow(() -> new BadObject("%s lacks the object %s".formatted(bucket, key)));
  }

  static <T> T message(Bucket bucket, String key, Parser<T> parser) throws IOException {
    try {
      return Disk.decode(Path.of(key), required(bucket, key), parser);
    } catch (DamageException _) {
      throw damaged(bucket, key);
    }
  }

  static IOException damaged(Bucket bucket, String key) {
    return new BadObject(
        "The object %s in %s is damaged. Delete it: running nodes then send it again. Until they have, a restore lacks what only it held"
            .formatted(key, bucket));
  }
}
