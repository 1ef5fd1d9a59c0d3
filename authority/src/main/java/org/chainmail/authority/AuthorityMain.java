package org.chainmail.authority;

import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.chainmail.authority.group.HostList;
import org.chainmail.authority.page.PageServer;
import org.chainmail.authority.page.Site;
import org.chainmail.authority.web.WebProxy;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.protocol.crypto.Corretto;
import org.chainmail.wire.ServerMain;
import org.chainmail.wire.Settings;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.monitor.Monitor;
import org.chainmail.wire.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the authority, or one of its three hosts, until the process is stopped. */
public final class AuthorityMain {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityMain.class);

  private AuthorityMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    ServerMain.run("AuthorityMain <authority.toml>", arguments, file -> run(file, KeyCover.NONE));
  }

  /** Returns only by failing. */
  public static void run(Path file, KeyCover cover) throws IOException, InterruptedException {
    WebProxy.installFromEnvironment();
    // Java's own P-256 is three quarters of a push's cost. See journal/every-message-wakes.md.
    Corretto.makeTheDefault();
    // Read meanwhile. If that fails, it fails again for whoever needs it.
    Thread.ofPlatform().daemon().start(new FutureTask<>(WebTrust::ofThisMachine));
    Settings settings = AuthorityConfig.settings(file);
    AuthorityConfig config = AuthorityConfig.of(settings);
    Optional<Integer> metricsPort = settings.optionalPort("metrics_port");
    PrometheusMeterRegistry registry = Monitor.newRegistry();
    Path data = settings.path("data");
    Path key = settings.has("key") ? settings.path("key") : data.resolve(Authority.KEY_FILE);
    Optional<HostList> hosts = HostList.of(settings);
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

    AuthorityServer server;
    if (hosts.isPresent()) {
      server =
          AuthorityServer.startAmong(
              hosts.get(),
              data,
              Issuer.load(key, cover),
              InstantSource.system(),
              config,
              failures::add);
      Runtime.getRuntime().addShutdownHook(new Thread(server::close, "handover"));
    } else {
      // Every change is synced as it is made, so stopping needs no tidying up.
      server = AuthorityServer.start(Authority.open(data, key, cover), config);
    }
    server.bindTo(registry);
    server.watchDiskOf(data);
    new DiskSpaceMetrics(data.toFile()).bindTo(registry);
    LOG.info("Serving {} on port {}", server.anchor(), server.port());
    if (config.browsers().pagePort().isPresent()) {
      Site site = Site.of(server.anchor(), server.site());
      PageServer page =
          new PageServer(
              site,
              Transport.address(config.listen(), config.browsers().pagePort().get()),
              config.browsers().tls());
      LOG.info("Serving the page on port {}. Its digest is {}", page.port(), site.digest());
    }
    if (metricsPort.isPresent()) {
      Monitor.start(
          Transport.address(config.listen(), metricsPort.get()), registry, server::whyNotReady);
    }

    Throwable failure = failures.take();
    LOG.error("This host must stop", failure);
    throw new IOException("this host must stop: " + failure, failure);
  }
}
