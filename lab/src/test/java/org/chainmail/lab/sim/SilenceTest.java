package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Set;
import org.chainmail.lab.sim.devices.Question;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.relay.DeviceFrame.KindCase;
import org.junit.jupiter.api.Test;

class SilenceTest {
  private static final ConversationId WARD = ConversationId.foundedBy(0, new byte[] {1});
  private static final ConversationId OTHER = ConversationId.foundedBy(0, new byte[] {2});
  private static final Set<ConversationId> LOST = Set.of(WARD);

  @Test
  void aLostKeyExcusesOnlyAskingForItWhereItIsLacked() {
    assertThat(Silence.seeksALostKey(about(KindCase.WANT_KEYS, WARD), LOST, LOST)).isTrue();
    assertThat(Silence.seeksALostKey(about(KindCase.WANT_KEYS, WARD), Set.of(), LOST)).isFalse();
    assertThat(Silence.seeksALostKey(about(KindCase.WANT_KEYS, OTHER), LOST, LOST)).isFalse();
    assertThat(Silence.seeksALostKey(about(KindCase.READ, WARD), LOST, LOST)).isFalse();
  }

  @Test
  void onlyAColleagueMayLookUpWhoeverAsks() {
    Question lookup = new Question(KindCase.LOOKUP, Optional.empty());
    assertThat(Silence.seeksALostKey(lookup, Set.of(), LOST)).isTrue();
    assertThat(Silence.seeksALostKey(lookup, Set.of(), Set.of())).isFalse();
  }

  private static Question about(KindCase kind, ConversationId id) {
    return new Question(kind, Optional.of(id));
  }
}
