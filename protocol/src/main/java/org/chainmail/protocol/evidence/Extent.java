package org.chainmail.protocol.evidence;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;

/**
 * Which part of a conversation an extract holds. All from the title on are only its exporter's
 * word.
 *
 * @param snapshot the checkpoint from which it is verified, or no bytes to start at entry 0
 * @param first the first entry of the range. Messages before it lack their bodies
 * @param last the last entry, and its path under the export's receipt
 * @param disowned the messages in the range that the exporter's device holds to be disowned
 * @param correctedLater the messages in the range of which it does not show the standing version
 * @param marks what else a reader must know of its messages. Older extracts do not say
 */
public record Extent(
    byte[] snapshot,
    long first,
    PrefixProof last,
    String title,
    long fromMillis,
    long untilMillis,
    List<Long> disowned,
    List<Correction> correctedLater,
    Optional<List<Mark>> marks,
    Beyond beyond) {
  /**
   * The message at {@code index} was replaced by the one at {@code by}.
   *
   * @param part the conversation that holds that one, if a restore lies between them
   */
  public record Correction(long index, long by, Optional<ConversationId> part) {
    public Correction(long index, long by) {
      this(index, by, Optional.empty());
    }
  }

  public record Mark(long index, Kind kind) {
    /** The order gives the codes of the encoding. */
    public enum Kind {
      MAY_BE_CORRECTED,
      CANCELLED,
      EXPIRED
    }
  }

  private static final List<Mark.Kind> KINDS = List.of(Mark.Kind.values());
  private static final int VERSION_WITH_CORRECTIONS = 4;
  private static final int VERSION_WITH_MARKS = 5;
  static final int NEWEST_VERSION = 7;

  /**
   * The checkpoint to start from, or -1. It lies beyond the reach of any base in the range, so
   * every sender there has signed it or one that follows from it.
   */
  public static long checkpointFor(long first) {
    return first < Limits.BASE_REACH ? -1 : ChainState.checkpointIndex(first - Limits.BASE_REACH);
  }

  ChainState start(ConversationId conversation) {
    ChainState start =
        snapshot.length == 0 ? ChainState.empty(conversation) : ChainState.fromSnapshot(snapshot);
    if (!start.conversation().equals(conversation)
        || start.head().index() != checkpointFor(first)
        || last.earlier().index() < first) {
      throw new MalformedException("its checkpoint does not go with its range");
    }
    return start;
  }

  /** The oldest that can hold it, so that an auditor need not update without cause. */
  int version() {
    return beyond.equals(Beyond.NOTHING) ? VERSION_WITH_MARKS : NEWEST_VERSION;
  }

  Encoder write(Encoder out) {
    last.write(out.blob(snapshot).u64(first)).blob(title.getBytes(StandardCharsets.UTF_8));
    out.u64(fromMillis)
        .u64(untilMillis)
        .list(disowned, (index, o) -> o.u64(index))
        .list(
            correctedLater,
            (it, o) -> o.u64(it.index).u64(it.by).optional(it.part, ConversationId::write))
        .list(marks.orElseThrow(), (it, o) -> o.u64(it.index).u8(KINDS.indexOf(it.kind)));
    return version() == NEWEST_VERSION ? beyond.write(out) : out;
  }

  static Extent read(Decoder in, int version) {
    boolean hasMarks = version >= VERSION_WITH_MARKS;
    return new Extent(
        in.blob(),
        in.u64(),
        PrefixProof.read(in),
        new String(in.blob(), StandardCharsets.UTF_8),
        in.u64(),
        in.u64(),
        in.list(Decoder::u64),
        version < VERSION_WITH_CORRECTIONS
            ? List.of()
            : in.list(
                it ->
                    new Correction(
                        it.u64(),
                        it.u64(),
                        hasMarks ? it.optional(ConversationId::read) : Optional.empty())),
        hasMarks
            ? Optional.of(in.list(it -> new Mark(it.u64(), it.choice(KINDS))))
            : Optional.empty(),
        version == NEWEST_VERSION ? Beyond.read(in) : Beyond.NOTHING);
  }
}
