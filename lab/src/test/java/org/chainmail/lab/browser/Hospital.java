package org.chainmail.lab.browser;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.directory.AuthorityClient;

/** A real cluster of three nodes, with its authority and witness, that the tests here share. */
final class Hospital implements AutoCloseable {
  private final Path dir = Files.createTempDirectory("chainmail-browser");
  private final LocalCluster cluster;

  Hospital() throws IOException {
    cluster = LocalCluster.create(dir, ClusterPlan.ofNodes(3).withShards(2));
    try {
      cluster.start();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  String invite(UserId user, String displayName) throws IOException {
    return invitation(user, displayName).toText();
  }

  Invitation invitation(UserId user, String displayName) throws IOException {
    try (AuthorityClient authority = authority()) {
      return authority.inviteOwner(user, displayName, Duration.ofHours(1));
    }
  }

  /** The caller closes it. */
  PageSite site() throws IOException {
    return new PageSite(cluster.operator().anchor(), cluster.authorityServer().address());
  }

  LocalCluster cluster() {
    return cluster;
  }

  /** From backups that are made now. Every shard is then closed. */
  void restoreEveryNode() throws IOException {
    Path backups = Files.createTempDirectory(dir, "backups");
    try (ClusterAdmin admin = new ClusterAdmin(cluster.operator())) {
      for (Server node : cluster.nodes()) {
        String to = backups.resolve(node.name()).toString();
        admin.send(
            List.of(node.address()),
            ClusterCommand.newBuilder().setBackupTo(to).build(),
            Chromium.PATIENCE);
      }
    }
    cluster.nodes().forEach(Server::kill);
    for (Server node : cluster.nodes()) {
      MoreFiles.deleteRecursively(node.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
      Files.move(backups.resolve(node.name()), node.dataDir());
    }
    cluster.start(cluster.nodes());
  }

  Server leaderOf(ConversationId conversation) {
    ClusterStatus status = cluster.awaitReady();
    return cluster.server(
        status.getShards(conversation.shard() % status.getShardsCount()).getLeader());
  }

  List<PersonRecord> peopleNamed(String start) throws IOException {
    try (AuthorityClient authority = authority()) {
      return authority.people().stream().filter(it -> it.getName().startsWith(start)).toList();
    }
  }

  void revokeLeaver(UserId user) throws IOException {
    try (AuthorityClient authority = authority()) {
      authority.revokeLeaver(user);
    }
  }

  AuthorityClient authority() throws IOException {
    return AuthorityClient.connect(
        cluster.operator(), List.of(cluster.authorityServer().address()));
  }

  @Override
  public void close() throws IOException {
    cluster.kill();
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
