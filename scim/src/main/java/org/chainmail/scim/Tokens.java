package org.chainmail.scim;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bearer tokens that are let in, one on each line of a file. It is read again each second, so
 * one can be replaced or withdrawn with no restart. Thread-safe.
 */
public final class Tokens {
  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final int LEAST_CHARS = 32;
  private static final String SCHEME = "bearer ";

  private final Supplier<Set<Hash>> digests;

  /** Makes the file, with a new token, if there is none. */
  public Tokens(Path file) throws IOException {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    if (!Files.exists(file)) {
      PrivateFiles.writeUnlessPresent(
          file, (HexFormat.of().formatHex(secret) + "\n").getBytes(UTF_8));
    }
    if (read(file).isEmpty()) {
      throw new IOException(file + " holds no token. Delete it, and one will be made");
    }
    digests = Suppliers.memoizeWithExpiration(() -> readOrNone(file), Duration.ofSeconds(1));
  }

  private static Set<Hash> read(Path file) throws IOException {
    List<String> tokens =
        TextFiles.read(file).lines().map(String::strip).filter(it -> !it.isEmpty()).toList();
    if (tokens.stream().anyMatch(it -> it.length() < LEAST_CHARS)) {
      throw new IOException(
          "each token in %s must have %d characters or more".formatted(file, LEAST_CHARS));
    }
    return tokens.stream().map(Tokens::digest).collect(Collectors.toSet());
  }

  private static Set<Hash> readOrNone(Path file) {
    try {
      return read(file);
    } catch (IOException e) {
      LOG.warn("No token is let in: {}", e.getMessage());
      return Set.of();
    }
  }

  /** Digests are compared, so the time that it takes says nothing of a token. */
  boolean admit(String authorization) {
    return Ascii.toLowerCase(authorization).startsWith(SCHEME)
        && digests.get().contains(digest(authorization.substring(SCHEME.length()).strip()));
  }

  private static Hash digest(String token) {
    return Hash.digest(token.getBytes(UTF_8));
  }
}
