package org.chainmail.witness;

import static org.chainmail.witness.WitnessTuning.RECORDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.Folder;
import org.chainmail.storage.Records;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.RosterProof;

/**
 * One partition's conversations in a table, and their rosters, removals and followers among the
 * facts. Changes can be read at once, and are saved after a {@link #cut}. For one thread. A failure
 * of the disk is a {@link StorageException}.
 */
final class ConversationStore implements AutoCloseable {
  private static final int ROSTER_PROOF = 'r'; // conversation, index -> proof
  private static final int REMOVAL = 'x'; // conversation, index counted down, digest -> proof
  private static final int DOUBTED_REMOVAL = 'y'; // The same, if its sender seems to lack the right
  private static final int SET_ASIDE = 's'; // conversation -> receipt
  private static final int FOLLOWER = 'f'; // user's digest, conversation -> nothing

  /** A smaller one soon costs less to decode again than for the collector to carry. */
  private static final int LEAST_CACHED_WEIGHT = 96;

  /** In the units of {@link HeldConversation#weight}: about 60 MB. */
  private static final long CACHED_WEIGHT = 1_000_000;

  /** An index of the recent changes then takes a tenth as much heap as the table. */
  private static final int TABLE_BYTES_FOR_A_RECENT_CHANGE = 2048;

  private static final int LEAST_RECENT_CHANGES = 64;

