package org.chainmail.device.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;

/** What a request asks for. */
public sealed interface Deed {
  /**
   * A message, with what it cites given by index.
   *
   * @param words with any urgency, patient and mentions
   * @param file the name of a file that its caller reads when its turn comes
   */
  record Say(Content words, Optional<Long> reply, Optional<Long> correct, Optional<String> file)
      implements Deed {
    public Say {
      var _ = words.toPayload();
      if (reply.isPresent() && correct.isPresent()) {
        throw new ChainmailException("A message is a reply or a correction, not both.");
      }
    }

    public boolean cites() {
      return reply.isPresent() || correct.isPresent();
    }

    /** Whether it is read as being about its conversation's patient. */
    public boolean goesByTitle() {
      return !cites() && words.patient().isEmpty();
    }
  }

  record Withdraw(long index) implements Deed {}

  record Tag(Optional<Patient> patient) implements Deed {}

  /**
   * One entry, which removes and then seats.
   *
   * @param admin whether those who are added are admins. Empty leaves a member's rights as they are
   */
  record Members(List<UserId> removed, List<UserId> added, Optional<Boolean> admin)
      implements Deed {
    public Members {
      removed = removed.stream().distinct().toList();
      added = added.stream().distinct().toList();
      if (removed.isEmpty() && added.isEmpty()) {
        throw new ChainmailException("Name somebody to add or to remove.");
      }
      if (added.stream().anyMatch(removed::contains)) {
        throw new ChainmailException("One change cannot both add and remove the same person.");
      }
    }

    public List<Control.Seat> seats() {
      return added.stream().map(user -> new Control.Seat(user, admin.orElse(false))).toList();
    }
  }

  /** One role's part of a team call. */
  record Call(SendId team, Payload words) implements Deed {}

  /** This and the next two lack nothing, and only wait their turn. */
  record Post(Payload payload) implements Deed {}

  record Change(Control control) implements Deed {}

  record Retitle(String title) implements Deed {}

  /** Only keeps a place, for a request that its caller has yet to complete. */
  record KeepPlace() implements Deed {}

  default boolean retitles() {
    return this instanceof Tag || this instanceof Retitle;
  }

  /** Whether only the process that gave it can finish it. */
  default boolean needsItsCaller() {
    return this instanceof KeepPlace || (this instanceof Say say && say.file.isPresent());
  }

  default Encoder write(Encoder out) {
    return switch (this) {
      case Say say ->
          say.words
              .toPayload()
              .write(out.u8(0))
              .optional(say.reply, (index, to) -> to.u64(index))
              .optional(say.correct, (index, to) -> to.u64(index))
              .optional(say.file, Deed::writeText);
      case Withdraw(long index) -> out.u8(1).u64(index);
      case Tag(Optional<Patient> patient) ->
          out.u8(2).optional(patient, (it, to) -> writeText(it.label(), to));
      case Members change ->
          out.u8(3)
              .list(change.removed, UserId::write)
              .list(change.added, UserId::write)
              .optional(change.admin, (admin, to) -> to.bool(admin));
      case Call(SendId team, Payload words) -> words.write(team.write(out.u8(4)));
      case Post(Payload payload) -> payload.write(out.u8(5));
      case Change(Control control) -> out.u8(6).name(control.kind().name()).blob(control.encode());
      case Retitle(String title) -> writeText(title, out.u8(7));
      case KeepPlace _ -> out.u8(8);
    };
  }

  static Deed read(Decoder in) {
    return switch (in.u8()) {
      case 0 ->
          new Say(
              Content.in(Payload.read(in)).orElseThrow(),
              in.optional(Decoder::i64),
              in.optional(Decoder::i64),
              in.optional(Deed::readText));
      case 1 -> new Withdraw(in.i64());
      case 2 -> new Tag(in.optional(Deed::readText).flatMap(Patient::inTitle));
      case 3 ->
          new Members(in.list(UserId::read), in.list(UserId::read), in.optional(Decoder::bool));
      case 4 -> new Call(SendId.startOf(in.raw(SendId.BYTES)), Payload.read(in));
      case 5 -> new Post(Payload.read(in));
      case 6 -> new Change(Control.decode(Kind.valueOf(in.name()), in.blob()));
      case 7 -> new Retitle(readText(in));
      case 8 -> new KeepPlace();
      default -> throw in.malformed("has an unknown request");
    };
  }

  private static Encoder writeText(String text, Encoder out) {
    return out.blob(text.getBytes(UTF_8));
  }

  private static String readText(Decoder in) {
    return new String(in.blob(), UTF_8);
  }
}
