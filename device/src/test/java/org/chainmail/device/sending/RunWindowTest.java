package org.chainmail.device.sending;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.device.TestHost;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunWindowTest {
  private final List<ConversationId> woken = new ArrayList<>();
  private final RunWindow window = new RunWindow(woken::add, new TestHost(1).newSteps());

  private static ConversationId chat(int shard, int number) {
    return new ConversationId(shard, new Hash(number, 0, 0, 0));
  }

  @BeforeEach
  void fillOneShardAndQueueTwoMore() {
    for (int i = 0; i < RunWindow.RUNS; i++) {
      assertThat(window.admits(chat(0, i), 0)).isTrue();
      window.onSent(chat(0, i), 0);
    }
    assertThat(window.admits(chat(0, -1), 0)).isFalse();
    assertThat(window.admits(chat(0, -2), 0)).isFalse();
  }

  @Test
  void eachRunThatLandsLetsTheLongestWaitingGo() {
    window.onEnded(chat(0, 0), 1);
    assertThat(woken).containsExactly(chat(0, -1));
    assertThat(window.admits(chat(0, 0), 1)).isFalse();
    assertThat(window.admits(chat(0, -1), 1)).isTrue();
  }

  @Test
  void aFullShardHoldsUpNeitherRepeatsNorOtherShards() {
    assertThat(window.admits(chat(0, 7), 1)).isTrue();
    assertThat(window.admits(chat(1, -1), 1)).isTrue();
  }

  @Test
  void placesThatAreNotUsedComeBack() {
    window.onEnded(chat(0, 0), 0);
    window.onTimer(RunWindow.CALLED_MILLIS);
    assertThat(woken).containsExactly(chat(0, -1), chat(0, -2));

    assertThat(window.admits(chat(0, -3), RunWindow.CALLED_MILLIS)).isFalse();
    window.onSent(chat(0, -2), RunWindow.CALLED_MILLIS);
    window.onTimer(RunWindow.SENT_MILLIS);
    assertThat(woken).endsWith(chat(0, -3));
  }
}
