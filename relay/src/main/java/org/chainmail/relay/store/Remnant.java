package org.chainmail.relay.store;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.consensus.storage.SetAsideReplica;
import org.chainmail.consensus.storage.Snapshot;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.relay.command.BucketChunk;
import org.chainmail.relay.command.Operation;
import org.chainmail.storage.RecordTable;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Grant;
import org.chainmail.wire.relay.PutChunk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store of a replica that was set aside, read for whatever a closed shard lacks. It skips what
 * is damaged, and gives the rest as the operations by which a device would hand it back.
 */
public final class Remnant implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Remnant.class);
  private static final int RUN_BYTES = 1 << 20;

  private final ChainStore old;
  private final ChainStore live;
  private final String node;
  private final Consumer<Operation> out;

  private Remnant(ChainStore old, ChainStore live, String node, Consumer<Operation> out) {
    this.old = old;
    this.live = live;
    this.node = node;
    this.out = out;
  }

  /** Files are given back in the name of {@code node}. Empty if no store of it opens. */
  public static Optional<Remnant> open(
      SetAsideReplica files, Tuning tuning, ChainStore live, String node, Consumer<Operation> out) {
    int shard = live.shard();
    Optional<ChainStore> found =
        files.machine().flatMap(it -> attempt(files, () -> new ChainStore(shard, it, tuning)));
    long held = found.map(ChainStore::appliedPosition).orElse(-1L);
    Optional<Snapshot> snapshot = attempt(files, files::snapshot).flatMap(it -> it);
    if (held < snapshot.map(it -> it.manifest().getLastCommand()).orElse(0L)) {
      Optional<ChainStore> rebuilt = attempt(files, () -> rebuild(files, snapshot, shard, tuning));
      if (rebuilt.isPresent()) {
        found.ifPresent(ChainStore::close);
        found = rebuilt;
      }
    }
    found.ifPresent(store -> attempt(files, () -> replay(files, store)));
    return found.map(store -> new Remnant(store, live, node, out));
  }

  private static ChainStore rebuild(
      SetAsideReplica files, Optional<Snapshot> snapshot, int shard, Tuning tuning)
      throws IOException {
    Path scratch = files.newScratch();
    if (snapshot.isPresent()) {
      new ChainStore(shard, scratch, tuning).close();
      ChainStore.restore(snapshot.get().files(), scratch, tuning);
    }
    return new ChainStore(shard, scratch, tuning);
  }

  private static ChainStore replay(SetAsideReplica files, ChainStore store) throws IOException {
    files.replay(
        store.appliedPosition(),
        (position, command) ->
            Transaction.apply(store, position, List.of(ParsedCommand.parse(command)), _ -> false));
    return store;
  }

  private interface Opening<T> {
    T run() throws IOException;
  }

  private static <T> Optional<T> attempt(SetAsideReplica files, Opening<T> opening) {
    try {
      return Optional.of(opening.run());
    } catch (IOException | RuntimeException e) {
      LOG.warn("Part of {} cannot be read: {}", files.folder(), e.toString());
      return Optional.empty();
    }
  }

  public List<ConversationId> conversations() {
    List<ConversationId> all = new ArrayList<>();
    RecordTable records = old.files().chains().saved().records();
    for (int part = 0; part < RecordTable.PARTS; part++) {
      records.forEachIn(part, (founding, _) -> all.add(old.conversation(founding)));
    }
    return all;
  }

  /** Gives the index of an entry that is damaged here, if later ones must wait for another copy. */
  public OptionalLong giveBack(ConversationId id) {
    ChainState state = ifIntact(() -> old.chain(id).state()).orElse(ChainState.empty(id));
    long erased =
        Math.max(
            state.access().erasedBefore(),
            ifIntact(() -> LateOrders.erasedBefore(old, id)).orElse(0L));
    giveBackKeys(id);
    OptionalLong stuck = giveBackEntries(id, state, erased);
    ifIntact(() -> LateOrders.of(old, id))
        .flatMap(order -> order)
        .filter(order -> stuck.isEmpty() && order.before() > LateOrders.erasedBefore(live, id))
        .ifPresent(order -> out.accept(op().setLateErasure(Protos.bytes(order.encode())).build()));
    giveBackCitedChunks(id, erased);
    return stuck;
  }

  private OptionalLong giveBackEntries(ConversationId id, ChainState state, long erased) {
    long from = live.summary(id).length();
    long end = state.head().index() + 1;
    if (from >= end) {
      return OptionalLong.empty();
    }
    StoredEntries entries = old.entries(id).leaningOn(live.entries(id), from);
    // Without the order that follows them, missing bodies would pass for a broken link.
    for (long index = from; from < erased && index < end; index++) {
      if (entryAt(entries, state, index).isEmpty()) {
        return OptionalLong.of(index);
      }
    }
    Multimap<Long, Hash> keptFiles = citationsOfEarlierFiles(id, end);
    Head head = from == 0 ? Head.NONE : new Head(from - 1, live.hashAt(id, from - 1));
    while (head.index() + 1 < end) {
      Append.Builder run =
          Append.newBuilder()
              .setConversation(Protos.bytes(id))
              .setIndex(head.index() + 1)
              .setPrevious(Protos.bytes(head.hash()));
      long bytes = 0;
      while (head.index() + 1 < end
          && run.getEntriesCount() < Limits.RUN_ENTRIES
          && bytes < RUN_BYTES
          && run.getChunksCount() == 0) { // A run's last entry is the one that cites.
        Optional<ByteString> entry = entryAt(entries, state, head.index() + 1);
        if (entry.isEmpty()) {
          break;
        }
        head = Entry.decode(id, entry.get().toByteArray()).headAfter(head);
        if (!head.hash().equals(entries.hashAt(head.index()))) {
          return OptionalLong.empty(); // A rival branch, and applying checks no signature.
        }
        run.addEntries(entry.get());
        keptFiles.get(head.index()).forEach(digest -> run.addChunks(Protos.bytes(digest)));
        bytes += entry.get().size();
      }
      if (bytes == 0) {
        return OptionalLong.of(head.index() + 1);
      }
      out.accept(op().setReturned(run).setErasedBefore(erased).build());
    }
    return OptionalLong.empty();
  }

  /**
   * By index. A correction keeps its file, which the shard would otherwise erase with the first
   * version. If the citations are damaged, the last entry cites zeros, which stand for every file.
   */
  private Multimap<Long, Hash> citationsOfEarlierFiles(ConversationId id, long end) {
    Set<Hash> earlier = live.chunks().citedOrErased(id);
    Multimap<Long, Hash> citations = ArrayListMultimap.create();
    boolean isIntact =
        forEachIntact(
            Table.CITED_CHUNK,
            Table.CITED_CHUNK.key(id).toBytes(),
            (key, _) -> {
              if (earlier.contains(endOf(key))) {
                citations.put(indexOfCitation(key), endOf(key));
              }
            });
    if (!isIntact) {
      citations.put(end - 1, Hash.ZERO);
    }
    return citations;
  }

  private static long indexOfCitation(byte[] key) {
    int digestAt = key.length - Hash.BYTES;
    return ChainStore.number(Arrays.copyOfRange(key, digestAt - Long.BYTES, digestAt));
  }

  private Optional<ByteString> entryAt(StoredEntries entries, ChainState state, long index) {
    return ifIntact(() -> entries.served(state, index));
  }

  private void giveBackKeys(ConversationId id) {
    forEachIntact(
        Table.WRAP,
        Table.WRAP.key(id).toBytes(),
        (key, value) -> {
          if (live.facts().get(Table.WRAP, key) == null) {
            Grant.Builder grant = Grant.newBuilder().setConversation(Protos.bytes(id));
            ifIntact(() -> new WrapRecords(old.files()).read(key, value))
                .flatMap(wrap -> wrap)
                .map(
                    wrap -> op().setDevice(Protos.bytes(endOf(key))).setGrant(grant.addWraps(wrap)))
                .ifPresent(operation -> out.accept(operation.build()));
          }
        });
  }

  private void giveBackCitedChunks(ConversationId id, long erasedHere) {
    forEachIntact(
        Table.CITED_CHUNK,
        Table.CITED_CHUNK.key(id).toBytes(),
        (key, _) -> {
          long index = indexOfCitation(key);
          if (index >= erasedHere
              && index >= live.chain(id).state().access().erasedBefore()
              && index >= LateOrders.erasedBefore(live, id)) {
            giveBackChunk(id, endOf(key));
          }
        });
  }

  /** The files of entries that were handed back are among them. */
  public void giveBackUncitedChunks() {
    forEachIntact(
        Table.UPLOAD,
        Table.UPLOAD.key().toBytes(),
        (key, value) -> {
          StoredChunks.Upload upload = StoredChunks.Upload.decode(key, value);
          ConversationId id = old.conversation(upload.founding());
          if (!LateOrders.coverAllOf(live, id)) {
            giveBackChunk(id, upload.digest());
          }
        });
  }

  private void giveBackChunk(ConversationId id, Hash digest) {
    if (live.chunks().wasDiscarded(id, digest) || live.chunks().isStored(id, digest)) {
      return;
    }
    ifIntact(
            () ->
                Optional.of(old.objects().of(id, digest))
                    .filter(_ -> old.objects().holds(id, digest)))
        .flatMap(object -> object)
        .map(object -> BucketChunk.newBuilder().setObject(object))
        .ifPresent(chunk -> out.accept(op().setUser(node).setBucketChunk(chunk).build()));
    PutChunk.Builder chunk = PutChunk.newBuilder().setConversation(Protos.bytes(id));
    ifIntact(() -> old.chunks().chunk(id, digest))
        .flatMap(data -> data)
        .ifPresent(data -> out.accept(op().setUser(node).setChunk(chunk.setData(data)).build()));
  }

  /** Visits outside the scan, so that only this store's own damage is passed over. */
  private boolean forEachIntact(Table table, byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    Optional<Boolean> whole =
        ifIntact(
            () -> {
              old.facts().scan(table, prefix, (key, value) -> keys.add(key) && values.add(value));
              return true;
            });
    for (int i = 0; i < keys.size(); i++) {
      visitor.accept(keys.get(i), values.get(i));
    }
    return whole.isPresent();
  }

  private static <T> Optional<T> ifIntact(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (StorageException | MalformedException e) {
      if (e instanceof StorageException failure
          && failure.kind() == StorageException.Cause.CLOSED) {
        throw failure; // The live store, on which some reads lean.
      }
      LOG.debug("A replica that was set aside is damaged here", e);
      return Optional.empty();
    }
  }

  private static Hash endOf(byte[] key) {
    return Hash.of(Arrays.copyOfRange(key, key.length - Hash.BYTES, key.length));
  }

  private static Operation.Builder op() {
    return Operation.newBuilder();
  }

  @Override
  public void close() {
    old.close();
  }
}
