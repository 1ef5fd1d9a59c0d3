package org.chainmail.client;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes damaged stores after a while, since no erasure reaches them. Only the authority's time
 * counts: a wrong clock must not delete the last copy of what was unsent.
 */
record SetAsideStores(Path home) {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideStores.class);
  private static final Duration KEPT = Duration.ofDays(30);
  private static final String SINCE = "kept-since";

  void review(Device device) {
    if (!folders().isEmpty()) {
      var _ = device.catchUp().thenCompose(_ -> device.authorityTime()).thenAccept(this::deleteOld);
    }
  }

  void deleteOld(Instant now) {
    for (Path folder : folders()) {
      Path since = folder.resolve(SINCE);
      try {
        if (!Files.exists(since)) {
          PrivateFiles.write(since, new Encoder().version().u64(now.toEpochMilli()).toBytes());
        } else if (PrivateFiles.read(since, "date", Decoder::u64)
            < now.minus(KEPT).toEpochMilli()) {
          MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      } catch (IOException e) {
        LOG.debug("Another process may be deleting the same, or the next opening will", e);
      }
    }
  }

  private List<Path> folders() {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(home, "damaged-????????-*")) {
      return ImmutableList.copyOf(folders);
    } catch (IOException e) {
      LOG.debug("The next opening looks again", e);
      return List.of();
    }
  }
}
