package org.chainmail.authority;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.chainmail.authority.push.WakingFiles;
import org.chainmail.protocol.Role;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;

/**
 * Keeps a folder ready to be opened as the authority. It signs no head: cut off from a live
 * primary, it would vouch for a list that lacks revocations.
 */
final class Standby implements AutoCloseable {
  static final String NAME = "standby";

  private static final Duration COPY_EVERY = Duration.ofSeconds(1);

  final DirectoryMirror mirror;

  private final CountDownLatch stopping = new CountDownLatch(1);
  private final Thread copier;
  private volatile Optional<String> trouble = Optional.of("they have not been asked for yet");

  Standby(Path folder, Issuer issuer, HostAndPort primary) throws IOException {
    Identity identity = issuer.newIdentity(Role.OPERATOR, NAME);
    mirror = DirectoryMirror.start(identity, folder, List.of(primary), _ -> {});
    copier =
        Thread.ofPlatform()
            .name("open-wakings")
            .daemon()
            .start(() -> copyWakings(identity, primary, folder));
  }

  Optional<String> whyNotReady() {
    return mirror
        .whyNotFollowing()
        .or(() -> trouble.map(why -> "the authority's open calls are not being copied: " + why));
  }

  void bindTo(MeterRegistry registry) {
    mirror.bindTo(registry);
  }

  private void copyWakings(Identity identity, HostAndPort primary, Path folder) {
    do {
      try (AuthorityClient authority = AuthorityClient.connect(identity, List.of(primary))) {
        do {
          WakingFiles.keep(authority.openWakings(), folder);
          trouble = Optional.empty();
        } while (goesOn());
      } catch (IOException | RuntimeException e) {
        trouble = Optional.of(e.toString());
      }
    } while (goesOn());
  }

  private boolean goesOn() {
    return !Uninterruptibles.awaitUninterruptibly(stopping, COPY_EVERY);
  }

  @Override
  public void close() {
    stopping.countDown();
    mirror.close();
    copier.interrupt();
    Uninterruptibles.joinUninterruptibly(copier);
  }
}
