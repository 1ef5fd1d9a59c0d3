package org.chainmail.protocol;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.chainmail.protocol.crypto.Ed25519Library;

/**
 * Ed25519 under the one acceptance rule. Libraries disagree about odd signatures, and members who
 * disagree about one would disagree about the chain. So keys must be of prime order, R must not be
 * of small order, and the exact (cofactorless) equation must hold.
 */
public final class Ed25519 implements SignatureCheck {
  public static final int KEY_BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;

  private static final List<byte[]> SMALL_ORDER_POINTS =
      Stream.of(
              "0100000000000000000000000000000000000000000000000000000000000000",
              "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
              "0000000000000000000000000000000000000000000000000000000000000000",
              "0000000000000000000000000000000000000000000000000000000000000080",
              "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
              "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
              "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
              "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa")
          .map(HexFormat.of()::parseHex)
          .toList();

  private static final Supplier<Ed25519> PORTABLE =
      Suppliers.memoize(() -> new Ed25519(Ed25519Library.loadPortable()));
  private static final Supplier<Ed25519> FASTEST =
      Suppliers.memoize(() -> new Ed25519(Ed25519Library.loadFastest()));

  private final Ed25519Library library;

  private Ed25519(Ed25519Library library) {
    this.library = library;
  }

  /** For devices: runs on every desktop system, and loads quickly. */
  public static Ed25519 portable() {
    return PORTABLE.get();
  }

  /** For servers: faster on x86-64 Linux, and {@link #portable} elsewhere. */
  public static Ed25519 fastest() {
    return FASTEST.get();
  }

  /** Costs about two verifications, so it is done once for each certificate. */
  public static boolean isValidKey(byte[] publicKey) {
    return publicKey.length == KEY_BYTES && Ed25519Library.isOfPrimeOrder(publicKey);
  }

  @Override
  public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    return signature.length == SIGNATURE_BYTES
        && !startsWithSmallOrderPoint(signature)
        && library.verify(publicKey, message, signature);
  }

  UnaryOperator<byte[]> signerFor(byte[] seed) {
    return library.signerFor(seed);
  }

  private static boolean startsWithSmallOrderPoint(byte[] signature) {
    for (byte[] point : SMALL_ORDER_POINTS) {
      if (Arrays.equals(signature, 0, KEY_BYTES, point, 0, KEY_BYTES)) {
        return true;
      }
    }
    return false;
  }
}
