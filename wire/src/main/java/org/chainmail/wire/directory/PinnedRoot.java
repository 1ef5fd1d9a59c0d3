package org.chainmail.wire.directory;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RootKey;
import org.chainmail.wire.identity.PrivateFiles;

/** The first {@link RootKey} that a server learned of, in hex. Nothing replaces it. */
final class PinnedRoot {
  private static final String FILE_NAME = "pinned-root";

  private PinnedRoot() {}

  static void keepFirst(Path folder, List<Revocation> learned) throws IOException {
    Optional<RootKey> root = RootKey.firstIn(learned);
    Path file = folder.resolve(FILE_NAME);
    if (root.isPresent() && !Files.exists(file)) {
      PrivateFiles.write(file, (root.get() + "\n").getBytes(StandardCharsets.US_ASCII));
    }
  }
}
