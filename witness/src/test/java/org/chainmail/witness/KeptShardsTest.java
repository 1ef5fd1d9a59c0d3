package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.witness.KeeperRequest;
import org.chainmail.wire.witness.LogMark;
import org.chainmail.wire.witness.SignedWord;
import org.chainmail.wire.witness.SignedWord.Claims;
import org.chainmail.wire.witness.Swap;
import org.junit.jupiter.api.Test;

class KeptShardsTest {
  private final KeptShards shards = new KeptShards();

  @Test
  void aSwapBringsOnlyTheCommandsThatAreNewAndACommitDropsThoseThatItPasses() {
    assertThat(isDone(swap(5, 0, 10, 12, "a", "b"))).isTrue();
    assertThat(isDone(swap(5, 12, 11, 13, "c"))).isTrue();

    assertThat(commands()).containsExactly("b", "c");
  }

  @Test
  void aSwapThatNamesAnotherEndOrLeavesOutACommandIsRefusedWithWhatIsHeld() {
    shards.apply(swap(5, 0, 10, 11, "a"));

    for (KeeperRequest refused : List.of(swap(5, 10, 10, 11, "b"), swap(5, 11, 10, 13, "c"))) {
      assertThat(isDone(refused)).isFalse();
      assertThat(shards.apply(refused).getRecord()).isEqualTo(shards.records().getFirst());
    }
    assertThat(commands()).containsExactly("a");
  }

  @Test
  void aFenceReadsAndShutsOutLowerBallotsAlsoAfterARestart() {
    shards.apply(swap(5, 0, 10, 11, "a"));

    assertThat(shards.apply(fence(7, 0)).getRecord().getCommandsCount()).isOne();

    KeptShards restarted = new KeptShards();
    shards.asRequests().forEach(restarted::apply);
    assertThat(restarted.records()).isEqualTo(shards.records());
    assertThat(restarted.apply(swap(5, 11, 11, 11)).getDone()).isFalse();
    assertThat(restarted.apply(fence(6, 0)).getDone()).isFalse();
    assertThat(restarted.apply(fence(7, 0)).getDone()).isTrue();
    assertThat(restarted.apply(fence(6, 1)).getDone()).isTrue();
    assertThat(restarted.apply(swap(7, 0, 12, 12)).getDone()).isTrue();
  }

  @Test
  void aClosedShardLeavesNoCommandBehind() {
    shards.apply(swap(5, 0, 10, 11, "a"));

    shards.apply(KeeperRequest.newBuilder().setDropEntries(0).build());

    assertThat(commands()).containsExactly("");
  }

  @Test
  void nonsenseIsRefusedAndChangesNothing() {
    for (KeeperRequest nonsense :
        List.of(
            KeeperRequest.getDefaultInstance(),
            fence(1, -1),
            swap(5, 0, 10, 10, "a"),
            swap(5, 0, 10, 11, "a".repeat(3 << 20)))) {
      assertThatThrownBy(() -> shards.apply(nonsense)).isInstanceOf(MalformedException.class);
    }
    assertThat(shards.records()).isEmpty();
  }

  private boolean isDone(KeeperRequest request) {
    return shards.apply(request).getDone();
  }

  private List<String> commands() {
    return shards.records().getFirst().getCommandsList().stream()
        .map(ByteString::toStringUtf8)
        .toList();
  }

  private static KeeperRequest fence(long ballot, int shard) {
    return KeeperRequest.newBuilder()
        .setFence(unsigned(Claims.newBuilder().setBallot(ballot).setShard(shard)))
        .build();
  }

  private static KeeperRequest swap(
      long ballot, long replaced, long committed, long end, String... commands) {
    Claims.Builder claims = Claims.newBuilder().setBallot(ballot).setCommitted(mark(committed));
    LongStream.rangeClosed(committed + 1, end)
        .forEach(it -> claims.addTailBuilder().setMark(mark(it)));
    return KeeperRequest.newBuilder()
        .setSwap(
            Swap.newBuilder()
                .setWord(unsigned(claims))
                .setReplaced(mark(replaced))
                .addAllCommands(Stream.of(commands).map(ByteString::copyFromUtf8).toList()))
        .build();
  }

  private static SignedWord unsigned(Claims.Builder claims) {
    return SignedWord.newBuilder().setClaims(claims.build().toByteString()).build();
  }

  private static LogMark mark(long index) {
    return LogMark.newBuilder().setTerm(5).setIndex(index).build();
  }
}
