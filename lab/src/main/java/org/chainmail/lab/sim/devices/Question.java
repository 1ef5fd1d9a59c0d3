package org.chainmail.lab.sim.devices;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Optional;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.relay.DeviceFrame;

/** The kind of a request to the relay, the conversation that it names, and whom it looks up. */
public record Question(
    DeviceFrame.KindCase kind,
    Optional<ConversationId> conversation,
    List<String> users,
    boolean renewsAWatch) {
  static Question in(DeviceFrame frame, boolean renewsAWatch) {
    return new Question(
        frame.getKindCase(), conversationIn(frame), frame.getLookup().getUsersList(), renewsAWatch);
  }

  /** For a frame in either direction. */
  public static Optional<ConversationId> conversationIn(Message frame) {
    return frame.getAllFields().values().stream()
        .filter(Message.class::isInstance)
        .flatMap(body -> ((Message) body).getAllFields().entrySet().stream())
        .filter(field -> field.getKey().getName().equals("conversation"))
        .map(field -> (ByteString) field.getValue())
        .filter(id -> id.size() == ConversationId.BYTES)
        .map(Protos::conversation)
        .findFirst();
  }
}
