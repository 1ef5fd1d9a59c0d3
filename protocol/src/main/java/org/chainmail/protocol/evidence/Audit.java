package org.chainmail.protocol.evidence;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Fault;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.History;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.Verdict;

/**
 * The offline check of an evidence file or an export. It needs only the authority's key, and its
 * revocations if there are any.
 *
 * @param revoked whether the authority has revoked the certificate with this id
 */
public record Audit(Trust trust, Predicate<Hash> revoked) {
  private static final int EVIDENCE_BYTES = 64 * 1024;

  /** What a file proves. */
  public sealed interface Finding {}

  /** The relay signed two histories. */
  public record ProvenFork(Evidence evidence) implements Finding {}

  /** Every entry is signed, linked and within the rules, and a receipt covers the last. */
  public record SoundExport(SignedHead head, ChainState state) implements Finding {}

  /** The file proves nothing. The reason is a clause that follows "because". */
  public record Invalid(String reason) implements Finding {}

  /** Sees an export's entries as they pass. They are proved only by a {@link SoundExport}. */
  public interface Reader {
    void onEntry(Head head, Entry entry, Disclosure disclosure);
  }

  public Finding check(InputStream file) throws IOException {
    return check(file, (_, _, _) -> {});
  }

  /** Its memory does not grow with the length of an export. */
  public Finding check(InputStream file, Reader reader) throws IOException {
    try {
      byte[] magic = file.readNBytes(ExportReader.MAGIC.length);
      if (Arrays.equals(magic, ExportReader.MAGIC)) {
        return checkExport(new ExportReader(file), reader);
      }
      if (Arrays.equals(magic, Evidence.MAGIC)) {
        Evidence evidence = Evidence.decode(Bytes.concat(magic, file.readNBytes(EVIDENCE_BYTES)));
        Optional<String> flaw = evidence.flaw(trust, revoked);
        return flaw.isPresent() ? new Invalid(flaw.get()) : new ProvenFork(evidence);
      }
      return new Invalid("it is neither evidence nor an export");
    } catch (MalformedException e) {
      return new Invalid(String.valueOf(e.getMessage()));
    }
  }

  private Finding checkExport(ExportReader export, Reader reader) throws IOException {
    Statement claimed = export.head().statement();
    if (!export.head().isAuthentic(trust)) {
      return new Invalid("its head is not signed by a relay node and a device of this authority");
    }
    Certificate node = export.head().receipt().node();
    if (revoked.test(node.id())) {
      return new Invalid("the key of node " + node.subject() + " is revoked");
    }
    RecentHashes recent = new RecentHashes();
    ChainState state = ChainState.empty(claimed.conversation());
    long lastErased = -1;
    while (state.head().index() < claimed.head().index()) {
      ExportReader.Row row = export.next();
      Entry entry = row.entry();
      switch (ChainRules.extend(state, entry, recent, trust)) {
        case Verdict.BrokenLink(long index, Fault fault) -> {
          return new Invalid("entry " + index + " is a broken link: " + fault.explanation());
        }
        case Verdict.Extends extended -> state = extended.state();
      }
      recent.add(state.head());
      lastErased = entry.isErased() ? state.head().index() : lastErased;
      reader.onEntry(state.head(), entry, row.disclosure());
    }
    if (lastErased >= state.access().erasedBefore()) {
      return new Invalid(
          "entry " + lastErased + " is a broken link: " + Fault.MISSING_BODY.explanation());
    }
    if (!state.statement().equals(claimed)) {
      return new Invalid("its entries are not the ones that its receipt covers");
    }
    export.finish(trust);
    return new SoundExport(export.head(), state);
  }

  private static final class RecentHashes implements History {
    private final Hash[] ring = new Hash[Limits.BASE_REACH];

    void add(Head head) {
      ring[(int) (head.index() % ring.length)] = head.hash();
    }

    @Override
    public Hash hashAt(long index) {
      return ring[(int) (index % ring.length)];
    }

    // The order to erase comes after what it erases, so missing bodies are judged at the end.
    @Override
    public long erasedBefore() {
      return Long.MAX_VALUE;
    }
  }
}
