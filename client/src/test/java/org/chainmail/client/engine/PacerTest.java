package org.chainmail.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacerTest {
  private final List<ConversationId> woken = new ArrayList<>();
  private final Pacer pacer = new Pacer(woken::add, _ -> {});

  private static ConversationId chat(int slot, int number) {
    return new ConversationId(slot, new Hash(number, 0, 0, 0));
  }

  @BeforeEach
  void fillOneShardAndQueueTwoMore() {
    for (int i = 0; i < Pacer.RUNS; i++) {
      assertThat(pacer.admits(chat(0, i), 0)).isTrue();
      pacer.onSent(chat(0, i), 0);
    }
    assertThat(pacer.admits(chat(0, -1), 0)).isFalse();
    assertThat(pacer.admits(chat(0, -2), 0)).isFalse();
  }

  @Test
  void eachRunThatLandsLetsTheLongestWaitingGo() {
    pacer.onEnded(chat(0, 0), 1);
    assertThat(woken).containsExactly(chat(0, -1));
    assertThat(pacer.admits(chat(0, 0), 1)).isFalse();
    assertThat(pacer.admits(chat(0, -1), 1)).isTrue();
  }

  @Test
  void aFullShardHoldsUpNeitherRepeatsNorOtherShards() {
    assertThat(pacer.admits(chat(0, 7), 1)).isTrue();
    assertThat(pacer.admits(chat(1, -1), 1)).isTrue();
  }

  @Test
  void placesThatAreNotUsedComeBack() {
    pacer.onEnded(chat(0, 0), 0);
    pacer.onTimer(Pacer.CALLED_MILLIS);
    assertThat(woken).containsExactly(chat(0, -1), chat(0, -2));

    assertThat(pacer.admits(chat(0, -3), Pacer.CALLED_MILLIS)).isFalse();
    pacer.onSent(chat(0, -2), Pacer.CALLED_MILLIS);
    pacer.onTimer(Pacer.SENT_MILLIS);
    assertThat(woken).endsWith(chat(0, -3));
  }
}
