package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.junit.jupiter.api.Test;

class BookmarksTest {
  private final Random random = new Random(1);
  private byte[] disk = {};
  private Bookmarks bookmarks = new Bookmarks(random);

  @Test
  void aBookmarkOutlastsRestarts() {
    long bookmark = commit();
    restartFrom(disk);
    long untouched = bookmarks.current();
    commit();
    restartFrom(disk);

    assertThat(bookmarks.timeOf(bookmark)).hasValue(1);
    assertThat(bookmarks.timeOf(untouched)).hasValue(1);
    assertThat(bookmarks.nextTime()).isEqualTo(3);
  }

  @Test
  void anOlderDiskRecognisesNoLaterBookmarkHoweverFarItThenGets() {
    long early = commit();
    byte[] backup = disk;
    long late = commit();

    restartFrom(backup);
    IntStream.range(0, 5).forEach(_ -> commit());

    assertThat(bookmarks.timeOf(early)).isPresent();
    assertThat(bookmarks.timeOf(late)).isEmpty();
  }

  @Test
  void onlyTheLastStartsAreRemembered() {
    long older = commit();
    restartFrom(disk);
    long oldest = commit();
    for (int start = 1; start < Bookmarks.REMEMBERED_STARTS; start++) {
      restartFrom(disk);
      commit();
    }
    restartFrom(disk);

    assertThat(bookmarks.timeOf(older)).isEmpty();
    assertThat(bookmarks.timeOf(oldest)).isPresent();
  }

  private long commit() {
    disk = bookmarks.commit(new Encoder()).toBytes();
    return bookmarks.current();
  }

  private void restartFrom(byte[] stored) {
    bookmarks = Decoder.whole(stored, "bookmarks", in -> Bookmarks.read(in, random));
  }
}
