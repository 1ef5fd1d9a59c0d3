package org.chainmail.relay.shard;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.LastingChange;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.LateOrders;
import org.chainmail.relay.store.StoredEntries;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Checkpoint;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.FetchCheckpoint;
import org.chainmail.wire.relay.FetchKeys;
import org.chainmail.wire.relay.FetchLineage;
import org.chainmail.wire.relay.FetchRoster;
import org.chainmail.wire.relay.GetMarks;
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.Keys;
import org.chainmail.wire.relay.Marks;
import org.chainmail.wire.relay.Proofs;
import org.chainmail.wire.relay.Prove;
import org.chainmail.wire.relay.ProvenEntry;
import org.chainmail.wire.relay.Read;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Wrap;
import org.chainmail.wire.witness.RosterProof;

/** Answers from committed state, each limited to what its caller may read. */
final class Reads {
  private static final int READ_ENTRIES = Limits.BASE_REACH;
  private static final int READ_BYTES = 1 << 20;

  /** An epoch has one, unless members add their own to make a fetch costly. */
  private static final int WRAPS_FOR_ALL = 64;

  private static final int PROOF_BYTES = Limits.FRAME_BYTES - 2 * Limits.BODY_BYTES;

  /** No more would fit: a proved entry is larger than this. */
  private static final int LINEAGE_STEPS = PROOF_BYTES / 400;

  /** A conversation, and the last index of it that the caller may read. */
  private record View(ChainState state, long through, StoredEntries entries) {
    ConversationId id() {
      return state.conversation();
    }
  }

  private final ChainStore store;
  private final Signer signer;

  Reads(ChainStore store, Signer signer) {
    this.store = store;
    this.signer = signer;
  }

  static RelayFrame delivery(Head previous, List<ByteString> entries, Receipt receipt, long head) {
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setConversation(Protos.bytes(receipt.conversation()))
            .setIndex(previous.index() + 1)
            .setPrevious(Protos.bytes(previous.hash()))
            .addAllEntries(entries)
            .setReceipt(Protos.bytes(receipt.encode()))
            .setHead(head);
    return RelayFrame.newBuilder().setDelivery(delivery).build();
  }

  RelayFrame delivery(ChainState state, long index, long limit, long through) {
    ConversationId id = state.conversation();
    long from = Math.min(index, through + 1);
    long last = Math.min(through, from + Math.clamp(limit, 1, READ_ENTRIES) - 1);
    StoredEntries stored = store.entries(id);
    List<ByteString> entries = stored.served(state, from, last, READ_BYTES);
    Receipt receipt = Receipt.sign(store.statement(state, from + entries.size() - 1), signer);
    Head previous = new Head(from - 1, stored.hashBefore(from));
    return delivery(previous, entries, receipt, through);
  }

  RelayFrame read(UserId user, Read request) {
    View view = view(user, request.getConversation());
    long limit = Integer.toUnsignedLong(request.getLimit());
    RelayFrame reply = delivery(view.state, Protos.index(request.getIndex()), limit, view.through);
    return reply.getDelivery().getEntriesCount() > 0
        ? reply
        : LateOrders.of(store, view.id())
            .map(
                order ->
                    reply.toBuilder()
                        .setDelivery(
                            reply.getDelivery().toBuilder()
                                .setLateErasure(Protos.bytes(order.encode())))
                        .build())
            .orElse(reply);
  }