  private final WitnessFiles files;
  private final TimedRecords records;
  private final Records facts;
  private final Cache<ConversationId, HeldConversation> large =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_WEIGHT)
          .weigher((ConversationId _, HeldConversation held) -> held.weight())
          .executor(Runnable::run)
          .build();
  private final StoredCertificates certificates;
  private final RecentChanges recent;
  private Share inhabited;

  ConversationStore(Database database, Folder folder, long tableBytes, RandomGenerator random) {
    files = new WitnessFiles(database, folder, tableBytes, random);
    records = files.records();
    ConversationIndex.mend(database, new byte[] {FOLLOWER}, ConversationStore::followedBy);
    facts = files.facts();
    certificates = new StoredCertificates(facts);
    recent =
        new RecentChanges(
            bookmarks(),
            id -> get(id).seating().seats().keySet(),
            Math.max(LEAST_RECENT_CHANGES, tableBytes / TABLE_BYTES_FOR_A_RECENT_CHANGE));
    inhabited =
        Share.of(
            IntStream.range(0, Pairing.PARTITIONS)
                .filter(it -> !index().after(it, Optional.empty(), 1).isEmpty()));
  }

  /** The partitions of which it has held anything since it was opened. */
  Share inhabited() {
    return inhabited;
  }

  private void addToIndex(ConversationId conversation) {
    index().add(conversation);
    if (!inhabited.covers(conversation)) {
      inhabited = inhabited.plus(Share.of(IntStream.of(Pairing.partitionOf(conversation))));
    }
  }

  Bookmarks bookmarks() {
    return files.bookmarks();
  }

  /** What is written here is saved with the next {@link #cut}. */
  Records facts() {
    return facts;
  }

  StoredCertificates certificates() {
    return certificates;
  }

  long tableBytes() {
    return records.tableBytes();
  }

  ConversationIndex index() {
    return new ConversationIndex(facts);
  }

  /** Once no earlier release can open this disk. */
  void useNewForms() {
    index().markWhole();
    files.allowShelving();
  }

  /** From level 4. */
  void allowPatches() {
    records.allowPatches();
  }

  /** Waits for the memory of several conversations at once. Their ids need not be valid. */
  void prefetch(List<ByteString> conversations) {
    if (conversations.size() > 1) {
      records.prefetch(
          List.copyOf(Lists.transform(conversations, id -> Hash.digest(id.toByteArray()))));
    }
  }

  /** Empty if the conversation is unknown. */
  HeldConversation get(ConversationId conversation) {
    HeldConversation held = large.getIfPresent(conversation);
    if (held != null) {
      return held;
    }
    ByteBuffer stored = records.get(keyOf(conversation));
    return stored == null
        ? new HeldConversation(conversation)
        : HeldConversation.decode(conversation, stored, certificates);
  }

  void put(HeldConversation held) {
    ConversationId conversation = held.conversation();
    records.put(keyOf(conversation), out -> held.write(certificates, out));
    for (UserId removed : held.seating().untold()) {
      records.put(keyOfRemoval(conversation, removed), out -> out);
    }
    if (held.weight() >= LEAST_CACHED_WEIGHT) {
      large.put(conversation, held);
    } else {
      large.invalidate(conversation);
    }
    recent.onChange(conversation);
  }

  /** Forgets all that this class keeps of it. */
  void drop(ConversationId conversation) {
    Changes followers = new Changes();
    for (UserId user : get(conversation).seating().seats().keySet()) {
      followers.delete(RECORDS, followerKey(user, conversation));
      records.remove(keyOfRemoval(conversation, user));
    }
    facts.write(followers);
    dropFacts(conversation, ROSTER_PROOF, REMOVAL, DOUBTED_REMOVAL, SET_ASIDE, Rulings.RULINGS);
    records.remove(keyOfFacts(conversation));
    records.remove(keyOf(conversation));
    large.invalidate(conversation);
    index().remove(conversation);
  }

  /** For kinds whose keys go on with the conversation. */
  void dropFacts(ConversationId conversation, int... kinds) {
    Changes deletions = new Changes();
    for (int kind : kinds) {
      facts.scan(
          RECORDS,
          conversation.write(new Encoder().u8(kind)).toBytes(),
          (key, _) -> {
            deletions.delete(RECORDS, key);
            return true;
          });
    }
    facts.write(deletions);
  }

  /** Since a {@linkplain Bookmarks#timeOf bookmark's time}. */
  boolean hasChangedSince(long time, ConversationId conversation) {
    return records.wasPutSince(time, keyOf(conversation));
  }

  /** Its roster, removals, rulings or datings. */
  boolean haveFactsChangedSince(long time, ConversationId conversation) {
    return records.wasPutSince(time, keyOfFacts(conversation));
  }

  void noteNewFact(ConversationId conversation) {
    records.put(keyOfFacts(conversation), out -> out);
    addToIndex(conversation);
    recent.onNewFact(conversation);
  }

  boolean wasRemovedSince(long time, ConversationId conversation, UserId user) {
    return records.wasPutSince(time, keyOfRemoval(conversation, user));
  }

  void putRosterProof(ConversationId conversation, long index, RosterProof proof) {
    putFact(proofKey(conversation, index), proof.toByteArray());
    if (index > 0) { // Most have only a founding, and should not each take a second record.
      noteNewFact(conversation);
    }
  }

  Optional<RosterProof> rosterProof(ConversationId conversation, long index) {
    return Optional.ofNullable(facts.get(RECORDS, proofKey(conversation, index)))
        .map(ConversationStore::parse);
  }

  /** Kept apart from the roster, which holds one entry for an index and so one branch. */
  void putRemoval(ConversationId conversation, RosterProof proof, boolean allowed) {
    noteNewFact(conversation);
    putFact(removalKey(conversation, proof, allowed), proof.toByteArray());
  }

  boolean hasRemoval(ConversationId conversation, RosterProof proof, boolean allowed) {
    return facts.get(RECORDS, removalKey(conversation, proof, allowed)) != null;
  }

  private static byte[] removalKey(
      ConversationId conversation, RosterProof proof, boolean allowed) {
    return removalPrefix(allowed ? REMOVAL : DOUBTED_REMOVAL, conversation)
        .u64(Long.MAX_VALUE - proof.getEntry().getIndex())
        .hash(Hash.digest(proof.getEntry().getEntry().toByteArray()))
        .toBytes();
  }

  /** Returns whether it is new. */
  boolean putRuling(ConversationId subject, RosterProof proof) {
    boolean news = new Rulings(facts).keep(subject, proof);
    if (news) {
      noteNewFact(subject);
    }
    return news;
  }

  List<RosterProof> rulingsOn(ConversationId subject) {
    return new Rulings(facts).of(subject);
  }

  /**
   * As many of those above an index as a dossier holds, newest first, after skipping some. Doubted
   * ones come last, so that they crowd out no others. None is ever deleted, so one that is added
   * between two asks can only cause a repeat.
   */
  void addRemovalsTo(
      Dossier.Builder dossier, ConversationId conversation, long above, int skipped) {
    int[] passed = {0};
    for (int kind : new int[] {REMOVAL, DOUBTED_REMOVAL}) {
      byte[] prefix = removalPrefix(kind, conversation).toBytes();
      facts.scan(
          RECORDS,
          prefix,
          (key, value) -> {
            if (Long.MAX_VALUE - ByteBuffer.wrap(key).getLong(prefix.length) <= above) {
              return false;
            }
            if (!hasRoom(dossier.getRemovalsList())) {
              dossier.setRemovalsNext(passed[0]);
              return false;
            }
            if (passed[0]++ >= skipped) {
              dossier.addRemovals(parse(value));
            }
            return true;
          });
    }
  }

  private static boolean hasRoom(List<RosterProof> removals) {
    return removals.size() < PostLimits.REMOVALS
        && removals.stream().mapToLong(RosterProof::getSerializedSize).sum() < Limits.BODY_BYTES;
  }

  /** Keeps the highest receipt that a node lodged, or that was held when its key was revoked. */
  void setAside(Receipt receipt) {
    ConversationId conversation = receipt.conversation();
    if (setAsideOf(conversation)
        .filter(it -> it.head().index() >= receipt.head().index())
        .isEmpty()) {
      putFact(setAsideKey(conversation), receipt.encode());
    }
  }

  Optional<Receipt> setAsideOf(ConversationId conversation) {
    return Optional.ofNullable(facts.get(RECORDS, setAsideKey(conversation))).map(Receipt::decode);
  }

  private static byte[] setAsideKey(ConversationId conversation) {
    return conversation.write(new Encoder(64).u8(SET_ASIDE)).toBytes();
  }

  void putFollower(UserId user, ConversationId conversation) {
    putFact(followerKey(user, conversation), Changes.NOTHING);
    addToIndex(conversation);
    recent.onNewFollower(user, conversation);
  }

  boolean hasFollower(UserId user, ConversationId conversation) {
    // The table answers ten times sooner, but lacks a seat that was given a moment ago.
    return get(conversation).seating().seats().containsKey(user)
        || facts.get(RECORDS, followerKey(user, conversation)) != null;
  }

  RecentChanges recent() {
    return recent;
  }

  /** As {@link #conversationsOf}, of those that have changed since a bookmark's time. */
  List<ConversationId> changedFor(
      UserId user, long time, int limit, Predicate<ConversationId> wanted) {
    Predicate<ConversationId> changed = wanted.and(id -> hasChangedSince(time, id));
    return recent
        .of(user, time)
        .map(some -> some.stream().filter(changed).limit(limit).toList())
        .orElseGet(() -> conversationsOf(user, limit, changed));
  }

  /** The first conversations in which the user has a seat, of those wanted. */
  List<ConversationId> conversationsOf(UserId user, int limit, Predicate<ConversationId> wanted) {
    List<ConversationId> found = new ArrayList<>();
    facts.scan(
        RECORDS,
        followerPrefix(user),
        (key, _) -> {
          ConversationId conversation = followedBy(key);
          if (wanted.test(conversation)) {
            found.add(conversation);
          }
          return found.size() < limit;
        });
    return found;
  }

  /**
   * Gives the commit of the changes so far. Any thread may run it, before the next cut. They then
   * survive a loss of power.
   */
  Runnable cut() {
    recent.cut();
    return files.cut(false);
  }

  /** Leaves the database open. */
  @Override
  public void close() {
    files.close();
  }

  private void putFact(byte[] key, byte[] value) {
    facts.write(Changes.of(RECORDS, key, value));
  }

  private static RosterProof parse(byte[] stored) {
    try {
      return RosterProof.parseFrom(stored);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A lying relay can give two shards' conversations one founding hash. */
  private static Hash keyOf(ConversationId conversation) {
    return Hash.digest(conversation.encode());
  }

  private static Hash keyOfFacts(ConversationId conversation) {
    return Hash.digest(conversation.write(new Encoder()).u8(0).toBytes());
  }

  private static ConversationId followedBy(byte[] followerKey) {
    return ConversationId.decode(
        Arrays.copyOfRange(followerKey, WitnessTuning.GROUP_BYTES, followerKey.length));
  }

  private static Hash keyOfRemoval(ConversationId conversation, UserId user) {
    return Hash.digest(conversation.write(new Encoder()).name(user.name()).toBytes());
  }

  private static byte[] proofKey(ConversationId conversation, long index) {
    return conversation.write(new Encoder(64).u8(ROSTER_PROOF)).u64(index).toBytes();
  }

  private static Encoder removalPrefix(int kind, ConversationId conversation) {
    return conversation.write(new Encoder(96).u8(kind));
  }

  private static byte[] followerKey(UserId user, ConversationId conversation) {
    return conversation
        .write(
            new Encoder(WitnessTuning.GROUP_BYTES + ConversationId.BYTES).raw(followerPrefix(user)))
        .toBytes();
  }

  private static byte[] followerPrefix(UserId user) {
    Hash name = Hash.digest(user.name().getBytes(StandardCharsets.US_ASCII));
    return new Encoder(WitnessTuning.GROUP_BYTES)
        .u8(FOLLOWER)
        .u64(name.a())
        .u64(name.b())
        .toBytes();
  }
}
