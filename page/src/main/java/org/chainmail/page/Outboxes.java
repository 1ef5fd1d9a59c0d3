package org.chainmail.page;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Place;
import org.chainmail.client.text.Legible;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/** Describes the user's messages that are on their way, were not sent, or went unwanted. */
record Outboxes(DeviceCore device, Unfinished unfinished, Uploads uploads) {

  /** Those of all its parts, which only the newest shows. */
  List<Shown.Outgoing> of(ConversationCore conversation) {
    List<Shown.Outgoing> all = new ArrayList<>();
    List<ConversationId> parts = conversation.history().parts();
    if (!parts.getLast().equals(conversation.id())) {
      return all;
    }
    for (Unsent unsent : conversation.unsent()) {
      Content content =
          Content.in(unsent.payload()).orElse(Content.of(unsent.payload().toString()));
      if (!content.isRemark() || answersColleague(content, conversation)) {
        all.add(unsent(unsent, content));
      }
    }
    all.addAll(overruled(conversation));
    unfinished.messagesOf(conversation).forEach(message -> all.add(waiting(message)));
    return all;
  }

  /** Nobody waits for the acknowledgement by which the user settles a call of their own. */
  private boolean answersColleague(Content remark, ConversationCore conversation) {
    return remark.isAnswer()
        && !conversation
            .history()
            .isBy(device.signer().certificate().subject(), remark.cites().orElseThrow());
  }

  private static List<Shown.Outgoing> overruled(ConversationCore conversation) {
    List<Shown.Outgoing> all = new ArrayList<>();
    for (Overruled overruled : conversation.explainOverruled()) {
      Content content =
          conversation
              .history()
              .of(overruled.part())
              .tryBetween(overruled.index(), overruled.index())
              .flatMap(items -> Item.messagesIn(items).stream().findFirst())
              .flatMap(Message::content)
              .orElse(Content.of(""));
      Place place = new Place(overruled.part(), overruled.index());
      all.add(shown(overruled.id(), "went", whyItWent(overruled.stop()), content, place));
    }
    return all;
  }

  private Shown.Outgoing waiting(WaitingMessage message) {
    SendId id = message.id();
    Content content = message.content();
    Shown.Outgoing shown =
        switch (message.state()) {
          case WaitingMessage.Moving _ -> shown(id, "uploading", null, content, null);
          case WaitingMessage.Stopped(String reason) -> shown(id, "refused", reason, content, null);
          case WaitingMessage.Doubtful _ -> shown(id, "doubtful", null, content, null);
          case WaitingMessage.Unknown _ -> shown(id, "unknown", null, content, null);
          case WaitingMessage.Went(long index, Refusal stop) ->
              shown(id, "went", whyItWent(stop), content, new Place(message.conversation(), index));
        };
    return message
        .file()
        .map(file -> withFile(shown, file, uploads.percentSaved(message)))
        .orElse(shown);
  }

  private Shown.Outgoing withFile(Shown.Outgoing send, PickedFile file, int percentSaved) {
    return new Shown.Outgoing(
        send.id(),
        send.state(),
        send.reason(),
        send.text(),
        send.urgent(),
        send.patient(),
        null,
        file.label(),
        !unfinished.files().isWhole(file),
        true,
        percentSaved,
        null,
        null,
        send.cites(),
        send.editable());
  }

  private static Shown.Outgoing unsent(Unsent unsent, Content content) {
    if (unsent.outcome().equals(Outcome.UNKNOWN)) {
      return shown(unsent.id(), "unknown", null, content, null);
    }
    return unsent.outcome() instanceof Outcome.Refused(Refusal reason)
        ? shown(unsent.id(), "refused", inPlainWords(reason), content, null)
        : shown(unsent.id(), unsent.stopping() ? "stopping" : "pending", null, content, null);
  }

  private static Shown.Outgoing shown(
      SendId id, String state, @Nullable String reason, Content content, @Nullable Place landed) {
    return new Shown.Outgoing(
        id.toString(),
        state,
        reason,
        content.isWithdrawn()
            ? "Withdrawing #" + content.cites().map(Citation::index).orElse(0L)
            : Legible.text(content.text()),
        content.urgent(),
        Excerpts.patientOf(content),
        content.cites().filter(_ -> content.isAnswer()).map(Citation::index).orElse(null),
        Excerpts.fileOf(content),
        false,
        false,
        0,
        landed == null ? null : landed.index(),
        landed == null ? null : landed.part().toString(),
        content.cites().map(cited -> Shown.word(cited.kind())).orElse(null),
        !content.text().isEmpty());
  }

  private static String whyItWent(Refusal stop) {
    return stop == Refusal.CANCELLED
        ? "It had already left when you cancelled it. Correct it if it must not be acted on."
        : "It had already left when its time ran out. Correct it if it no longer applies.";
  }

  static String inPlainWords(Refusal reason) {
    return switch (reason) {
      case POSITION_TAKEN -> "Something new arrived first. Read it, then decide.";
      case EXPIRED -> "It could not go in time. Check that it still applies.";
      case CORRECTED_SINCE ->
          "The message has been corrected or withdrawn since you began this. Read it again first.";
      case PATIENT_CHANGED ->
          "It does not name the patient whom the conversation is now about. Edit it, and check whom it is about.";
      case CANCELLED -> "You cancelled it.";
      case EARLIER_SEND_VOIDED -> "The message before it was not sent either.";
      default -> "That is because " + reason.explanation() + ".";
    };
  }
}
