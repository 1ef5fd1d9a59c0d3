package org.chainmail.web.patch;

import com.google.protobuf.AbstractMessage;
import com.google.protobuf.UninitializedMessageException;
import org.chainmail.web.compiler.Patch;

/** Without descriptors. */
@Patch("com.google.protobuf.AbstractMessage")
public final class AbstractMessagePatch {
  private AbstractMessagePatch() {}

  /** A generated message comes here only with an object of another class. */
  public static boolean equals(AbstractMessage message, Object other) {
    return false;
  }

  public static int hashCode(AbstractMessage message) {
    return message.toByteString().hashCode();
  }

  public static UninitializedMessageException newUninitializedMessageException(
      AbstractMessage message) {
    return new UninitializedMessageException(message);
  }

  public static String toString(AbstractMessage message) {
    return "a frame of " + message.getSerializedSize() + " bytes";
  }
}
