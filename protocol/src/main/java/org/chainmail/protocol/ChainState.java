package org.chainmail.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.pcollections.TreePMap;

/**
 * All that is needed to judge the next entry of a conversation, besides recent hashes. Immutable; a
 * successor shares most of its memory.
 *
 * @param seqs each device's last seq
 * @param checkpoints the digests of the newest checkpoints that a base can still cite, oldest first
 */
public record ChainState(
    ConversationId conversation,
    Head head,
    Frontier frontier,
    Access access,
    TreePMap<Hash, Long> seqs,
    List<Hash> checkpoints) {
  private static final int KEPT_CHECKPOINTS = Limits.BASE_REACH / Limits.CHECKPOINT_INTERVAL + 1;

  /** The state before entry 0. */
  public static ChainState empty(ConversationId conversation) {
    return new ChainState(
        conversation, Head.NONE, Frontier.EMPTY, Access.NONE, TreePMap.empty(), List.of());
  }

  /** The index of the newest checkpoint at or before an index, or -1. */
  public static long checkpointIndex(long index) {
    return checkpointsThrough(index) * Limits.CHECKPOINT_INTERVAL - 1;
  }

  private static long checkpointsThrough(long index) {
    return (index + 1) / Limits.CHECKPOINT_INTERVAL;
  }

  public boolean isEmpty() {
    return head.index() < 0;
  }

  /** Whether the head is a checkpoint, so that {@link #snapshot} may be called. */
  public boolean isCheckpoint() {
    return !isEmpty() && checkpointIndex(head.index()) == head.index();
  }

  /** 0 if the device has no entry here. */
  public long lastSeq(Hash device) {
    return seqs.getOrDefault(device, 0L);
  }

  /** The seq of a sender's next entry. Empty for a sign-in that a later one has followed here. */
  public OptionalLong nextSeq(Certificate sender) {
    long next = lastSeq(sender.id()) + 1;
    SignIn signIn = sender.signIn().orElse(null);
    if (signIn == null) {
      return OptionalLong.of(next);
    }
    return next > signIn.lastSeq()
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(next, signIn.firstSeq()));
  }

  /** The digest of the newest checkpoint, or zero. */
  public Hash checkpoint() {
    return checkpoints.isEmpty() ? Hash.ZERO : checkpoints.getLast();
  }

  /** The newest checkpoint at or before an index, which must be within a base's reach. */
  public Hash checkpointAt(long index) {
    long number = checkpointsThrough(index);
    long newer = checkpointsThrough(head.index()) - number;
    return number == 0 ? Hash.ZERO : checkpoints.get(checkpoints.size() - 1 - (int) newer);
  }

  /** What a receipt for the head says. */
  public Statement statement() {
    return new Statement(conversation, head, frontier.root(), checkpoint());
  }

  ChainState advance(Header header, Head newHead, Frontier newFrontier, Access newAccess) {
    TreePMap<Hash, Long> newSeqs = seqs.plus(header.device(), header.seq());
    ChainState next =
        new ChainState(conversation, newHead, newFrontier, newAccess, newSeqs, checkpoints);
    if (!next.isCheckpoint()) {
      return next;
    }
    int dropped = Math.max(0, checkpoints.size() - (KEPT_CHECKPOINTS - 1));
    return next.withCheckpoints(checkpoints.subList(dropped, checkpoints.size())).withOwnDigest();
  }

  /** The bytes whose hash is this state's own checkpoint digest: the state without that digest. */
  public byte[] snapshot() {
    if (!isCheckpoint()) {
      throw new IllegalStateException("entry " + head.index() + " is not a checkpoint");
    }
    return withCheckpoints(checkpoints.subList(0, checkpoints.size() - 1)).encode();
  }

  /** Trust the result only once a member is known to have signed its {@link #checkpoint}. */
  public static ChainState fromSnapshot(byte[] snapshot) {
    ChainState state = decode(snapshot);
    long earlier = Math.min(checkpointsThrough(state.head.index()), KEPT_CHECKPOINTS) - 1;
    if (!state.isCheckpoint()
        || state.checkpoints.size() != earlier
        || !Arrays.equals(state.encode(), snapshot)) {
      throw new MalformedException("the snapshot is not the one encoding of a checkpoint");
    }
    return state.withOwnDigest();
  }

  private ChainState withOwnDigest() {
    List<Hash> digests = new ArrayList<>(checkpoints);
    digests.add(Purpose.CHECKPOINT.hash(encode()));
    return withCheckpoints(digests);
  }

  private ChainState withCheckpoints(List<Hash> digests) {
    return new ChainState(conversation, head, frontier, access, seqs, List.copyOf(digests));
  }

  /** For storing a state that is not empty. */
  public byte[] encode() {
    Encoder out = head.write(conversation.write(new Encoder(512).u8(access.version())));
    frontier.write(out);
    access.write(out);
    return out.counts(seqs).hashes(checkpoints).toBytes();
  }

  public static ChainState decode(byte[] bytes) {
    return Decoder.whole(bytes, "chain state", ChainState::read);
  }

  /** The head of an encoded state, without the cost of decoding the rest. */
  public static Head headOf(byte[] encoded) {
    int start = 1 + ConversationId.BYTES;
    byte[] head = Arrays.copyOfRange(encoded, start, start + Long.BYTES + Hash.BYTES);
    return Decoder.whole(head, "chain state", Head::read);
  }

  private static ChainState read(Decoder in) {
    int version = in.versionThrough(3);
    ConversationId conversation = ConversationId.read(in);
    Head head = Head.read(in);
    Frontier frontier = Frontier.read(head.index() + 1, in);
    return new ChainState(
        conversation,
        head,
        frontier,
        Access.read(in, version),
        in.map(Decoder::hash, Decoder::u64),
        in.hashes());
  }
}
