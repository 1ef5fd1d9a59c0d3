package org.chainmail.lab.bench.probe;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.chainmail.lab.bench.control.Probe;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes bare probes on from one machine, and says what that machine's cores are doing. */
public final class ProbeAgent implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ProbeAgent.class);

  /** About one short message. */
  private static final int SYNCED_BYTES = 512;

  private static final int MOST_WAITING = 4096;

  private interface Job {
    void doFor(List<Probe.Builder> probes) throws IOException;
  }

  private final ProbeSocket socket;
  private final FileChannel file;
  private final BlockingQueue<Probe.Builder> toSync = new ArrayBlockingQueue<>(MOST_WAITING);
  private final BlockingQueue<Probe.Builder> toMeter = new ArrayBlockingQueue<>(MOST_WAITING);
  private final List<Thread> helpers;

  /** It syncs a file in the cluster's folder, whose processes it counts as the benchmark's. */
  public ProbeAgent(InetSocketAddress address, Path clusterFolder) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(clusterFolder, "probe-", ""),
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    socket = new ProbeSocket(address);
    MachineMeter meter = new MachineMeter(clusterFolder);
    helpers =
        List.of(
            start(toSync, this::sync),
            start(toMeter, probes -> probes.forEach(probe -> probe.setTicks(meter.read()))));
    socket.listen(this::onProbe);
  }

  public int port() {
    return socket.port();
  }

  private void onProbe(Probe.Builder probe, InetSocketAddress from) {
    int stop = probe.getCameNanosCount();
    if (stop >= probe.getRouteCount()) {
      return;
    }
    probe.addCameNanos(System.nanoTime());
    if (stop == 0) {
      probe.setSender(ProbeSocket.stopAt(from));
    }
    if (probe.hasTicks()) {
      var _ = toMeter.offer(probe);
    } else if (probe.getRoute(stop).getSync()) {
      var _ = toSync.offer(probe);
    } else {
      passOn(probe);
    }
  }

  private void passOn(Probe.Builder probe) {
    int next = probe.getCameNanosCount();
    socket.send(probe, next < probe.getRouteCount() ? probe.getRoute(next) : probe.getSender());
  }

  /** One sync serves all that wait, as in a log. */
  private void sync(List<Probe.Builder> probes) throws IOException {
    var _ = file.write(ByteBuffer.allocate(SYNCED_BYTES * probes.size()));
    file.force(false);
  }

  private Thread start(BlockingQueue<Probe.Builder> queue, Job job) {
    return Thread.ofPlatform().name("probe").daemon().start(() -> work(queue, job));
  }

  private void work(BlockingQueue<Probe.Builder> queue, Job job) {
    try {
      while (true) {
        List<Probe.Builder> probes = new ArrayList<>(List.of(queue.take()));
        queue.drainTo(probes);
        job.doFor(probes);
        probes.forEach(this::passOn);
      }
    } catch (InterruptedException | ClosedChannelException _) {
      // The agent is closing.
    } catch (IOException e) {
      LOG.warn("Probes can no longer be synced here", e);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
    helpers.forEach(Thread::interrupt);
    file.close();
  }
}
