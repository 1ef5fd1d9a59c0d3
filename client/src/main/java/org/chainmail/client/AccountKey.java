package org.chainmail.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * A secret of the operating system's account, under which key files are encrypted so that no prompt
 * is needed to open them. It is kept apart from them, so a copy or backup of their folder is of no
 * use by itself. It is no defence against whoever can read all of the account's files.
 */
public record AccountKey(Path file) implements KeyCover {
  public static final String VARIABLE = "CHAINMAIL_ACCOUNT_KEY";

  private static final byte[] MAGIC = "chainmail-sealed\n".getBytes(StandardCharsets.US_ASCII);
  private static final int LEAST_BYTES = 32;
  private static final int MOST_BYTES = 4096;

  public static AccountKey ofThisAccount() {
    String chosen = System.getenv().getOrDefault(VARIABLE, "");
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    Path file =
        chosen.isEmpty()
            ? Path.of(home, ".local", "state", "chainmail", "account-key")
            : Path.of(chosen);
    return new AccountKey(file.toAbsolutePath());
  }

  public static boolean isSealed(Path file) throws IOException {
    return isSealed(TextFiles.readBytes(file, PrivateFiles.KEY_FILE_BYTES));
  }

  static boolean isSealed(byte[] bytes) {
    return bytes.length > MAGIC.length
        && Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length);
  }

  /** Makes the key if there is none. The result says where the key is. */
  @Override
  public byte[] seal(byte[] secret) throws IOException {
    if (!Files.exists(file)) {
      create();
    }
    try {
      return new Encoder()
          .raw(MAGIC)
          .blob(file.toString().getBytes(StandardCharsets.UTF_8))
          .blob(cipher(Cipher.ENCRYPT_MODE).doFinal(secret))
          .toBytes();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** With this key, or else with the one that it names, since a service may have another home. */
  @Override
  public byte[] unseal(byte[] sealed, Path from) throws IOException {
    if (!isSealed(sealed)) {
      return sealed;
    }
    record Parts(AccountKey key, byte[] wrapped) {}
    Parts parts =
        Decoder.whole(
            Arrays.copyOfRange(sealed, MAGIC.length, sealed.length),
            "encrypted file",
            in ->
                new Parts(
                    new AccountKey(Path.of(new String(in.blob(), StandardCharsets.UTF_8))),
                    in.blob()));
    Optional<byte[]> secret = unwrap(parts.wrapped);
    return (secret.isPresent() ? secret : parts.key.unwrap(parts.wrapped))
        .orElseThrow(
            () ->
                new IOException(
                    "%s is damaged, or was encrypted under an account key that is no longer readable at %s. If it came from another machine, bring that key too, and name it in %s"
                        .formatted(from, parts.key.file, VARIABLE)));
  }

  private Optional<byte[]> unwrap(byte[] wrapped) throws IOException {
    try {
      return Files.isRegularFile(file) && Files.isReadable(file)
          ? Optional.of(cipher(Cipher.DECRYPT_MODE).doFinal(wrapped))
          : Optional.empty();
    } catch (GeneralSecurityException e) {
      return Optional.empty();
    }
  }

  /** AES key wrap with padding, RFC 5649. */
  private Cipher cipher(int mode) throws IOException, GeneralSecurityException {
    byte[] secret = TextFiles.readBytes(file, MOST_BYTES);
    if (secret.length < LEAST_BYTES) {
      throw new IOException(file + " is too short for an account key: it needs 32 random bytes");
    }
    Cipher cipher = Cipher.getInstance("AES/KWP/NoPadding");
    cipher.init(mode, new SecretKeySpec(Hash.digest(secret).bytes(), "AES"));
    return cipher;
  }

  private void create() throws IOException {
    byte[] secret = new byte[LEAST_BYTES];
    new SecureRandom().nextBytes(secret);
    try {
      Files.createDirectories(file.getParent());
      PrivateFiles.writeUnlessPresent(file, secret);
    } catch (IOException e) {
      throw new IOException(
          "cannot make the account key at %s. Name a file that can be written in %s"
              .formatted(file, VARIABLE),
          e);
    }
  }
}
