package org.chainmail.relay.store;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.command.Discard;
import org.chainmail.relay.command.ObjectStep;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.command.Prepared;
import org.chainmail.relay.command.Reader;
import org.chainmail.relay.space.Payer;
import org.chainmail.storage.Changes;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.Wrap;
import org.jspecify.annotations.Nullable;

/**
 * Applies commands of a shard's log, the same on every replica. A crash keeps all of them or none.
 * Readers see each operation as it ends: its facts first, and then its conversation's record.
 */
public final class Transaction {
  /**
   * What the commands did.
   *
   * @param copied the runs that landed as another leader had packed them, and so were not decoded
   * @param missed conversations in which a run did not land
   * @param written the bytes that users stored
   * @param unsettled users whose heads changed otherwise than their pushes tell
   * @param erased conversations in which bodies are no longer served
   */
  public record Outcome(
      List<Landed> landed,
      List<Saved> copied,
      Set<ConversationId> missed,
      List<Written> written,
      Set<UserId> unsettled,
      Set<ConversationId> erased) {}

  public record Written(Payer account, long bytes) {}

  private final ChainStore store;
  private final StoreFiles files;
  private final ChainTable chains;
  private final Predicate<Hash> isRevoked;
  private final Deliveries deliveries = new Deliveries();

  /** Whose members are listed once, however many of their entries unsettle them. */
  private final Set<ConversationId> unsettledChains = new HashSet<>();

  private final Outcome outcome =
      new Outcome(
          new ArrayList<>(),
          new ArrayList<>(),
          new HashSet<>(),
          new ArrayList<>(),
          new HashSet<>(),
          new HashSet<>(0));

  private Transaction(ChainStore store, Predicate<Hash> isRevoked) {
    this.isRevoked = isRevoked;
    this.store = store;
    files = store.files();
    chains = files.chains();
  }

  /**
   * Applies some commands.
   *
   * @param position that of the last command
   * @param isRevoked names the devices whose wraps are dropped. Replicas may differ on it for a
   *     while, which {@link WrapPurge} evens out.
   */
  public static Outcome apply(
      ChainStore store, long position, List<ParsedCommand> commands, Predicate<Hash> isRevoked) {
    Transaction transaction = new Transaction(store, isRevoked);
    store.files().write(position, () -> commands.forEach(transaction::perform));
    transaction.deliveries.drainTo(transaction.outcome.landed);
    for (ConversationId conversation : transaction.unsettledChains) {
      Access access = store.chain(conversation).state().access();
      transaction.outcome.unsettled.addAll(access.members().keySet());
    }
    return transaction.outcome;
  }

  private void perform(ParsedCommand parsed) {
    KnownFields.require(parsed.command());
    for (Operation operation : parsed.command().getOperationsList()) {
      KnownFields.require(operation, store.level());
      List<JudgedRun> judged = parsed.judged().getOrDefault(operation, List.of());
      switch (operation.getKindCase()) {
        case PACKED_RUNS -> copyAll(operation.getPackedRuns().asReadOnlyByteBuffer(), judged);
        case APPEND -> append(operation.getAppend(), judged, true);
        case QUIET_APPEND -> append(operation.getQuietAppend(), judged, false);
        case RETURNED -> takeBack(operation.getReturned(), operation.getErasedBefore());
        case PREPARED -> copy(operation.getPrepared());
        case GRANT -> grant(operation);
        case WISH -> wish(Protos.hash(operation.getDevice()), operation.getWish());
        case CHUNK -> upload(operation);
        case BUCKET_CHUNK -> {
          write(changes -> store.chunks().putInBucket(operation, changes));
          charge(operation, Payer::ordinary, operation.getBucketChunk().getBytes());
        }
        case OBJECT_STEP -> write(changes -> takeStep(operation.getObjectStep(), changes));
        case DISCARD -> discard(operation.getDiscard());
        case MARK ->
            write(changes -> StoredMarks.put(operation.getUser(), operation.getMark(), changes));
        case LATE_ERASURE -> obey(operation.getLateErasure().toByteArray());
        case LATE_HOLD ->
            write(
                changes -> LateOrders.hold(store, operation.getLateHold().toByteArray(), changes));
        case READER -> admit(new UserId(operation.getUser()), operation.getReader());
        case LEVEL -> raiseLevel(new Level(operation.getLevel()));
        case FREEZE -> freeze(Protos.conversation(operation.getFreeze()));
        case KIND_NOT_SET ->
            throw new IllegalStateException("the log holds an operation of a later release");
      }
    }
  }

