package org.chainmail.client.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * What a send's author took for granted. It is stored with the send, and checked against the
 * verified chain each time that the send is signed. If it no longer holds, the send is refused.
 */
public sealed interface Condition {
  /** The conversation has this title. */
  record Titled(String title) implements Condition {}

  /** The conversation is about this patient, or about none. */
  record About(Optional<Patient> patient) implements Condition {}

  /** It is the one-to-one chat with this colleague, who is still in it. */
  record ChatWith(UserId colleague) implements Condition {}

  /** The role has not been ended. */
  record OnCall(UserId role) implements Condition {}

  /** See {@link #standing}. */
  record Stands(Place place, Hash version, List<SendId> alsoSeen) implements Condition {}

  /** Whichever version now stands for this one has this patient, and is no withdrawal. */
  record StillAbout(Place place, Hash version, Optional<Patient> patient) implements Condition {}

  /** For a change whose id its caller chose: no other copy of the device may have made it. */
  record NoRepeat() implements Condition {}

  /** For a change of title or members: it undoes none that another device made after this place. */
  record UndoesNothingSince(Place place) implements Condition {}

  /** For a notice: no other device of its author has posted it in this channel. */
  record NotYetPosted() implements Condition {}

  /**
   * To erase a part before this place changes how no kept message reads.
   *
   * @param along where the caller is about to erase the ward's other parts
   */
  record SparesTheRest(Place cut, List<Place> along) implements Condition {}

  /** Whether it depends on versions of a message, so that earlier sends must land first. */
  default boolean isOfVersions() {
    return this instanceof Stands || this instanceof StillAbout || this instanceof SparesTheRest;
  }

  /**
   * This version of a message still stands, or else one of those that were still unsent when the
   * author saw them.
   */
  static Condition standing(Message version, List<SendId> alsoSeen) {
    return new Stands(Place.of(version), version.hash(), List.copyOf(alsoSeen));
  }

  /** Why a send is refused if this does not hold. */
  default Refusal otherwise() {
    return switch (this) {
      case Titled _ -> Refusal.RENAMED;
      case About _ -> Refusal.PATIENT_CHANGED;
      case ChatWith _ -> Refusal.NO_LONGER_PRIVATE;
      case OnCall _ -> Refusal.ROLE_ENDED;
      case UndoesNothingSince _ -> Refusal.CHANGED_SINCE;
      case NoRepeat _ -> Refusal.MAY_BE_A_REPEAT;
      case NotYetPosted _ -> Refusal.POSTED_ALREADY;
      case SparesTheRest _ -> Refusal.ERASES_TOO_MUCH;
      case Stands _, StillAbout _ -> Refusal.CORRECTED_SINCE;
    };
  }

  default Encoder write(Encoder out) {
    return switch (this) {
      case Titled(String title) -> out.u8(0).blob(Payload.utf8(title));
      case About(Optional<Patient> patient) -> out.u8(1).optional(patient, Patient::write);
      case ChatWith(UserId colleague) -> out.u8(2).name(colleague.name());
      case OnCall(UserId role) -> out.u8(3).name(role.name());
      case NoRepeat _ -> out.u8(6);
      case NotYetPosted _ -> out.u8(8);
      case UndoesNothingSince(Place place) -> {
        place.write(out.u8(9));
        yield out;
      }
      case SparesTheRest(Place cut, List<Place> along) -> {
        cut.write(out.u8(7));
        yield out.list(along, Place::write);
      }
      case Stands(Place place, Hash version, List<SendId> alsoSeen) -> {
        place.write(out.u8(4));
        yield out.hash(version).list(alsoSeen, SendId::write);
      }
      case StillAbout(Place place, Hash version, Optional<Patient> patient) -> {
        place.write(out.u8(5));
        yield out.hash(version).optional(patient, Patient::write);
      }
    };
  }

  static Condition read(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Titled(new String(in.blob(), UTF_8));
      case 1 -> new About(in.optional(Patient::read));
      case 2 -> new ChatWith(UserId.read(in));
      case 3 -> new OnCall(UserId.read(in));
      case 4 ->
          new Stands(
              Place.read(in), in.hash(), in.list(id -> SendId.startOf(id.raw(SendId.BYTES))));
      case 5 -> new StillAbout(Place.read(in), in.hash(), in.optional(Patient::read));
      case 6 -> new NoRepeat();
      case 7 -> new SparesTheRest(Place.read(in), in.list(Place::read));
      case 8 -> new NotYetPosted();
      case 9 -> new UndoesNothingSince(Place.read(in));
      default -> throw in.malformed("has an unknown condition");
    };
  }
}
