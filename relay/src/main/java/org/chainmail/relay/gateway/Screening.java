package org.chainmail.relay.gateway;

import static org.chainmail.protocol.MalformedException.requireAtMost;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.LateHold;
import org.chainmail.protocol.LateSeat;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Trust;
import org.chainmail.relay.contention.ProposedRun;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Import;
import org.chainmail.wire.relay.ShowReceipt;
import org.chainmail.wire.relay.Wrap;

/**
 * Checks a request's fields, limits and signatures, once, before any shard sees it. What passes may
 * enter a log that every replica must be able to apply, so nothing in it may fail to parse.
 */
final class Screening {
  private static final int WRAP_BYTES = 4096;
  private static final int LISTED_HASHES = 256;

  private final Trust trust;
  private final QuotedWords quoted;
  private final Predicate<Hash> isRevoked;

  Screening(Trust trust, Predicate<Hash> isRevoked, QuotedWords quoted) {
    this.quoted = quoted;
    this.trust = trust;
    this.isRevoked = isRevoked;
  }

  /**
   * Gives the shard that a device's request is for, or throws {@link MalformedException}. An append
   * has yet to pass {@link #admits}.
   */
  int shardOf(DeviceFrame frame) {
    return switch (frame.getKindCase()) {
      case APPEND -> shard(frame.getAppend().getConversation());
      case READ -> shard(frame.getRead().getConversation());
      case FETCH_KEYS ->
          shard(frame.getFetchKeys().getConversation(), frame.getFetchKeys().getEpochsList());
      case WANT_KEYS ->
          shard(frame.getWantKeys().getConversation(), frame.getWantKeys().getEpochsList());
      case GRANT -> {
        frame.getGrant().getWrapsList().forEach(Screening::wrap);
        yield shard(frame.getGrant().getConversation());
      }
      case FETCH_CHECKPOINT -> shard(frame.getFetchCheckpoint().getConversation());
      case PROVE -> {
        requireAtMost(frame.getProve().getIndexesCount(), LISTED_HASHES, "the number of proofs");
        yield shard(frame.getProve().getConversation());
      }
      case FETCH_LINEAGE -> shard(frame.getFetchLineage().getConversation());
      case FETCH_ROSTER -> shard(frame.getFetchRoster().getConversation());
      case PUT_CHUNK -> {
        requireAtMost(frame.getPutChunk().getData().size(), Limits.CHUNK_BYTES, "a chunk's size");
        yield shard(frame.getPutChunk().getConversation());
      }
      case GET_CHUNK -> shard(frame.getGetChunk().getConversation());
      case PUT_MARK -> {
        requireAtMost(frame.getPutMark().getMark().size(), Limits.MARK_BYTES, "a mark's size");
        yield shard(frame.getPutMark().getConversation());
      }
      case GET_MARKS -> shard(frame.getGetMarks().getConversation());
      case SHOW_RECEIPT -> receipt(frame.getShowReceipt());
      case SYNC,
          LOOKUP,
          SEARCH,
          PING,
          IMPORT_RUNS,
          CLUSTER_COMMAND,
          TRACE_QUERY,
          WATCHING,
          KIND_NOT_SET ->
          throw new MalformedException("this release does not know the request");
    };
  }

  /** Gives the one shard of an operator's bulk load. Checks signatures on all cores. */
  int shardOf(Import load) {
    Set<Integer> shards = new HashSet<>();
    List<Supplier<Boolean>> checks = new ArrayList<>();
    for (Append run : load.getRunsList()) {
      shards.add(shard(run.getConversation()));
      checks.addAll(signatureChecks(run, entries(run)));
    }
    if (shards.size() != 1) {
      throw new MalformedException("an import holds runs of exactly one shard");
    }
    requireSigned(checks.parallelStream().allMatch(Supplier::get));
    return shards.iterator().next();
  }

  /** False if the run must wait for the directory to list something that it quotes. */
  boolean admits(Append run, Certificate device, boolean withSignatures) {
    requireAtMost(run.getEntriesCount(), Limits.RUN_ENTRIES, "the number of entries in a run");
    List<Entry> entries = entries(run);
    long bodyBytes = 0;
    for (Entry entry : entries) {
      if (!entry.sender().equals(device)) {
        throw new MalformedException("a device may append only its own entries");
      }
      bodyBytes += entry.bodyBytes();
    }
    requireAtMost(bodyBytes, Limits.BODY_BYTES, "the size of a run's bodies in bytes");
    Head previous = Protos.headBefore(run.getIndex(), run.getPrevious());
    requireSigned(!withSignatures || ProposedRun.isAuthentic(previous, entries, trust));
    return !Iterables.any(entries, quoted::mustWait);
  }

