package org.chainmail.witness;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.chainmail.frames.keeping.KeeperFrames;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.frames.keeping.Word.Mark;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.witness.KeeperAnswer;
import org.chainmail.wire.witness.KeeperRequest;
import org.chainmail.wire.witness.KeptRecord;
import org.chainmail.wire.witness.SignedWord;
import org.chainmail.wire.witness.SignedWord.Claims;
import org.chainmail.wire.witness.Swap;

/**
 * A keeper's memory: one {@link Kept} for each shard. Nodes check the signatures. For one thread.
 */
final class KeptShards {
  /** A cluster's disks may go back to before its last few creations. */
  private static final int MOST_CLUSTERS = 4;

  private static final int MOST_SHARDS = 1 << 12;

  /** Twice what a leader sends, and far below the limit of a frame. */
  private static final int MOST_WORD_BYTES = 2 << 20;

  private static final KeeperAnswer DONE = KeeperAnswer.newBuilder().setDone(true).build();

  private record Held(Kept kept, SignedWord promise, SignedWord word) {
    static final Held NOTHING =
        new Held(Kept.NOTHING, SignedWord.getDefaultInstance(), SignedWord.getDefaultInstance());

    List<ByteString> commands() {
      return kept.word().tail().stream().map(Entry::command).toList();
    }

    KeptRecord record() {
      return KeptRecord.newBuilder()
          .setPromise(promise)
          .setWord(word)
          .addAllCommands(commands())
          .build();
    }

    Held withoutCommands() {
      Word was = kept.word();
      List<Entry> bare =
          was.tail().stream().map(it -> new Entry(it.mark(), ByteString.EMPTY)).toList();
      Word now = new Word(was.ballot(), was.committed(), bare, was.formerLeaders());
      return new Held(new Kept(kept.promised(), now), promise, word);
    }
  }

  /** The oldest first. */
  private final SequencedMap<ByteString, Map<Integer, Held>> clusters = new LinkedHashMap<>();

  /** Changes nothing unless it is done. */
  KeeperAnswer apply(KeeperRequest request) {
    return switch (request.getKindCase()) {
      case FENCE -> fence(request.getFence());
      case SWAP -> swap(request.getSwap());
      case DROP_ENTRIES -> {
        for (Map<Integer, Held> shards : clusters.values()) {
          shards.computeIfPresent(request.getDropEntries(), (_, held) -> held.withoutCommands());
        }
        yield DONE;
      }
      case KIND_NOT_SET ->
          throw new MalformedException("a request to a keeper is of no known kind");
    };
  }

  private KeeperAnswer fence(SignedWord promise) {
    Claims claims = KeeperFrames.claimsOf(promise);
    requireRoom(claims, promise.getSerializedSize());
    Held held = heldFor(claims);
    Optional<Held> next =
        held.kept
            .fence(claims.getBallot())
            .filter(kept -> kept.promised() > 0)
            .map(kept -> new Held(kept, promise, held.word));
    next.ifPresent(it -> put(claims, it));
    return KeeperAnswer.newBuilder()
        .setDone(next.isPresent())
        .setRecord(next.orElse(held).record())
        .build();
  }

  private KeeperAnswer swap(Swap swap) {
    Claims claims = KeeperFrames.claimsOf(swap.getWord());
    Held held = heldFor(claims);
    Optional<Kept> next =
        commandsOf(claims, swap, held.kept.word())
            .map(commands -> KeeperFrames.wordOf(claims, commands))
            .flatMap(word -> held.kept.accept(word, KeeperFrames.mark(swap.getReplaced())));
    if (next.isEmpty()) {
      return KeeperAnswer.newBuilder().setRecord(held.record()).build();
    }
    Held accepted = new Held(next.get(), held.promise, swap.getWord());
    requireRoom(
        claims,
        swap.getWord().getSerializedSize()
            + accepted.commands().stream().mapToLong(ByteString::size).sum());
    put(claims, accepted);
    return DONE;
  }

  /** Empty if the swap leaves out a command that the word which it replaces lacks. */
  private static Optional<List<ByteString>> commandsOf(Claims claims, Swap swap, Word replaced) {
    MalformedException.requireAtMost(
        swap.getCommandsCount(), claims.getTailCount(), "the number of a swap's commands");
    Map<Mark, ByteString> held = new HashMap<>();
    replaced.tail().forEach(entry -> held.put(entry.mark(), entry.command()));
    List<ByteString> commands = new ArrayList<>();
    for (int i = 0; i < claims.getTailCount() - swap.getCommandsCount(); i++) {
      ByteString command = held.get(KeeperFrames.mark(claims.getTail(i).getMark()));
      if (command == null || command.isEmpty()) {
        return Optional.empty();
      }
      commands.add(command);
    }
    commands.addAll(swap.getCommandsList());
    return Optional.of(commands);
  }

  private static void requireRoom(Claims claims, long bytes) {
    MalformedException.requireAtMost(
        Integer.toUnsignedLong(claims.getShard()), MOST_SHARDS - 1, "a shard's number");
    MalformedException.requireAtMost(bytes, MOST_WORD_BYTES, "a word's size in bytes");
  }

  private Held heldFor(Claims claims) {
    return clusters
        .getOrDefault(claims.getCluster(), Map.of())
        .getOrDefault(claims.getShard(), Held.NOTHING);
  }

  private void put(Claims claims, Held held) {
    Map<Integer, Held> shards = clusters.get(claims.getCluster());
    if (shards == null) {
      shards = new HashMap<>();
      // A copy, or the key would keep the whole frame.
      clusters.put(ByteString.copyFrom(claims.getCluster().toByteArray()), shards);
    }
    shards.put(claims.getShard(), held);
    if (clusters.size() > MOST_CLUSTERS) {
      clusters.pollFirstEntry();
    }
  }

  List<KeptRecord> records() {
    return all().map(Held::record).toList();
  }

  /** The requests that would bring an empty keeper to this state. */
  List<KeeperRequest> asRequests() {
    List<KeeperRequest> requests = new ArrayList<>();
    for (Held held : all().toList()) {
      if (!held.word.getClaims().isEmpty()) {
        Swap.Builder swap = Swap.newBuilder().setWord(held.word).addAllCommands(held.commands());
        requests.add(KeeperRequest.newBuilder().setSwap(swap).build());
      }
      if (held.kept.promised() > held.kept.word().ballot()) {
        requests.add(KeeperRequest.newBuilder().setFence(held.promise).build());
      }
    }
    return requests;
  }

  private Stream<Held> all() {
    return clusters.values().stream().flatMap(shards -> shards.values().stream());
  }
}
