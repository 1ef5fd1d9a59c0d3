package org.chainmail.protocol.evidence;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Statement;

/**
 * Shows what a longer chain held at an earlier index: its hash there, and its Merkle root then.
 *
 * @param path the inclusion proof of that hash in the longer chain's tree
 */
public record PrefixProof(Head earlier, List<Hash> path) {
  /** The proof for an earlier head of the chain whose tree this is. */
  public static PrefixProof of(Head earlier, Head later, Merkle.Subtrees tree) {
    return new PrefixProof(earlier, Merkle.path(tree, earlier.index(), later.index() + 1));
  }

  /** The chain's root at the earlier head, or empty if this is no proof for that chain. */
  Optional<Hash> earlierRoot(Statement later) {
    return through(later).map(Frontier::root);
  }

  Optional<Frontier> through(Statement later) {
    return before(later).map(tree -> tree.plus(earlier.hash()));
  }

  /** The chain's tree just before the earlier head, or empty if this is no proof for that chain. */
  public Optional<Frontier> before(Statement later) {
    if (!later.includes(earlier, path)) {
      return Optional.empty();
    }
    // The siblings to a leaf's left are the peaks of the tree before it.
    long index = earlier.index();
    List<Hash> leftSiblings = new ArrayList<>();
    int used = 0;
    for (long at = index, last = later.head().index(); at > 0; at >>= 1, last >>= 1) {
      if ((at & 1) == 1) {
        leftSiblings.add(path.get(used++));
      } else if (at < last) {
        used++;
      }
    }
    return Optional.of(new Frontier(index, List.copyOf(leftSiblings.reversed())));
  }

  public Encoder write(Encoder out) {
    return earlier.write(out).hashes(path);
  }

  public byte[] encode() {
    return write(new Encoder(44 + path.size() * Hash.BYTES)).toBytes();
  }

  public static PrefixProof read(Decoder in) {
    return new PrefixProof(Head.read(in), in.hashes());
  }

  public static PrefixProof decode(byte[] bytes) {
    return Decoder.whole(bytes, "prefix proof", PrefixProof::read);
  }
}
