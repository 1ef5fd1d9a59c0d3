package org.chainmail.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;

/**
 * Tells a cluster's bucket from any other place, such as the empty folder under a share that is not
 * mounted. The identity is an empty object with a random name, which the cluster records. For one
 * thread.
 */
final class BucketIdentity {
  private static final String LABEL = "owner";

  private final Bucket bucket;
  private final BucketUse use;
  private final byte[] label;
  private final String own;
  private boolean isLabelled;
  private boolean isProposed;

  BucketIdentity(Bucket bucket, BucketUse use, String hospital, long random) {
    this.bucket = bucket;
    this.use = use;
    label = "Chainmail %s of %s\n".formatted(use.setting(), hospital).getBytes(UTF_8);
    own = "identity-" + HexFormat.of().toHexDigits(random);
  }

  static void requireUnlabelled(Bucket bucket) throws IOException {
    if (bucket.get(LABEL).isPresent()) {
      throw taken(bucket);
    }
  }

  private static IOException taken(Bucket bucket) {
    return new IOException(
        bucket + " holds another hospital's data, or data of another kind. Use a new prefix");
  }

  boolean hasLabel() throws IOException {
    return bucket.get(LABEL).filter(found -> Arrays.equals(found, label)).isPresent();
  }

  /** The cluster's, or else the one that this node has proposed. */
  Optional<String> expected(Tenants tenants) {
    return tenants.recorded(name()).or(() -> Optional.of(own).filter(_ -> isProposed));
  }

  void check(Tenants tenants) throws IOException {
    Optional<String> expected = expected(tenants);
    if (expected.isPresent() && bucket.get(expected.get()).isEmpty()) {
      isLabelled = false;
      throw new IOException(
          "%s is not the bucket that this cluster uses for '%s', since it lacks the object %s. Mount its disk, correct the address, or finish copying. If that bucket is lost for good, create an empty object of that name"
              .formatted(bucket, use.setting(), expected.get()));
    }
    if (!isLabelled) {
      isLabelled = hasLabel();
      if (!isLabelled) {
        requireNoOtherLabel();
      }
      if (expected.isPresent()) {
        label();
      }
    }
  }

  boolean isLabelled() {
    return isLabelled;
  }

  private void requireNoOtherLabel() throws IOException {
    if (!Arrays.equals(bucket.get(LABEL).orElse(label), label)) {
      throw taken(bucket);
    }
  }

  private void label() throws IOException {
    if (!isLabelled) {
      bucket.put(LABEL, label);
      isLabelled = true;
    }
  }

  /** Nodes that race each leave their own, so the bucket has whichever is recorded. */
  void propose() throws IOException {
    requireNoOtherLabel();
    label();
    bucket.put(own, new byte[0]);
    isProposed = true;
  }

  Map<String, String> proposal() {
    return isProposed ? Map.of(name(), own) : Map.of();
  }

  private String name() {
    return use == BucketUse.FILES ? use.setting() : use.setting() + " " + bucket;
  }
}
