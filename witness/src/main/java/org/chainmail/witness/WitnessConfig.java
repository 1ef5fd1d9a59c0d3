package org.chainmail.witness;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.wire.Settings;
import org.chainmail.wire.transport.PublicTls;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.UnprovenSockets;

/**
 * How one witness process runs.
 *
 * @param witnesses used only if the authority lists witnesses without names: all of them, in the
 *     same order everywhere, or none if this is the only one
 * @param partition this one's position among them
 * @param round the time between a device's bulletins
 * @param tableBytes the heap for the conversations that changed last
 */
public record WitnessConfig(
    Path data,
    InetSocketAddress listen,
    Optional<PublicTls> forBrowsers,
    List<HostAndPort> witnesses,
    int partition,
    Duration round,
    int maxDevices,
    long tableBytes) {

  /** News takes up to two rounds and a grace to cross, and that must stay within 15 seconds. */
  public static final Duration LONGEST_ROUND = Duration.ofSeconds(5);

  /** About what its one thread for sockets can serve at the peak. */
  public static final int DEFAULT_MAX_DEVICES = 40_000;

  public static WitnessConfig from(Settings settings) throws Settings.Mistake {
    settings.allowOnly(
        "identity",
        "data",
        "listen",
        "port",
        PublicTls.CERTIFICATE,
        PublicTls.KEY,
        "metrics_port",
        "authority",
        "witnesses",
        "partition",
        "round_ms",
        "max_devices");
    if (settings.addresses("authority").isEmpty()) {
      throw settings.mistake("authority", "is missing; it must be \"host:port\"");
    }
    List<HostAndPort> witnesses = settings.addresses("witnesses");
    int longest = (int) LONGEST_ROUND.toMillis();
    return new WitnessConfig(
        settings.path("data"),
        Transport.address(settings.string("listen", "127.0.0.1"), settings.port("port")),
        PublicTls.of(settings),
        witnesses,
        witnesses.size() > 1
            ? settings.integer("partition", 0, witnesses.size() - 1)
            : settings.integer("partition", 0, 0, 0),
        Duration.ofMillis(settings.integer("round_ms", 100, longest, longest)),
        settings.integer(
            "max_devices", 1, 1_000_000, UnprovenSockets.peersThatFit(DEFAULT_MAX_DEVICES)),
        Runtime.getRuntime().maxMemory() / 3);
  }
}
