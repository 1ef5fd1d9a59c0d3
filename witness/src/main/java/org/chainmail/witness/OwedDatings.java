package org.chainmail.witness;

import java.util.HashSet;
import java.util.Set;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.DirectoryState;

/**
 * The revocations of which a witness should have left a signed copy: those since level 3, and since
 * it was first certified. For the owner's thread.
 */
final class OwedDatings {
  private final DirectoryState directory;
  private final UserId witness;
  private final Set<Hash> owed = new HashSet<>();
  private Level level = Level.ONE;
  private long position;

  OwedDatings(DirectoryState directory, UserId witness) {
    this.directory = directory;
    this.witness = witness;
  }

  boolean includes(Hash device) {
    for (Revocation item : directory.revocations(position)) {
      if (level.isAtLeast(Level.THREE) && position >= directory.revocationsBefore(witness)) {
        owed.add(item.certificate());
      }
      level = level.max(Level.shownBy(item));
      position++;
    }
    return owed.contains(device) && !directory.wasHandedBack(device);
  }
}
