package org.chainmail.bucket;

import com.google.common.base.Ascii;
import java.io.IOException;

/** What a cluster keeps in a bucket. */
public enum BucketUse {
  /** The nodes can send all of it again, so a new address or an older copy is simply filled. */
  BACKUP,
  /** There is no other copy, so only the one bucket will do, at whatever address. */
  FILES;

  /** The setting that names the bucket. */
  public String setting() {
    return Ascii.toLowerCase(name());
  }

  public boolean isOf(Bucket bucket, String hospital) throws IOException {
    return new BucketIdentity(bucket, this, hospital, 0).hasLabel();
  }
}
