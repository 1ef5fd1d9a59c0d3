package org.chainmail.relay.lodging;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.consensus.keeping.OpeningRule;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.witness.KeptRecord;
import org.chainmail.wire.witness.SignedWord.Claims;

/**
 * What keepers have told this node: of each shard, their furthest words of the highest ballot. One
 * that has since lost its disk takes nothing back. One thread tells it, and any may ask.
 */
final class ToldWords {
  record Shard(ByteString cluster, int number) {
    static Shard of(Claims claims) {
      return new Shard(claims.getCluster(), claims.getShard());
    }
  }

  private record Told(Map<String, Word> byKeeper, List<Word> words) {}

  private static final Told NOTHING = new Told(Map.of(), List.of());

  private final Trust trust;
  private final Map<Shard, Told> told = new ConcurrentHashMap<>();

  ToldWords(Trust trust) {
    this.trust = trust;
  }

  List<Word> of(ByteString cluster, int shard) {
    return told.getOrDefault(new Shard(cluster, shard), NOTHING).words;
  }

  void note(String keeper, KeptRecord record) {
    wordIn(record).ifPresent(claims -> note(keeper, claims, record));
  }

  /** Also gives what the record says of that shard, as far as nodes have signed it. */
  Kept note(String keeper, KeptRecord record, Shard shard) {
    Word word =
        wordIn(record)
            .filter(claims -> Shard.of(claims).equals(shard))
            .map(claims -> note(keeper, claims, record))
            .orElse(Word.NONE);
    long promised =
        SignedWords.verify(record.getPromise(), trust)
            .filter(claims -> Shard.of(claims).equals(shard))
            .map(Claims::getBallot)
            .orElse(0L);
    return new Kept(Math.max(promised, word.ballot()), word);
  }

  /** A fence is signed in the same way, and must not pass for a word. */
  private Optional<Claims> wordIn(KeptRecord record) {
    return SignedWords.verify(record.getWord(), trust).filter(Claims::hasCommitted);
  }

  private Word note(String keeper, Claims claims, KeptRecord record) {
    Word word = SignedWords.wordOf(claims, record.getCommandsList());
    Map<String, Word> all = new HashMap<>(told.getOrDefault(Shard.of(claims), NOTHING).byKeeper);
    all.merge(keeper, word, (earlier, _) -> reaches(word, earlier) ? word : earlier);
    long highest = OpeningRule.latest(all.values()).ballot();
    all.values().removeIf(each -> each.ballot() < highest);
    told.put(Shard.of(claims), new Told(all, List.copyOf(all.values())));
    return word;
  }

  private static boolean reaches(Word word, Word goal) {
    return word.ballot() == goal.ballot()
        ? word.end().index() >= goal.end().index()
            && word.committed().index() >= goal.committed().index()
        : word.ballot() > goal.ballot();
  }
}
