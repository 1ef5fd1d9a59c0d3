package org.chainmail.cluster.install;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.identity.PrivateFiles;

/** Where a joining host keeps one server. Every step is safe to repeat. */
public interface Installation {
  ServerSettings.Folders folders();

  Path settingsFile();

  /** Before the token is used, so that a host which cannot go on does not use it up. */
  void prepare() throws IOException, InterruptedException;

  /** Encrypted. */
  void keepAuthorityKey(byte[] key) throws IOException, InterruptedException;

  /** To the user that the server runs as. */
  void handOver(Path folder) throws IOException, InterruptedException;

  /** All in one folder, for a container or any other service manager. */
  record InFolder(Path folder, Kind kind, KeyCover cover) implements Installation {
    @Override
    public ServerSettings.Folders folders() {
      return ServerSettings.Folders.in(folder.toAbsolutePath());
    }

    @Override
    public Path settingsFile() {
      return folder.resolve(Host.wordFor(kind) + ".toml");
    }

    @Override
    public void prepare() throws IOException {
      Files.createDirectories(folder);
      if (kind == Kind.AUTHORITY) {
        var _ = cover.seal(new byte[1]);
      }
    }

    @Override
    public void keepAuthorityKey(byte[] key) throws IOException {
      PrivateFiles.write(folders().key(), cover.seal(key));
    }

    @Override
    public void handOver(Path owned) {}
  }
}
