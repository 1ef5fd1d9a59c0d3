package org.chainmail.web.patch;

import org.chainmail.web.compiler.Patch;
import org.jspecify.annotations.Nullable;

/** Looking a class up by its name would list them all, at every start. */
@Patch("com.google.protobuf.Android")
public final class AndroidPatch {
  private AndroidPatch() {}

  @Patch.Static
  public static @Nullable Class<?> getClassForName(String name) {
    return null;
  }
}
