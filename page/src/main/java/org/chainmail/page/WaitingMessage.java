package org.chainmail.page;

import java.util.Optional;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * A message that the user has sent, and that is not in the device's outbox: its file has yet to be
 * saved, or an earlier sign-in at a shared PC left it.
 *
 * @param file one that has yet to be uploaded
 * @param options they hold its id
 */
record WaitingMessage(
    ConversationId conversation,
    Content content,
    Optional<PickedFile> file,
    SendOptions options,
    State state) {
  sealed interface State {}

  /** It will go without the user doing anything more. */
  record Moving() implements State {}

  /** It is not on the chain, and waits for the user to decide. */
  record Stopped(String reason) implements State {}

  /**
   * It may be on the chain, after the entry {@code seen}.
   *
   * @param stop why its author no longer expected it to land
   */
  record Doubtful(long seen, Optional<Refusal> stop) implements State {}

  /** It was on its way when the relay was restored, and can still turn up. */
  record Unknown() implements State {}

  /** It is on the chain, although its author no longer expected that. */
  record Went(long index, Refusal stop) implements State {}

  SendId id() {
    return options.id().orElseThrow();
  }

  /** Whether it waits for the user to send it again or discard it. */
  boolean awaitsUser() {
    return state instanceof Stopped || state instanceof Unknown;
  }

  WaitingMessage in(State next) {
    return new WaitingMessage(conversation, content, file, options, next);
  }

  /** What its author had seen is left out, since sending it again declares that anew. */
  void write(Encoder out) {
    content.toPayload().write(conversation.write(out));
    out.optional(file, PickedFile::write).raw(id().bytes()).bool(options.strict());
    switch (state) {
      case Moving _ -> out.u8(0);
      case Stopped(String reason) -> out.u8(1).blob(Notes.bytes(reason));
      case Doubtful(long seen, Optional<Refusal> stop) ->
          out.u8(2).u64(seen).optional(stop, (it, to) -> to.name(it.name()));
      case Went(long index, Refusal stop) -> out.u8(3).u64(index).name(stop.name());
      case Unknown _ -> out.u8(4);
    }
  }

  /** Whatever was moving has been stopped, and the user decides whether it still applies. */
  static WaitingMessage read(Decoder in, String whyStopped) {
    WaitingMessage stored = read(in);
    return stored.state instanceof Moving ? stored.in(new Stopped(whyStopped)) : stored;
  }

  static WaitingMessage read(Decoder in) {
    return new WaitingMessage(
        ConversationId.read(in),
        Content.in(Payload.read(in)).orElseThrow(),
        in.optional(PickedFile::read),
        SendOptions.DEFAULT.withId(SendId.startOf(in.raw(SendId.BYTES))).withStrict(in.bool()),
        switch (in.u8()) {
          case 0 -> new Moving();
          case 1 -> new Stopped(Notes.text(in));
          case 2 -> new Doubtful(in.u64(), in.optional(from -> Refusal.valueOf(from.name())));
          case 3 -> new Went(in.u64(), Refusal.valueOf(in.name()));
          case 4 -> new Unknown();
          default -> throw in.malformed("has a message in an unknown state");
        });
  }
}
