package org.chainmail.web.standin.java.security;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.chainmail.web.js.Libraries;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSObject;

/** libsodium's SHA-256. */
public final class MessageDigest {
  private @Nullable JSObject state;

  private MessageDigest() {}

  public static MessageDigest getInstance(String algorithm) throws NoSuchAlgorithmException {
    if (!algorithm.equals("SHA-256")) {
      throw new NoSuchAlgorithmException(algorithm);
    }
    return new MessageDigest();
  }

  public void update(byte[] bytes) {
    Libraries.sha256Add(started(), fromJavaArray(bytes));
  }

  public void update(byte[] bytes, int offset, int length) {
    update(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  public byte[] digest(byte[] last) {
    if (state == null) {
      return Libraries.sha256(fromJavaArray(last)).toJavaArray();
    }
    update(last);
    return digest();
  }

  public byte[] digest() {
    byte[] digest = Libraries.sha256Finish(started()).toJavaArray();
    state = null;
    return digest;
  }

  private JSObject started() {
    if (state == null) {
      state = Libraries.sha256Start();
    }
    return state;
  }
}
