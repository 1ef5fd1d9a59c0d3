package org.chainmail.wire.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.wire.Ports;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;

class LateDialTest {
  /** A command that ends closes its last dial, and the next address is then tried. */
  @Test
  void aDialAfterItsThreadsHaveEndedFailsWithoutTroublingThem() {
    EventLoopGroup group = Transport.newGroup("ended", 1);
    var client = new WebSocketClient(group, Issuer.generate().anchor(), ServerRole.AUTHORITY);
    Transport.shutDown(group);

    assertThat(
            client.connect(
                HostAndPort.fromParts("127.0.0.1", Ports.free()), null, Route.DIRECT, _ -> null))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withMessageContaining("is closing");
  }
}
