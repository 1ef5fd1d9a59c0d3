package org.chainmail.cluster.install;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Optional;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * The tokens that an operator has given out, kept in their identity's folder: {@code NAME.token}
 * until that host has joined, and {@code NAME.used}, the public key of the first host to show it.
 */
public final class Tokens {
  public static final Duration LIFETIME = Duration.ofDays(1);

  private final Path folder;
  private final Identity operator;
  private final InstantSource clock;

  public Tokens(Path operatorFolder, Identity operator, InstantSource clock) {
    this.folder = operatorFolder.resolve("tokens");
    this.operator = operator;
    this.clock = clock;
  }

  /** Any earlier one for that host stops working. */
  public JoinToken issue(Host host, boolean replaces) throws IOException {
    JoinToken token = JoinToken.issue(host, operator, clock.instant().plus(LIFETIME), replaces);
    PrivateFiles.createFolder(folder);
    PrivateFiles.write(tokenFile(host), (token.toText() + "\n").getBytes(StandardCharsets.UTF_8));
    // Only now, so that a crash cannot leave a used token open to another host.
    Files.deleteIfExists(usedFile(host));
    return token;
  }

  /** One that has expired, or no longer suits the host's line, gives way to a new one. */
  public Optional<JoinToken> open(Host host) throws IOException {
    if (!Files.exists(tokenFile(host))) {
      return Optional.empty();
    }
    JoinToken token = JoinToken.parse(TextFiles.read(tokenFile(host), JoinToken.MOST_CHARS));
    return Optional.of(
        token.suits(host) && clock.instant().isBefore(token.expiry())
            ? token
            : issue(host, token.replaces()));
  }

  /** False if a host with another key was first. */
  boolean claim(Host host, byte[] signingKey) throws IOException {
    PrivateFiles.writeUnlessPresent(usedFile(host), signingKey);
    return Arrays.equals(Files.readAllBytes(usedFile(host)), signingKey);
  }

  boolean isClaimed(Host host) {
    return Files.exists(usedFile(host));
  }

  void close(Host host) throws IOException {
    Files.deleteIfExists(tokenFile(host));
    PrivateFiles.syncFolder(folder);
  }

  private Path tokenFile(Host host) {
    return folder.resolve(host.name() + ".token");
  }

  private Path usedFile(Host host) {
    return folder.resolve(host.name() + ".used");
  }
}
