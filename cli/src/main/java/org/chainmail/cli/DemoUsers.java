package org.chainmail.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.authority.page.Site;
import org.chainmail.client.DeviceFolder;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.TrackedProcess;
import org.chainmail.cluster.Waiting;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.PrivateFiles;

/** The users that {@code up} enrols for a first try, and the process that serves their pages. */
final class DemoUsers {
  private static final List<String> NAMES = List.of("ada", "ben", "cleo");
  private static final Duration LINK_LIFETIME = Duration.ofDays(7);
  private static final Duration START_LIMIT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Path folder;
  private final TrackedProcess pages;

  DemoUsers(LocalCluster cluster) {
    this.cluster = cluster;
    this.folder = cluster.dir().resolve("demo");
    this.pages = new TrackedProcess(folder);
  }

  Path home(String user) {
    return folder.resolve(user);
  }

  boolean isLocked(String user) {
    return DeviceFolder.isLocked(home(user));
  }

  /** All but those who have been revoked as leavers, whom the authority would refuse to invite. */
  List<String> onStaff() throws IOException {
    List<String> users = new ArrayList<>(NAMES);
    try (AuthorityClient authority = cluster.connectToAuthority()) {
      for (String user : NAMES) {
        if (authority.person(new UserId(user)).filter(it -> it.getLeft()).isPresent()) {
          users.remove(user);
        }
      }
    }
    return users;
  }

  /** Enrols whoever is not yet enrolled, and gives each user's link. A locked device gets none. */
  Map<String, String> start(List<String> users) throws IOException {
    PrivateFiles.createFolder(folder); // The log holds the links.
    for (String user : users) {
      if (!DeviceFolder.isEnrolled(home(user))) {
        cluster.enroll(user, home(user));
      }
    }
    List<String> served = users.stream().filter(user -> !isLocked(user)).toList();
    if (served.isEmpty()) {
      return Map.of();
    }
    if (pages.handle().isEmpty()) {
      serve(served);
    }
    return links();
  }

  /**
   * Links that make a browser a device. Each user has a host name of their own, so that one browser
   * can be all three. None if the build has no page, or the cluster's settings name none.
   */
  Map<String, String> browserLinks(List<String> users) throws IOException {
    Map<String, String> links = new LinkedHashMap<>();
    try (AuthorityClient authority = cluster.connectToAuthority()) {
      String page = authority.site().getPage();
      for (String user : Site.isBuilt() && !page.isEmpty() ? users : List.<String>of()) {
        if (isLocked(user)) {
          continue; // A new device would read what the passphrase guards.
        }
        Invitation invitation = authority.inviteOwner(new UserId(user), "", LINK_LIFETIME);
        links.put(user, invitation.linkAt(page.replace("//localhost", "//" + user + ".localhost")));
      }
    }
    return links;
  }

  void stop() {
    pages.stop();
  }

  private void serve(List<String> users) throws IOException {
    Files.deleteIfExists(pages.log());
    List<String> arguments = new ArrayList<>(List.of("app", "--json"));
    users.forEach(user -> arguments.addAll(List.of("--home", user)));
    pages.start(
        Main.class.getName(), arguments, Launch.DEFAULT.detach().withJvmOptions("-Xmx512m"));
    Waiting.until(START_LIMIT, () -> links().size() == users.size() || pages.handle().isEmpty());
    if (links().size() < users.size()) {
      throw pages.failure("could not serve the chat pages");
    }
  }

  private Map<String, String> links() {
    Map<String, String> links = new LinkedHashMap<>();
    try {
      for (String line : Files.readAllLines(pages.log())) {
        if (line.startsWith("{") && line.endsWith("}")) {
          JsonNode page = new ObjectMapper().readTree(line);
          links.put(page.path("user").asText(), page.path("link").asText());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return links;
  }
}
