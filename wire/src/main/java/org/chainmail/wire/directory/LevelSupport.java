package org.chainmail.wire.directory;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.Levels;

/** The authority's account of who supports which feature level. */
public record LevelSupport(Levels levels) {
  public static final int USERS_NAMED = 1000;
  private static final int USERS_SHOWN = 20;

  public Level active() {
    return Level.stated(levels.getActive());
  }

  /** A clause for each server that stands in the way. */
  public List<String> obstaclesTo(Level wanted) {
    return levels.getServersList().stream()
        .filter(server -> server.getSupported() < wanted.number())
        .map(
            server ->
                server.getSupported() == 0
                    ? server.getName() + " is not following the authority"
                    : "%s runs %s, which has no %s"
                        .formatted(server.getName(), server.getRelease(), wanted))
        .toList();
  }

  /** The end of a sentence. */
  public static String some(List<String> users) {
    return String.join(", ", Iterables.limit(users, USERS_SHOWN))
        + (users.size() > USERS_SHOWN
            ? ". 'chainmail cluster level --json' lists up to 1,000."
            : ".");
  }

  public int devicesBelow(Level wanted) {
    return below(wanted).mapToInt(Levels.Devices::getCount).sum();
  }

  /** Not all, if they are thousands. */
  public List<String> usersBelow(Level wanted) {
    return below(wanted).flatMap(it -> it.getUsersList().stream()).distinct().toList();
  }

  /** The authority's three hosts, or none if it has just one. */
  public List<Levels.Server> hosts() {
    return levels.getServersList().stream()
        .filter(it -> it.getHost() != Levels.Server.Host.NO_HOST)
        .toList();
  }

  /** The host that answered. */
  public String leader() {
    return hosts().stream()
        .filter(it -> it.getHost() == Levels.Server.Host.LEADS)
        .findFirst()
        .orElse(levels.getServers(0))
        .getName();
  }

  /** Empty unless the server follows the authority. */
  public Optional<String> releaseOf(String name) {
    return levels.getServersList().stream()
        .filter(server -> server.getName().equals(name) && server.getSupported() > 0)
        .map(Levels.Server::getRelease)
        .findFirst();
  }

  private Stream<Levels.Devices> below(Level wanted) {
    return levels.getDevicesList().stream().filter(it -> it.getSupported() < wanted.number());
  }
}
