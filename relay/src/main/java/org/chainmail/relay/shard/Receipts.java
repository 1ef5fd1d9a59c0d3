package org.chainmail.relay.shard;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;

/**
 * Signs the receipts of one command. They share a signature, at the price of a Merkle path in each.
 * A large conversation gets a signature of its own, since all its members would be sent that path.
 */
final class Receipts {
  /** From here on the copies of a path cost more to send than a signature does to make. */
  private static final int FEWEST_MEMBERS_SIGNED_ALONE = 32;

  private Receipts() {}

  /** One for each state, in order. */
  static List<Receipt> sign(List<ChainState> states, Signer node) {
    List<ChainState> small = states.stream().filter(state -> !isLarge(state)).toList();
    Iterator<Receipt> shared =
        small.isEmpty()
            ? Collections.emptyIterator()
            : Receipt.signAll(Lists.transform(small, ChainState::statement), node).iterator();
    return states.stream()
        .map(state -> isLarge(state) ? Receipt.sign(state.statement(), node) : shared.next())
        .toList();
  }

  private static boolean isLarge(ChainState state) {
    return state.access().members().size() >= FEWEST_MEMBERS_SIGNED_ALONE;
  }
}
