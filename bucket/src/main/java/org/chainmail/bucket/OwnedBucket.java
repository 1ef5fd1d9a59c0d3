package org.chainmail.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/** Changes a bucket only once it has seen that nobody else keeps anything at that address. */
public final class OwnedBucket implements Bucket {
  private static final String LABEL = "owner";
  private static final String TRIAL = "chainmail-trial";

  private final Bucket bucket;
  private final byte[] label;
  private volatile boolean claimed;

  /** The label says whose data it is, and of what kind. */
  public OwnedBucket(Bucket bucket, String label) {
    this.bucket = bucket;
    this.label = (label + "\n").getBytes(UTF_8);
  }

  /** Also shows that the key may do all that a node will. */
  public static void requireUnclaimed(Bucket bucket) throws IOException {
    if (bucket.get(LABEL).isPresent()) {
      throw taken(bucket);
    }
    bucket.put(TRIAL, new byte[1]);
    bucket.list("", _ -> false);
    bucket.delete(TRIAL);
  }

  private static IOException taken(Bucket bucket) {
    return new IOException(
        bucket + " holds another hospital's data, or data of another kind. Use a new prefix");
  }

  /** Also shows that the bucket can be read and written. */
  public void claim() throws IOException {
    if (claimed) {
      return;
    }
    if (!Arrays.equals(bucket.get(LABEL).orElse(label), label)) {
      throw taken(bucket);
    }
    bucket.put(LABEL, label);
    claimed = true;
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    claim();
    bucket.put(key, content);
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return bucket.get(key);
  }

  @Override
  public void delete(String key) throws IOException {
    claim();
    bucket.delete(key);
  }

  @Override
  public void list(String folder, Visitor visitor) throws IOException {
    claim(); // Or another's objects might pass for ours.
    bucket.list(folder, visitor);
  }

  @Override
  public void close() {
    bucket.close();
  }

  @Override
  public String toString() {
    return bucket.toString();
  }
}
