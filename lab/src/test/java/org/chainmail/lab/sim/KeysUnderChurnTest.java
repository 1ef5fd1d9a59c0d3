package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.chainmail.client.Outcome;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How much work a large ward's keys take while its members change faster than a round trip. */
class KeysUnderChurnTest {
  private static final int ADMINS = 24;
  private static final int PORTERS = 76;
  private static final int MEMBERS = ADMINS + PORTERS;

  private BusyWard ward;
  private SimulatedDevice sister;

  @BeforeEach
  void openWard() {
    openWard(1);
  }

  private void openWard(long seed) {
    ward = new BusyWard(seed, ADMINS, PORTERS, _ -> BusyWard.away(200));
    sister = ward.admins.getFirst();
  }

  @Test
  void aRemoverWhoLosesARacePassesOnTheWinnersKey() {
    ward.change(sister, ward.porters.subList(0, 1), List.of());
    ward.change(ward.admins.getLast(), ward.porters.subList(1, 2), List.of());
    ward.pass(30_000);

    assertThat(ward.unsaved()).isZero();
    assertThat(lookupsOfEveryone()).isEqualTo(2);
    assertThat(keyring().roots().epochs()).hasSize(1);
  }

  @Test
  void aKeyThatTheChainDroppedIsLeftToTheNextRemoval() {
    SimulatedDevice phone = keylessPhone();
    ward.change(phone, ward.porters.subList(0, 1), List.of());
    int removals = 20;
    for (int i = 1; i < removals; i++) {
      ward.pass(500);
      ward.change(ward.admins.get(i), ward.porters.subList(i, i + 1), List.of());
    }
    ward.pass(30_000);

    assertThat(ward.unsaved()).isZero();
    assertThat(keyring().roots().epochs()).hasSize(1);
    assertThat(lookupsOfEveryone()).isEqualTo(removals);
    assertThat(keyring().keys()).hasSize(1 + removals);
  }

  @Test
  void withNoNextRemovalAFewMembersPassItOn() {
    // Members take their turns by lot, so one seed says little.
    LongSummaryStatistics lookups = new LongSummaryStatistics();
    for (int seed = 1; seed <= 8; seed++) {
      openWard(seed);
      ward.change(keylessPhone(), ward.porters.subList(0, 1), List.of());
      ward.pass(30_000);
      lookups.accept(lookupsOfEveryone());

      // Two that mend at once leave two open epochs, and the next one leads to both.
      assertThat(keyring().roots().epochs())
          .isSubsetOf(ward.viewOf(sister).access().openEpochs().keySet());
      ward.change(sister, ward.porters.subList(1, 2), List.of());
      ward.pass(5000);
      assertThat(keyring().roots().epochs()).hasSize(1);
    }

    assertThat(lookups.getMin()).isGreaterThanOrEqualTo(2);
    assertThat(lookups.getAverage()).isLessThan(ADMINS / 4.0);
    assertThat(lookups.getMax()).isLessThanOrEqualTo(ADMINS / 2);
  }

  @Test
  void aDeviceThatIsAboutToCloseWaitsForNoLull() {
    SimulatedDevice phone = keylessPhone();
    ward.admins.stream().skip(1).forEach(admin -> admin.machine().kill());
    ward.change(phone, ward.porters.subList(0, 1), List.of());
    ward.passUntil(() -> keyring().roots().epochs().size() == 2);

    List<Done> served = new ArrayList<>();
    sister.run(it -> it.handOutKeys(Callback.of(served::add, _ -> {})));
    ward.pass(1300);

    assertThat(served).hasSize(1);
    assertThat(keyring().roots().epochs()).hasSize(1);
  }

  @Test
  void theRemovalsOfManyAdminsShareAnEpochOnceTheyQueue() {
    removeOneEach();
    ward.pass(30_000);

    assertThat(ward.unsaved()).isZero();
    assertThat(ward.wrapsMade()).isLessThan(2L * ADMINS * MEMBERS);
    assertThat(keyring().keys().size()).isLessThan(ADMINS / 2);
    assertThat(ward.viewOf(sister).access().openEpochs()).isNotEmpty();
  }

  @Test
  void someoneWithManyDevicesFetchesNoKeyThatWasPushedWhileTheyQueued() {
    for (int i = 0; i < 7; i++) {
      ward.enrol(sister.user().name(), BusyWard.away(2));
    }
    ward.pass(5000);
    ward.forgetRequests();

    removeOneEach();
    ward.pass(30_000);

    assertThat(ward.unsaved()).isZero();
    assertThat(ward.requests(DeviceFrame::hasFetchKeys)).isZero();
  }

  @Test
  void thatEpochReachesNobodyWhomAnyOfThemRemoved() {
    List<SimulatedDevice> leavers = ward.admins.subList(ADMINS / 2, ADMINS);
    for (int i = 0; i < leavers.size(); i++) {
      ward.change(ward.admins.get(i), List.of(leavers.get(i).user()), List.of());
    }
    passUntilRemovalsGoAlone(sister);
    ward.pass(30_000);

    assertThat(ward.unsaved()).isZero();
    assertThat(ward.admins.stream().filter(ward::wasSentAnOpenKey))
        .containsExactlyElementsOf(ward.admins.subList(0, ADMINS / 2));
  }

