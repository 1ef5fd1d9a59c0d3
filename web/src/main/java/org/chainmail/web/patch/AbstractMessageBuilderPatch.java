package org.chainmail.web.patch;

import com.google.protobuf.AbstractMessage;
import com.google.protobuf.Message;
import com.google.protobuf.UninitializedMessageException;
import org.chainmail.web.compiler.Patch;

/** Without descriptors. */
@Patch("com.google.protobuf.AbstractMessage$Builder")
public final class AbstractMessageBuilderPatch {
  private AbstractMessageBuilderPatch() {}

  /** Only a required field can be missing, and proto3 has none. */
  @Patch.Static
  public static UninitializedMessageException newUninitializedMessageException(Message message) {
    return new UninitializedMessageException(message);
  }

  /** A generated builder comes here only with a message of another type. */
  @SuppressWarnings("DoNotCallSuggester") // Only compiled code calls it.
  public static AbstractMessage.Builder<?> mergeFrom(
      AbstractMessage.Builder<?> builder, Message other) {
    throw new IllegalArgumentException("only messages of one type can be merged");
  }

  public static String toString(Object builder) {
    return "an unfinished frame";
  }
}
