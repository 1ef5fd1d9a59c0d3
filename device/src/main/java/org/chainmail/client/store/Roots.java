package org.chainmail.client.store;

import java.util.Collection;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.pcollections.TreePSet;

/**
 * The keys of a keyring that no proved epoch is known to pass on. Whoever has these can open all
 * the others. The newest key alone will not do, since its maker may have had none to pass on.
 *
 * @param untraced how many of the chain's first entries have yet to be searched for epochs, in a
 *     keyring from a release that kept no roots
 * @param owed whether they have yet to be left with all who keep this device's keys
 */
public record Roots(TreePSet<Hash> epochs, long untraced, boolean owed) {
  static final Roots NONE = new Roots(TreePSet.empty(), 0, false);

  static Roots untraced(Collection<Hash> held) {
    return new Roots(TreePSet.from(held), held.size() > 1 ? Keyring.Unproved.NOWHERE : 0, false);
  }

  public boolean isTraced() {
    return untraced == 0;
  }

  Roots plus(Hash epoch) {
    return new Roots(epochs.plus(epoch), untraced, owed);
  }

  Roots minus(Collection<Hash> passedOn) {
    return new Roots(epochs.minusAll(passedOn), untraced, owed);
  }

  public Roots withUntraced(long entries) {
    return new Roots(epochs, entries, owed);
  }

  public Roots withOwed(boolean isOwed) {
    return new Roots(epochs, untraced, isOwed);
  }

  Encoder write(Encoder out) {
    return out.hashes(epochs).u64(untraced).bool(owed);
  }

  static Roots read(Decoder in) {
    return new Roots(TreePSet.from(in.hashes()), in.u64(), in.bool());
  }
}
