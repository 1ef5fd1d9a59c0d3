package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  private static final ConversationId WARD = new ConversationId(0, new Hash(1 << 8, 0, 0, 0));
  private static final ConversationId TEAM = new ConversationId(0, new Hash(2 << 8, 0, 0, 0));

  private final Random random = new Random(1);
  private final Map<Integer, byte[]> disk = new HashMap<>();
  private ChangeLog log = new ChangeLog(List.of(), random);

  @Test
  void aBookmarkOutlastsRestarts() {
    long bookmark = change(WARD);
    restartFrom(disk);
    long untouched = log.bookmark();
    change(TEAM);
    restartFrom(disk);

    for (long each : List.of(bookmark, untouched)) {
      long time = log.timeOf(each).orElseThrow();
      assertThat(log.hasChangedSince(time, WARD)).isFalse();
      assertThat(log.hasChangedSince(time, TEAM)).isTrue();
    }
  }

  @Test
  void anOlderDiskRecognisesNoLaterBookmarkHoweverFarItThenGets() {
    long early = change(WARD);
    Map<Integer, byte[]> backup = Map.copyOf(disk);
    long late = change(WARD);

    restartFrom(backup);
    IntStream.range(0, 5).forEach(_ -> change(TEAM));

    assertThat(log.timeOf(early)).isPresent();
    assertThat(log.timeOf(late)).isEmpty();
  }

  @Test
  void aBookmarkIsForgottenWithTheFirstPageThatFollowsIt() {
    long older = change(TEAM);
    long oldest = change(WARD);
    IntStream.range(0, ChangeLog.STORED_PAGES).forEach(_ -> change(TEAM));
    assertThat(log.timeOf(older)).isPresent();

    restartFrom(disk);

    assertThat(log.timeOf(older)).isEmpty();
    assertThat(log.timeOf(oldest)).isPresent();
  }

  private long change(ConversationId conversation) {
    log.noteChange(conversation);
    ChangeLog.Page page = log.commit();
    disk.put(page.shard(), page.bytes());
    return log.bookmark();
  }

  private void restartFrom(Map<Integer, byte[]> pages) {
    log = new ChangeLog(List.copyOf(pages.values()), random);
  }
}
