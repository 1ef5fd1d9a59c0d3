package org.chainmail.connectors.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.List;
import org.chainmail.client.Status;
import org.chainmail.connectors.text.Wording;
import org.junit.jupiter.api.Test;

class FollowersWarningsTest {
  private static final String NO_KEY = Wording.of(Status.Wait.KEY);

  private long nowNanos;
  private final FollowersWarnings warnings =
      new FollowersWarnings(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void keysThatComePromptlyAreNeverMentioned() {
    for (int revocation = 0; revocation < 2; revocation++) {
      assertThat(warnings.toGive(List.of(NO_KEY))).isEmpty();
      assertThat(warnings.toGive(List.of())).isEmpty();
      nowNanos += FollowersWarnings.KEY_PATIENCE.toNanos();
    }
  }

  @Test
  void oneThatStaysAwayIsMentionedOnceAndDelaysNoOtherWarning() {
    List<String> both = List.of("TAMPER ALARM", NO_KEY);
    assertThat(warnings.toGive(both)).containsExactly("TAMPER ALARM");
    assertThat(warnings.holdsOneBack()).isTrue();

    nowNanos += FollowersWarnings.KEY_PATIENCE.toNanos();

    assertThat(warnings.toGive(both)).contains(NO_KEY);
    assertThat(warnings.toGive(both)).isEmpty();
    assertThat(warnings.holdsOneBack()).isFalse();
  }
}
