package org.chainmail.device.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.client.store.StoredLayouts;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/** The layouts are written out as 0.2.0 wrote them. */
class RestoredByAnEarlierReleaseTest {
  private final ConversationId old = new ConversationId(0, Hash.digest(new byte[] {1}));
  private final ConversationId next = new ConversationId(3, Hash.digest(new byte[] {2}));

  @Test
  void itsSuccessorIsStillFollowedAndTheWitnessIsAskedAgain() {
    DeviceStore store = new MemoryStore();
    Encoder note = next.write(new Encoder().bool(true)).u32(0).bool(false).bool(false).u32(0);
    note.list(List.of(new Control.Seat(new UserId("eve"), false)), Control.Seat::write).bool(true);
    store.putNote("sequel/" + old, note.toBytes());

    assertThat(KnownSuccessor.of(old, store).sound()).containsExactly(next);
    assertThat(WitnessedLosses.of(old, store).complete()).isFalse();
  }

  @Test
  void aSendThatItAbandonedIsNotTriedAgain() {
    Encoder send = old.write(SendId.random().write(new Encoder())).u8(5);
    byte[] stored = send.u64(1).u64(2).bool(true).bool(false).u8(0).toBytes();

    assertThat(StoredLayouts.decodeOutgoing(stored).outcome()).isEqualTo(Outcome.UNKNOWN);
  }
}
