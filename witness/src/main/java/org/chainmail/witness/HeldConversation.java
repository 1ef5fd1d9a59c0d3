package org.chainmail.witness;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Notice;
import org.jspecify.annotations.Nullable;

/** All that the witness holds of one conversation. It reads no clock and does no I/O. */
final class HeldConversation {
  /** So that one member, posting old receipts, cannot crowd out another's. */
  static final int HEADS_PER_USER = 4;

  private static final int REMEMBERED_PREFIXES = 8;

  record Held(Receipt receipt, UserId poster) {
    long index() {
      return receipt.head().index();
    }
  }

  private final ConversationId conversation;
  private final Seating seating = new Seating();

  /** Highest first. The others are not yet proved to be its prefixes. */
  private List<Held> heads = List.of();

  /** The highest heads that two different people signed, so one is always someone else's. */
  private final List<MemberSignature> signed = new ArrayList<>(3);

  /**
   * The last heads that were proved to be prefixes of those held, for as long as this stays in
   * memory. A late post of one would otherwise make every member prove it again.
   */
  private final List<Statement> prefixes = new ArrayList<>(0);

  private @Nullable Evidence evidence;
  private @Nullable Receipt lost;
  private boolean sawBadSignature;
  private long lowestUntoldHead = Long.MAX_VALUE;

  HeldConversation(ConversationId conversation) {
    this.conversation = conversation;
  }

  ConversationId conversation() {
    return conversation;
  }

  Seating seating() {
    return seating;
  }

  List<Head> heads() {
    return heads.stream().map(held -> held.receipt.head()).toList();
  }

  List<Held> posted() {
    return heads;
  }

  List<MemberSignature> signatures() {
    return List.copyOf(signed);
  }

  Optional<Evidence> evidence() {
    return Optional.ofNullable(evidence);
  }

  boolean isForked() {
    return evidence != null;
  }

  /** Whether one head is held and this is it or a known prefix, so there is nothing to prove. */
  boolean isSettledAbout(Receipt receipt) {
    return !isForked()
        && heads.size() == 1
        && (heads.getFirst().receipt.statement().equals(receipt.statement())
            || prefixes.contains(receipt.statement()));
  }

  /** The held receipt whose statement has this digest. */
  Optional<Receipt> receiptFor(Hash digest) {
    for (Held held : heads) {
      if (held.receipt.statement().digest().equals(digest)) {
        return Optional.of(held.receipt);
      }
    }
    return Optional.empty();
  }

  /**
   * Takes an authentic receipt. It replaces the heads that the proofs show to be its prefixes, and
   * makes evidence with any that it contradicts.
   *
   * @return whether anything changed
   */
  boolean add(Receipt receipt, List<PrefixProof> proofs, UserId poster) {
    if (isForked()) {
      return false;
    }
    long index = receipt.head().index();
    Held added = new Held(receipt, poster);
    List<Held> next = new ArrayList<>(heads.size() + 1);
    List<Statement> proved = new ArrayList<>(1);
    for (Held held : heads) {
      Optional<PrefixProof> proof =
          proofs.stream().filter(p -> p.earlier().index() == held.index()).findAny();
      switch (Comparison.of(held.receipt, receipt, proof)) {
        case Comparison.Forked(Evidence found) -> {
          return keep(found);
        }
        case Comparison.Agreed _ when held.index() == index -> added = held;
        case Comparison.Agreed _ when held.index() < index -> proved.add(held.receipt.statement());
        default -> next.add(held);
      }
    }
    if (!prefixes.contains(receipt.statement())) {
      next.add(added);
    }
    next.sort(Comparator.comparingLong(Held::index).reversed());
    if (next.equals(heads) || (next.size() > heads.size() && isCrowded(next, poster))) {
      return false;
    }
    heads = next;
    if (!next.isEmpty() && index < next.getFirst().index()) {
      lowestUntoldHead = Math.min(lowestUntoldHead, index);
    }
    prefixes.addAll(proved);
    prefixes.subList(0, Math.max(0, prefixes.size() - REMEMBERED_PREFIXES)).clear();
    return true;
  }

  private static boolean isCrowded(List<Held> heads, UserId poster) {
    return heads.size() > PostLimits.HEADS
        || heads.stream().filter(held -> held.poster.equals(poster)).count() > HEADS_PER_USER;
  }

