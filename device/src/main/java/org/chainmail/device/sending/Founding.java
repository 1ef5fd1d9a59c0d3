package org.chainmail.device.sending;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.client.NewConversation;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.device.chain.Seats;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;

/** A conversation that is ready to be founded: its first key, and the draft of its first entry. */
public record Founding(String title, EpochKey key, Control.Found draft) {
  /** Throws a {@code MalformedException} for what no chain would take. */
  public static Founding of(
      NewConversation conversation, Certificate founder, RandomGenerator secrets) {
    return of(conversation, List.of(), founder, secrets);
  }

  /** For a successor, which passes on the keys of the part before it. */
  public static Founding of(
      NewConversation conversation,
      List<EpochKey> earlier,
      Certificate founder,
      RandomGenerator secrets) {
    Map<UserId, Control.Seat> seats = new LinkedHashMap<>();
    // After a restore the founder is whoever came first, and gains nothing by it.
    if (conversation.predecessor().flatMap(Control.Predecessor::notice).isEmpty()) {
      seats.put(founder.subject(), new Control.Seat(founder.subject(), true));
    }
    conversation.members().forEach(seat -> seats.putIfAbsent(seat.user(), seat));
    EpochKey key = EpochKey.generate(secrets);
    byte[] sealed =
        Sealing.sealEpoch(
            key,
            new Sealing.EpochSecrets(Optional.of(founder.id()), conversation.title(), earlier),
            secrets);
    Control.Found draft =
        new Control.Found(
            List.copyOf(seats.values()), key.commitment(), sealed, conversation.predecessor());
    Seats.requireValid(draft);
    return new Founding(conversation.title(), key, draft);
  }

  /** The same, in a record by which a copy of the device can tell the id that it was sent under. */
  public Founding under(SendId id, RandomGenerator secrets) {
    byte[] sealed = Sealing.labelled(key, draft.sealed(), labelOf(id).high(), secrets);
    return new Founding(
        title,
        key,
        new Control.Found(draft.members(), draft.commitment(), sealed, draft.predecessor()));
  }

  /** What stands for an id in the store of a copy that has met the record, until it is repeated. */
  static SendId labelOf(SendId id) {
    return new SendId(id.next().high(), 0);
  }

  static SendId labelOf(Control.Found record) {
    return new SendId(Sealing.labelOf(record.sealed()), 0);
  }
}
