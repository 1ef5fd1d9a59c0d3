package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.Outgoing;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Fault;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Wrap;
import org.jspecify.annotations.Nullable;

/**
 * Entries of this device for consecutive positions, sealed but signed for none. It lives in memory
 * only. Every run starts at the device's next seq, so of all that were ever sealed, by any process,
 * one lands at most; and a send is recognised on the chain by its id.
 */
final class Run {

  private static final int BASE_MARGIN = 2 * Limits.RUN_ENTRIES;

  /** A header, a certificate and a signature. */
  private static final int ENTRY_OVERHEAD_BYTES = 400;

  final List<Entry> entries = new ArrayList<>(1);
  final List<Outgoing> sends = new ArrayList<>(1);
  final List<Wrap> wraps = new ArrayList<>(0);

  /** If the run ends in a void, the sends that it would refuse. */
  final Set<SendId> victims = new LinkedHashSet<>(0);

  /** The key of the epoch that the run opens, if it does. */
  @Nullable EpochKey opens;

  /** The users to all of whose devices the run carries that key, or a founding's. */
  final Set<UserId> keyed = new HashSet<>(0);

  /** Whether so many would fetch that key at once that the relay had better push it. */
  boolean pushesWraps;

  /** Whether it lacks wraps that would not fit in its frame. */
  boolean isShortOfWraps;

  /** Whether it only replaces a key that is old, and still serves. */
  boolean onlyRotates;

  boolean strict;

  /** If not, an answer may be to an earlier run, and says nothing of the round trip. */
  boolean firstForItsSeq;

  private final Signer signer;
  private final BiConsumer<Head, Boolean> onSigned;
  private final ChainState sealedOn;
  private final long firstSeq;
  private ChainState base;
  private ChainState after;
  private Access checkedAgainst;
  private int bodyBytes;

  /**
   * {@code onSigned} is given the head that it would lead to, each time that it is signed, and
   * whether it removes anyone.
   */
  Run(ChainState chain, Signer signer, BiConsumer<Head, Boolean> onSigned) {
    this.onSigned = onSigned;
    this.signer = signer;
    sealedOn = chain;
    firstSeq = chain.nextSeq(signer.certificate()).orElseThrow();
    base = sealedOn;
    after = sealedOn;
    checkedAgainst = sealedOn.access();
  }

  long firstSeq() {
    return firstSeq;
  }

  long baseIndex() {
    return sealedOn.head().index();
  }

  /** Who would belong if the run landed as it stands. */
  Access access() {
    return after.access();
  }

  boolean removes() {
    return access().closings() > sealedOn.access().closings();
  }

  /** Whether this run holds the entry, and nothing from the outbox. */
  boolean isChore(Entry landed) {
    return sends.isEmpty() && victims.isEmpty() && holds(landed);
  }

  boolean holds(Entry landed) {
    return entries.stream().anyMatch(entry -> entry.headerDigest().equals(landed.headerDigest()));
  }

  boolean hasRoomFor(int bytes) {
    return entries.size() < Limits.RUN_ENTRIES && bodyBytes + bytes <= Limits.BODY_BYTES;
  }

  /** About what its entries take on the wire. */
  int bytes() {
    return bodyBytes + entries.size() * ENTRY_OVERHEAD_BYTES;
  }

  /** Adds the entry, or gives the rule that it would break. */
  @Nullable Fault add(Control control) {
    Entry entry = next(control.kind(), Hash.ZERO, control.encode());
    Verdict verdict = ChainRules.extendUnsigned(after, entry, _ -> base.head().hash());
    if (verdict instanceof Verdict.BrokenLink broken) {
      return broken.fault();
    }
    after = ((Verdict.Extends) verdict).state();
    base = base.isEmpty() ? after : base; // Entry 0 has one place, so its hash is known.
    append(entry);
    return null;
  }

  /** A message, or a void, changes nothing that the rest of its run depends on. */
  void add(Kind kind, Hash epoch, byte[] body) {
    append(next(kind, epoch, body));
  }

  private Entry next(Kind kind, Hash epoch, byte[] body) {
    return Entry.unsigned(
        base, signer.certificate(), firstSeq() + entries.size(), kind, epoch, body);
  }

  private void append(Entry entry) {
    entries.add(entry);
    bodyBytes += entry.bodyBytes();
  }

  /** Whether it could still land, by the verified chain. */
  @SuppressWarnings("ReferenceEquality") // A shortcut: messages leave the access object as it is.
  boolean fits(ChainState chain) {
    long behind = chain.head().index() - baseIndex();
    if (behind == 0) {
      return true;
    }
    if (strict || sealedOn.isEmpty() || behind >= Limits.BASE_REACH - BASE_MARGIN) {
      return false;
    }
    if (sends.isEmpty() && opens != null && sealedOn.access().openEpochs().isEmpty()) {
      // Another member's epoch serves as well, and saves sending the wraps again.
      return chain.access().openEpochs().isEmpty()
          && chain.access().closings() == sealedOn.access().closings();
    }
    if (sends.isEmpty()
        && entries.stream().anyMatch(entry -> entry.header().kind() == Kind.RENAME)
        && !chain.access().rosterHash().equals(sealedOn.access().rosterHash())) {
      return false; // A title that is only being repeated must not land on top of a newer one.
    }
    if (chain.access() != checkedAgainst) {
      ChainState tried = chain;
      for (Entry entry : entries) {
        if (!(ChainRules.extendUnsigned(tried, entry, _ -> base.head().hash())
            instanceof Verdict.Extends next)) {
          return false;
        }
        tried = next.state();
      }
      checkedAgainst = chain.access();
    }
    return true;
  }

  Append signedAfter(Head previous, long roundTripMillis) {
    Append.Builder append =
        Append.newBuilder()
            .setConversation(Protos.bytes(sealedOn.conversation()))
            .setIndex(previous.index() + 1)
            .setPrevious(Protos.bytes(previous.hash()))
            .addAllWraps(wraps)
            .setPushWraps(pushesWraps)
            .setStrict(strict)
            .setQuiet(!sends.isEmpty() && sends.stream().allMatch(Run::isRemark))
            .setRoundTripMs((int) roundTripMillis);
    Head head = previous;
    for (Entry entry : entries) {
      append.addEntries(Protos.bytes(entry.signedAfter(head, signer.key()).encode()));
      head = entry.headAfter(head);
    }
    onSigned.accept(head, removes());
    for (Outgoing send : sends) {
      if (send.intent() instanceof Outgoing.Post post) {
        post.chunks().forEach(chunk -> append.addChunks(Protos.bytes(chunk)));
      }
    }
    return append.build();
  }

  private static boolean isRemark(Outgoing send) {
    return send.intent() instanceof Outgoing.Post post && Content.isRemark(post.payload());
  }
}
