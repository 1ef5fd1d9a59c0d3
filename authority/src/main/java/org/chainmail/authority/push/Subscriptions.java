package org.chainmail.authority.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * Where each device can be woken. Each has a file of up to three lines: the endpoint, and the key
 * and the secret in hexadecimal. Devices say so again as they open. The last that its push service
 * ended is kept too, since a browser may not hear of that. Thread-safe.
 */
final class Subscriptions {
  private static final HexFormat HEX = HexFormat.of();
  private static final String ENDED = ".ended";

  private final Path folder;
  private final Map<Hash, PushSubscription> byDevice = new ConcurrentHashMap<>();
  private final Set<PushSubscription> ended = ConcurrentHashMap.newKeySet();

  Subscriptions(Path folder) throws IOException {
    this.folder = folder;
    if (Files.isDirectory(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.toList()) {
          String name = file.getFileName().toString();
          if (name.matches("[0-9a-f]{64}")) {
            byDevice.put(Hash.of(HEX.parseHex(name)), read(file));
          } else if (name.endsWith(ENDED)) {
            ended.add(read(file));
          }
        }
      }
    }
  }

  private static PushSubscription read(Path file) throws IOException {
    List<String> lines = Splitter.on('\n').splitToList(Files.readString(file) + "\n\n");
    return PushSubscription.newBuilder()
        .setEndpoint(lines.get(0))
        .setP256Dh(ByteString.fromHex(lines.get(1)))
        .setAuth(ByteString.fromHex(lines.get(2)))
        .build();
  }

  Optional<PushSubscription> of(Hash device) {
    return Optional.ofNullable(byDevice.get(device));
  }

  synchronized void put(Hash device, PushSubscription subscription) throws IOException {
    if (ended.contains(subscription)) {
      throw new AuthorityRefusal(AuthorityRefusal.SUBSCRIPTION_ENDED);
    }
    if (!of(device).equals(Optional.of(subscription))) {
      String lines =
          String.join(
              "\n",
              subscription.getEndpoint(),
              HEX.formatHex(subscription.getP256Dh().toByteArray()),
              HEX.formatHex(subscription.getAuth().toByteArray()));
      PrivateFiles.createFolder(folder);
      PrivateFiles.write(folder.resolve(device.toString()), lines.getBytes(UTF_8));
      byDevice.put(device, subscription);
    }
  }

  synchronized void remove(Hash device) throws IOException {
    if (byDevice.remove(device) != null) {
      Files.deleteIfExists(folder.resolve(device.toString()));
    }
  }

  /** Does nothing if the device has given another since. */
  synchronized void markEnded(Hash device, PushSubscription subscription) throws IOException {
    if (byDevice.remove(device, subscription)) {
      ended.add(subscription);
      Files.move(folder.resolve(device.toString()), folder.resolve(device + ENDED), ATOMIC_MOVE);
    }
  }
}
