package org.chainmail.witness;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.chainmail.wire.ServerMain;
import org.chainmail.wire.Settings;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.monitor.Monitor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a witness until the process is stopped. Nothing is announced before it is stored, so
 * stopping saves nothing.
 */
public final class WitnessMain {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessMain.class);

  private WitnessMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    ServerMain.run("WitnessMain <witness.toml>", arguments, WitnessMain::run);
  }

  /** Returns only by failing. */
  public static void run(Path file) throws IOException {
    Settings settings = Settings.read(file);
    WitnessConfig config = WitnessConfig.from(settings);
    Optional<Integer> metricsPort = settings.optionalPort("metrics_port");
    List<HostAndPort> authority = settings.addresses("authority");
    Identity identity = Identity.load(settings.path("identity"));
    PrometheusMeterRegistry registry = Monitor.newRegistry();
    DirectoryMirror mirror =
        DirectoryMirror.start(identity, config.data().resolve("directory"), authority, _ -> {});
    mirror.awaitFloor();
    mirror.bindTo(registry);
    new DiskSpaceMetrics(config.data().toFile()).bindTo(registry);
    Witness witness =
        new Witness(config, identity, mirror.directory(), mirror::listedWitnesses, registry);
    Runtime.getRuntime().addShutdownHook(new Thread(witness::takeLeave, "shutdown"));
    if (metricsPort.isPresent()) {
      Monitor.start(
          new InetSocketAddress(config.listen().getAddress(), metricsPort.get()),
          registry,
          () ->
              mirror.isRevoked()
                  ? Optional.of("its key is revoked, so give it a new identity")
                  : mirror.whyNotReady().or(witness::whyNotReady));
    }
    LOG.info("Witness {} is listening on port {}", identity.name(), witness.port());
    RuntimeException failure = witness.failure().join();
    LOG.error("The owner failed", failure);
    throw new IOException("the witness stopped: " + failure.getMessage(), failure);
  }
}
