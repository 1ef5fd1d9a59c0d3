package org.chainmail.device.heads;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.device.chain.Chain;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.wire.relay.ProvenEntry;
import org.chainmail.wire.witness.Notice;
import org.chainmail.wire.witness.Report;

/** Works out what a device's chain can add to what the witness holds. */
final class Reports {
  private Reports() {}

  /**
   * Empty if the witness lacks nothing. The chain must have reached the notice's index.
   *
   * @param countersign whether to sign the head even if the witness holds it already
   */
  static Optional<Report> lacking(
      Chain chain, Notice held, boolean countersign, RandomGenerator chance) {
    Receipt receipt = chain.receipt();
    ByteString digest = Protos.bytes(receipt.statement().digest());
    List<PrefixProof> proofs = proofs(chain, held);
    List<ProvenEntry> roster = roster(chain, missingRosterIndexes(chain, held, chance));
    if (digest.equals(held.getDigest()) && proofs.isEmpty() && roster.isEmpty()) {
      return countersign
          ? Optional.of(
              Report.newBuilder()
                  .setConversation(Protos.bytes(receipt.conversation()))
                  .setDigest(digest)
                  .build())
          : Optional.empty();
    }
    Report.Builder report = of(receipt, digest);
    proofs.forEach(proof -> report.addProofs(Protos.bytes(proof.encode())));
    return Optional.of(report.addAllRoster(roster).build());
  }

  /** The newest removals on a forked chain, which whoever continues it has to know of. */
  static Optional<Report> removals(Chain chain) {
    List<Long> indexes =
        chain.rosterIndexes().reversed().stream()
            .filter(
                index ->
                    index > chain.firstIndex()
                        && chain.entry(index).filter(Reports::removes).isPresent())
            .limit(PostLimits.ROSTER_ENTRIES)
            .toList();
    List<ProvenEntry> roster = roster(chain, indexes);
    return roster.isEmpty()
        ? Optional.empty()
        : Optional.of(of(chain.receipt()).addAllRoster(roster).build());
  }

  private static boolean removes(Entry entry) {
    return Control.of(entry) instanceof Control.Members change && !change.removed().isEmpty();
  }

  /** A head, whatever the witness holds. */
  static Report.Builder of(Receipt receipt) {
    return of(receipt, Protos.bytes(receipt.statement().digest()));
  }

  private static Report.Builder of(Receipt receipt, ByteString digest) {
    return Report.newBuilder()
        .setConversation(Protos.bytes(receipt.conversation()))
        .setDigest(digest)
        .setReceipt(Protos.bytes(receipt.encode()));
  }

  /** What the chain held at an index before its receipt, unless it was joined later. */
  static Optional<PrefixProof> prove(Chain chain, long index) {
    Head head = chain.receipt().head();
    if (index < chain.firstIndex() || index >= head.index()) {
      return Optional.empty();
    }
    return Optional.of(
        PrefixProof.of(new Head(index, chain.link(index).hash()), head, chain.tree()));
  }

  // A proof that does not match is sent all the same: it is what the witness makes evidence from.
  private static List<PrefixProof> proofs(Chain chain, Notice held) {
    List<PrefixProof> proofs = new ArrayList<>();
    if (held.hasIndex()) {
      prove(chain, held.getIndex()).ifPresent(proofs::add);
    }
    for (int i = 0; i < Math.min(held.getUnresolvedCount(), PostLimits.HEADS - 1); i++) {
      prove(chain, held.getUnresolved(i)).ifPresent(proofs::add);
    }
    return proofs;
  }

  private static List<ProvenEntry> roster(Chain chain, List<Long> indexes) {
    Head head = chain.receipt().head();
    List<ProvenEntry> roster = new ArrayList<>();
    int bytes = 0;
    for (long index : indexes) {
      if (roster.size() == PostLimits.ROSTER_ENTRIES || bytes > Limits.BODY_BYTES / 2) {
        break;
      }
      boolean provable = index == 0 || (index > chain.firstIndex() && index <= head.index());
      Optional<Entry> entry = provable ? chain.entry(index) : Optional.empty();
      if (entry.isPresent()) {
        roster.add(proven(chain, index, entry.get()));
        bytes += roster.getLast().getSerializedSize();
      }
    }
    return roster;
  }

  private static List<Long> missingRosterIndexes(Chain chain, Notice held, RandomGenerator chance) {
    List<Long> own = chain.rosterIndexes();
    int found = Collections.binarySearch(own, held.getRosterEnd());
    int earlier = found >= 0 ? found : -found - 1;
    if (earlier < own.size() || earlier <= held.getRosterSize()) {
      return own.subList(earlier, own.size());
    }
    // Someone skipped an entry. The witness does not say which, so each post tries others.
    List<Long> shuffled = new ArrayList<>(own);
    Collections.shuffle(shuffled, chance);
    return shuffled;
  }

  private static ProvenEntry proven(Chain chain, long index, Entry entry) {
    ProvenEntry.Builder proven = ProvenEntry.newBuilder().setEntry(Protos.bytes(entry.encode()));
    if (index > 0) {
      proven.setIndex(index).setPrevious(Protos.bytes(chain.link(index - 1).hash()));
      Merkle.path(chain.tree(), index, chain.receipt().head().index() + 1)
          .forEach(hash -> proven.addPath(Protos.bytes(hash)));
    }
    return proven.build();
  }
}
