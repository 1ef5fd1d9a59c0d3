package org.chainmail.device;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.MessageSource;
import org.chainmail.device.sending.Repeats;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;

/**
 * Writes into a message the patient whom its place implies, so that it stays theirs whatever later
 * becomes of the title.
 */
record ImpliedPatient(ConversationHistory history, DeviceParts parts, Optional<SendId> send) {
  /** That of the message which it answers, as its author saw that. Empty if there is none. */
  Optional<Condition.StillAbout> ofReply(Payload payload, SendOptions sight) {
    return Content.citationIn(payload).filter(cited -> cited.kind() == Citation.Kind.REPLY).stream()
        .flatMap(
            cited ->
                history.parts().stream()
                    .flatMap(part -> in(history.of(part), cited, sight).stream()))
        .findAny();
  }

  private Optional<Condition.StillAbout> in(MessageSource part, Citation cited, SendOptions sight) {
    return part.tryBetween(cited.index(), cited.index())
        .flatMap(items -> Item.messagesIn(items).stream().filter(cited::matches).findAny())
        .filter(answered -> answered.content().filter(it -> !it.isRemark()).isPresent())
        .flatMap(
            answered -> {
              ConversationReading reading = new ConversationReading(parts.user(), part);
              Message version = reading.latest(answered, List.of()).standing();
              while (!version.hash().equals(answered.hash()) && isUnread(version, sight)) {
                version =
                    reading
                        .annotationsSince(answered.index(), part.summary())
                        .predecessorOf(version)
                        .orElse(answered);
              }
              return version
                  .content()
                  .flatMap(Content::patient)
                  .map(
                      patient ->
                          new Condition.StillAbout(
                              Place.of(answered), answered.hash(), Optional.of(patient)));
            });
  }

  private boolean isUnread(Message version, SendOptions sight) {
    if (version.author().equals(parts.user())) {
      return false;
    }
    List<ConversationId> ward = history.parts();
    int partsAhead = ward.indexOf(version.conversation()) - ward.indexOf(history.summary().id());
    if (partsAhead < 0) {
      return sight.missedBeforeRestore(); // It does not say what was missed, so it may be this.
    }
    return partsAhead > 0
        ? sight.seen().isPresent()
        : version.index() > sight.seen().orElse(Long.MAX_VALUE)
            || sight.skipped().contains(version.index());
  }

  /** A question that names nobody may have been asked under an earlier title. */
  Payload namingUnlessReply(Optional<Patient> ofTitle, Payload payload) {
    return ofTitle.isEmpty() || Content.citationIn(payload).isPresent()
        ? payload
        : naming(ofTitle, payload);
  }

  /**
   * Unless it names its own, or has no room to. A repeat gets the patient that the first one got.
   */
  Payload naming(Optional<Patient> implied, Payload payload) {
    if (implied.isEmpty()) {
      return payload;
    }
    Optional<Patient> patient =
        send.flatMap(new Repeats(parts.store)::sentUnder)
            .flatMap(Content::in)
            .map(Content::patient)
            .orElse(implied);
    return Content.in(payload)
        .filter(it -> !it.isRemark() && it.corrects().isEmpty() && it.patient().isEmpty())
        .filter(it -> it.toPayload().equals(payload))
        .flatMap(it -> patient.map(it::about))
        .flatMap(it -> MalformedException.orEmpty(() -> Optional.of(it.toPayload())))
        .orElse(payload);
  }
}