  private void upload(Operation operation) {
    Changes changes = new Changes();
    long logged = store.chunks().put(operation, changes);
    files.facts().write(changes);
    charge(operation, Payer::ordinary, logged + changes.bytes());
  }

  private void obey(byte[] lateErasure) {
    write(changes -> LateOrders.obey(store, lateErasure, changes));
    outcome.erased.add(LateErasure.decode(lateErasure).part());
  }

  private void raiseLevel(Level level) {
    if (Level.NEWEST.isBelow(level)) {
      throw new IllegalStateException(
          "the log goes on at " + level + ", which needs a later release");
    }
    files.raiseLevel(level);
    if (files.keepsPayloadsInLogs() && files.entries().log().end() == 0) {
      Relocation.skipAll(files);
    }
  }

  /** Only the leader that packed the runs has its verdicts on them, and so anything to push. */
  private void copyAll(ByteBuffer runs, List<JudgedRun> judged) {
    List<PackedRun> all = new ArrayList<>();
    while (runs.hasRemaining()) {
      all.add(PackedRun.read(runs));
    }
    chains.prefetch(Lists.transform(all, PackedRun::founding));
    for (int place = 0; place < all.size(); place++) {
      PackedRun run = all.get(place);
      ChainRecord chain = chains.edit(run.founding());
      if (!isOpenAt(chain, run.previous())) {
        outcome.missed.add(store.conversation(run.founding()));
        continue;
      }
      long bytes = addEntries(chain, run, true);
      chains.publish();
      outcome.written.add(new Written(Payer.ordinary(run.sender()), bytes));
      if (judged.isEmpty()) {
        noteCopied(store.conversation(run.founding()), run.previous().index() + 1, chain, bytes);
      } else {
        JudgedRun own = judged.get(place);
        store.keepDecoded(own.fits().state(), chain);
        for (int i = 0; i < own.entries().size(); i++) {
          deliveries.add(own, i, List.of());
        }
      }
    }
  }

  /** A race's runs follow each other, and become one. */
  private void noteCopied(ConversationId conversation, long first, ChainRecord chain, long bytes) {
    Saved before = outcome.copied.isEmpty() ? null : outcome.copied.getLast();
    if (before != null
        && before.last() + 1 == first
        && before.conversation().equals(conversation)) {
      outcome.copied.removeLast();
      noteCopied(conversation, before.first(), chain, before.bytes() + bytes);
    } else {
      outcome.copied.add(
          new Saved(conversation, first, chain.length() - 1, List.of(), Ints.saturatedCast(bytes)));
    }
  }

  /** The compare-and-swap. Whatever a leader assumed, a run lands whole or not at all. */
  private static boolean isOpenAt(ChainRecord chain, Head previous) {
    return !chain.isFrozen() && chain.endsAt(previous);
  }

  /** Gives the bytes that it stored. Without steps, the caller must set the record's state. */
  private long addEntries(ChainRecord chain, PackedRun run, boolean withSteps) {
    while (run.hasNext()) {
      ByteBuffer step = run.next(store.certificates());
      files.append(chain, step.position(PackedRun.PACKED_AT));
      if (withSteps) {
        chains.applyStep(step, 0);
      }
    }
    return run.entries().limit();
  }

  private void append(Append run, List<JudgedRun> judged, boolean push) {
    ConversationId conversation = Protos.conversation(run.getConversation());
    ChainRecord chain = chains.edit(conversation.founding());
    JudgedRun fitting = null;
    if (isOpenAt(chain, Protos.headBefore(run.getIndex(), run.getPrevious()))) {
      fitting = judged.isEmpty() ? judge(conversation, run, 0) : judged.getFirst();
    }
    long bytes = fitting == null ? 0 : land(chain, fitting, push);
    if (fitting == null || bytes == 0) {
      outcome.missed.add(conversation);
    } else if (push) {
      outcome.written.add(new Written(Payer.ofRun(fitting.entries()), bytes));
    }
  }

  private void takeStep(ObjectStep step, Changes changes) {
    store.objects().apply(step, changes);
    if (step.getKind() == ObjectStep.Kind.MOVED) {
      new RecentObjects(store).noteMoved(step.getObject(), changes);
    }
  }

