package org.chainmail.wire.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bearer tokens that are let in, each on a line of a file, and followed by its scopes. The file
 * is read again each second, so one can be replaced or withdrawn with no restart. Thread-safe.
 */
public final class Tokens {
  private static final Logger LOG = LoggerFactory.getLogger(Tokens.class);
  private static final int LEAST_CHARS = 32;
  private static final String SCHEME = "bearer ";
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.whitespace().or(CharMatcher.is(','))).omitEmptyStrings();

  private final Path file;
  private final List<String> scopes;
  private final Supplier<Map<Hash, Set<String>>> byDigest;

  /**
   * Makes the file if there is none, with a new token that has every scope.
   *
   * @param scopes all that there are. If there are any, each token needs one
   */
  public Tokens(Path file, List<String> scopes) throws IOException {
    this.file = file;
    this.scopes = scopes;
    if (!Files.exists(file)) {
      byte[] secret = new byte[32];
      new SecureRandom().nextBytes(secret);
      String line = HexFormat.of().formatHex(secret) + " " + String.join(" ", scopes);
      PrivateFiles.writeUnlessPresent(file, (line.strip() + "\n").getBytes(UTF_8));
    }
    if (read().isEmpty()) {
      throw new IOException(file + " holds no token. Delete it, and one will be made");
    }
    byDigest = Suppliers.memoizeWithExpiration(this::readOrNone, Duration.ofSeconds(1));
  }

  private Map<Hash, Set<String>> read() throws IOException {
    Map<Hash, Set<String>> all = new HashMap<>();
    List<String> lines = TextFiles.read(file).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      List<String> words = WORDS.splitToList(lines.get(i));
      if (words.isEmpty() || words.getFirst().startsWith("#")) {
        continue;
      }
      if (words.getFirst().length() < LEAST_CHARS) {
        throw new IOException(
            "each token in %s must have %d characters or more".formatted(file, LEAST_CHARS));
      }
      Set<String> granted = Set.copyOf(words.subList(1, words.size()));
      if (!scopes.containsAll(granted) || granted.isEmpty() != scopes.isEmpty()) {
        String wanted = scopes.isEmpty() ? "nothing" : "some of " + String.join(", ", scopes);
        throw new IOException(
            "the token on line %d of %s must be followed by %s".formatted(i + 1, file, wanted));
      }
      all.put(digest(words.getFirst()), granted);
    }
    return all;
  }

  private Map<Hash, Set<String>> readOrNone() {
    try {
      return read();
    } catch (IOException e) {
      LOG.warn("No token is let in: {}", e.getMessage());
      return Map.of();
    }
  }

  /** Digests are compared, so the time that it takes says nothing of a token. */
  Optional<Set<String>> scopesOf(String authorization) {
    return Optional.of(authorization)
        .filter(it -> Ascii.toLowerCase(it).startsWith(SCHEME))
        .map(it -> byDigest.get().get(digest(it.substring(SCHEME.length()).strip())));
  }

  private static Hash digest(String token) {
    return Hash.digest(token.getBytes(UTF_8));
  }
}
