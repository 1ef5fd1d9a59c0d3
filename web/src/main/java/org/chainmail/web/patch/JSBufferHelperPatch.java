package org.chainmail.web.patch;

import org.chainmail.web.compiler.Patch;
import org.chainmail.web.js.ByteCopies;
import org.teavm.jso.JSBody;
import org.teavm.jso.typedarrays.ArrayBufferView;
import org.teavm.jso.typedarrays.Int8Array;

/** TeaVM makes a new view of a buffer's bytes at each use. See {@link ByteCopies}. */
@Patch("java.nio.JSBufferHelper")
public final class JSBufferHelperPatch {
  private JSBufferHelperPatch() {}

  @Patch.Static
  public static Int8Array toInt8Array(ArrayBufferView view) {
    return bytesOf(view);
  }

  @JSBody(
      params = "view",
      script =
          "return view instanceof Int8Array ? view"
              + " : new Int8Array(view.buffer, view.byteOffset, view.byteLength);")
  private static native Int8Array bytesOf(ArrayBufferView view);
}
