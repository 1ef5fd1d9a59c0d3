package org.chainmail.cli;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.protocol.Level;
import org.chainmail.wire.Release;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.directory.LevelSupport;

/**
 * The feature level and the servers' releases.
 *
 * @param support empty if the authority did not say
 */
record LevelReport(ClusterStatus status, Optional<LevelSupport> support) {
  Optional<String> releaseOf(String server) {
    return status.getNodesList().stream()
        .filter(node -> node.getUp() && node.getSpec().getName().equals(server))
        .map(node -> Release.stated(node.getRelease()))
        .findAny()
        .or(() -> support.flatMap(it -> it.releaseOf(server)));
  }

  /** All that the authority knows of. */
  List<String> servers() {
    return support.stream()
        .flatMap(it -> it.levels().getServersList().stream())
        .map(Levels.Server::getName)
        .toList();
  }

  /** Empty if nobody answered. */
  private Optional<Level> active() {
    Optional<Level> ofNode =
        status.getReportedBy().isEmpty()
            ? Optional.empty()
            : Optional.of(Level.stated(status.getLevel()));
    return Stream.concat(ofNode.stream(), support.map(LevelSupport::active).stream())
        .reduce(Level::max);
  }

  Optional<String> sentence() {
    return active().map(level -> "Feature " + level + "." + outlook(level));
  }

  private String outlook(Level active) {
    if (support.isEmpty()) {
      return active.isBelow(Level.NEWEST)
          ? " The authority must be up, and upgraded, to say who lacks " + Level.NEWEST + "."
          : "";
    }
    LevelSupport known = support.get();
    String devices =
        known.devicesBelow(Level.NEWEST) == 0 ? "" : " " + devicesBelow(known, Level.NEWEST);
    if (active.isAtLeast(Level.NEWEST)) {
      return devices.isEmpty() ? "" : devices + " They are shut out until they update.";
    }
    List<String> obstacles = known.obstaclesTo(Level.NEWEST);
    return (obstacles.isEmpty()
            ? " Every server is ready for 'chainmail cluster level %d'."
                .formatted(Level.NEWEST.number())
            : " It cannot rise yet: %s%s."
                .formatted(
                    obstacles.getFirst(),
                    obstacles.size() == 1 ? "" : ", and %d more".formatted(obstacles.size() - 1)))
        + devices;
  }

  static String devicesBelow(LevelSupport support, Level level) {
    return "Devices not known to support %s: %d.".formatted(level, support.devicesBelow(level));
  }

  JsonObject json() {
    return new JsonObject()
        .put("active", active().map(Level::number).orElse(null))
        .put("newest", Level.NEWEST.number())
        .put("obstacles", support.map(it -> it.obstaclesTo(Level.NEWEST)).orElse(null))
        .put("devices_below_newest", support.map(it -> it.devicesBelow(Level.NEWEST)).orElse(null));
  }
}