  @Test
  void sendersLeaveThatEpochToTheRemovers() {
    List<SimulatedDevice> desks = nearbyDesks();
    removeOneEach();
    passUntilRemovalsGoAlone(desks.getFirst());
    ward.admins.forEach(admin -> admin.machine().setTrouble(BusyWard.away(600)));
    desks.forEach(ward::send);
    ward.pass(30_000);

    assertThat(ward.unsaved()).isZero();
    assertThat(lookupsOfEveryone()).isEqualTo(ADMINS);
  }

  @Test
  void butOpenItIfTheRemoversAreGone() {
    SimulatedDevice desk = nearbyDesks().getFirst();
    for (SimulatedDevice admin : ward.admins) {
      admin.watchRequests(
          frame -> {
            Append run = frame.getAppend();
            if (run.getEntriesCount() == 1
                && run.getWrapsCount() > 0
                && ward.viewOf(admin).access().openEpochs().isEmpty()) {
              ward.admins.forEach(each -> each.machine().unplug());
            }
          });
    }
    removeOneEach();
    ward.pass(15_000);
    assertThat(ward.viewOf(desk).access().openEpochs()).isEmpty();
    ward.outcomes.clear();

    ward.send(desk);
    ward.pass(4000);

    assertThat(ward.outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void oneAdminsQueuedRemovalsGoAsOneRun() {
    List<SimulatedDevice> leavers = ward.admins.subList(4, ADMINS);
    leavers.forEach(leaver -> ward.change(sister, List.of(leaver.user()), List.of()));
    ward.pass(30_000);

    assertThat(ward.unsaved()).isZero();
    assertThat(ward.wrapsMade()).isLessThanOrEqualTo(MEMBERS);
    assertThat(ward.viewOf(sister).head().index()).isEqualTo(leavers.size() + 1);
    assertThat(ward.admins.stream().filter(ward::wasSentAnOpenKey))
        .containsExactlyElementsOf(ward.admins.subList(0, 4));
  }

  @Test
  void cancellingOneOfThemLeavesTheOthers() {
    List<UserId> leavers = ward.porters.subList(0, 3);
    List<Runnable> pluggings = new ArrayList<>();
    sister.watchRequests(
        frame -> {
          if (frame.getAppend().getEntriesCount() > leavers.size() && pluggings.isEmpty()) {
            pluggings.add(sister.machine().unplug());
          }
        });
    leavers.forEach(leaver -> ward.change(sister, List.of(leaver), List.of()));
    ward.passUntil(() -> !pluggings.isEmpty());

    sister.run(it -> it.conversation(ward.id).cancel(sister.pendingIn(ward.id).getFirst().id()));
    ward.send(ward.admins.getLast()); // So that the run loses its position.
    ward.pass(1000);
    pluggings.getFirst().run();
    ward.pass(30_000);

    assertThat(sister.pendingIn(ward.id)).isEmpty();
    assertThat(leavers.stream().filter(ward.viewOf(sister).access()::isMember))
        .containsExactly(leavers.getFirst());
  }

  @Test
  void aRemoverUploadsKeysBeforeItHasAllCertificates() {
    List<Integer> uploaded = new ArrayList<>();
    sister.watchRequests(frame -> uploaded.add(frame.getGrant().getWrapsCount()));
    ward.change(sister, ward.porters.subList(0, 1), List.of());
    ward.pass(30_000);

    assertThat(ward.unsaved()).isZero();
    assertThat(uploaded).filteredOn(wraps -> wraps > 0).hasSize(2);
    assertThat(ward.admins).allMatch(ward::wasSentAnOpenKey);
  }

  @Test
  void sendersWhomARemovalVoidsDoNotAskForWhatIsPushedAnyway() {
    ward.change(sister, ward.porters.subList(0, 1), List.of());
    ward.passUntil(() -> ward.requests(DeviceFrame::hasAppend) > 0);
    ward.pass(50);
    ward.admins.stream().skip(1).forEach(ward::send);
    ward.pass(5000);

    assertThat(ward.unsaved()).isZero();
    assertThat(ward.requests(DeviceFrame::hasRead)).isZero();
  }

  /** No key reaches it, so its epoch passes none on. */
  private SimulatedDevice keylessPhone() {
    SimulatedDevice phone = ward.start(sister.user().name(), BusyWard.away(200));
    BusyWard.withholdKeysFrom(phone);
    ward.pass(10_000);
    return phone;
  }

  private List<SimulatedDevice> nearbyDesks() {
    List<SimulatedDevice> desks =
        ward.admins.stream().map(it -> ward.start(it.user().name(), BusyWard.away(2))).toList();
    ward.pass(10_000);
    return desks;
  }

  private void removeOneEach() {
    for (int i = 0; i < ADMINS; i++) {
      ward.change(ward.admins.get(i), ward.porters.subList(i, i + 1), List.of());
    }
  }

  private void passUntilRemovalsGoAlone(SimulatedDevice observer) {
    ward.passUntil(
        () -> {
          View view = ward.viewOf(observer);
          List<RosterStep> steps = view.roster().steps();
          return view.access().openEpochs().isEmpty()
              && steps.size() > 1
              && steps.get(steps.size() - 2).index() == view.head().index() - 1;
        });
  }

  private long lookupsOfEveryone() {
    return ward.requests(frame -> frame.getLookup().getUsersCount() > MEMBERS / 2);
  }

  private Keyring keyring() {
    return ward.viewOf(sister).keyring();
  }
}
