package org.chainmail.wire.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a feature level that reached a server ahead of its copy of the directory. */
final class OverheardLevel {
  private static final Logger LOG = LoggerFactory.getLogger(OverheardLevel.class);
  private static final String FILE = "overheard-level";

  private OverheardLevel() {}

  static void keep(Path folder, Revocation signed) {
    try {
      PrivateFiles.write(
          folder.resolve(FILE), new Encoder().version().blob(signed.encode()).toBytes());
    } catch (IOException e) {
      LOG.error("Cannot store the new feature level: {}", e.toString());
    }
  }

  static Optional<Revocation> load(Path folder) {
    if (!Files.exists(folder.resolve(FILE))) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          PrivateFiles.read(
              folder.resolve(FILE), "feature level", in -> Revocation.decode(in.blob())));
    } catch (IOException | MalformedException e) {
      LOG.warn("Going by the directory's feature level, because {}", e.getMessage());
      return Optional.empty();
    }
  }
}