  RelayFrame keys(Certificate device, FetchKeys request) {
    View view = view(device.subject(), request.getConversation());
    List<Hash> epochs = new ArrayList<>(Protos.hashes(request.getEpochsList()));
    Keys.Builder keys = Keys.newBuilder();
    if (!epochs.isEmpty()) {
      for (Wrap forAll :
          Iterables.limit(store.keys().wraps(view.id(), Hash.ZERO, epochs), WRAPS_FOR_ALL)) {
        if (forAll.getSealed().size() >= Hash.BYTES) {
          keys.addWraps(forAll);
          epochs.add(Protos.hash(forAll.getSealed().substring(0, Hash.BYTES)));
        }
      }
    } else if (!request.getSpareKey().isEmpty()) {
      keys.addAllWraps(store.keys().wraps(view.id(), Hash.ZERO, epochs));
    }
    keys.addAllWraps(store.keys().wraps(view.id(), device.id(), epochs));
    if (!request.getSpareKey().isEmpty()) {
      keys.addAllWraps(store.keys().wraps(view.id(), Protos.hash(request.getSpareKey()), epochs));
    }
    if (view.state.access().isMember(device.subject()) && store.summary(view.id()).keysWanted()) {
      keys.addAllWanted(store.keys().wishes(view.id()));
    }
    return RelayFrame.newBuilder().setKeys(keys).build();
  }

  RelayFrame checkpoint(UserId user, FetchCheckpoint request) {
    View view = view(user, request.getConversation());
    byte[] snapshot =
        store
            .checkpoint(view.id(), Math.min(Protos.index(request.getIndex()), view.through))
            .orElseThrow(() -> notFound("there is no checkpoint that early"));
    return RelayFrame.newBuilder()
        .setCheckpoint(Checkpoint.newBuilder().setSnapshot(Protos.bytes(snapshot)))
        .build();
  }

  RelayFrame prove(UserId user, Prove request) {
    View view = view(user, request.getConversation());
    return proofs(view, within(view.through, request.getThrough()), request.getIndexesList());
  }

  RelayFrame lineage(UserId user, FetchLineage request) {
    View view = view(user, request.getConversation());
    long through = within(view.through, request.getThrough());
    List<Long> indexes = new ArrayList<>();
    UserId seated = new UserId(request.getUser());
    for (long before = through; before >= 0; before = indexes.getLast() - 1) {
      MalformedException.requireAtMost(indexes.size(), LINEAGE_STEPS, "the length of the lineage");
      indexes.add(
          store
              .lastSeating(view.id(), seated, before)
              .orElseThrow(() -> notFound("that user had not been admitted")));
      seated = view.entries.entry(indexes.getLast()).sender().subject();
    }
    return proofs(view, through, indexes);
  }

  RelayFrame roster(UserId user, FetchRoster request) {
    View view = view(user, request.getConversation());
    NavigableMap<Long, byte[]> links =
        store
            .rosterLinks(view.id(), Protos.index(request.getFrom()), READ_ENTRIES)
            .headMap(within(view.through, request.getThrough()), true);
    Proofs.Builder proofs = Proofs.newBuilder();
    if (!links.isEmpty()) {
      proofs.setRoster(Protos.bytes(links.firstEntry().getValue()));
    }
    long bytes = 0;
    for (Iterator<Long> next = links.keySet().iterator(); next.hasNext() && bytes < READ_BYTES; ) {
      ProvenEntry link = placed(view, next.next()).build();
      bytes += link.getSerializedSize();
      proofs.addEntries(link);
    }
    return RelayFrame.newBuilder().setProofs(proofs).build();
  }

  private static ProvenEntry.Builder placed(View view, long index) {
    return ProvenEntry.newBuilder()
        .setIndex(index)
        .setPrevious(Protos.bytes(view.entries.hashBefore(index)))
        .setEntry(view.entries.served(view.state, index));
  }

  private static RelayFrame proofs(View view, long through, List<Long> indexes) {

    Proofs.Builder proofs = Proofs.newBuilder();
    long bytes = 0;
    for (long index : indexes) {
      List<Hash> path = Merkle.path(view.entries, within(through, index), through + 1);
      ProvenEntry proven =
          placed(view, index).addAllPath(Lists.transform(path, Protos::bytes)).build();
      bytes += proven.getSerializedSize();
      MalformedException.requireAtMost(bytes, PROOF_BYTES, "the size of the proofs in bytes");
      proofs.addEntries(proven);
    }
    return RelayFrame.newBuilder().setProofs(proofs).build();
  }

