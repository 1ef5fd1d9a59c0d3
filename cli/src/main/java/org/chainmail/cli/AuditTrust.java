package org.chainmail.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.SuccessionReader;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** Where an audit gets the authority's key and its revocations. */
final class AuditTrust {
  @Option(
      names = "--home",
      paramLabel = "H",
      description = "Trust as this device does. The default, if there is one.")
  @Nullable Path home;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Trust this local cluster's authority. The default if there is no device.")
  @Nullable Path dir;

  @ArgGroup(exclusive = false)
  @Nullable Published published;

  /** Public files, which an outside auditor can be given. */
  static final class Published {
    @Option(
        names = "--anchor",
        required = true,
        paramLabel = "FILE",
        description = "The file 'anchor' from any identity folder.")
    Path anchor = Path.of("");

    @Option(
        names = "--directory",
        paramLabel = "FILE",
        description = "The file 'directory' from the authority's folder, for its revocations.")
    @Nullable Path directory;
  }

  Audit load(Consumer<String> warn) throws IOException {
    boolean onlyACluster =
        home == null
            && published == null
            && !DeviceFolder.isEnrolled(Folders.defaultHome())
            && LocalCluster.existsIn(Folders.defaultCluster());
    if (dir != null || onlyACluster) {
      LocalCluster cluster = LocalCluster.open(requireNonNullElse(dir, Folders.defaultCluster()));
      return of(cluster.trustAnchor(), cluster.authorityFolder().resolve(DirectoryLog.FILE_NAME));
    }
    Path folder = requireNonNullElse(home, Folders.defaultHome());
    if (published == null && !DeviceFolder.isEnrolled(folder)) {
      throw new CommandFailure(
          "There is no device in %s to say which authority to trust. Give the hospital's public file with --anchor FILE, or a device with --home."
              .formatted(folder));
    }
    if (published == null) {
      try (Device device = HomeOption.builder(folder).suspended().open()) {
        return device.audit().join();
      }
    }
    TrustAnchor anchor = Identity.loadAnchor(published.anchor);
    if (published.directory != null) {
      return of(anchor, published.directory);
    }
    warn.accept(
        "Without --directory, this cannot say whether a key has been revoked, or the authority's replaced.");
    return new Audit(trustOf(anchor), _ -> false);
  }

  private static Audit of(TrustAnchor anchor, Path directory) throws IOException {
    DirectoryState roster = new DirectoryState();
    SuccessionReader successions = new SuccessionReader(anchor);
    var _ =
        DirectoryLog.replayCopyOf(
            directory,
            anchor,
            (record, _) -> {
              DirectoryChange change = DirectoryChange.parseFrom(record);
              successions.apply(change);
              roster.apply(change);
            });
    return new Audit(trustOf(anchor), roster::isRevoked);
  }

  static Trust trustOf(TrustAnchor anchor) {
    if (anchor.keys().isBehind()) {
      throw new CommandFailure(
          "The authority's key has been replaced. Put the file 'succession', from the same identity folder, beside the anchor.");
    }
    return anchor.newTrust(Ed25519.portable());
  }
}
