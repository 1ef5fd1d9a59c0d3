package org.chainmail.client.store;

import com.google.common.collect.ImmutableSet;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Alarm;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Condition;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Evidence;
import org.jspecify.annotations.Nullable;

/** The layouts of what a store keeps. Enums go by name, so that their order may change. */
public final class StoredLayouts {
  private static final int CHANGE = 0;
  private static final int POST = 1;
  private static final int POST_THAT_SKIPS = 2;
  private static final int RETITLE = 3;
  private static final int POST_THAT_LEFT = 4;
  private static final int MISSED_BEFORE_RESTORE = 6;

  /** Release 0.2.0 kept nothing of a send whose fate was unknown. */
  private static final int ABANDONED = 5;

  private static final Outgoing.Intent NOTHING_KEPT = new Outgoing.Retitle("");

  private StoredLayouts() {}

  /** The small parts of a view, which change with most deliveries. */
  public record Particulars(
      @Nullable Receipt receipt, long shown, Standing standing, Origin origin) {}

  public static byte[] encodeParticulars(View view) {
    Encoder out = new Encoder(1024);
    out.optional(Optional.ofNullable(view.receipt()), Receipt::write);
    out.u64(view.shown() + 1);
    write(view.standing(), out);
    write(view.origin(), out);
    return out.toBytes();
  }

  public static Particulars decodeParticulars(byte[] bytes) {
    return Decoder.whole(
        bytes,
        "stored conversation",
        in ->
            new Particulars(
                in.bool() ? Receipt.read(in) : null, in.u64() - 1, standing(in), origin(in)));
  }

  private static void write(Standing standing, Encoder out) {
    out.list(standing.alarms(), StoredLayouts::write).u32(standing.acknowledged());
    out.optional(
        Optional.ofNullable(standing.owed()),
        (owed, o) -> owed.receipt().write(o).u64(owed.through()).u64(owed.sinceMillis()));
    out.bool(standing.provisional());
  }

  private static Standing standing(Decoder in) {
    return new Standing(
        in.list(StoredLayouts::alarm),
        in.u32(),
        in.bool() ? new Standing.Owed(Receipt.read(in), in.u64(), in.u64()) : null,
        in.bool());
  }

  private static void write(Alarm alarm, Encoder out) {
    switch (alarm) {
      case Alarm.BrokenLink link ->
          out.bool(false).u64(link.index()).blob(utf8(link.reason())).blob(utf8(link.node()));
      case Alarm.Fork fork ->
          out.bool(true).u64(fork.agreedAtMost() + 1).blob(fork.evidence().encode());
    }
    out.u64(alarm.atMillis());
  }

  private static Alarm alarm(Decoder in) {
    return in.bool()
        ? new Alarm.Fork(in.u64() - 1, Evidence.decode(in.blob()), in.u64())
        : new Alarm.BrokenLink(in.u64(), text(in), text(in), in.u64());
  }

  private static void write(Origin origin, Encoder out) {
    out.u64(origin.joined().size()).hashes(origin.joined().peaks()).u64(origin.oldest());
    out.list(origin.signers(), UserId::write);
    Control.Predecessor.write(origin.predecessor(), out);
  }

  private static Origin origin(Decoder in) {
    return new Origin(
        new Frontier(in.u64(), in.hashes()),
        in.u64(),
        ImmutableSet.copyOf(in.list(UserId::read)),
        Control.Predecessor.read(in));
  }