  /**
   * Takes a member's signature on an authentic receipt, and returns whether it is among the two
   * that are kept. Most are replaced before anyone asks for them, so they are checked only then. A
   * bad one could push out a good one, so after the first, each is checked as it comes.
   */
  boolean endorse(MemberSignature head, Predicate<MemberSignature> isGood) {
    UserId user = head.user();
    long index = head.index();
    Predicate<MemberSignature> sameSigner = s -> haveOneSigner(s, head);
    if (seating.isRemoved(user)
        || signed.stream().anyMatch(s -> sameSigner.test(s) && s.index() >= index)
        || (sawBadSignature && !isGood.test(head))) {
      return false;
    }
    signed.removeIf(sameSigner);
    if (signed.size() == 2 && haveOneSigner(signed.getFirst(), signed.getLast())) {
      signed.removeLast(); // Their user is no longer alone.
    }
    signed.add(head);
    signed.sort(Comparator.comparingLong((MemberSignature s) -> s.index()).reversed());
    return signed.size() <= 2 || !sameSigner.test(signed.removeLast());
  }

  /** Returns whether there were any. */
  boolean dropBadSignatures(Predicate<MemberSignature> isGood) {
    boolean found = signed.removeIf(isGood.negate());
    sawBadSignature |= found;
    return found;
  }

  /** Where a user is alone, only their other devices can confirm a joiner's checkpoint. */
  private boolean haveOneSigner(MemberSignature one, MemberSignature other) {
    return one.user().equals(other.user())
        && (one.device().equals(other.device())
            || one.index() < Limits.CHECKPOINT_INTERVAL
            || seating.audience().length > 1);
  }

  /** Takes checked evidence. The first is kept. */
  boolean keep(Evidence found) {
    if (isForked()) {
      return false;
    }
    evidence = found;
    return true;
  }

  /**
   * Drops the heads that revoked keys and former members signed, so that they can block nothing.
   * Evidence stays. Gives the highest receipt that it dropped.
   */
  Optional<Receipt> dropDiscredited(Predicate<Hash> revoked) {
    Predicate<Receipt> discredited = receipt -> revoked.test(receipt.node().id());
    Optional<Receipt> dropped =
        Iterables.tryFind(heads, held -> discredited.test(held.receipt))
            .toJavaUtil()
            .map(Held::receipt);
    if (dropped.isPresent()) {
      heads = heads.stream().filter(held -> !discredited.test(held.receipt)).toList();
      prefixes.clear();
      seating.distrustEntries();
    }
    signed.removeIf(
        head ->
            discredited.test(head.receipt())
                || revoked.test(head.device())
                || seating.isRemoved(head.user()));
    return dropped;
  }

  /** After a restore, a receipt that was dropped may be the only sign of saved entries. */
  void showLost(Receipt dropped) {
    lost = dropped;
  }

  /** Highest first. */
  private List<Receipt> shown() {
    List<Receipt> held = Lists.transform(heads, Held::receipt);
    return lost == null || (!heads.isEmpty() && heads.getFirst().index() >= lost.head().index())
        ? held
        : Stream.concat(Stream.of(lost), held.stream()).limit(PostLimits.HEADS).toList();
  }

  /** What a member is told. */
  Notice notice() {
    Notice.Builder notice = bareNotice().setRosterSize(seating.size()).setRosterEnd(seating.end());
    List<Receipt> shown = shown();
    if (shown.isEmpty()) {
      return notice.build();
    }
    Statement top = shown.getFirst().statement();
    notice.setIndex(top.head().index()).setDigest(Protos.bytes(top.digest()));
    shown.subList(1, shown.size()).forEach(held -> notice.addUnresolved(held.head().index()));
    List<MemberSignature> signers =
        signed.stream().filter(s -> s.receipt().statement().equals(top)).toList();
    boolean wanted = signers.size() < 2 || haveOneSigner(signers.getFirst(), signers.getLast());
    if (wanted && !signers.isEmpty()) {
      notice.setSigner(signers.getFirst().user().name());
    }
    return notice.setSignatureWanted(wanted).build();
  }

  /**
   * What a former member is told. They may be a member still on another branch, or the only holder
   * of this one. So they must prove the heads below their own, which tell them nothing later.
   *
   * @param shown the index of a head that they have just posted, or -1
   */
  Notice partingNotice(UserId user, long shown, LongFunction<Optional<Hash>> removalAt) {
    long index = seating.seats().getOrDefault(user, Seating.Seat.UNPROVED).index();
    Notice.Builder notice = bareNotice().setRemoved(true).setIndex(Math.max(0, index));
    if (index > 0) {
      removalAt.apply(index).ifPresent(hash -> notice.setRemoval(Protos.bytes(hash)));
    }
    long reach = Math.max(shown, reachOf(user));
    heads.stream().map(Held::index).filter(at -> at < reach).forEach(notice::addUnresolved);
    return notice.build();
  }

