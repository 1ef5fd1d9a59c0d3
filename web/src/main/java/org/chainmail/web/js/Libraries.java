package org.chainmail.web.js;

import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSClass;
import org.teavm.jso.JSModule;
import org.teavm.jso.JSObject;
import org.teavm.jso.JSTopLevel;
import org.teavm.jso.typedarrays.Int8Array;

/** The exports of host/libraries.js, which documents them. */
@JSClass
public final class Libraries implements JSObject {
  private Libraries() {}

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array sha256(Int8Array message);

  @JSTopLevel
  @JSModule("#libraries")
  public static native JSObject sha256Start();

  @JSTopLevel
  @JSModule("#libraries")
  public static native void sha256Add(JSObject state, Int8Array part);

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array sha256Finish(JSObject state);

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array hmacSha256(Int8Array key, Int8Array message);

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array chaChaPolyEncrypt(
      Int8Array key, Int8Array nonce, Int8Array context, Int8Array plain);

  @JSTopLevel
  @JSModule("#libraries")
  public static native @Nullable Int8Array chaChaPolyDecrypt(
      Int8Array key, Int8Array nonce, Int8Array context, Int8Array box);

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array aesGcmEncrypt(
      Int8Array key, Int8Array nonce, Int8Array context, Int8Array plain);

  @JSTopLevel
  @JSModule("#libraries")
  public static native @Nullable Int8Array aesGcmDecrypt(
      Int8Array key, Int8Array nonce, Int8Array context, Int8Array box);

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array x25519PublicKey(Int8Array secret);

  @JSTopLevel
  @JSModule("#libraries")
  public static native @Nullable Int8Array x25519(Int8Array secret, Int8Array publicKey);

  @JSTopLevel
  @JSModule("#libraries")
  public static native boolean isOfPrimeOrder(Int8Array point);

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array ed25519KeyPair(Int8Array seed);

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array ed25519Sign(Int8Array keyPair, Int8Array message);

  @JSTopLevel
  @JSModule("#libraries")
  public static native boolean ed25519Verify(
      Int8Array publicKey, Int8Array message, Int8Array signature);

  @JSTopLevel
  @JSModule("#libraries")
  public static native Int8Array randomBytes(int count);

  @JSTopLevel
  @JSModule("#libraries")
  public static native String hex(Int8Array bytes);
}
