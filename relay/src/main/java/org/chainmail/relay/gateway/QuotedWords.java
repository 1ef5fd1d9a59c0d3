package org.chainmail.relay.gateway;

import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decree;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Warrant;
import org.chainmail.wire.directory.DirectoryCopy;
import org.chainmail.wire.directory.DirectoryState;

/**
 * Holds the revocations and decrees that an entry quotes against the directory. Only what that
 * lists outlasts a change of the authority's key, so a thief's forgery would break the chain for
 * good.
 */
record QuotedWords(DirectoryCopy mirror) {
  /** A node that is cut off cannot tell a forgery from news, and chat must go on. */
  boolean mustWait(Entry entry) {
    Kind kind = entry.header().kind();
    try {
      return (kind == Kind.FOUND || kind.changesRoster())
          && mirror.isInTouch()
          && !areListed(Control.of(entry), mirror.directory());
    } catch (MalformedException _) {
      return false; // The chain's rules name the fault.
    }
  }

  private static boolean areListed(Control control, DirectoryState directory) {
    return switch (control) {
      case Control.Revoke revoke -> directory.holds(revoke.revocation());
      case Control.Found found -> found.revoked().stream().allMatch(directory::holds);
      case Control.Members change ->
          change.revoked().stream().allMatch(directory::holds)
              && change.warrant().map(it -> isListed(it, directory)).orElse(true);
      default -> true;
    };
  }

  /** Devices hand a restored authority these. For any other word they could wait for ever. */
  private static boolean isListed(Warrant warrant, DirectoryState directory) {
    return switch (warrant) {
      case Decree decree -> directory.holds(decree);
      case Warrant.Exemption exemption -> directory.holds(exemption.policy());
      case Warrant.Departures left -> left.departures().stream().allMatch(directory::holds);
      case Confirmation confirmation -> directory.holds(confirmation.word());
      default -> true;
    };
  }
}
