package org.chainmail.authority;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Settings;
import org.chainmail.wire.directory.ListedWitness;

/**
 * Where the authority listens, and the addresses that it hands out.
 *
 * @param advertise what invitations say; if empty, the address that it listens on
 * @param relays what a new device dials first; the cluster then tells it the rest
 * @param longestSuspension after which someone is revoked as a leaver
 */
public record AuthorityConfig(
    String listen,
    int port,
    List<HostAndPort> advertise,
    List<HostAndPort> relays,
    List<ListedWitness> witnesses,
    BrowserConfig browsers,
    Duration longestSuspension) {
  private static final int SUSPENSION_DAYS = 30;

  /** Keeps an invitation within the frame that a guest may send. */
  private static final int ADVERTISED_CHARS = 600;

  public AuthorityConfig(
      String listen,
      int port,
      List<HostAndPort> advertise,
      List<HostAndPort> relays,
      List<ListedWitness> witnesses,
      BrowserConfig browsers) {
    this(listen, port, advertise, relays, witnesses, browsers, Duration.ofDays(SUSPENSION_DAYS));
  }

  /** On this machine only, on a free port. */
  public static AuthorityConfig local(List<HostAndPort> relays, List<HostAndPort> witnesses) {
    return new AuthorityConfig(
        "127.0.0.1", 0, List.of(), relays, ListedWitness.unnamed(witnesses), BrowserConfig.DEFAULT);
  }

  /** Reads {@code authority.toml}. */
  public static Settings settings(Path file) throws IOException {
    return withNoOthers(Settings.read(file));
  }

  public static Settings withNoOthers(Settings settings) throws Settings.Mistake {
    Stream<String> own =
        Stream.of(
            "data",
            "key",
            "listen",
            "port",
            "advertise",
            "relays",
            "witnesses",
            "metrics_port",
            "name",
            "hosts",
            "suspension_days",
            "primary");
    return settings.allowOnly(
        Stream.concat(own, BrowserConfig.SETTINGS.stream()).toArray(String[]::new));
  }

  public static AuthorityConfig of(Settings settings) throws IOException {
    if (settings.has("primary")) {
      throw settings.mistake(
          "primary",
          "made a standby, and three hosts have taken the standby's place. Keep this one stopped, and see docs/authority-hosts.md");
    }
    String listen = settings.string("listen", "127.0.0.1");
    List<HostAndPort> advertise = settings.addresses("advertise");
    if (advertise.isEmpty() && (listen.equals("0.0.0.0") || listen.equals("::"))) {
      throw settings.mistake("advertise", "must give the host:port that invitations will name");
    }
    if (advertise.toString().length() > ADVERTISED_CHARS) {
      throw settings.mistake("advertise", "is over " + ADVERTISED_CHARS + " characters in all");
    }
    List<HostAndPort> relays = settings.addresses("relays");
    if (relays.isEmpty()) {
      throw settings.mistake("relays", "must list the host:port of a relay node at least");
    }
    return new AuthorityConfig(
        listen,
        settings.port("port"),
        advertise,
        relays,
        witnesses(settings),
        BrowserConfig.of(settings),
        Duration.ofDays(settings.integer("suspension_days", 1, 3650, SUSPENSION_DAYS)));
  }

  private static List<ListedWitness> witnesses(Settings settings) throws Settings.Mistake {
    List<ListedWitness> named = new ArrayList<>();
    for (Settings each : settings.tables("witnesses")) {
      each.allowOnly("name", "address", "zone");
      ListedWitness next =
          new ListedWitness(each.string("name"), each.address("address"), each.string("zone", ""));
      if (MalformedException.orEmpty(() -> Optional.of(new UserId(next.name()))).isEmpty()) {
        throw each.mistake("name", "must be the name that the witness was certified under");
      }
      if (named.stream()
          .anyMatch(it -> it.name().equals(next.name()) || it.address().equals(next.address()))) {
        throw settings.mistake("witnesses", "repeats the name or the address of " + next.name());
      }
      named.add(next);
    }
    return named.isEmpty()
        ? ListedWitness.unnamed(settings.addresses("witnesses"))
        : List.copyOf(named);
  }
}
