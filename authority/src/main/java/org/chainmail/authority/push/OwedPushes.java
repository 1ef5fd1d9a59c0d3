package org.chainmail.authority.push;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Set;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The devices that are owed a push, so that a restart does not drop it. Each is an empty file, so
 * one sync serves a whole ward.
 */
record OwedPushes(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(OwedPushes.class);

  Set<Hash> all() throws IOException {
    return HashNamedFiles.in(folder).stream()
        .map(file -> Hash.of(HexFormat.of().parseHex(file.getFileName().toString())))
        .collect(toSet());
  }

  void add(Hash device) {
    try {
      Files.write(fileOf(device), new byte[0]);
    } catch (IOException e) {
      LOG.warn("A restart would drop the push to {}", device, e);
    }
  }

  void sync() {
    try {
      PrivateFiles.syncFolder(folder);
    } catch (IOException e) {
      LOG.warn("A power cut would drop the pushes that wait", e);
    }
  }

  void remove(Hash device) {
    try {
      Files.deleteIfExists(fileOf(device));
    } catch (IOException e) {
      LOG.warn("{} will be woken again after a restart", device, e);
    }
  }

  private Path fileOf(Hash device) {
    return folder.resolve(device.toString());
  }
}
