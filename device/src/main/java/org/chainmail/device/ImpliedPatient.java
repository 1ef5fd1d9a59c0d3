package org.chainmail.device;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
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
  /** The version of a message that a reply's author saw, and that it must still be about. */
  record Question(Message version, Condition.StillAbout condition) {}

  /** The message which it answers. Empty if there is none, or that names no patient. */
  Optional<Question> ofReply(Payload payload, SendOptions sight) {
    return Content.citationIn(payload).filter(cited -> cited.kind() == Citation.Kind.REPLY).stream()
        .flatMap(
            cited ->
                history.parts().stream()
                    .flatMap(part -> in(history.of(part), cited, sight).stream()))
        .findAny();
  }

  private Optional<Question> in(MessageSource part, Citation cited, SendOptions sight) {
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
              Optional<Patient> patient = version.content().flatMap(Content::patient);
              Condition.StillAbout condition =
                  new Condition.StillAbout(Place.of(answered), answered.hash(), patient);
              return Optional.of(new Question(version, condition)).filter(_ -> patient.isPresent());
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
        : naming(ofTitle, payload, it -> it);
  }

  Payload namingAsIn(Question question, Payload reply) {
    return naming(
        question.condition.patient(),
        reply,
        it -> it.inheritedFrom(question.version, history.summary().title()));
  }

  /**
   * Unless it names its own, or has no room to. A repeat gets the patient that the first one got.
   */
  private Payload naming(
      Optional<Patient> implied, Payload payload, UnaryOperator<Content> sourced) {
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
        .map(sourced)
        .flatMap(it -> MalformedException.orEmpty(() -> Optional.of(it.toPayload())))
        .orElse(payload);
  }
}
