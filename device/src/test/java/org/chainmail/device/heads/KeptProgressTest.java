package org.chainmail.device.heads;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.TestHost;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.witness.Bulletin;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A process that has no bookmark has all its conversations listed. */
class KeptProgressTest {
  private static final long BOOKMARK = 7;
  private static final ConversationId WARD = conversation(1);

  private final Map<ConversationId, Long> heads = new HashMap<>();
  private final MemoryStore store =
      new MemoryStore() {
        @Override
        public Map<ConversationId, Long> headIndexes() {
          return heads;
        }
      };

  private final class Program {
    final Steps steps = new TestHost(1).newSteps();
    final Reconciler reconciler =
        new Reconciler(
            unused(Chains.class),
            new UserId("ann"),
            unused(Reconciler.Help.class),
            SplittableRandom::new);
    final KeptProgress progress = new KeptProgress(store, reconciler, steps);

    Program withBookmark() {
      reconciler.onBulletin(Bulletin.newBuilder().setPartitions(1).addBookmarks(BOOKMARK).build());
      return this;
    }

    void receive(ConversationId id) {
      reconciler.advanced(id, heads.merge(id, 1L, Long::sum) - 1);
      steps.run(0, 0, () -> progress.onAdvanced(id, 1));
    }
  }

  @BeforeEach
  void holdManyConversations() {
    IntStream.range(0, 2000).forEach(number -> heads.put(conversation(number), 5L));
  }

  @Test
  void onlyWhatAnotherProcessStoredMeanwhileIsReportedAgain() {
    Program command = new Program().withBookmark();
    new Program().receive(WARD);
    command.progress.save();

    Reconciler next = new Program().reconciler;
    assertThat(next.bookmarks()).containsExactly(BOOKMARK);
    assertThat(next.unsettled()).containsExactly(WARD);
  }

  @Test
  void aProcessThatIsKilledLeavesItsProgressToo() {
    Program killed = new Program().withBookmark();
    killed.receive(WARD);
    killed.steps.run(10_000, 10_000, () -> {});
    killed.receive(conversation(2));

    Reconciler next = new Program().reconciler;
    assertThat(next.bookmarks()).containsExactly(BOOKMARK);
    assertThat(next.unsettled()).containsExactlyInAnyOrder(WARD, conversation(2));
  }

  @Test
  void allAreListedOnceMostHaveGrown() {
    new Program().withBookmark().progress.save();
    heads.replaceAll((_, index) -> index + 1);

    assertThat(new Program().reconciler.bookmarks()).isEmpty();
  }

  @Test
  void progressThatDoesNotKnowOfAForkIsNotUsed() {
    Program command = new Program().withBookmark();
    Program finder = new Program().withBookmark();
    finder.progress.onAnnounced();

    command.progress.save();
    assertThat(new Program().reconciler.bookmarks()).isEmpty();
    finder.progress.save();
    assertThat(new Program().reconciler.bookmarks()).containsExactly(BOOKMARK);
  }

  private static ConversationId conversation(int number) {
    return new ConversationId(0, new Hash(number, 0, 0, 0));
  }

  private static <T> T unused(Class<T> type) {
    return Reflection.newProxy(
        type,
        (_, method, _) -> {
          throw new AssertionError(method);
        });
  }
}
