package org.chainmail.lab.bench.worker;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.SignatureCheck;
import org.chainmail.protocol.SigningKey;

/**
 * Remembers the signatures that are known to be valid on this machine, because one of its workers
 * has checked or made them. Any other bytes are checked in full. Thread-safe.
 *
 * <p>It holds a minute or so of heavy traffic. With a shorter memory, devices that fall behind each
 * repeat the check, and so fall further behind.
 */
final class SharedSignatures implements SignatureCheck {
  private static final int REMEMBERED = 1 << 20;

  private final SignatureCheck verifier;

  /** One word of each digest, at a place that another gives. A lost write only costs a check. */
  private final LongBuffer valid;

  /** The workers of one machine give the same file. */
  SharedSignatures(SignatureCheck verifier, Path file) throws IOException {
    this.verifier = verifier;
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      long bytes = (long) Long.BYTES * REMEMBERED;
      valid = channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes).load().asLongBuffer();
    }
  }

  /** The same key, whose signatures nobody here need check. */
  SigningKey vouchingFor(SigningKey key) {
    byte[] publicKey = key.publicKey();
    return key.telling((message, signature) -> remember(digest(publicKey, message, signature)));
  }

  @Override
  public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    Hash digest = digest(publicKey, message, signature);
    if (valid.get(placeOf(digest)) == digest.b()) {
      return true;
    }
    boolean passed = verifier.verify(publicKey, message, signature);
    if (passed) {
      remember(digest);
    }
    return passed;
  }

  private void remember(Hash digest) {
    valid.put(placeOf(digest), digest.b());
  }

  private static int placeOf(Hash digest) {
    return (int) digest.a() & (REMEMBERED - 1);
  }

  private static Hash digest(byte[] publicKey, byte[] message, byte[] signature) {
    int bytes = 3 * Integer.BYTES + publicKey.length + message.length + signature.length;
    return Hash.digest(new Encoder(bytes).blob(publicKey).blob(message).blob(signature).toBytes());
  }
}
