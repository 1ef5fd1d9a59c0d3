package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.witness.Report;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Bob, never an admin, is removed. The relay rolls that back, and helps him mislead the witness.
 */
class RemovalFloodTest extends Story {
  private Device carol;
  private Forger removed;
  private Branch backup;

  @BeforeEach
  void removeBobWhileCarolIsAway() throws IOException {
    carol = hospital.device("carol");
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(carol.user(), true))));
    say(alice, "before the backup");
    awaitTexts(carol, "before the backup");
    carol.suspend();
    bob.suspend();
    backup = relay.trunk(ward);
    saved(in(alice).remove(bob.user()));
    removed = new Forger(hospital.credentialsOf(bob));
    eventually().until(() -> !get(alice.heads().removals(ward)).orElse(List.of()).isEmpty());
    alice.suspend();
  }

  @Test
  void removalsThatHeSignsDoNotCrowdOutHisOwn() {
    postRemovalsOf(removed, new UserId("nobody"), PostLimits.REMOVALS);

    assertThat(membersOfTheSuccessor()).doesNotContain(bob.user());
  }

  @Test
  void moreLaterRemovalsThanADossierHoldsDoNotHideHis() {
    Forger admin = new Forger(hospital.credentialsOf(alice));
    postRemovalsOf(admin, new UserId("locum"), 2 * PostLimits.REMOVALS);

    assertThat(membersOfTheSuccessor()).doesNotContain(bob.user());
  }

  private void postRemovalsOf(Forger signer, UserId user, int count) {
    Outpost outpost = new Outpost(hospital, signer.keys().signer());
    Branch forged = relay.trunk(ward);
    for (int left = count; left > 0; ) {
      long from = forged.head() + 1;
      for (int room = PostLimits.ROSTER_ENTRIES; room > 0 && left > 0; room--, left--) {
        forged = signer.post(forged, new Control.Members(List.of(user), List.of()));
      }
      Report.Builder report = Outpost.reportOf(relay.receiptFor(forged));
      for (long index = from; index <= forged.head(); index++) {
        report.addRoster(forged.prove(index, forged.head()));
      }
      outpost.post(report);
      outpost.ask(ward);
    }
  }

  private List<UserId> membersOfTheSuccessor() {
    relay.show(backup);
    carol.resume();
    awaitState(Status.State.BEHIND, carol);
    Send founding = get(in(carol).continueInSuccessor());
    saved(founding);
    return List.copyOf(get(founding.conversation().summary()).members().keySet());
  }
}
