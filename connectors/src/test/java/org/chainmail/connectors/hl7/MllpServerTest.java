package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MllpServerTest {
  private static final String FRAME = "\u000bMSH|^~\\&|LIS\rNTE|1||one\u000btwo\u001c\r";

  @Test
  void idleConnectionsKeepNobodyOutAndATabInANoteBeginsNoMessage() throws IOException {
    try (MllpServer echo = new MllpServer(message -> message, _ -> {});
        Closer closer = Closer.create()) {
      InetSocketAddress at = echo.listen(0, Optional.empty());
      for (int i = 0; i < 100; i++) {
        Socket sender = closer.register(new Socket(at.getAddress(), at.getPort()));
        sender.getOutputStream().write(("\u000bMSH|^~\\&|broken off" + FRAME).getBytes(ISO_8859_1));

        assertThat(sender.getInputStream().readNBytes(FRAME.length()))
            .asString(ISO_8859_1)
            .isEqualTo(FRAME);
      }
    }
  }
}