  private static List<Entry> entries(Append run) {
    if (run.getEntriesCount() == 0) {
      throw new MalformedException("a run has no entries");
    }
    run.getWrapsList().forEach(Screening::wrap);
    requireDigests(run);
    return Protos.entries(Protos.conversation(run.getConversation()), run.getEntriesList());
  }

  private List<Supplier<Boolean>> signatureChecks(Append run, List<Entry> entries) {
    List<Supplier<Boolean>> checks = new ArrayList<>(entries.size());
    Head head = Protos.headBefore(run.getIndex(), run.getPrevious());
    for (Entry entry : entries) {
      Head produced = entry.headAfter(head);
      checks.add(() -> entry.isAuthentic(produced, trust));
      head = produced;
    }
    return checks;
  }

  private static void requireSigned(boolean signed) {
    if (!signed) {
      throw new MalformedException(ProposedRun.BAD_SIGNATURE);
    }
  }

  private int receipt(ShowReceipt shown) {
    if (!shown.getLateSeat().isEmpty()) {
      return LateSeat.decode(shown.getLateSeat().toByteArray()).part().shard(); // Which checks it.
    }
    if (!shown.getLateHold().isEmpty()) {
      return LateHold.decode(shown.getLateHold().toByteArray()).part().shard();
    }
    if (!shown.getLateErasure().isEmpty()) {
      // The shard checks the rest, against the old chain.
      LateErasure order = LateErasure.decode(shown.getLateErasure().toByteArray());
      requireAuthentic(order.receipt());
      // A lost order is taken as any lost entry is. A successor can sign for its own again.
      if (!order.isInItsPart() && isRevoked.test(order.receipt().node().id())) {
        throw new MalformedException("the key that signed its receipt has been revoked");
      }
      return order.part().shard();
    }
    Receipt receipt = Receipt.decode(shown.getReceipt().toByteArray());
    requireAuthentic(receipt);
    if (shown.hasLost()) {
      requireCovered(shown.getLost(), Protos.hashes(shown.getPathList()), receipt);
    }
    return receipt.conversation().shard();
  }

  private static void requireDigests(Append run) {
    requireAtMost(run.getChunksCount(), Limits.RUN_ENTRIES * LISTED_HASHES, "a run's chunk count");
    run.getChunksList().forEach(Protos::hash);
  }

  private void requireAuthentic(Receipt receipt) {
    if (!receipt.isAuthentic(trust)) {
      throw new MalformedException("the receipt is not signed by a relay node");
    }
  }

  private void requireCovered(Append lost, List<Hash> path, Receipt receipt) {
    requireAtMost(lost.getEntriesCount(), Limits.RUN_ENTRIES, "the number of entries in a run");
    requireAtMost(lost.getWrapsCount(), 0, "what lost entries carry");
    requireDigests(lost);
    List<Entry> entries = entries(lost);
    Head head = Protos.headBefore(lost.getIndex(), lost.getPrevious());
    for (Entry entry : entries) {
      head = entry.headAfter(head);
    }
    if (!Protos.conversation(lost.getConversation()).equals(receipt.conversation())
        || !receipt.statement().includes(head, path)) {
      throw new MalformedException("the receipt does not cover the entries");
    }
    requireSigned(
        ProposedRun.isAuthentic(
            Protos.headBefore(lost.getIndex(), lost.getPrevious()), entries, trust));
  }

  private static void wrap(Wrap wrap) {
    Protos.hash(wrap.getDevice());
    Protos.hash(wrap.getEpoch());
    requireAtMost(wrap.getSealed().size(), WRAP_BYTES, "a wrap's size in bytes");
  }

  private static int shard(ByteString conversation, List<ByteString> epochs) {
    requireAtMost(epochs.size(), LISTED_HASHES, "the number of epochs");
    epochs.forEach(Protos::hash);
    return shard(conversation);
  }

  private static int shard(ByteString conversation) {
    return Protos.conversation(conversation).shard();
  }
}
