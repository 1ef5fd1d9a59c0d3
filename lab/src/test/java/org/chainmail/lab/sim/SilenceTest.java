package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
  private static final Set<String> WISHERS = Set.of("ann");

  @Test
  void aLostKeyExcusesOnlyAskingForItWhereItIsLacked() {
    assertThat(Silence.seeksALostKey(about(KindCase.WANT_KEYS, WARD), LOST, WISHERS)).isTrue();
    assertThat(Silence.seeksALostKey(about(KindCase.WANT_KEYS, WARD), Set.of(), WISHERS)).isFalse();
    assertThat(Silence.seeksALostKey(about(KindCase.WANT_KEYS, OTHER), LOST, WISHERS)).isFalse();
    assertThat(Silence.seeksALostKey(about(KindCase.READ, WARD), LOST, WISHERS)).isFalse();
  }

  @Test
  void onlyAColleagueMayLookUpWhoeverAsks() {
    assertThat(Silence.seeksALostKey(lookUp("ann"), Set.of(), WISHERS)).isTrue();
    assertThat(Silence.seeksALostKey(lookUp("ann"), Set.of(), Set.of())).isFalse();
    assertThat(Silence.seeksALostKey(lookUp("ann", "bob"), LOST, WISHERS)).isFalse();
    assertThat(Silence.seeksALostKey(lookUp(), Set.of(), Set.of())).isFalse();
  }

  private static Question lookUp(String... users) {
    return new Question(KindCase.LOOKUP, Optional.empty(), List.of(users), false);
  }

  private static Question about(KindCase kind, ConversationId id) {
    return new Question(kind, Optional.of(id), List.of(), false);
  }
}
