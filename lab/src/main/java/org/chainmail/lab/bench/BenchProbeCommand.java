package org.chainmail.lab.bench;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.lab.bench.probe.ProbeAgent;
import org.chainmail.wire.transport.Transport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lends this machine to the bare probes of a coordinator, until it is stopped. */
@Command(
    name = "bench-probe",
    description =
        "Pass on the bare probes of 'bench --probe-port'. It obeys anyone, so only for tests.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // Picocli fills the fields in.
public final class BenchProbeCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "D",
      required = true,
      description = "This machine's copy of the cluster's folder.")
  Path dir;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "For UDP. Every machine of a run has the same port.")
  HostAndPort listen;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = Transport.address(listen.getHost(), listen.getPort());
    try (var _ = new ProbeAgent(address, LocalCluster.open(dir).dir())) {
      new CountDownLatch(1).await();
    }
    return 0;
  }
}
