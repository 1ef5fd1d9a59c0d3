package org.chainmail.relay.store;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import org.chainmail.protocol.Level;
import org.chainmail.relay.command.Operation;

/** A replica that skipped a field could apply a command differently from one that knows it. */
final class KnownFields {
  private KnownFields() {}

  /** Looks no deeper than the message itself. */
  static void require(Message message) {
    if (message.getUnknownFields().getSerializedSize() > 0) {
      throw new IllegalStateException(
          "the log holds fields %s of %s, which need a later release"
              .formatted(
                  message.getUnknownFields().asMap().keySet(),
                  message.getDescriptorForType().getName()));
    }
  }

  /** A log of level 1 may hold devices' frames with fields that earlier releases have retired. */
  static void require(Operation operation, Level level) {
    if (operation.hasPackedRuns() || level.isBelow(Level.TWO)) {
      require(operation);
    } else {
      requireThroughout(operation);
    }
  }

  private static void requireThroughout(Object value) {
    if (value instanceof Message message) {
      require(message);
      for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
        if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
            && (field.isRepeated() || message.hasField(field))) {
          requireThroughout(message.getField(field));
        }
      }
    } else if (value instanceof List<?> repeated) {
      repeated.forEach(KnownFields::requireThroughout);
    }
  }
}
