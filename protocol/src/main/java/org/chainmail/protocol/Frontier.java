package org.chainmail.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * The right edge of a Merkle tree: enough to give its root and to append to it.
 *
 * @param peaks the roots of its complete subtrees, largest first: one for each set bit of the size
 */
public record Frontier(long size, List<Hash> peaks) {
  public static final Frontier EMPTY = new Frontier(0, List.of());

  /** The tree must not be empty. */
  public Hash root() {
    Hash root = peaks.getLast();
    for (int i = peaks.size() - 2; i >= 0; i--) {
      root = Merkle.node(peaks.get(i), root);
    }
    return root;
  }

  /** The link of the next leaf. */
  public Link linkFor(Hash hash) {
    Hash[] subtrees = new Hash[Long.numberOfTrailingZeros(size + 1)];
    for (int i = 0; i < subtrees.length; i++) {
      Hash right = i == 0 ? Merkle.leaf(hash) : subtrees[i - 1];
      subtrees[i] = Merkle.node(peaks.get(peaks.size() - 1 - i), right);
    }
    return new Link(hash, List.of(subtrees));
  }

  /** Appends the leaf for which {@link #linkFor} gave this link. */
  public Frontier with(Link link) {
    int merged = link.subtrees().size();
    Hash[] next = new Hash[peaks.size() - merged + 1];
    for (int i = 0; i < next.length - 1; i++) {
      next[i] = peaks.get(i);
    }
    next[next.length - 1] = link.subtree(merged);
    return new Frontier(size + 1, List.of(next));
  }

  public Frontier plus(Hash leaf) {
    return with(linkFor(leaf));
  }

  /** Whether a tree of this size has the {@code 2^level} leaves before {@code end} as a peak. */
  public static boolean isPeak(long size, int level, long end) {
    return (size >> level & 1) == 1 && end == size >> level << level;
  }

  /** Throws {@link NoSuchElementException} for a subtree that is not a peak. */
  public Hash peak(int level, long end) {
    if (!isPeak(size, level, end)) {
      throw new NoSuchElementException("the chain was joined after entry " + (end - 1));
    }
    return peaks.get(Long.bitCount(end) - 1);
  }

  /** Whether the two have different peaks over the same leaves, so neither extends the other. */
  public boolean clashesWith(Frontier other) {
    int differingBits = Long.SIZE - Long.numberOfLeadingZeros(size ^ other.size);
    int shared = Long.bitCount(size >> differingBits);
    return !peaks.subList(0, shared).equals(other.peaks.subList(0, shared));
  }

  /**
   * The subtrees of a chain that was joined at this frontier. They prove any later entry, and throw
   * {@link NoSuchElementException} when asked for what only older entries give.
   */
  public Merkle.Subtrees followedBy(Merkle.Subtrees later) {
    return (level, end) -> end > size ? later.root(level, end) : peak(level, end);
  }

  void write(Encoder out) {
    peaks.forEach(out::hash);
  }

  static Frontier read(long size, Decoder in) {
    Hash[] peaks = new Hash[Long.bitCount(size)];
    Arrays.setAll(peaks, _ -> in.hash());
    return new Frontier(size, List.of(peaks));
  }
}
