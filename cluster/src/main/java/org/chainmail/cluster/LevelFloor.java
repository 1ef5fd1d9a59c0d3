package org.chainmail.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.chainmail.protocol.Level;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.LevelSupport;

/** For a cluster whose folder is below {@link Level#FLOOR}, where nodes and witnesses wait. */
final class LevelFloor {
  private LevelFloor() {}

  /** Only the authority can say for sure, since a disk may be older than the last rise. */
  static boolean mayBeUnmet(List<Server> servers) {
    return servers.stream()
        .flatMap(server -> DirectoryLog.markedLevel(server.directoryFolder()).stream())
        .anyMatch(level -> level.isBelow(Level.FLOOR));
  }

  /** Once every server has been started on this release. It cannot serve older devices anyway. */
  static void rise(LocalCluster cluster, Duration limit) {
    var _ =
        Waiting.until(
            limit,
            () ->
                cluster.servers().stream().allMatch(Server::requireUp)
                    && cluster.levels().filter(LevelFloor::canServeOrRise).isPresent());
    try (AuthorityClient authority = cluster.connectToAuthority()) {
      if (authority.levels(false).active().isBelow(Level.FLOOR)) {
        authority.raiseLevel(Level.FLOOR, Integer.MAX_VALUE);
      }
    } catch (IOException e) {
      throw new ClusterException(
          "The cluster cannot rise to feature %s: %s. See 'From an earlier release' in docs/upgrading.md."
              .formatted(Level.FLOOR, e.getMessage()));
    }
  }

  private static boolean canServeOrRise(LevelSupport support) {
    return support.active().isAtLeast(Level.FLOOR) || support.obstaclesTo(Level.FLOOR).isEmpty();
  }
}
