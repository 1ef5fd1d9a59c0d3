package org.chainmail.protocol.evidence;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Fault;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.History;
import org.chainmail.protocol.LaterFormException;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Link;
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

  /**
   * Every entry is signed, linked and within the rules, and a receipt covers the last.
   *
   * @param successor the same for the part in which it went on after a restore
   */
  public record SoundExport(SignedHead head, ChainState state, Optional<SoundExport> successor)
      implements Finding {
    /** This part and the later ones. */
    public List<SoundExport> parts() {
      List<SoundExport> parts = new ArrayList<>();
      for (SoundExport part = this; part != null; part = part.successor.orElse(null)) {
        parts.add(part);
      }
      return parts;
    }
  }

  /** The same for a range of entries, none of which is left out. A message may lack its body. */
  public record SoundExtract(SignedHead head, Extent extent) implements Finding {}

  /** The file proves nothing. The reason is a clause that follows "because". */
  public record Invalid(String reason) implements Finding {}

  /** It holds a form that came with this level, so only a later release can judge it. */
  public record TooNew(Level level) implements Finding {}

  /**
   * Sees an export's entries as they pass, part after part. They are proved only by a sound
   * finding.
   */
  public interface Reader {
    void onEntry(Head head, Entry entry, Disclosure disclosure);

    /** In an extract, with the chunks that came with it. Nothing has checked those. */
    default void onEntry(Head head, Entry entry, Disclosure disclosure, List<byte[]> chunks) {
      onEntry(head, entry, disclosure);
    }

    /** The roster just before the first entry. */
    default void onStart(Access roster) {}
  }

  public Finding check(InputStream file) throws IOException {
    return check(file, (_, _, _) -> {});
  }

  /**
   * The nodes behind a finding whose keys have been revoked. No receipt says when it was signed.
   */
  public List<Certificate> revokedNodesIn(Finding finding) {
    Collection<Certificate> nodes =
        switch (finding) {
          case ProvenFork fork -> fork.evidence().nodes();
          case SoundExport sound ->
              sound.parts().stream().map(part -> part.head().receipt().node()).distinct().toList();
          case SoundExtract sound -> List.of(sound.head().receipt().node());
          case Invalid _, TooNew _ -> List.of();
        };
    return nodes.stream().filter(node -> revoked.test(node.id())).toList();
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
        Optional<String> flaw = evidence.flaw(trust);
        return flaw.isPresent() ? new Invalid(flaw.get()) : new ProvenFork(evidence);
      }
      return new Invalid("it is neither evidence nor an export");
    } catch (MalformedException e) {
      return e instanceof LaterFormException later
              && Level.NEWEST.isOutdatedBy(later.signedLevel(), trust)
          ? new TooNew(Level.shownBy(later.signedLevel()))
          : new Invalid(String.valueOf(e.getMessage()));
    }
  }

  private Finding checkExport(ExportReader export, Reader reader) throws IOException {
    List<SoundExport> parts = new ArrayList<>();
    do {
      Finding finding = checkPart(export, reader);
      if (finding instanceof SoundExtract) {
        export.finish(trust);
      }
      if (!(finding instanceof SoundExport part)) {
        return finding;
      }
      if (!parts.isEmpty() && !continues(part.state(), parts.getLast().state())) {
        return new Invalid("a later part does not continue the one before it");
      }
      parts.add(part);
    } while (export.nextPart());
    export.finish(trust);
    return parts.reversed().stream()
        .reduce((next, part) -> new SoundExport(part.head(), part.state(), Optional.of(next)))
        .orElseThrow();
  }

  private static boolean continues(ChainState next, ChainState old) {
    return next.access()
        .charter()
        .restored()
        .filter(it -> it.predecessor().equals(old.conversation()))
        .isPresent();
  }

  private Finding checkPart(ExportReader export, Reader reader) throws IOException {
    Statement claimed = export.head().statement();
    if (!export.head().isAuthentic(trust)) {
      return new Invalid("its head is not signed by a relay node and a device of this authority");
    }

    Optional<Extent> extent = export.extent();
    ChainState start =
        extent
            .map(it -> it.start(claimed.conversation()))
            .orElse(ChainState.empty(claimed.conversation()));
    Replay replay = new Replay(start, extent.map(Extent::first).orElse(0L), reader);
    long last = extent.map(it -> it.last().earlier()).orElse(claimed.head()).index();
    while (replay.state.head().index() < last) {
      if (replay.add(export.next(), trust) instanceof Verdict.BrokenLink(long index, Fault fault)) {
        return broken(index, fault);
      }
    }
    ChainState state = replay.state;
    if (extent.isEmpty() && replay.lastErased >= state.access().erasedBefore()) {
      return broken(replay.lastErased, Fault.MISSING_BODY);
    }
    boolean covered =
        extent
            .map(it -> it.last().earlierRoot(claimed).equals(Optional.of(state.frontier().root())))
            .orElseGet(() -> state.statement().equals(claimed));
    if (!covered) {
      return new Invalid("its entries are not the ones that its receipt covers");
    }
    return extent.isPresent()
        ? new SoundExtract(export.head(), extent.get())
        : new SoundExport(export.head(), state, Optional.empty());
  }

  private static Invalid broken(long index, Fault fault) {
    return new Invalid("entry " + index + " is a broken link: " + fault.explanation());
  }

  private static final class Replay implements History {
    private final Hash[] ring = new Hash[Limits.BASE_REACH];
    private final long startIndex;
    private final long first;
    private final Reader reader;
    private ChainState state;
    private Head base = Head.ZERO;
    private long lastErased = -1;

    Replay(ChainState start, long first, Reader reader) {
      this.state = start;
      this.startIndex = start.head().index();
      this.first = first;
      this.reader = reader;
    }

    Verdict add(ExportReader.Row row, Trust trust) {
      Entry entry = row.entry();
      ring[Math.floorMod(state.head().index(), ring.length)] = state.head().hash();
      base = entry.header().base();
      Verdict verdict = ChainRules.extend(state, entry, this, trust);
      if (verdict instanceof Verdict.Extends(ChainState next, Link _)) {
        if (next.head().index() == first) {
          reader.onStart(state.access());
        }
        state = next;
        lastErased = entry.isErased() ? state.head().index() : lastErased;
        if (state.head().index() >= first) {
          reader.onEntry(state.head(), entry, row.disclosure(), row.chunks());
        }
      }
      return verdict;
    }

    /** Only an entry before an extract's range can cite what lies before its checkpoint. */
    @Override
    public Hash hashAt(long index) {
      return index < startIndex ? base.hash() : ring[(int) (index % ring.length)];
    }

    // The order to erase comes after what it erases, so missing bodies are judged at the end.
    @Override
    public long erasedBefore() {
      return Long.MAX_VALUE;
    }
  }
}
