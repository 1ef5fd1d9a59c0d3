package org.chainmail.app;

import java.io.IOException;
import java.net.BindException;
import java.security.SecureRandom;
import java.util.Optional;
import org.chainmail.app.http.LoopbackServer;
import org.chainmail.client.Device;
import org.chainmail.client.content.Pages;
import org.chainmail.client.primitives.Aead;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a device's page where it was last served, so that an open tab outlives a restart. A key
 * goes with its port: whatever has taken the old one could pass its tabs' challenges to the new.
 */
final class LastingAddress {
  private static final Logger log = LoggerFactory.getLogger(LastingAddress.class);
  private static final String NOTE = "app/address";

  private final int port;
  private final byte[] renewalKey;

  private LastingAddress(int port, byte[] renewalKey) {
    this.port = port;
    this.renewalKey = renewalKey;
  }

  /** A port of zero means the last one, or any if that is taken. */
  static LoopbackServer bind(Device device, int port) throws IOException {
    Optional<LastingAddress> last = Pages.await(device.note(NOTE)).map(LastingAddress::decode);
    if (last.isPresent() && (port == 0 || port == last.get().port)) {
      try {
        return new LoopbackServer(last.get().port, last.get().renewalKey);
      } catch (BindException e) {
        log.debug("The page's last port is taken", e);
      }
    }
    byte[] renewalKey = new byte[Aead.KEY_BYTES];
    new SecureRandom().nextBytes(renewalKey);
    LoopbackServer server = new LoopbackServer(port, renewalKey);
    Pages.await(
        device.putNote(NOTE, new Encoder().u32(server.link().getPort()).raw(renewalKey).toBytes()));
    return server;
  }

  private static LastingAddress decode(byte[] note) {
    return Decoder.whole(
        note, "page address", in -> new LastingAddress(in.u32(), in.raw(Aead.KEY_BYTES)));
  }
}