  /** Those of a run, if it landed. */
  List<ByteString> lastingChangesOf(Append run) {
    ConversationId id = Protos.conversation(run.getConversation());
    List<ByteString> changes = new ArrayList<>(0);
    List<Entry> entries = Protos.entries(id, run.getEntriesList());
    if (entries.stream().noneMatch(LastingChange::isMadeBy)) {
      return changes;
    }
    Head head = Protos.headBefore(run.getIndex(), run.getPrevious());
    for (Entry entry : entries) {
      head = entry.headAfter(head);
      if (LastingChange.isMadeBy(entry) && holds(id, head)) {
        View view = new View(store.chain(id).state(), head.index(), store.entries(id));
        Receipt receipt = Receipt.sign(store.statement(view.state, view.through), signer);
        RosterProof.Builder proof =
            RosterProof.newBuilder()
                .setReceipt(Protos.bytes(receipt.encode()))
                .setEntry(
                    proofs(view, view.through, List.of(view.through)).getProofs().getEntries(0));
        changes.add(new LastingChange(id, proof.build()).encode());
      }
    }
    return changes;
  }

  RelayFrame marks(UserId user, GetMarks request) {
    ConversationId id = asMember(user, request.getConversation()).conversation();
    return RelayFrame.newBuilder()
        .setMarks(
            request.getOwn()
                ? Marks.newBuilder()
                    .addAllMarks(store.marks().mark(id, user).stream().toList())
                    .build()
                : store.marks().page(id, request))
        .build();
  }

  /** Whether a committed chain passes through a head. */
  boolean holds(ConversationId conversation, Head head) {
    return head.index() <= store.chain(conversation).state().head().index()
        && store.hashAt(conversation, head.index()).equals(head.hash());
  }

  /** The state of a conversation that a user belongs to now. */
  ChainState asMember(UserId user, ByteString conversation) {
    ChainState state = store.chain(Protos.conversation(conversation)).state();
    if (!state.access().isMember(user)) {
      throw RequestRefused.noSuchConversation();
    }
    return state;
  }

  /** The state of a conversation that a user belongs to, or once did. */
  ChainState asReader(UserId user, ByteString conversation) {
    return view(user, conversation).state;
  }

  /** A member may give keys to anyone. A former one may to her spare keys, and to the keeper. */
  ChainState asGranter(UserId user, Grant grant, DirectoryState directory) {
    ChainState state = view(user, grant.getConversation()).state;
    boolean findsKeeper =
        grant.getWrapsCount() == 0
            && !grant.getKeeper().isEmpty()
            && state.access().charter().isKeeper(new UserId(grant.getKeeper()));
    if (state.access().isMember(user) || findsKeeper) {
      return state;
    }
    List<ByteString> allowed =
        Stream.concat(
                directory.spareKeys(user).stream(),
                state.access().charter().keeper().stream()
                    .flatMap(keeper -> directory.devices(keeper.user()).stream()))
            .map(device -> Protos.bytes(device.id()))
            .toList();
    if (grant.getWrapsCount() == 0
        || !grant.getWrapsList().stream().map(Wrap::getDevice).allMatch(allowed::contains)) {
      throw RequestRefused.noSuchConversation();
    }
    return state;
  }

  private View view(UserId user, ByteString conversation) {
    ChainState state = store.chain(Protos.conversation(conversation)).state();
    long through = store.readableThrough(state, user);
    if (through < 0) {
      throw RequestRefused.noSuchConversation();
    }
    return new View(state, through, store.entries(state.conversation()));
  }

  private static long within(long through, long index) {
    if (Protos.index(index) > through) {
      throw notFound("there is no entry " + index + " that you may read");
    }
    return index;
  }

  private static RequestRefused notFound(String detail) {
    return new RequestRefused(Failure.Reason.NOT_FOUND, detail);
  }
}
