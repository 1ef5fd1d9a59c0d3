package org.chainmail.relay.lodging;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.chainmail.consensus.keeping.Keepers;
import org.chainmail.consensus.keeping.Keepers.Answers;
import org.chainmail.consensus.keeping.Keepers.Ask;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Mark;
import org.chainmail.protocol.Signer;
import org.chainmail.relay.lodging.ToldWords.Shard;
import org.chainmail.wire.witness.KeeperAnswer;
import org.chainmail.wire.witness.KeeperRequest;

/** Turns what replicas ask of the {@link Keepers} into errands. For one event loop. */
final class KeeperErrands {
  private final class Fence extends Errand {
    private final Shard shard;
    private final long ballot;
    private final KeeperRequest request;
    private final CompletableFuture<Answers> done;
    private final Set<WitnessLink> asked = new HashSet<>();
    private final Map<WitnessLink, Boolean> promised = new HashMap<>();
    private final Map<String, Kept> answers = new HashMap<>();

    Fence(Ask ask, long ballot, CompletableFuture<Answers> done) {
      super(ask.panel(), ask.needs());
      this.shard = new Shard(ask.cluster(), ask.shard());
      this.ballot = ballot;
      this.done = done;
      request = KeeperRequest.newBuilder().setFence(SignedWords.fence(ask, ballot, signer)).build();
    }

    @Override
    void sendTo(WitnessLink link) {
      if (link.hasRoom() && asked.add(link)) {
        link.ask(request, answer -> onAnswer(link, answer));
      }
    }

    private void onAnswer(WitnessLink link, KeeperAnswer answer) {
      answers.put(link.address(), told.note(link.address(), answer.getRecord(), shard));
      promised.put(link, answer.getDone() || ballot == 0);
      if (isRefusedBy(link) && !done.isDone()) {
        errands.onRefused(List.of(this));
      } else {
        errands.settle(List.of(this));
      }
    }

    @Override
    boolean isKeptBy(WitnessLink link) {
      return promised.getOrDefault(link, false);
    }

    @Override
    boolean isRefusedBy(WitnessLink link) {
      return !promised.getOrDefault(link, true);
    }

    @Override
    void finish(boolean kept) {
      done.complete(new Answers(kept, Map.copyOf(answers)));
    }
  }

  private final Signer signer;
  private final Errands errands;
  private final ToldWords told;
  private final Map<Shard, ShardSwaps> swaps = new HashMap<>();
  private final Set<Integer> closedShards = ConcurrentHashMap.newKeySet();
  private final SetMultimap<WitnessLink, Integer> toldOfClosed = HashMultimap.create();

  KeeperErrands(Signer signer, Errands errands, ToldWords told) {
    this.signer = signer;
    this.errands = errands;
    this.told = told;
  }

  Errand fence(Ask ask, long ballot, CompletableFuture<Answers> done) {
    return new Fence(ask, ballot, done);
  }

  Errand lodge(Ask ask, Word word, Predicate<Mark> mayReplace, CompletableFuture<Boolean> done) {
    return swaps
        .compute(
            new Shard(ask.cluster(), ask.shard()),
            (_, known) ->
                known != null && known.ballot() == word.ballot()
                    ? known
                    : new ShardSwaps(ask, signer, errands, told))
        .lodge(ask, word, mayReplace, done);
  }

  /** For any thread. */
  void dropEntries(int shard) {
    closedShards.add(shard);
  }

  void tick(List<WitnessLink> links) {
    swaps.values().forEach(shard -> shard.tick(links));
    toldOfClosed.keySet().removeIf(WitnessLink::hasEnded);
    for (WitnessLink link : links) {
      for (int shard : closedShards) {
        if (link.hasRoom() && toldOfClosed.put(link, shard)) {
          link.ask(KeeperRequest.newBuilder().setDropEntries(shard).build(), _ -> {});
        }
      }
    }
  }
}
