package org.chainmail.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.ProbeReply;
import org.chainmail.consensus.storage.Positions;
import org.junit.jupiter.api.Test;

class ReadmissionTest {
  private static final ProbeReply RAN_ON =
      ProbeReply.newBuilder().setTerm(5).setServing(true).build();
  private static final ProbeReply RESTARTED = ProbeReply.newBuilder().setTerm(5).build();
  private static final ProbeReply OLD_COPY = ProbeReply.newBuilder().setTerm(4).build();

  @Test
  void copiesAreSuspectedUnlessMostVotersHoldTheLastTerm() {
    assertThat(mayBeCopies(Map.of("n1", RAN_ON, "n2", OLD_COPY, "n3", OLD_COPY))).isTrue();
    assertThat(mayBeCopies(Map.of("n1", RAN_ON, "n2", RESTARTED, "n3", OLD_COPY))).isFalse();
  }

  @Test
  void aNodeThatAMoveHasOnlyInvitedMakesNoMajority() {
    assertThat(mayBeCopies(Map.of("n1", RAN_ON, "n2", OLD_COPY, "n3", OLD_COPY, "n4", RAN_ON)))
        .isTrue();
  }

  private static boolean mayBeCopies(Map<String, ProbeReply> replies) {
    Placement placement = Placement.newBuilder().addAllVoters(List.of("n1", "n2", "n3")).build();
    return Readmission.isLastTermOnlyOnSurvivors(placement, Positions.of(5, 9), replies);
  }
}
