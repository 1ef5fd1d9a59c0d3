package org.chainmail.app;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import org.chainmail.app.http.Call;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Pages;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Reading;
import org.chainmail.client.content.Remarks;
import org.chainmail.client.content.Sight;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/** Sending messages and files. A call returns once the message is on the device's disk. */
final class SendRoutes {
  record Cited(Citation.Kind kind, long index) {
    Cited {
      Objects.requireNonNull(kind);
    }
  }

  record NewMessage(
      String text,
      @JsonProperty(required = true) long seen,
      @Nullable List<Spans.Span> saw,
      @Nullable String id,
      boolean urgent,
      boolean strict,
      @Nullable Cited cites,
      @Nullable String upload) {
    NewMessage {
      Objects.requireNonNull(text);
    }
  }

  record EarlierSend(String send, long seen, @Nullable List<Spans.Span> saw) {
    EarlierSend {
      Objects.requireNonNull(send);
    }

    SendId id() {
      return SendId.parse(send);
    }
  }

  private final Device device;
  private final Readings readings;
  private final MarkTraffic marks;
  private final Uploads uploads;

  SendRoutes(Device device, Readings readings, MarkTraffic marks, Uploads uploads) {
    this.device = device;
    this.readings = readings;
    this.marks = marks;
    this.uploads = uploads;
  }

  void addTo(Routes routes) {
    routes.post("send", this::send);
    routes.post("resend", this::resend);
    routes.post("cancel", this::cancel);
    routes.post("discard", this::discard);
    routes.post("stage", this::stage);
    routes.get("file", this::download);
  }

  private void send(Conversation conversation, Call call) throws IOException {
    NewMessage message = call.json(NewMessage.class);
    Cited cited = message.cites;
    SendId id = message.id == null ? SendId.random() : SendId.parse(message.id);
    Sight sight = sight(conversation, message.saw, message.seen);
    Content content =
        message.urgent ? Content.of(message.text).asUrgent() : Content.of(message.text);
    if (cited != null) {
      content = content.citing(Citation.of(cited.kind, messageAt(conversation, cited.index)));
    }
    SendOptions options =
        sight.declareIn(SendOptions.DEFAULT.withStrict(message.strict).withId(id));
    if (cited != null && content.isAcknowledgement()) {
      Await.result(Remarks.acknowledge(device, messageAt(conversation, cited.index)).queued());
    } else if (message.upload == null) {
      Await.result(content.sendTo(conversation, options).queued());
    } else if (Await.result(device.outcome(id)).isEmpty()) {
      uploads.send(conversation, message.upload, content, options);
    }
    call.done();
  }

  /** The new send's id follows from the old one's, so a double click cannot post twice. */
  private void resend(Conversation conversation, Call call) throws IOException {
    EarlierSend earlier = call.json(EarlierSend.class);
    Sight sight = sight(conversation, earlier.saw, earlier.seen);
    if (!uploads.resend(earlier.id(), sight)) {
      Await.result(conversation.unsent()).stream()
          .filter(it -> it.id().equals(earlier.id()) && it.outcome() instanceof Outcome.Refused)
          .forEach(refused -> resend(conversation, refused, sight));
    }
    call.done();
  }

  private void resend(Conversation conversation, Unsent refused, Sight sight) {
    Content content =
        Content.in(refused.payload())
            .orElseThrow(
                () -> Problem.badRequest("Only the program that wrote that can send it again."));
    SendId next = SendId.startOf(Hash.digest(refused.id().bytes()).bytes());
    SendOptions options = SendOptions.DEFAULT.withStrict(refused.strict()).withId(next);
    Await.result(content.sendTo(conversation, sight.declareIn(options)).queued());
    conversation.dismiss(refused.id());
  }

  private Sight sight(Conversation conversation, @Nullable List<Spans.Span> saw, long head) {
    Reading reading = readings.of(conversation.id());
    if (reading.saw(Spans.of(Objects.requireNonNullElse(saw, List.of())))) {
      marks.onReadHere(conversation.id());
    }
    return reading.sight(ReadMark.NONE, head);
  }

  private void cancel(Conversation conversation, Call call) throws IOException {
    SendId id = call.json(EarlierSend.class).id();
    if (!uploads.cancel(id)) {
      conversation.cancel(id);
    }
    call.done();
  }

  private void discard(Conversation conversation, Call call) throws IOException {
    SendId id = call.json(EarlierSend.class).id();
    uploads.discard(id);
    conversation.dismiss(id);
    call.done();
  }

  private void stage(Conversation conversation, Call call) throws IOException {
    byte[] bytes = call.bytes(Attachment.MAX_BYTES);
    call.answer(
        uploads.stage(
            conversation.id(), new OutgoingFile(call.text("name"), call.text("type"), bytes)));
  }

  private void download(Conversation conversation, Call call) throws IOException {
    Attachment file =
        messageAt(conversation, call.number("index"))
            .content()
            .flatMap(Content::file)
            .orElseThrow(() -> Problem.notFound("That message has no file."));
    Await.requireOnline(device);
    // The first piece comes before the answer begins, so that most failures can say why.
    OutputStream out = null;
    for (int number = 0; number < file.pieces(); number++) {
      byte[] piece = file.piece(conversation, number).join();
      out = out == null ? call.stream() : out;
      out.write(piece);
      out.flush();
    }
    if (out == null) {
      call.answerFile(new byte[0]);
    }
  }

  private static Message messageAt(Conversation conversation, long index) {
    return Pages.messageAt(conversation, index)
        .orElseThrow(() -> Problem.notFound("There is no message #" + index + " here."));
  }
}
