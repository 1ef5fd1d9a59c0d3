package org.chainmail.web.js;

import org.teavm.jso.JSBody;
import org.teavm.jso.typedarrays.Int8Array;

/** A short array has no buffer until a view of it is asked for, which costs more than a loop. */
public final class ByteCopies {
  private ByteCopies() {}

  /** Between two arrays that do not overlap. The caller has checked the bounds. */
  @JSBody(
      params = {"from", "start", "to", "at", "count"},
      script =
          """
          if (count === from.length) to.set(from, at);
          else if (count > 64) to.set(from.subarray(start, start + count), at);
          else for (var i = 0; i < count; i++) to[at + i] = from[start + i];
          """)
  public static native void copy(Int8Array from, int start, Int8Array to, int at, int count);
}
