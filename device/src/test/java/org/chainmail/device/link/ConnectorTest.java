package org.chainmail.device.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.chainmail.device.TestHost;
import org.chainmail.device.step.Steps;
import org.chainmail.wire.identity.ServerRole;
import org.junit.jupiter.api.Test;

/** Two witnesses that will not have the device, for ten minutes. */
class ConnectorTest implements Connector.Owner<byte[]> {
  private static final long TEN_MINUTES = 600_000;

  private final TestHost host = new TestHost(1);
  private final Steps steps = host.newSteps();
  private final Connector<byte[]> connector =
      new Connector<>(ServerRole.WITNESS, host, steps, this);

  @Test
  void fullWitnessesAreAskedAboutOnceAMinute() {
    assertThat(roundsOfDialling(true)).isBetween(10, 25);
  }

  @Test
  void witnessesThatAreDownAreTriedEveryFewSeconds() {
    assertThat(roundsOfDialling(false)).isGreaterThan(150);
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
    return List.of(HostAndPort.fromString("w1:7410"), HostAndPort.fromString("w2:7410"));
  }

  @Override
  public byte[] parse(byte[] frame) {
    return frame;
  }

  @Override
  public boolean isWaiting() {
    return false;
  }

  @Override
  public void onConnected(long handshakeMillis) {}

  @Override
  public void onFrame(byte[] frame) {}

  @Override
  public void onDisconnected() {}
}
