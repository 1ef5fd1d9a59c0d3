package org.chainmail.authority.push;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The devices whose push has begun and not ended, each a file, so that a restart does not drop it.
 */
record OwedPushes(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(OwedPushes.class);

  List<Certificate> all() throws IOException {
    List<Certificate> devices = new ArrayList<>();
    for (Path file : HashNamedFiles.in(folder)) {
      devices.add(Certificate.decode(Files.readAllBytes(file)));
    }
    return devices;
  }

  void add(Certificate device) {
    try {
      if (!Files.exists(fileOf(device))) {
        PrivateFiles.write(fileOf(device), device.encode());
      }
    } catch (IOException e) {
      LOG.warn("A restart would drop the push to {}", device, e);
    }
  }

  void remove(Certificate device) {
    try {
      Files.deleteIfExists(fileOf(device));
    } catch (IOException e) {
      LOG.warn("{} will be woken again after a restart", device, e);
    }
  }

  private Path fileOf(Certificate device) {
    return folder.resolve(device.id().toString());
  }
}
