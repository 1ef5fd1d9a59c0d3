package org.chainmail.device.queue;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Condition;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * What a user or a program asks of a conversation, with all that they knew as they asked.
 *
 * @param options which have an id
 * @param seenIn the part in which the options say what was read. With none, or if the address leads
 *     to another conversation, nothing was
 */
public record Request(
    Address to,
    Deed deed,
    SendOptions options,
    Optional<ConversationId> seenIn,
    List<Condition> conditions) {

  public Request(Address to, Deed deed, SendOptions options) {
    this(to, deed, options, Optional.empty(), List.of());
  }

  public SendId id() {
    return options.id().orElseThrow();
  }

  public Request with(SendOptions other) {
    return new Request(to, deed, other, seenIn, conditions);
  }

  public Request requiring(List<? extends Condition> more) {
    return new Request(
        to, deed, options, seenIn, Stream.concat(conditions.stream(), more.stream()).toList());
  }

  Encoder write(Encoder out) {
    id().write(deed.write(to.write(out)))
        .bool(options.strict())
        .u64(options.expiry().toMillis())
        .u64(options.seen().orElse(-1));
    return options
        .skipped()
        .write(out)
        .bool(options.missedBeforeRestore())
        .hashes(options.chunks())
        .u64(options.age().toMillis())
        .optional(seenIn, ConversationId::write)
        .list(conditions, Condition::write);
  }

  static Request read(Decoder in) {
    Address to = Address.read(in);
    Deed deed = Deed.read(in);
    SendId id = SendId.startOf(in.raw(SendId.BYTES));
    boolean strict = in.bool();
    Duration expiry = Duration.ofMillis(Math.max(1, in.u64()));
    long seen = in.i64();
    SendOptions options =
        new SendOptions(
            strict,
            expiry,
            seen < 0 ? OptionalLong.empty() : OptionalLong.of(seen),
            Spans.read(in),
            in.bool(),
            Optional.of(id),
            in.hashes(),
            Duration.ofMillis(in.u64()));
    return new Request(
        to, deed, options, in.optional(ConversationId::read), in.list(Condition::read));
  }
}
