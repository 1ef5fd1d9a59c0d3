package org.chainmail.web.standin.org.chainmail.protocol.crypto;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.chainmail.protocol.Ed25519;
import org.chainmail.web.js.Libraries;
import org.teavm.jso.typedarrays.Int8Array;

/** libsodium's Ed25519. */
public final class Ed25519Library {
  public static Ed25519Library loadPortable() {
    return new Ed25519Library();
  }

  public static Ed25519Library loadFastest() {
    return loadPortable();
  }

  public static boolean isOfPrimeOrder(byte[] point) {
    return Libraries.isOfPrimeOrder(fromJavaArray(point));
  }

  public static byte[] publicKey(byte[] seed) {
    byte[] pair = Libraries.ed25519KeyPair(fromJavaArray(seed)).toJavaArray();
    return Arrays.copyOfRange(pair, Ed25519.KEY_BYTES, pair.length);
  }

  public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    return Libraries.ed25519Verify(
        fromJavaArray(publicKey), fromJavaArray(message), fromJavaArray(signature));
  }

  public UnaryOperator<byte[]> signerFor(byte[] seed) {
    Int8Array pair = Libraries.ed25519KeyPair(fromJavaArray(seed));
    return message -> Libraries.ed25519Sign(pair, fromJavaArray(message)).toJavaArray();
  }
}
