package org.chainmail.authority.push;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.identity.PrivateFiles;

/** Where each device can be woken: a file for each. Devices say so again daily. Thread-safe. */
final class Endpoints {
  private final Path folder;
  private final Map<Hash, String> byDevice = new ConcurrentHashMap<>();

  Endpoints(Path folder) throws IOException {
    this.folder = folder;
    if (Files.isDirectory(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file :
            files.filter(it -> it.getFileName().toString().matches("[0-9a-f]{64}")).toList()) {
          byDevice.put(
              Hash.of(HexFormat.of().parseHex(file.getFileName().toString())),
              new String(Files.readAllBytes(file), UTF_8));
        }
      }
    }
  }

  Optional<String> of(Hash device) {
    return Optional.ofNullable(byDevice.get(device));
  }

  synchronized void put(Hash device, String endpoint) throws IOException {
    if (!endpoint.equals(byDevice.get(device))) {
      PrivateFiles.createFolder(folder);
      PrivateFiles.write(folder.resolve(device.toString()), endpoint.getBytes(UTF_8));
      byDevice.put(device, endpoint);
    }
  }

  /** Does nothing if the device has given another since. */
  synchronized void remove(Hash device, String endpoint) throws IOException {
    if (byDevice.remove(device, endpoint)) {
      Files.deleteIfExists(folder.resolve(device.toString()));
    }
  }
}