  /** Lands those of some lost entries that are past the head, if they extend it. */
  private void takeBack(Append lost, long erasedBefore) {
    ConversationId conversation = Protos.conversation(lost.getConversation());
    ChainRecord chain = chains.edit(conversation.founding());
    long held = chain.length() - lost.getIndex();
    if (held < 0 || held >= lost.getEntriesCount()) {
      return;
    }
    Head head = Protos.headBefore(lost.getIndex(), lost.getPrevious());
    for (Entry entry : Protos.entries(conversation, lost.getEntriesList().subList(0, (int) held))) {
      head = entry.headAfter(head);
    }
    Append rest =
        Append.newBuilder()
            .setIndex(head.index() + 1)
            .setPrevious(Protos.bytes(head.hash()))
            .addAllEntries(lost.getEntriesList().subList((int) held, lost.getEntriesCount()))
            .addAllChunks(
                store.level().isAtLeast(Level.THREE) ? store.chunks().citedByLost(lost) : List.of())
            .build();
    JudgedRun fitting =
        chain.endsAt(head)
            ? judge(
                conversation,
                rest,
                Math.max(erasedBefore, LateOrders.erasedBefore(store, conversation)))
            : null;
    if (fitting != null && land(chain, fitting, true) > 0) {
      long end = lost.getIndex() + lost.getEntriesCount();
      write(
          changes ->
              LateOrders.applyToReturned(store, conversation, rest.getIndex(), end, changes));
    }
  }

  /** For a run that is signed for the head. Null if it breaks the rules, or is of another shard. */
  private @Nullable JudgedRun judge(ConversationId conversation, Append run, long erasedBefore) {
    List<Entry> entries = Protos.entries(conversation, run.getEntriesList());
    ChainState state = store.chain(store.conversation(conversation.founding())).state();
    return Extension.of(state, entries, store.entries(conversation)::hashAt, erasedBefore)
            instanceof Extension.Fits fits
        ? new JudgedRun(run, entries, fits)
        : null;
  }

  /** Gives the bytes that it stored, which are none for a founding that another came before. */
  private long land(ChainRecord chain, JudgedRun run, boolean push) {
    ChainState last = run.fits().state();
    ConversationId conversation = last.conversation();
    boolean founds = chain.length() == 0;
    Changes changes = new Changes();
    if (founds && !SuccessorClaims.claim(store, run.entries().getFirst(), changes)) {
      return 0;
    }
    if (founds && !SoleClaims.claim(store, run.frame(), run.entries().getFirst(), changes)) {
      return 0;
    }
    Access earlier = store.chain(conversation).state().access();

    List<UserId> lateReaders = chain.isFrozen() ? LateReaders.of(store, conversation) : List.of();
    for (int i = 0; i < run.entries().size(); i++) {
      Entry entry = run.entries().get(i);
      ChainState after = run.fits().steps().get(i).state();
      List<UserId> removed = EntryFacts.put(store, entry, earlier, after, changes);
      noteUntold(entry, earlier, after);
      earlier = after.access();
      if (!lateReaders.isEmpty()) {
        // A removal that comes back is older than their seat.
        removed.stream()
            .filter(lateReaders::contains)
            .forEach(
                user -> EntryFacts.setReadable(conversation, user, ChainStore.UNBOUNDED, changes));
        removed = Stream.concat(removed.stream(), lateReaders.stream()).distinct().toList();
      }
      outcome.unsettled.addAll(removed);

      if (push) {
        deliveries.add(run, i, removed);
      }
    }
    Entry first = run.entries().getFirst();
    List<Wrap> wraps = withoutRevoked(run.frame().getWrapsList());
    long logged = store.keys().put(conversation, first.header().device(), wraps, founds, changes);
    new RecentObjects(store)
        .note(first.sender().subject(), conversation, run.frame().getChunksList(), changes);
    for (ByteString chunk : run.frame().getChunksList()) {
      StoredChunks.cite(first.sender().subject(), last, Protos.hash(chunk), changes);
    }
    files.facts().write(changes);

    ByteBuffer packed = PackedRun.pack(List.of(run), store.certificates());
    long bytes = addEntries(chain, PackedRun.read(packed), run.isPlain());
    if (run.isPlain()) {
      chains.publish();
    } else {
      chain.setState(last);
      chain.setFlags(chain.isFrozen(), chain.wantsKeys() && store.keys().hasWish(conversation));
      chains.publishWhole();
    }
    store.keepDecoded(last, chain);
    if (!push) {
      unsettledChains.add(conversation);
    }
    return bytes + logged + changes.bytes();
  }

