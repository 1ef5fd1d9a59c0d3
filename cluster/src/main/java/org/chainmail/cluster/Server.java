package org.chainmail.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.wire.Ports;

/** One relay node, witness or authority of a {@link LocalCluster}: a folder and its process. */
public final class Server {

  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int ANSWER_TIMEOUT_MILLIS = 3000;

  /** What a server runs. */
  public enum Kind {
    AUTHORITY("org.chainmail.authority.AuthorityMain", "authority.toml"),
    WITNESS("org.chainmail.witness.WitnessMain", "witness.toml"),
    NODE("org.chainmail.relay.RelayMain", "node.toml");

    private final String mainClass;
    private final String configFile;

    Kind(String mainClass, String configFile) {
      this.mainClass = mainClass;
      this.configFile = configFile;
    }
  }

  private final Layout.Place place;
  private final Path folder;
  private final TrackedProcess process;
  private volatile Launch launch = Launch.fromEnvironment();

  Server(Path clusterDir, Layout.Place place) {
    this.place = place;
    this.folder = clusterDir.resolve(place.name());
    this.process = new TrackedProcess(folder);
  }

  public Kind kind() {
    return place.kind();
  }

  public String name() {
    return place.name();
  }

  public NodeSpec.Job job() {
    return place.job();
  }

  public String zone() {
    return place.zone();
  }

  public String host() {
    return place.host();
  }

  /** Where devices connect. */
  public int port() {
    return place.port();
  }

  public HostAndPort address() {
    return HostAndPort.fromParts(host(), port());
  }

  public int peerPort() {
    return place.peerPort();
  }

  /** Where one of the authority's three hosts listens for the others, and otherwise 0. */
  public int linkPort() {
    return place.linkPort();
  }

  public int metricsPort() {
    return place.metricsPort();
  }

  /** Where it keeps the authority's directory, or its copy of that. */
  Path directoryFolder() {
    return kind() == Kind.AUTHORITY ? dataDir() : dataDir().resolve("directory");
  }

  /** Holds what the server stores. A node's or a witness's identity is elsewhere. */
  public Path dataDir() {
    return folder.resolve(Configs.DATA);
  }

  public Path identityDir() {
    return folder.resolve(Configs.IDENTITY);
  }

  public Path config() {
    return folder.resolve(kind().configFile);
  }

  /** Standard output and error, kept across restarts. */
  public Path log() {
    return process.log();
  }

  /** Empty unless the process is running on this machine. */
  public OptionalLong pid() {
    return process.handle().stream().mapToLong(ProcessHandle::pid).findAny();
  }

  public boolean isUp() {
    return process.handle().isPresent();
  }

  /** The server's own word on why it cannot do its job. A process may run and serve nobody. */
  public Optional<String> whyNotReady() {
    try {
      HttpURLConnection http = monitor("/ready");
      return http.getResponseCode() == HttpURLConnection.HTTP_OK
          ? Optional.empty()
          : Optional.of(new String(http.getErrorStream().readAllBytes(), UTF_8).strip());
    } catch (IOException e) {
      return Optional.of("it does not answer on port " + metricsPort());
    }
  }

  Scrape metrics() throws IOException {
    try (InputStream text = monitor("/metrics").getInputStream()) {
      return new Scrape(new String(text.readAllBytes(), UTF_8).lines().toList());
    }
  }

  private HttpURLConnection monitor(String path) throws IOException {
    URI uri = URI.create("http://" + HostAndPort.fromParts(host(), metricsPort()) + path);
    HttpURLConnection http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    http.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    http.setReadTimeout(ANSWER_TIMEOUT_MILLIS);
    return http;
  }

  /** Since the process started. Zero while it is down. */
  public Duration cpuTime() {
    return process.handle().flatMap(p -> p.info().totalCpuDuration()).orElse(Duration.ZERO);
  }

  /** Applies from the next start. */
  public void launchWith(Launch launch) {
    this.launch = launch;
  }

  public Launch launch() {
    return launch;
  }

  /** From its next start, this node reaches the named nodes at these "host:port" addresses. */
  public void overridePeers(Map<String, String> addresses) {
    try {
      Files.writeString(config(), Configs.withPeers(Files.readString(config()), addresses));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the process unless it is running, and does not wait for it to serve. */
  public void start() {
    Launch own = kind() == Kind.NODE && !isLocal() ? launch.withWholeHeap() : launch;
    process.start(kind().mainClass, List.of(config().toString()), own);
  }

  /** Waits until the server accepts connections. Fails at once, with its log, if it exits. */
  public void awaitListening(Duration limit) {
    if (!Waiting.until(limit, () -> requireUp() && isListening())) {
      throw process.failure(
          "did not listen on port %d within %d s".formatted(port(), limit.toSeconds()));
    }
  }

  /** Sends SIGTERM, and returns when the process has ended. */
  public void stop() {
    process.stop();
  }

  /** Sends SIGKILL, and returns when the process has ended. */
  public void kill() {
    process.kill();
  }

  public void pause() {
    process.signal("STOP");
  }

  public void resume() {
    process.signal("CONT");
  }

  /** Empties the data folder of a server that is down, as if it had been given a new disk. */
  public void wipe() {
    if (isUp()) {
      throw new ClusterException("Stop %s before wiping it.".formatted(name()));
    }
    try {
      TrackedProcess.makeEmpty(dataDir());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return name();
  }

  Layout.Place place() {
    return place;
  }

  /** False in a folder that was laid out for several hosts. */
  public boolean isLocal() {
    return place.isLocal();
  }

  /** Whoever else listens there would otherwise be taken for this server. */
  void requireFreePorts() {
    if (!isUp() && !Ports.areFree(port(), Layout.Place.PORTS)) {
      throw new ClusterException(
          "%s needs ports %d to %d, and another program has one of them. Stop that program. A new cluster can also take another --port."
              .formatted(name(), port(), metricsPort()));
    }
  }

  boolean requireUp() {
    if (!isUp()) {
      throw process.failure("exited");
    }
    return true;
  }

  private boolean isListening() {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(host(), port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
