package org.chainmail.client;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.primitives.Aead;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.frames.Addresses;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.wire.directory.Enrolment;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * The secrets in a device's folder, encrypted under a passphrase or else under the account's key.
 *
 * @param dataKey encrypts the secrets in the store
 */
record KeyFile(byte[] signingSeed, byte[] wrappingSecret, byte[] dataKey, Enrolment enrolment) {
  private static final String WHAT = "device key file";
  private static final byte[] CONTEXT =
      "chainmail/1/device-keys".getBytes(StandardCharsets.US_ASCII);
  private static final int SALT_BYTES = 16;

  // The second recommendation of RFC 9106, section 4.
  private static final int ARGON2_KIB = 64 * 1024;
  private static final int ARGON2_PASSES = 3;
  private static final int ARGON2_LANES = 4;

  Credentials credentials() {
    return new Credentials(
        new Signer(enrolment.certificate(), new SigningKey(Ed25519.portable(), signingSeed)),
        new WrappingKey(wrappingSecret),
        enrolment.anchor(),
        enrolment.relays(),
        enrolment.witnesses());
  }

  KeyFile withNewDataKey() {
    return new KeyFile(signingSeed, wrappingSecret, Entropy.bytes(Aead.KEY_BYTES), enrolment);
  }

  /** As the first release left it. */
  static boolean isPlain(Path file) throws IOException {
    return !AccountKey.isSealed(file) && !isLocked(file);
  }

  static boolean isLocked(Path file) throws IOException {
    return !AccountKey.isSealed(file) && Stored.read(file).salt.length > 0;
  }

  static KeyFile read(Path file, @Nullable String passphrase) throws IOException {
    Stored stored = Stored.read(file);
    byte[] plain = stored.contents;
    if (stored.salt.length > 0) {
      if (passphrase == null) {
        throw new ChainmailException(
            "the device in " + file.getParent() + " is locked: give its passphrase");
      }
      plain =
          Aead.open(stretch(passphrase, stored.salt), CONTEXT, stored.contents)
              .orElseThrow(() -> new ChainmailException("the passphrase is wrong"));
    }
    try {
      return Decoder.whole(plain, WHAT, KeyFile::read);
    } catch (MalformedException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private static KeyFile read(Decoder in) {
    return new KeyFile(
        in.raw(Ed25519.KEY_BYTES),
        in.raw(WrappingKey.BYTES),
        in.raw(Aead.KEY_BYTES),
        new Enrolment(Certificate.read(in), TrustAnchor.read(in), addresses(in), addresses(in)));
  }

  void write(Path file, @Nullable String passphrase) throws IOException {
    Encoder out = new Encoder().raw(signingSeed).raw(wrappingSecret).raw(dataKey);
    enrolment.anchor().write(enrolment.certificate().write(out));
    for (List<HostAndPort> addresses : List.of(enrolment.relays(), enrolment.witnesses())) {
      out.list(addresses, (address, o) -> o.name(address.toString()));
    }
    byte[] contents = out.toBytes();
    if (passphrase == null) {
      byte[] stored = new Stored(new byte[0], contents).encode();
      PrivateFiles.write(file, AccountKey.ofThisAccount().seal(stored));
    } else {
      byte[] salt = Entropy.bytes(SALT_BYTES);
      byte[] box = Aead.seal(stretch(passphrase, salt), CONTEXT, contents, Entropy.SOURCE);
      PrivateFiles.write(file, new Stored(salt, box).encode());
    }
  }

  private static List<HostAndPort> addresses(Decoder in) {
    return in.list(address -> Addresses.parse(address.name()));
  }

  private static byte[] stretch(String passphrase, byte[] salt) {
    Argon2BytesGenerator argon2 = new Argon2BytesGenerator();
    argon2.init(
        new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
            .withSalt(salt)
            .withMemoryAsKB(ARGON2_KIB)
            .withIterations(ARGON2_PASSES)
            .withParallelism(ARGON2_LANES)
            .build());
    byte[] key = new byte[Aead.KEY_BYTES];
    // Keyboards differ in how they compose an accented letter.
    String normal = Normalizer.normalize(passphrase, Normalizer.Form.NFKC);
    argon2.generateBytes(normal.getBytes(StandardCharsets.UTF_8), key);
    return key;
  }

  /** The salt is empty unless the contents are locked. */
  private record Stored(byte[] salt, byte[] contents) {
    static Stored read(Path file) throws IOException {
      return PrivateFiles.read(
          file, WHAT, AccountKey.ofThisAccount(), in -> new Stored(in.blob(), in.blob()));
    }

    byte[] encode() {
      return new Encoder().version().blob(salt).blob(contents).toBytes();
    }
  }
}
