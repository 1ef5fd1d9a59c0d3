package org.chainmail.client.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.hpke.HPKE;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.device.TestAuthority;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

/** Reads the layouts of docs/encryption.md with code that shares nothing with the library's. */
class SealingTest {
  private static final HexFormat HEX = HexFormat.of();

  private final TestAuthority issuer = new TestAuthority();
  private final byte[] secret = Entropy.bytes(32);
  private final EpochKey key = new EpochKey(secret);
  private final WrappingKey wrapping = new WrappingKey(Entropy.bytes(32));
  private final Certificate ann = device("ann", wrapping.publicKey());
  private final ConversationId ward = ConversationId.foundedBy(7, new byte[1]);

  private Certificate device(String user, byte[] encryptionKey) {
    byte[] signingKey = SigningKey.generate(Ed25519.portable()).publicKey();
    return issuer.certify(
        new Certificate.Claims(Role.DEVICE, new UserId(user), user, signingKey, encryptionKey));
  }

  private byte[] decrypt(byte[] box, int offset, byte[] context) throws Exception {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        Cipher.DECRYPT_MODE,
        new SecretKeySpec(secret, "AES"),
        new GCMParameterSpec(128, box, offset, 12));
    cipher.updateAAD(context);
    return cipher.doFinal(box, offset + 12, box.length - offset - 12);
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  @Test
  void epochSecretsHaveTheDocumentedLayout() throws Exception {
    Sealing.EpochSecrets secrets =
        new Sealing.EpochSecrets(Optional.of(ann.id()), "W", List.of(new EpochKey(new byte[32])));
    byte[] box = Sealing.sealEpoch(key, secrets, Entropy.SOURCE);

    assertThat(HEX.formatHex(decrypt(box, 0, ascii("chainmail/1/sealed-epoch\0"))))
        .isEqualTo("02" + ann.id() + "0000000157" + "00000001" + "00".repeat(32));
    assertThat(Sealing.openEpoch(key, box)).contains(secrets);
  }

  @Test
  void anotherHpkeImplementationOpensAWrap() throws Exception {
    byte[] wrap =
        WrappingKey.wrap(ann, ward, new WrappingKey.Unwrapped(key, new byte[] {9})).orElseThrow();
    HPKE hpke =
        new HPKE(
            HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
    byte[] plain =
        hpke.setupBaseR(
                Arrays.copyOfRange(wrap, 1, 33),
                hpke.deserializePrivateKey(wrapping.secret(), wrapping.publicKey()),
                Bytes.concat(ascii("chainmail/1/sealed-wrap\0"), ward.encode()))
            .open(new byte[0], Arrays.copyOfRange(wrap, 33, wrap.length));

    assertThat(wrap[0]).isEqualTo((byte) 1);
    assertThat(plain).isEqualTo(Bytes.concat(secret, new byte[] {9}));
  }

  @Test
  void wrapOpensOnlyWholeAndForItsDeviceConversationAndEpoch() {
    byte[] wrap =
        WrappingKey.wrap(ann, ward, new WrappingKey.Unwrapped(key, new byte[0])).orElseThrow();

    assertThat(wrapping.unwrap(ward, key.commitment(), wrap).map(WrappingKey.Unwrapped::key))
        .contains(key);
    assertThat(wrapping.unwrap(ward, Hash.ZERO, wrap)).isEmpty();
    assertThat(wrapping.unwrap(ConversationId.foundedBy(7, new byte[2]), key.commitment(), wrap))
        .isEmpty();
    assertThat(new WrappingKey(Entropy.bytes(32)).unwrap(ward, key.commitment(), wrap)).isEmpty();
    for (int i = 0; i < wrap.length; i++) {
      byte[] flipped = wrap.clone();
      flipped[i] ^= 1;
      assertThat(wrapping.unwrap(ward, key.commitment(), flipped)).isEmpty();
      assertThat(wrapping.unwrap(ward, key.commitment(), Arrays.copyOf(wrap, i))).isEmpty();
    }
  }

  @Test
  void deviceWithAKeyOfSmallOrderGetsNoWrapAndStopsNobody() {
    assertThat(
            WrappingKey.wrap(
                device("eve", new byte[32]), ward, new WrappingKey.Unwrapped(key, new byte[0])))
        .isEmpty();
  }
}
