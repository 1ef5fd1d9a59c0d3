package org.chainmail.connectors.operations;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.ReadMark;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.ConversationId;

/**
 * What programs have taken in of each part. It counts for what they send, and is never passed off
 * as read by the user. For the device's thread.
 */
public record Given(DeviceCore core) {
  private static final String NOTE = "cli.given.";

  public ReadMark of(ConversationId part) {
    return noted(NOTE + part);
  }

  public void add(ConversationId part, ReadMark more) {
    addToNote(NOTE + part, more);
  }

  public ReadMark noted(String name) {
    return core.note(name).map(ReadMark::decode).orElse(ReadMark.NONE);
  }

  public void addToNote(String name, ReadMark more) {
    ReadMark before = noted(name);
    ReadMark after = before.plus(more);
    if (!after.equals(before)) {
      core.putNote(name, after.encode());
    }
  }

  /**
   * A sight passes over what is no message. So this has a send refused if its author has not been
   * told of the present patient.
   *
   * @param seen how far a program says that it has read
   */
  public Optional<Condition> knownPatient(ConversationId newest, Optional<Place> seen) {
    ConversationCore ward = core.conversation(newest);
    Optional<Patient> now = ward.summary().map(Summary::title).flatMap(Patient::inTitle);
    if (now.isEmpty()) {
      return Optional.empty();
    }
    Map<ConversationId, Spans> read = new HashMap<>();
    Map<ConversationId, Spans> given = new HashMap<>();
    for (ConversationId part : ward.history().parts()) {
      read.put(part, core.conversation(part).history().readMark().seen());
      given.put(part, of(part).seen());
      if (seen.isPresent() && seen.get().part().equals(part)) {
        long last = seen.get().index();
        read.computeIfPresent(part, (_, it) -> it.through(last).plus(Spans.of(last, last)));
        given.computeIfPresent(part, (_, it) -> it.through(last));
        break;
      }
    }
    // A tag of this device that has yet to land is its user's own.
    boolean isTagging = !Patient.inTitle(ward.titleAsMeant()).equals(now);
    return ward.history()
        .titleKnownFrom(read, given)
        .map(Patient::inTitle)
        .filter(known -> !(isTagging && known.equals(now)))
        .map(Condition.About::new);
  }
}
