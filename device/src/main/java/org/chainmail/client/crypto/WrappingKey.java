package org.chainmail.client.crypto;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.Provider;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.conscrypt.Conscrypt;
import org.conscrypt.HpkeContextRecipient;
import org.conscrypt.HpkeContextSender;
import org.conscrypt.OpenSSLX25519PrivateKey;
import org.conscrypt.OpenSSLX25519PublicKey;

/** A device's X25519 private key, to which epoch keys are wrapped by HPKE (RFC 9180, base mode). */
public final class WrappingKey {
  public static final int BYTES = 32;

  private static final String SUITE = "DHKEM_X25519_HKDF_SHA256/HKDF_SHA256/AES_256_GCM";
  private static final byte SUITE_ID = 1;
  private static final byte[] TAG = Sealing.tag("wrap");
  private static final Supplier<Provider> PROVIDER = Suppliers.memoize(Conscrypt::newProvider);

  /** What a wrap holds: the key, and the granter's signed head or no bytes. */
  public record Unwrapped(EpochKey key, byte[] signedHead) {}

  private final byte[] secret;

  public WrappingKey(byte[] secret) {
    if (secret.length != BYTES) {
      throw new MalformedException("an encryption key is 32 bytes, not " + secret.length);
    }
    this.secret = secret.clone();
  }

  /** For storing. */
  public byte[] secret() {
    return secret.clone();
  }

  public byte[] publicKey() {
    byte[] publicKey = new byte[BYTES];
    X25519.generatePublicKey(secret, 0, publicKey, 0);
    return publicKey;
  }

  /** Empty if the device enrolled a key that nothing can be wrapped to. */
  public static Optional<byte[]> wrap(
      Certificate device, ConversationId conversation, Unwrapped contents) {
    try {
      HpkeContextSender hpke = HpkeContextSender.getInstance(SUITE, PROVIDER.get());
      hpke.init(new OpenSSLX25519PublicKey(device.claims().encryptionKey()), info(conversation));
      byte[] box = hpke.seal(Bytes.concat(contents.key.secret(), contents.signedHead), new byte[0]);
      return Optional.of(Bytes.concat(new byte[] {SUITE_ID}, hpke.getEncapsulated(), box));
    } catch (InvalidKeyException | RuntimeException e) {
      // BoringSSL refuses a point of small order, and Conscrypt reports that unchecked.
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Empty unless the wrap is for this device and conversation, and holds that epoch's key. */
  public Optional<Unwrapped> unwrap(ConversationId conversation, Hash epoch, byte[] wrap) {
    if (wrap.length < 1 + BYTES + EpochKey.BYTES || wrap[0] != SUITE_ID) {
      return Optional.empty();
    }
    try {
      HpkeContextRecipient hpke = HpkeContextRecipient.getInstance(SUITE, PROVIDER.get());
      byte[] encapsulated = Arrays.copyOfRange(wrap, 1, 1 + BYTES);
      hpke.init(encapsulated, new OpenSSLX25519PrivateKey(secret), info(conversation));
      byte[] plain = hpke.open(Arrays.copyOfRange(wrap, 1 + BYTES, wrap.length), new byte[0]);
      EpochKey key = new EpochKey(Arrays.copyOf(plain, EpochKey.BYTES));
      return key.commitment().equals(epoch)
          ? Optional.of(new Unwrapped(key, Arrays.copyOfRange(plain, EpochKey.BYTES, plain.length)))
          : Optional.empty();
    } catch (GeneralSecurityException | RuntimeException e) {
      return Optional.empty();
    }
  }

  private static byte[] info(ConversationId conversation) {
    return Bytes.concat(TAG, conversation.encode());
  }
}
