package org.chainmail.device.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.device.TestHost;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.identity.ServerRole;
import org.junit.jupiter.api.Test;

/** Servers that will not have the device, for ten minutes. */
class ConnectorTest implements Connector.Owner<byte[]> {
  private static final long TEN_MINUTES = 600_000;

  private final TestHost host = new TestHost(1);
  private final Steps steps = host.newSteps();
  private Connector<byte[]> connector = new Connector<>(ServerRole.WITNESS, host, steps, this);
  private int servers = 2;
  private boolean waiting;
  private boolean blind;

  @Test
  void fullWitnessesAreAskedAboutOnceAMinute() {
    assertThat(roundsOfDialling(true)).isBetween(10, 25);
  }

  @Test
  void witnessesThatAreDownAreTriedEveryFewSeconds() {
    assertThat(roundsOfDialling(false)).isGreaterThan(150);
  }

  @Test
  void aLargeClusterThatIsOutIsSampledEvenByADeviceThatWaits() {
    connector = new Connector<>(ServerRole.RELAY, host, steps, this);
    servers = 20;
    waiting = true;
    assertThat(roundsOfDialling(true) * servers).isBetween(200, 500);

    List<HostAndPort> later = host.dialled.stream().skip(100).map(dial -> dial.address).toList();
    assertThat(later).containsAll(addresses());
    assertThat(Collections.frequency(later, addresses().getFirst()))
        .isGreaterThan(later.size() / 3);
  }

  @Test
  void aRemovalPassesSixWitnessesOfALostSiteInThreeSeconds() {
    servers = 18;
    blind = true;
    connector.resume();
    steps.run(0, 0, connector::dialIfDue);

    for (long now = 0; now <= 3000; now += 10) {
      steps.run(now, now, () -> {});
    }

    assertThat(host.dialled).hasSize(7);
  }

  private int roundsOfDialling(boolean answered) {
    connector.resume();
    steps.run(0, 0, connector::dialIfDue);
    int refused = 0;
    for (long now = 0; now < TEN_MINUTES; now += 10) {
      if (refused < host.dialled.size()) {
        TestHost.Dialled socket = host.dialled.get(refused++);
        if (answered) {
          steps.run(now, now, socket.events::onFirstBytes);
        }
        steps.run(now, now, () -> socket.events.onClosed("no", false));
      }
      steps.run(now, now, () -> {});
    }
    return refused / addresses().size();
  }

  @Override
  public List<HostAndPort> addresses() {
    return IntStream.range(0, servers).mapToObj(i -> HostAndPort.fromParts("s" + i, 7410)).toList();
  }

  @Override
  public byte[] parse(byte[] frame) {
    return frame;
  }

  @Override
  public boolean isWaiting() {
    return waiting;
  }

  @Override
  public boolean isBlind() {
    return blind;
  }

  @Override
  public void onConnected(long handshakeMillis) {}

  @Override
  public void onFrame(byte[] frame) {}

  @Override
  public void onDisconnected() {}
}
