package org.chainmail.device.chain;

import java.util.List;
import java.util.Optional;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.evidence.Evidence;

/** A device's verified view of one conversation, as of one moment. */
public interface Chain {
  /** The newest receipt that the device has checked against its own chain. */
  Receipt receipt();

  /** Who belongs at the verified head. */
  Access access();

  default RosterLog roster() {
    return RosterLog.EMPTY;
  }

  /** The lowest index for which {@link #link} and {@link #tree} give a proof. */
  long firstIndex();

  /** The lowest index for which {@link #link} gives a hash. */
  default long oldestIndex() {
    return firstIndex();
  }

  /** Whether the device holds another hash or checkpoint than a receipt before its head does. */
  default boolean contradicts(Statement earlier) {
    return false;
  }

  /** Throws {@link java.util.NoSuchElementException} for an entry that is not held. */
  Link link(long index);

  Merkle.Subtrees tree();

  /** The indexes of the founding and membership entries that the device holds, ascending. */
  List<Long> rosterIndexes();

  Optional<Entry> entry(long index);

  Optional<Evidence> evidence();
}
