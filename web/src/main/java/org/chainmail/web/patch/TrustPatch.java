package org.chainmail.web.patch;

import java.util.Collections;
import java.util.Set;
import org.chainmail.client.store.Recent;
import org.chainmail.protocol.Hash;
import org.chainmail.web.compiler.Patch;

/** Caffeine needs threads, and a worker has one. */
@Patch("org.chainmail.protocol.Trust")
public final class TrustPatch {
  private static final int REMEMBERED_CERTIFICATES = 100_000;

  private TrustPatch() {}

  @Patch.Static
  public static Set<Hash> boundedSet() {
    return Collections.newSetFromMap(new Recent<>(REMEMBERED_CERTIFICATES));
  }
}
