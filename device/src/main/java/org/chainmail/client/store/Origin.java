package org.chainmail.client.store;

import com.google.common.collect.ImmutableSet;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.UserId;

/**
 * Where a device's copy of a chain begins.
 *
 * @param joined the Merkle frontier of the checkpoint that it joined at, or the empty one
 * @param oldest the first index that it stores
 * @param signers who had signed that checkpoint
 */
public record Origin(
    Frontier joined, long oldest, Set<UserId> signers, Optional<Control.Predecessor> predecessor) {
  public static final Origin FOUNDING = new Origin(Frontier.EMPTY, 0, Set.of(), Optional.empty());

  /** For a device that stores only what follows a state. */
  public static Origin after(ChainState state) {
    return new Origin(state.frontier(), state.head().index() + 1, Set.of(), Optional.empty());
  }

  public Origin withOldest(long oldest) {
    return new Origin(joined, oldest, signers, predecessor);
  }

  public Origin withSigner(UserId signer) {
    Set<UserId> all = new HashSet<>(signers);
    all.add(signer);
    return new Origin(joined, oldest, ImmutableSet.copyOf(all), predecessor);
  }

  public Origin withPredecessor(Optional<Control.Predecessor> predecessor) {
    return new Origin(joined, oldest, signers, predecessor);
  }
}
