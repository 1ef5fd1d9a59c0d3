package org.chainmail.lab.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.SigningKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedSignaturesTest {
  private final AtomicInteger checks = new AtomicInteger();
  private final SigningKey key = SigningKey.generate(Ed25519.fastest());
  @TempDir Path folder;

  private SharedSignatures worker() throws IOException {
    return new SharedSignatures(
        (publicKey, message, signature) ->
            checks.incrementAndGet() > 0 && Ed25519.fastest().verify(publicKey, message, signature),
        folder.resolve("signatures"));
  }

  @Test
  void onlyIdenticalBytesShareAResult() throws IOException {
    SharedSignatures shared = worker();
    byte[] signature = key.sign(Purpose.ENTRY, Hash.ZERO);
    byte[] message = Purpose.ENTRY.message(Hash.ZERO);
    assertThat(shared.verify(key.publicKey(), message, signature)).isTrue();
    assertThat(shared.verify(key.publicKey(), message.clone(), signature.clone())).isTrue();
    assertThat(checks).hasValue(1);
    assertThat(shared.verify(key.publicKey(), Purpose.HEAD.message(Hash.ZERO), signature))
        .isFalse();
    assertThat(
            shared.verify(SigningKey.generate(Ed25519.fastest()).publicKey(), message, signature))
        .isFalse();
  }

  @Test
  void signatureMadeInOneWorkerNeedsNoCheckInAnotherUnlessItWasAltered() throws IOException {
    SharedSignatures recipient = worker();
    byte[] signature = worker().vouchingFor(key).sign(Purpose.ENTRY, Hash.ZERO);
    byte[] message = Purpose.ENTRY.message(Hash.ZERO);
    assertThat(recipient.verify(key.publicKey(), message, signature)).isTrue();
    assertThat(checks).hasValue(0);

    signature[40] ^= 1;
    assertThat(recipient.verify(key.publicKey(), message, signature)).isFalse();
    assertThat(recipient.verify(key.publicKey(), message, signature)).isFalse();
  }

  @Test
  void deviceThatIsFarBehindStillFindsItsCheck() throws IOException {
    List<byte[]> checked = new ArrayList<>();
    SharedSignatures patient =
        new SharedSignatures((_, message, _) -> checked.add(message), folder.resolve("signatures"));
    for (int pass = 0; pass < 2; pass++) {
      for (int i = 0; i < 20_000; i++) {
        patient.verify(new byte[32], Ints.toByteArray(i), new byte[64]);
      }
    }

    assertThat(checked).hasSizeBetween(20_000, 20_500); // A few displace each other.
  }
}
