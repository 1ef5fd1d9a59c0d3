package org.chainmail.cli;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.directory.LevelSupport;

/** The authority's three hosts, as the one that leads sees them. None if it did not say. */
record HostsReport(List<Levels.Server> hosts) {
  HostsReport(Optional<LevelSupport> support) {
    this(support.map(LevelSupport::hosts).orElse(List.of()));
  }

  boolean allServe() {
    return hosts.stream()
        .map(Levels.Server::getHost)
        .allMatch(it -> it == Levels.Server.Host.LEADS || it == Levels.Server.Host.FOLLOWS);
  }

  Optional<String> sentence() {
    return hosts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            hosts.stream()
                .map(HostsReport::describe)
                .collect(Collectors.joining(", ", "The authority: ", ".")));
  }

  List<JsonObject> json() {
    return hosts.stream()
        .map(
            it -> new JsonObject().put("id", it.getName()).put("state", Wording.name(it.getHost())))
        .toList();
  }

  private static String describe(Levels.Server host) {
    return host.getName()
        + switch (host.getHost()) {
          case LEADS -> " leads";
          case FOLLOWS -> " follows";
          case CATCHING_UP -> " is CATCHING UP";
          case NOT_HEARD, NO_HOST, UNRECOGNIZED -> " is NOT HEARD";
        };
  }
}
