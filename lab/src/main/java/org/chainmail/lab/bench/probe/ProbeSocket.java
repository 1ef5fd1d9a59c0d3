package org.chainmail.lab.bench.probe;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.function.BiConsumer;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.bench.control.Probe;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends and takes probes, any of which may be lost. Thread-safe. */
final class ProbeSocket implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ProbeSocket.class);
  private static final int MOST_BYTES = 1400;

  private final DatagramChannel channel = DatagramChannel.open();

  ProbeSocket(InetSocketAddress address) throws IOException {
    try {
      channel.bind(address);
    } catch (IOException e) {
      channel.close();
      throw new BenchException("cannot take probes on " + address + ": " + e.getMessage(), e);
    }
  }

  static Probe.Stop stopAt(InetSocketAddress address) {
    return Probe.Stop.newBuilder()
        .setAddress(ByteString.copyFrom(address.getAddress().getAddress()))
        .setPort(address.getPort())
        .build();
  }

  int port() {
    return channel.socket().getLocalPort();
  }

  void listen(BiConsumer<Probe.Builder, InetSocketAddress> taker) {
    Thread.ofPlatform().name("probe").daemon().start(() -> receive(taker));
  }

  private void receive(BiConsumer<Probe.Builder, InetSocketAddress> taker) {
    ByteBuffer bytes = ByteBuffer.allocate(MOST_BYTES);
    while (channel.isOpen()) {
      try {
        InetSocketAddress from = (InetSocketAddress) channel.receive(bytes.clear());
        taker.accept(Probe.parseFrom(bytes.flip()).toBuilder(), from);
      } catch (IOException e) {
        LOG.debug("No probe came", e);
      }
    }
  }

  void send(Probe.Builder probe, Probe.Stop to) {
    try {
      InetAddress host = InetAddress.getByAddress(to.getAddress().toByteArray());
      channel.send(
          ByteBuffer.wrap(probe.build().toByteArray()), new InetSocketAddress(host, to.getPort()));
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("A probe is lost", e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
