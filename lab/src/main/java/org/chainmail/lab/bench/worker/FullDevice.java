package org.chainmail.lab.bench.worker;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.sqlite.SqliteStore;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.protocol.Ed25519;
import org.chainmail.wire.transport.Transport;

/** What a real device has to itself: a thread, a file that it syncs, and every check. */
final class FullDevice {
  private final EventLoopGroup thread = Transport.newGroup("full-device", 1);
  final Lane lane = Lane.of(thread).getFirst();
  final DeviceHost host;
  final DeviceStore store;

  FullDevice(Path file, TrustAnchor anchor) {
    host = new DeviceHost(thread, anchor, anchor.newTrust(Ed25519.fastest()));
    byte[] dataKey = new byte[32];
    ThreadLocalRandom.current().nextBytes(dataKey);
    try {
      store = new SqliteStore(file, dataKey);
    } catch (IOException e) {
      throw new BenchException("cannot create " + file + ": " + e.getMessage(), e);
    }
  }

  /** Close the device first, which closes its store. */
  void close() {
    Transport.shutDown(thread);
  }
}
