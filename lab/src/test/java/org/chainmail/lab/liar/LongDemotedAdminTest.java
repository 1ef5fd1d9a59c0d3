package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.chainmail.client.Alarm;
import org.chainmail.client.Device;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** Eve lost her rights before the restore. The relay is on her side. */
class LongDemotedAdminTest extends RestoreStory {
  @Test
  void whatIsWithheldOnHerOrderIsABrokenLink() throws IOException {
    Forger eve = new Forger(hospital.enrol("eve", "eve"));
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(eve.user(), true))));
    Branch whileSheRuled = relay.trunk(ward);
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(eve.user(), false))));
    Branch whole = relay.trunk(ward);
    Branch hers = successorBy(eve, whileSheRuled, announceRestore(alice, bob));
    LateErasure order = orderEnding(eve.post(hers, new Control.EraseEarlier(ward, 2)));
    Trust trust = new Trust(hospital.authority().anchor().authorityKey(), Ed25519.portable());
    assertThat(order.flaw(whileSheRuled.state(), trust)).isEmpty();
    List.of(alice, bob).forEach(RestoreStory::goOffline);
    relay.show(
        Branch.empty(ward)
            .forcing(
                LongStream.rangeClosed(0, whole.head())
                    .mapToObj(i -> i == 1 ? whole.entryAt(i).withBodyErased() : whole.entryAt(i))
                    .toList()));
    relay.tamper(bob.user(), frame -> showing(order, frame));

    Device tablet = hospital.device("bob");
    eventually().until(() -> summary(tablet).head().index() == whole.head());

    assertThat(status(tablet).alarms()).hasAtLeastOneElementOfType(Alarm.BrokenLink.class);
  }

  private LateErasure orderEnding(Branch successor) {
    return new LateErasure(
        List.of(successor.entryAt(0)),
        List.of(),
        relay.receiptFor(successor),
        new LateErasure.Placed(
            successor.stateAt(0).head(),
            successor.entryAt(1),
            List.of(successor.stateAt(0).frontier().root())),
        Optional.empty());
  }

  private static RelayFrame showing(LateErasure order, RelayFrame frame) {
    RelayFrame.Builder told = frame.toBuilder();
    if (frame.hasDelivery() && frame.getDelivery().getEntriesCount() == 0) {
      told.getDeliveryBuilder().setLateErasure(Protos.bytes(order.encode()));
    }
    return told.build();
  }
}
