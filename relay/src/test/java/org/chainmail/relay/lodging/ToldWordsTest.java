package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.chainmail.consensus.keeping.Keepers.Ask;
import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.frames.keeping.Word.Mark;
import org.chainmail.protocol.Role;
import org.chainmail.relay.lodging.ToldWords.Shard;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.witness.KeptRecord;
import org.junit.jupiter.api.Test;

/** A witness can withhold, but can neither close a shard nor write to it. */
class ToldWordsTest {
  private static final ByteString CLUSTER = ByteString.copyFromUtf8("this cluster");
  private static final Ask ASK = new Ask(CLUSTER, 0, Panel.getDefaultInstance(), Needs.ALL);
  private static final Shard SHARD = new Shard(CLUSTER, 0);

  private final Issuer issuer = Issuer.generate();
  private final Identity node = issuer.newIdentity(Role.RELAY, "n1");
  private final Identity witness = issuer.newIdentity(Role.WITNESS, "w1");
  private final ToldWords told = new ToldWords(node.trust());

  @Test
  void aNodesWordComesBackWhole() {
    assertThat(told.note("w1", record(word(5, "dose"), node).build(), SHARD))
        .isEqualTo(new Kept(5, word(5, "dose")));
  }

  @Test
  void whatNoNodeSignedForThatShardCountsForNothing() {
    KeptRecord own =
        record(word(5, "dose"), witness)
            .setPromise(SignedWords.fence(ASK, 9, witness.signer()))
            .build();
    KeptRecord fenceForAWord =
        KeptRecord.newBuilder().setWord(SignedWords.fence(ASK, 9, node.signer())).build();
    KeptRecord genuine =
        record(word(5, "dose"), node).setPromise(SignedWords.fence(ASK, 9, node.signer())).build();

    assertThat(told.note("w1", own, SHARD)).isEqualTo(Kept.NOTHING);
    assertThat(told.note("w1", fenceForAWord, SHARD)).isEqualTo(Kept.NOTHING);
    assertThat(told.note("w1", genuine, new Shard(CLUSTER, 1))).isEqualTo(Kept.NOTHING);
    assertThat(told.of(CLUSTER, 0)).isEmpty();
  }

  @Test
  void anAlteredOrMissingCommandIsOnlyWithheld() {
    KeptRecord.Builder record = record(word(5, "dose"), node);

    told.note("w1", record.setCommands(0, ByteString.copyFromUtf8("stop")).build());
    told.note("w2", record.clearCommands().build());

    assertThat(told.of(CLUSTER, 0)).containsExactly(word(5, ""), word(5, ""));
  }

  @Test
  void aKeeperThatHasGoneBackTakesNothingBackAndALaterBallotReplacesAll() {
    told.note("w1", record(word(5, "dose"), node).build());
    told.note("w1", record(word(4, "obs"), node).build());
    assertThat(told.of(CLUSTER, 0)).containsExactly(word(5, "dose"));

    told.note("w2", record(word(6, "stop"), node).build());
    assertThat(told.of(CLUSTER, 0)).containsExactly(word(6, "stop"));
  }

  private static Word word(long term, String command) {
    return new Word(
        term,
        new Mark(term, 10, 1),
        List.of(new Entry(new Mark(term, 11, 2), ByteString.copyFromUtf8(command))),
        Map.of("n2", new Mark(1, 3, 0)));
  }

  private static KeptRecord.Builder record(Word word, Identity signer) {
    return KeptRecord.newBuilder()
        .setWord(
            SignedWords.word(ASK, word, it -> SignedWords.digest(it.command()), signer.signer()))
        .addCommands(word.tail().getFirst().command());
  }
}