  public static byte[] encode(Outgoing send) {
    Encoder out = send.conversation().write(send.id().write(new Encoder()));
    switch (send.intent()) {
      case Outgoing.Post post -> {
        // A saved message is on the chain, and needs no second copy.
        boolean saved = send.outcome() instanceof Outcome.Saved;
        Payload payload = saved ? new Payload(post.payload().type(), new byte[0]) : post.payload();
        if (post.missedBeforeRestore()) {
          out.u8(MISSED_BEFORE_RESTORE);
        }
        if (send.outcome() instanceof Outcome.Pending && !post.bodies().isEmpty()) {
          post.skipped().write(out.u8(POST_THAT_LEFT).hashes(post.bodies()));
        } else if (post.skipped().isEmpty()) {
          out.u8(POST);
        } else {
          post.skipped().write(out.u8(POST_THAT_SKIPS));
        }
        payload.write(out).u64(post.seen()).bool(post.strict()).hashes(post.chunks());
      }

      case Outgoing.Retitle(String title) -> out.u8(RETITLE).blob(utf8(title));
      case Outgoing.Change(Control control) ->
          out.u8(CHANGE).name(control.kind().name()).blob(control.encode());
    }
    out.u64(send.writtenAtMillis()).u64(send.expiresAtMillis()).bool(send.exposed());
    out.optional(
        Optional.ofNullable(send.stopReason()), (stopReason, o) -> o.name(stopReason.name()));
    switch (send.outcome()) {
      case Outcome.Pending(boolean unknown) -> out.u8(unknown ? 3 : 0);
      case Outcome.Saved saved ->
          saved.receipt().write(out.u8(1).u64(saved.index()).hash(saved.hash()));
      case Outcome.Refused(Refusal reason) -> out.u8(2).name(reason.name());
    }
    Outgoing.Stamp stamp = send.stamp();
    // Conditions can name a patient, and a saved send needs them no more.
    if (stamp != null
        || (!send.conditions().isEmpty() && !(send.outcome() instanceof Outcome.Saved))) {
      out.list(send.conditions(), Condition::write);
    }
    if (stamp != null) {
      out.u64(stamp.clock()).u64(stamp.settingMillis()).hash(stamp.secret());
    }
    return out.toBytes();
  }

  public static Outgoing decodeOutgoing(byte[] bytes) {
    Outgoing send =
        Decoder.whole(
            bytes,
            "stored send",
            in ->
                new Outgoing(
                    SendId.startOf(in.raw(SendId.BYTES)),
                    ConversationId.read(in),
                    intent(in),
                    in.u64(),
                    in.u64(),
                    in.bool(),
                    in.bool() ? Refusal.valueOf(in.name()) : null,
                    outcome(in),
                    in.hasMore() ? in.list(Condition::read) : List.of(),
                    in.hasMore() ? new Outgoing.Stamp(in.i64(), in.i64(), in.hash()) : null));
    return send.intent().equals(NOTHING_KEPT) ? send.settled(Outcome.UNKNOWN) : send;
  }

  private static Outgoing.Intent intent(Decoder in) {
    return switch (in.u8()) {
      case CHANGE -> new Outgoing.Change(Control.decode(Kind.valueOf(in.name()), in.blob()));
      case ABANDONED -> NOTHING_KEPT;
      case MISSED_BEFORE_RESTORE -> ((Outgoing.Post) intent(in)).missingBeforeRestore();
      case RETITLE -> new Outgoing.Retitle(text(in));
      case POST -> post(Spans.NONE, in);
      case POST_THAT_SKIPS -> post(Spans.read(in), in);
      case POST_THAT_LEFT -> {
        List<Hash> bodies = in.hashes();
        yield post(Spans.read(in), in).withBodies(bodies);
      }
      default -> throw in.malformed("has an unknown intent");
    };
  }

  private static Outgoing.Post post(Spans skipped, Decoder in) {
    return new Outgoing.Post(Payload.read(in), in.u64(), skipped, in.bool(), in.hashes());
  }

  private static Outcome outcome(Decoder in) {
    return switch (in.u8()) {
      case 0 -> Outcome.PENDING;
      case 1 -> new Outcome.Saved(in.u64(), in.hash(), Receipt.read(in));
      case 2 -> new Outcome.Refused(Refusal.valueOf(in.name()));
      case 3 -> Outcome.UNKNOWN;
      default -> throw in.malformed("has an unknown outcome");
    };
  }

  private static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static String text(Decoder in) {
    return new String(in.blob(), StandardCharsets.UTF_8);
  }
}
