package org.chainmail.page;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Sight;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.protocol.Hash;

/** Sending messages and files. A call is answered once the message is on the device's disk. */
record SendRoutes(Session session, Readings readings, MarkTraffic marks, Uploads uploads) {
  void addTo(Routes routes) {
    routes.post("send", this::send);
    routes.post("resend", this::resend);
    routes.post("cancel", this::cancel);
    routes.post("discard", this::discard);
    routes.post("stage", this::stage);
    routes.get("file", this::download);
  }

  private void send(ConversationCore conversation, Call call) {
    Fields message = call.request().json();
    Content plain = Content.of(message.text("text"));
    Content content = message.flag("urgent") ? plain.asUrgent() : plain;
    Fields cited = message.object("cites").orElse(null);
    if (cited == null) {
      post(conversation, message, content, call);
      return;
    }
    Citation.Kind kind = kindOf(cited.text("kind"));
    withMessage(
        conversation,
        cited.number("index"),
        call,
        original -> {
          Content citing = content.citing(Citation.of(kind, original));
          if (citing.isAcknowledgement()) {
            sight(conversation, message);
            conversation.acknowledge(original, call.untilQueued(call::done));
          } else {
            post(conversation, message, citing, call);
          }
        });
  }

  private void post(ConversationCore conversation, Fields message, Content content, Call call) {
    SendId id =
        message.optionalText("id").map(SendId::parse).orElseGet(session.device()::newSendId);
    SendOptions options =
        sight(conversation, message)
            .declareIn(SendOptions.DEFAULT.withStrict(message.flag("strict")).withId(id));
    Optional<String> upload = message.optionalText("upload");
    if (upload.isEmpty()) {
      conversation.send(content.toPayload(), options, call.untilQueued(call::done));
      return;
    }
    if (session.device().outcome(id).isEmpty()) {
      uploads.send(conversation.id(), upload.get(), content, options);
    }
    call.done();
  }

  private static Citation.Kind kindOf(String word) {
    return Stream.of(Citation.Kind.values())
        .filter(kind -> kind.name().equalsIgnoreCase(word))
        .findAny()
        .orElseThrow(() -> Problem.badRequest("There is no such kind of citation."));
  }

  /** The new send's id follows from the old one's, so a double click cannot post twice. */
  private void resend(ConversationCore conversation, Call call) {
    SendId id = earlierSend(call);
    Sight sight = sight(conversation, call.request().json());
    Unsent refused =
        conversation.unsent().stream()
            .filter(it -> it.id().equals(id) && it.outcome() instanceof Outcome.Refused)
            .findAny()
            .orElse(null);
    if (uploads.resend(id, sight) || refused == null) {
      call.done();
      return;
    }
    Content content =
        Content.in(refused.payload())
            .orElseThrow(
                () -> Problem.badRequest("Only the program that wrote that can send it again."));
    SendId next = SendId.startOf(Hash.digest(id.bytes()).bytes());
    SendOptions options = SendOptions.DEFAULT.withStrict(refused.strict()).withId(next);
    conversation.send(
        content.toPayload(),
        sight.declareIn(options),
        call.untilQueued(
            () -> {
              conversation.dismiss(id);
              call.done();
            }));
  }

  private Sight sight(ConversationCore conversation, Fields seen) {
    long head = seen.number("seen");
    ConversationReading reading = readings.of(conversation.id());
    if (reading.saw(seen.spans("saw"))) {
      marks.onReadHere(conversation.id());
    }
    return reading.sight(ReadMark.NONE, head);
  }

  private void cancel(ConversationCore conversation, Call call) {
    SendId id = earlierSend(call);
    if (!uploads.cancel(id)) {
      conversation.cancel(id);
    }
    call.done();
  }

  private void discard(ConversationCore conversation, Call call) {
    SendId id = earlierSend(call);
    uploads.discard(id);
    conversation.dismiss(id);
    call.done();
  }

  private static SendId earlierSend(Call call) {
    return SendId.parse(call.request().json().text("send"));
  }

  private void stage(ConversationCore conversation, Call call) {
    Request request = call.request();
    byte[] bytes = request.bytes(Attachment.MAX_BYTES);
    call.answer(
        uploads.stage(conversation.id(), request.text("name"), request.text("type"), bytes));
  }

  private void download(ConversationCore conversation, Call call) {
    withMessage(
        conversation,
        call.request().number("index"),
        call,
        message -> {
          Attachment file =
              message
                  .content()
                  .flatMap(Content::file)
                  .orElseThrow(() -> Problem.notFound("That message has no file."));
          session.requireOnline();
          download(conversation, file, 0, call);
        });
  }

  private static void download(
      ConversationCore conversation, Attachment file, int next, Call call) {
    if (next == file.pieces()) {
      call.answerFile(new byte[0]);
    } else {
      conversation
          .chunks()
          .piece(
              file,
              next,
              call.patiently(
                  piece -> call.part(piece, () -> download(conversation, file, next + 1, call))));
    }
  }

  private static void withMessage(
      ConversationCore conversation, long index, Call call, Consumer<Message> next) {
    conversation
        .history()
        .from(
            index,
            1,
            call.then(
                items ->
                    next.accept(
                        Item.messagesIn(items).stream()
                            .filter(message -> message.index() == index)
                            .findAny()
                            .orElseThrow(
                                () ->
                                    Problem.notFound(
                                        "There is no message #" + index + " here.")))));
  }
}
