package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Message;
import org.chainmail.client.Notice;
import org.chainmail.client.content.Alert;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** Whoever took an alert can no longer act on it, so its sender is told. */
class GoneTakerTest extends AlertedWard {
  GoneTakerTest() {
    super(1);
  }

  @Test
  void ofATakerWhoIsSuspended() {
    Message alert = takenByTheNurse();
    assertThat(noticesSoon()).isEmpty();

    site.authority().suspend(nurse.user());

    assertThat(noticesSoon())
        .singleElement()
        .asString()
        .containsIgnoringCase("nurse")
        .contains("#" + alert.index(), "Ward 7", "is suspended");
    assertThat(calledFor(alert)).isEmpty();
  }

  @Test
  void ofOneWhoLeavesTheWard() {
    takenByTheNurse();

    change(sister, new Control.Members(List.of(nurse.user()), List.of()));

    assertThat(noticesSoon()).singleElement().asString().contains("no longer a member");
  }

  @Test
  void ofOneWhoWasRevokedWhileTheSendersDeviceWasOff() {
    takenByTheNurse();
    lab.machine().kill();
    nurse.revoke();
    settle();

    lab.start();
    settle();

    assertThat(notices()).singleElement().asString().contains("no longer has a device");
  }

  @Test
  void ofSomeoneOnCallOnlyOnceTheyAreSuspendedAndNotAgain() {
    alert("K 6.4", withRole);
    world.runFor(PATIENCE);
    acknowledge(registrar, toTheRole().getFirst());
    assertThat(noticesSoon()).isEmpty();

    site.authority().suspend(registrar.user());
    assertThat(noticesSoon()).singleElement().asString().containsIgnoringCase("registrar");

    lab.run(it -> it.notices().forEach(notice -> it.dismissNotice(notice.id())));
    settle();
    lab.machine().kill();
    lab.start();
    assertThat(noticesSoon()).isEmpty();
  }

  @Test
  void notOfOneWhoHadGivenItBack() {
    giveBack(nurse, takenByTheNurse());

    site.authority().suspend(nurse.user());

    assertThat(noticesSoon()).isEmpty();
  }

  @Test
  void norAfterTheShift() {
    takenByTheNurse();
    lab.machine().kill();
    passDays(1);
    site.authority().suspend(nurse.user());

    lab.start();

    assertThat(noticesSoon()).isEmpty();
  }

  private Message takenByTheNurse() {
    Message alert = alert("K 6.4", Alert.USUAL);
    take(nurse, alert);
    return alert;
  }

  private List<String> noticesSoon() {
    world.runFor(Duration.ofSeconds(70));
    return notices();
  }

  private List<String> notices() {
    return now(lab, DeviceCore::notices).stream().map(Notice::text).toList();
  }
}