  /** A newcomer's head does not follow from the one before it, as the other members' do. */
  private void noteUntold(Entry entry, Access earlier, ChainState after) {
    if (entry.header().kind() != Kind.MESSAGE
        && Control.of(entry) instanceof Control.Members change) {
      change.added().forEach(seat -> outcome.unsettled.add(seat.user()));
    }
    if (after.access().erasedBefore() > earlier.erasedBefore()) {
      outcome.erased.add(after.conversation());
    }
  }

  /** For what release 0.2.0 left in the log. */
  private void copy(Prepared run) {
    ConversationId conversation = Protos.conversation(run.getConversation());
    ChainRecord chain = chains.edit(conversation.founding());
    if (isOpenAt(chain, Protos.headBefore(run.getIndex(), run.getPrevious()))) {
      for (ByteString carried : run.getCertificatesList()) {
        byte[] certificate = carried.toByteArray();
        store.certificates().keep(Certificate.decode(certificate).digest(), certificate);
      }
      run.getEntriesList().forEach(packed -> files.append(chain, packed.asReadOnlyByteBuffer()));
      chain.setState(ChainState.decode(run.getState().toByteArray()));
      chains.publishWhole();
      noteCopied(conversation, run.getIndex(), chain, run.getSerializedSize());
    }
  }

  private void grant(Operation operation) {
    ConversationId conversation = Protos.conversation(operation.getGrant().getConversation());
    List<Wrap> wraps = operation.getGrant().getWrapsList();
    ChainRecord chain = chains.edit(conversation.founding());
    Changes changes = new Changes();
    Hash granter = Protos.hash(operation.getDevice());
    long logged = store.keys().put(conversation, granter, withoutRevoked(wraps), false, changes);
    if (chain.wantsKeys()) {
      wraps.forEach(w -> store.keys().endWish(conversation, Protos.hash(w.getDevice()), changes));
    }
    files.facts().write(changes);
    setFlags(chain, chain.isFrozen(), chain.wantsKeys() && store.keys().hasWish(conversation));
    charge(operation, Payer::ofGrant, logged + changes.bytes());
  }

  private List<Wrap> withoutRevoked(List<Wrap> wraps) {
    return wraps.stream().filter(wrap -> !isRevoked.test(Protos.hash(wrap.getDevice()))).toList();
  }

  private void wish(Hash device, KeysWanted wish) {
    ConversationId conversation = Protos.conversation(wish.getConversation());
    write(changes -> StoredKeys.putWish(conversation, device, wish, changes));
    ChainRecord chain = chains.edit(conversation.founding());
    setFlags(chain, chain.isFrozen(), true);
    unsettledChains.add(conversation);
  }

  private void admit(UserId user, Reader reader) {
    ConversationId old = Protos.conversation(reader.getConversation());
    List<UserId> sponsors = Lists.transform(reader.getSponsorsList(), UserId::new);
    write(changes -> LateReaders.admit(store, old, user, sponsors, changes));
    outcome.unsettled.add(user);
  }

  private void freeze(ConversationId conversation) {
    ChainRecord chain = chains.edit(conversation.founding());
    setFlags(chain, true, chain.wantsKeys());
  }

  private void setFlags(ChainRecord chain, boolean frozen, boolean keysWanted) {
    if (frozen != chain.isFrozen() || keysWanted != chain.wantsKeys()) {
      chain.setFlags(frozen, keysWanted);
      chains.publishWhole();
    }
  }

  /** An entry that has landed since the leader looked, or that a member holds, may cite a draft. */
  private void discard(Discard drafts) {
    ChainSummary chain = store.summary(Protos.conversation(drafts.getConversation()));
    if (!chain.frozen() && chain.length() - 1 == drafts.getHead()) {
      write(changes -> store.chunks().discard(drafts, changes));
    }
  }

  /** Gives the bytes that it stored. */
  private long write(Consumer<Changes> edit) {
    Changes changes = new Changes();
    edit.accept(changes);
    files.facts().write(changes);
    return changes.bytes();
  }

  private void charge(Operation operation, Function<UserId, Payer> account, long bytes) {
    if (!operation.getUser().isEmpty()) { // The first release logged no granter.
      outcome.written.add(new Written(account.apply(new UserId(operation.getUser())), bytes));
    }
  }
}
