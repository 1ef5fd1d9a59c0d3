package org.chainmail.consensus.replica;

import java.io.IOException;

/** The replica's log is of another {@link Lineage} than its shard's, and may be the last copy. */
final class OtherLineage extends IOException {
  OtherLineage() {
    super("its disk is of another creation of the shard");
  }
}
