package org.chainmail.wire.directory;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.frames.Addresses;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.authority.Feed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where devices find the authority, which servers may know by other names. One thread writes, and
 * any reads.
 */
final class AdvertisedAuthority {
  private static final Logger LOG = LoggerFactory.getLogger(AdvertisedAuthority.class);

  private final Path file;
  private volatile List<HostAndPort> addresses;

  AdvertisedAuthority(Path folder, List<HostAndPort> untilItSays) {
    file = folder.resolve("authority-for-devices");
    addresses = untilItSays;
    try {
      if (Files.exists(file)) {
        addresses = parse(WitnessList.read(file));
      }
    } catch (IOException | MalformedException e) {
      LOG.warn("Waiting for the authority, because {}", e.getMessage());
    }
  }

  List<HostAndPort> get() {
    return addresses;
  }

  void keep(Feed feed) throws IOException {
    List<ByteString> said = feed.getAdvertisedList().asByteStringList();
    if (!said.isEmpty() && !parse(said).equals(addresses)) {
      WitnessList.write(file, said);
      addresses = parse(said);
    }
  }

  private static List<HostAndPort> parse(List<ByteString> texts) {
    return texts.stream().map(it -> Addresses.parse(it.toStringUtf8())).toList();
  }
}