  private long reachOf(UserId former) {
    return heads.stream()
        .filter(held -> held.poster.equals(former))
        .mapToLong(Held::index)
        .reduce(seating.seats().getOrDefault(former, Seating.Seat.UNPROVED).index(), Math::max);
  }

  /** The former members for whom there is news since the last call. */
  List<UserId> takeFormerToTell() {
    Set<UserId> justRemoved = seating.takeUntold();
    long lowest = lowestUntoldHead;
    lowestUntoldHead = Long.MAX_VALUE;
    return (isForked() || lowest < Long.MAX_VALUE ? seating.seats().keySet() : justRemoved)
        .stream()
            .filter(seating::isRemoved)
            .filter(user -> isForked() || justRemoved.contains(user) || lowest < reachOf(user))
            .toList();
  }

  private Notice.Builder bareNotice() {
    Notice.Builder notice = Notice.newBuilder().setConversation(Protos.bytes(conversation));
    return evidence == null ? notice : notice.setEvidence(Protos.bytes(evidence.encode()));
  }

  void addReceiptsTo(Dossier.Builder dossier) {
    shown().forEach(held -> dossier.addReceipts(Protos.bytes(held.encode())));
  }

  /** Bad signatures must have been dropped. */
  void addHeadsTo(Dossier.Builder dossier, Certificates certificates) {
    addReceiptsTo(dossier);
    signed.forEach(
        head -> dossier.addSignedHeads(Protos.bytes(head.toSignedHead(certificates).encode())));
  }

  /** Roughly its size in memory, in units of 64 bytes. */
  int weight() {
    return 16 * (1 + heads.size() + signed.size()) + 2 * seating.seats().size() + seating.size();
  }

  Encoder write(Certificates certificates, Encoder out) {
    out.version(true);
    out.list(heads, (held, o) -> held.poster.write(writeReceipt(held.receipt, certificates, o)));
    out.list(signed, (signature, o) -> writeSigned(signature, certificates, o));
    out.bool(sawBadSignature).raw(seating.encode());
    return out.blob(evidence == null ? new byte[0] : evidence.encode());
  }

  private static Encoder writeReceipt(Receipt receipt, Certificates certificates, Encoder out) {
    receipt.statement().write(out).u32(receipt.position()).u32(receipt.batchSize());
    return out.hashes(receipt.path())
        .hash(certificates.keep(receipt.node()))
        .raw(receipt.signature());
  }

  // Most signatures are of the highest receipt, which is then stored once.
  private void writeSigned(MemberSignature signature, Certificates certificates, Encoder out) {
    Statement statement = signature.receipt().statement();
    boolean ofTop = !heads.isEmpty() && heads.getFirst().receipt.statement().equals(statement);
    out.bool(ofTop);
    if (!ofTop) {
      writeReceipt(signature.receipt(), certificates, out);
    }
    out.name(signature.user().name()).hash(signature.device()).blob(signature.endorsement());
  }

  static HeldConversation decode(ConversationId id, ByteBuffer bytes, Certificates certificates) {
    return Decoder.whole(
        bytes, "stored conversation", in -> new HeldConversation(id).read(in, certificates));
  }

  /** Version 1 has whole receipts and endorsements, each with its certificate. */
  private HeldConversation read(Decoder in, Certificates certificates) {
    boolean whole = !in.isSecondVersion();
    Supplier<Receipt> receipt = () -> whole ? Receipt.read(in) : readReceipt(in, certificates);
    heads = in.list(_ -> new Held(receipt.get(), UserId.read(in)));
    for (int left = in.u32(); left > 0; left--) {
      Receipt of = in.bool() ? heads.getFirst().receipt : receipt.get();
      signed.add(
          whole
              ? MemberSignature.of(new SignedHead(of, Endorsement.read(in)), certificates)
              : new MemberSignature(of, UserId.read(in), in.hash(), in.blob()));
    }
    sawBadSignature = in.bool();
    seating.read(in);
    byte[] found = in.blob();
    evidence = found.length == 0 ? null : Evidence.decode(found);
    return this;
  }

  private static Receipt readReceipt(Decoder in, Certificates certificates) {
    return new Receipt(
        Statement.read(in),
        in.u32(),
        in.u32(),
        in.hashes(),
        certificates.get(in.hash()),
        in.raw(Ed25519.SIGNATURE_BYTES));
  }
}
