package org.chainmail.web.js;

import org.teavm.jso.JSBody;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Int8Array;

/** The browser's own coders. TeaVM's damage a character that lies on the edge of their buffers. */
public final class Utf8 {
  private static final JSObject ENCODER = newEncoder();
  private static final JSObject DECODER = newDecoder();
  private static final JSObject HALF_CHARACTER = newHalfCharacter();

  private Utf8() {}

  /** Half a character becomes "?", as on a JVM. */
  public static byte[] encode(String text) {
    return encode(ENCODER, text, HALF_CHARACTER).copyToJavaArray();
  }

  public static String decode(byte[] bytes) {
    return decode(DECODER, Int8Array.fromJavaArray(bytes));
  }

  @JSBody(
      params = {"encoder", "text", "half"},
      script = "return new Int8Array(encoder.encode(text.replace(half, '?')).buffer);")
  private static native Int8Array encode(JSObject encoder, String text, JSObject half);

  @JSBody(
      params = {"decoder", "bytes"},
      script = "return decoder.decode(bytes);")
  private static native String decode(JSObject decoder, Int8Array bytes);

  @JSBody(script = "return new TextEncoder();")
  private static native JSObject newEncoder();

  /** The option keeps a leading byte order mark in the text. */
  @JSBody(script = "return new TextDecoder('utf-8', { ignoreBOM: true });")
  private static native JSObject newDecoder();

  @JSBody(script = "return new RegExp('\\\\p{Cs}', 'gu');")
  private static native JSObject newHalfCharacter();
}
