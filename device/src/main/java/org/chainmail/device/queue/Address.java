package org.chainmail.device.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;

/** Where a request is to go. */
public sealed interface Address {
  /** An index that the request cites counts in this very part. */
  record Part(ConversationId id) implements Address {}

  /**
   * The user's own conversation with an on-call role, which is looked up unless its id is given.
   */
  record Role(String name, Optional<UserId> id) implements Address {}

  /** The user's one chat with a colleague. */
  record Colleague(UserId user) implements Address {}

  /** A title, a role's name or the start of an id, which a command is still looking up. */
  record Typed(String name) implements Address {}

  default String describe() {
    return switch (this) {
      case Part(ConversationId id) -> "conversation " + id;
      case Role(String name, var _) -> "“" + name + "”";
      case Colleague(UserId user) -> user.name();
      case Typed(String name) -> "“" + name + "”";
    };
  }

  default Encoder write(Encoder out) {
    return switch (this) {
      case Part(ConversationId id) -> id.write(out.u8(0));
      case Role(String name, Optional<UserId> id) ->
          out.u8(1).blob(name.getBytes(UTF_8)).optional(id, UserId::write);
      case Colleague(UserId user) -> out.u8(2).name(user.name());
      case Typed(String name) -> out.u8(3).blob(name.getBytes(UTF_8));
    };
  }

  static Address read(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Part(ConversationId.read(in));
      case 1 -> new Role(new String(in.blob(), UTF_8), in.optional(UserId::read));
      case 2 -> new Colleague(UserId.read(in));
      case 3 -> new Typed(new String(in.blob(), UTF_8));
      default -> throw in.malformed("has an unknown address");
    };
  }
}
