package org.chainmail.bucket;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Named objects of a few megabytes at most, kept away from the node's own disk. Every call blocks,
 * and its failure names the bucket and the cause. Thread-safe.
 */
public interface Bucket extends AutoCloseable {
  /** The folder of objects that are written only to be dated by the bucket. */
  String CLOCK = "clock/";

  /** The time is by the bucket's own clock. */
  record Item(String key, long bytes, long writtenAtMillis) {
    public String name() {
      return key.substring(key.lastIndexOf('/') + 1);
    }
  }

  interface Visitor {
    /** Gives whether to go on. */
    boolean visit(Item item) throws IOException;
  }

  /** Durable once it returns. No reader sees a part of it. */
  void put(String key, byte[] content) throws IOException;

  Optional<byte[]> get(String key) throws IOException;

  default boolean has(String key) throws IOException {
    return get(key).isPresent();
  }

  /** Does nothing if there is no such object. */
  void delete(String key) throws IOException;

  /** Visits, in order of name, the objects directly in a folder, whose name ends with a slash. */
  void list(String folder, Visitor visitor) throws IOException;

  default List<Item> list(String folder) throws IOException {
    List<Item> items = new ArrayList<>();
    list(folder, items::add);
    return items;
  }

  /** Why a call that was given up on has still not ended. It alone does not block. */
  default Optional<String> whyHung() {
    return Optional.empty();
  }

  @Override
  default void close() {}
}
