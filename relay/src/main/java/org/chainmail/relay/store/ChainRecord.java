package org.chainmail.relay.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Verdict;
import org.chainmail.storage.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * What is kept in memory of one conversation: its state, laid out so that a message can change it
 * without decoding it, and where its entries are. Not thread-safe.
 *
 * <pre>
 * u8 flags, u64 length, u64 ordinal of the last entry, u8 the state's version, u32 size of access,
 * the head's hash, each Merkle peak with the u64 address of the entry that ends it,
 * and the rest of {@link ChainState#encode}: access, seqs and checkpoints
 * </pre>
 */
final class ChainRecord {
  /** A step is all that a message changes: the new peak, its device and seq, and the new head. */
  static final int STEP_BYTES = 3 * Hash.BYTES + Long.BYTES;

  private static final int FROZEN = 1;
  private static final int KEYS_WANTED = 2;

  private static final int LENGTH_AT = 1;
  private static final int ORDINAL_AT = LENGTH_AT + Long.BYTES;
  private static final int VERSION_AT = ORDINAL_AT + Long.BYTES;
  private static final int ACCESS_BYTES_AT = VERSION_AT + 1;
  private static final int HEAD_AT = ACCESS_BYTES_AT + Integer.BYTES;
  private static final int PEAKS_AT = HEAD_AT + Hash.BYTES;

  /** Of a peak with its address, and of a device with its seq. */
  private static final int ITEM_BYTES = Hash.BYTES + Long.BYTES;

  /** Where the peaks begin in an encoded state, after its version, its id and its head. */
  private static final int ENCODED_PEAKS_AT = 1 + ConversationId.BYTES + Long.BYTES + Hash.BYTES;

  private static final int EMPTY_BYTES = PEAKS_AT + Integer.BYTES;

  /** Enough of the start of a record for its {@link #summary} and {@link #ordinal}. */
  static final int SUMMARY_BYTES = VERSION_AT;

  /** Enough for every address, and for the whole of most records. */
  static final int SMALL_BYTES = 2048;

  private byte[] bytes;
  private ByteBuffer view;
  private int size;

  /** Of a stored record, or of its start. Null stands for a conversation that does not exist. */
  ChainRecord(byte @Nullable [] stored) {
    bytes = stored == null ? new byte[EMPTY_BYTES] : stored;
    view = ByteBuffer.wrap(bytes);
    size = bytes.length;
  }

  /** Becomes a copy of a stored record, or empty if there is none. Gives whether there is. */
  boolean load(RecordTable table, Hash key) {
    ByteBuffer stored = table.view(key);
    if (stored == null) {
      size = EMPTY_BYTES;
      Arrays.fill(bytes, 0, size, (byte) 0);
      return false;
    }
    size = stored.remaining();
    reserve(size);
    stored.get(bytes, 0, size);
    return true;
  }

  /** Valid until the next change. */
  ByteBuffer bytes() {
    return view.slice(0, size);
  }

  int size() {
    return size;
  }

  long length() {
    return view.getLong(LENGTH_AT);
  }

  long ordinal() {
    return view.getLong(ORDINAL_AT);
  }

  boolean isFrozen() {
    return (bytes[0] & FROZEN) != 0;
  }

  boolean wantsKeys() {
    return (bytes[0] & KEYS_WANTED) != 0;
  }

  void setFlags(boolean frozen, boolean keysWanted) {
    bytes[0] = (byte) ((frozen ? FROZEN : 0) | (keysWanted ? KEYS_WANTED : 0));
  }

  ChainSummary summary() {
    return new ChainSummary(length(), isFrozen(), wantsKeys());
  }

  /** The compare of the compare-and-swap. */
  boolean endsAt(Head head) {
    return length() == head.index() + 1 && Hashes.at(view, HEAD_AT).equals(head.hash());
  }

  int peaks() {
    return Long.bitCount(length());
  }

  /** How many of the last peaks the next entry joins into one. */
  int peaksJoinedNext() {
    return Long.numberOfTrailingZeros(length() + 1);
  }

  /** Of the last entry under a peak. The largest is at place 0. */
  long addressOfPeak(int place) {
    return view.getLong(peakAt(place) + Hash.BYTES);
  }

  /** Adds an entry, and leaves the state to {@link #applyStep} or {@link #setState}. */
  void grow(long address, long ordinal) {
    shift(peakAt(peaks()), (1 - peaksJoinedNext()) * ITEM_BYTES);
    view.putLong(LENGTH_AT, length() + 1).putLong(ORDINAL_AT, ordinal);
    view.putLong(peakAt(peaks() - 1) + Hash.BYTES, address);
  }

  /** Writes the step that a verdict took, all but the head's hash with which its entry begins. */
  static void writeStep(Verdict.Extends verdict, Header header, ByteBuffer out) {
    Hashes.put(out, verdict.state().frontier().peaks().getLast());
    Hashes.put(out, header.device()).putLong(header.seq());
  }

  /** For the entry that was just added. */
  void applyStep(byte[] step, int at) {
    int deviceAt = at + Hash.BYTES;
    System.arraycopy(step, at, bytes, peakAt(peaks() - 1), Hash.BYTES);
    System.arraycopy(step, deviceAt + ITEM_BYTES, bytes, HEAD_AT, Hash.BYTES);
    int seqAt = findOrAddSeq(step, deviceAt);
    System.arraycopy(step, deviceAt, bytes, seqAt, ITEM_BYTES);
  }

  private int findOrAddSeq(byte[] device, int from) {
    int countAt = peakAt(peaks()) + view.getInt(ACCESS_BYTES_AT);
    int count = view.getInt(countAt);
    int low = 0;
    for (int high = count - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int at = countAt + Integer.BYTES + middle * ITEM_BYTES;
      int order =
          Arrays.compareUnsigned(bytes, at, at + Hash.BYTES, device, from, from + Hash.BYTES);
      if (order == 0) {
        return at;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    int at = countAt + Integer.BYTES + low * ITEM_BYTES;
    shift(at, ITEM_BYTES);
    view.putInt(countAt, count + 1);
    return at;
  }

  /** The state must be the one after the entry that was last added. */
  void setState(ChainState state) {
    if (state.head().index() + 1 != length()) {
      throw new IllegalArgumentException("the state is not that of a chain of " + length());
    }
    byte[] encoded = state.encode();
    int restAt = ENCODED_PEAKS_AT + peaks() * Hash.BYTES;
    int restBytes = encoded.length - restAt;
    int afterAccess =
        2 * Integer.BYTES
            + state.seqs().size() * ITEM_BYTES
            + state.checkpoints().size() * Hash.BYTES;
    size = peakAt(peaks()) + restBytes;
    reserve(size);
    view.put(VERSION_AT, encoded[0]).putInt(ACCESS_BYTES_AT, restBytes - afterAccess);
    view.put(HEAD_AT, encoded, ENCODED_PEAKS_AT - Hash.BYTES, Hash.BYTES);
    for (int place = 0; place < peaks(); place++) {
      view.put(peakAt(place), encoded, ENCODED_PEAKS_AT + place * Hash.BYTES, Hash.BYTES);
    }
    view.put(peakAt(peaks()), encoded, restAt, restBytes);
  }

  /** The record must be whole, and have entries. */
  ChainState state(ConversationId conversation) {
    int restBytes = size - peakAt(peaks());
    byte[] encoded = new byte[ENCODED_PEAKS_AT + peaks() * Hash.BYTES + restBytes];
    ByteBuffer out = ByteBuffer.wrap(encoded).put(bytes[VERSION_AT]).put(conversation.encode());
    out.putLong(length() - 1).put(bytes, HEAD_AT, Hash.BYTES);
    for (int place = 0; place < peaks(); place++) {
      out.put(bytes, peakAt(place), Hash.BYTES);
    }
    out.put(bytes, peakAt(peaks()), restBytes);
    return ChainState.decode(encoded);
  }

  /** How much of its start {@link #access} needs. */
  int bytesThroughAccess() {
    return peakAt(peaks()) + view.getInt(ACCESS_BYTES_AT);
  }

  /** The record must have entries. */
  ByteBuffer access() {
    return view.slice(peakAt(peaks()), view.getInt(ACCESS_BYTES_AT));
  }

  private static int peakAt(int place) {
    return PEAKS_AT + place * ITEM_BYTES;
  }

  /** Moves everything from an offset on. */
  private void shift(int from, int by) {
    if (by != 0) {
      reserve(size + by);
      System.arraycopy(bytes, from, bytes, from + by, size - from);
      size += by;
    }
  }

  private void reserve(int capacity) {
    if (capacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * capacity);
      view = ByteBuffer.wrap(bytes);
    }
  }
}
