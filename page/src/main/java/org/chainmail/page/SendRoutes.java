package org.chainmail.page;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Sight;
import org.chainmail.device.ConversationCore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** Sending messages and files. A call is answered once the message is on the device's disk. */
record SendRoutes(
    Session session,
    Readings readings,
    MarkTraffic marks,
    Unfinished unfinished,
    Uploads uploads,
    Citing citing) {
  /** Urgent words go ahead of a larger file. */
  static final int QUICK_FILE_BYTES = 1024 * 1024;

  void addTo(Routes routes) {
    routes.post("send", this::send);
    routes.post("resend", this::resend);
    routes.get("unsent", this::describeUnsent);
    routes.post("withdraw", this::withdraw);
    routes.post("cancel", this::cancel);
    routes.post("discard", this::discard);
    routes.get("file", this::download);
  }

  private void send(ConversationCore conversation, Call call) {
    Fields message = call.request().json();
    unfinished.expect(call, idOf(message));
    List<UserId> mentions =
        message.objects("mentions").stream().map(it -> new UserId(it.text("user"))).toList();
    Content words = Content.of(message.text("text")).mentioning(mentions);
    Content plain = message.patient().map(words::about).orElse(words);
    Content content =
        message.flag("urgent")
            ? message
                .object("alert")
                .map(AlertRoutes::termsIn)
                .map(plain::asAlert)
                .orElseGet(plain::asUrgent)
            : plain;
    List<PickedFile> files = message.objects("files").stream().map(PickedFile::in).toList();
    Fields cited = message.object("cites").orElse(null);
    if (cited == null) {
      post(conversation, message, content, files, call);
      return;
    }
    Citation.Kind kind = kindOf(cited.text("kind"));
    ConversationCore part =
        cited.optionalText("conversation").map(id -> partOf(conversation, id)).orElse(conversation);
    long index = cited.number("index");
    if (kind == Citation.Kind.CORRECTION) {
      citing.withMessage(
          part,
          index,
          call,
          original -> {
            if (!unfinished.wasSent(idOf(message))) {
              citing.requireUnchanged(original, seenVersions(message));
            }
            Content draft = citing.written(conversation, content.correcting(original));
            // A draft that release 0.5.0 kept does not hold the mentions of its original.
            draft =
                draft.taggedOnly(
                    message.patient(), cited.flag("keepsMentions") ? draft.mentioned() : mentions);
            boolean keepsFile = !cited.flag("dropsFile") && files.isEmpty();
            // One that is still uploading goes with this version too, since the other may not land.
            List<PickedFile> own =
                keepsFile
                    ? citing.fileToCome(conversation, citing.latest(original), draft).stream()
                        .toList()
                    : files;
            post(
                conversation,
                message,
                keepsFile && own.isEmpty() ? draft : draft.withoutFile(),
                own,
                call);
          });
      return;
    }
    Citing.withStored(
        part,
        index,
        call,
        original -> {
          Content answer = content.citing(Citation.of(kind, original));
          if (answer.isAcknowledgement()) {
            sight(conversation, message);
            if (original.author().equals(session.user())) {
              conversation.callOff(original, call.untilQueued(call::done));
            } else {
              conversation.acknowledge(original, call.untilQueued(call::done));
            }
          } else {
            if (cited.flag("givesPatient") && !unfinished.wasSent(idOf(message))) {
              citing.requireStillAbout(original, cited.patient());
              answer =
                  answer.inheritedFrom(
                      citing.latest(original).standing(), Routes.summaryOf(conversation).title());
            }
            post(conversation, message, answer, files, call);
          }
        });
  }

  private void withdraw(ConversationCore conversation, Call call) {
    Fields asked = call.request().json();
    citing.withMessage(
        partOf(conversation, asked.text("conversation")),
        asked.number("index"),
        call,
        own -> {
          if (!own.author().equals(session.user())) {
            throw Problem.badRequest("Only its author can withdraw a message.");
          }
          SendOptions options = optionsOf(conversation, asked);
          if (!unfinished.wasSent(options.id().orElseThrow())) {
            Content withdrawal = Content.withdrawing(citing.latest(own).standing());
            sendNow(conversation, withdrawal, options, citing.onTheirWay(own));
          }
          call.done();
        });
  }

  private ConversationCore partOf(ConversationCore conversation, String named) {
    ConversationId id = ConversationId.parse(named);
    if (!conversation.history().parts().contains(id)) {
      throw Problem.badRequest("That is no part of this conversation.");
    }
    return session.device().conversation(id);
  }

  /** Its draft goes in the same commit, so that no tab can send it again. */
  private void post(
      ConversationCore conversation,
      Fields message,
      Content content,
      List<PickedFile> files,
      Call call) {
    var _ = content.toPayload(); // What is too long is refused before any file is kept.
    SendOptions options = optionsOf(conversation, message);
    if (!unfinished.wasSent(options.id().orElseThrow())) {
      if (!unfinished.isExpected(call)) {
        throw Problem.badRequest("It was interrupted.");
      }
      if (files.isEmpty()) {
        sendNow(conversation, content, options, seenVersions(message));
      } else if (cannotWaitFor(files.getFirst(), content)) {
        sendNow(conversation, content, options, List.of());
        SendOptions next = options.withId(session.device().newSendId());
        uploads.startBehind(
            options.id().orElseThrow(),
            withFiles(conversation.id(), content.patientAlone(), files, next));
      } else {
        uploads.start(
            withFiles(conversation.id(), citing.written(conversation, content), files, options),
            seenVersions(message));
      }
    }
    message.optionalText("draft").ifPresent(unfinished::removeDraft);
    call.answer(new Shown.DraftChange(unfinished.draftsRevision(), false));
  }

  private static boolean cannotWaitFor(PickedFile file, Content words) {
    return words.urgent()
        && !words.text().isEmpty()
        && words.corrects().isEmpty()
        && file.size() > QUICK_FILE_BYTES;
  }

  private SendId idOf(Fields message) {
    return message.optionalText("id").map(SendId::parse).orElseGet(session.device()::newSendId);
  }

  private SendOptions optionsOf(ConversationCore conversation, Fields message) {
    return sight(conversation, message)
        .declareIn(SendOptions.DEFAULT.withStrict(message.flag("strict")).withId(idOf(message)));
  }

  /** Those that were on their way when a correction was begun. */
  private static List<SendId> seenVersions(Fields message) {
    return message.object("cites").stream()
        .flatMap(cited -> cited.optionalTexts("after").stream())
        .map(SendId::parse)
        .toList();
  }

  private void sendNow(
      ConversationCore conversation, Content content, SendOptions options, List<SendId> alsoSeen) {
    SendId id =
        AsWritten.send(
            session, conversation, citing.written(conversation, content), options, alsoSeen);
    uploads.onOvertakenBy(id, conversation);
  }

  /** A message holds one file, so further files follow in messages of their own. */
  private List<WaitingMessage> withFiles(
      ConversationId conversation, Content content, List<PickedFile> files, SendOptions options) {
    List<WaitingMessage> messages = new ArrayList<>();
    for (PickedFile file : files) {
      boolean first = messages.isEmpty();
      messages.add(
          new WaitingMessage(
              conversation,
              first ? content : content.patientAlone(),
              Optional.of(file),
              first ? options : options.withId(session.device().newSendId()),
              new WaitingMessage.Moving()));
    }
    return messages;
  }

  private static Citation.Kind kindOf(String word) {
    return Stream.of(Citation.Kind.values())
        .filter(kind -> kind.name().equalsIgnoreCase(word))
        .findAny()
        .orElseThrow(() -> Problem.badRequest("There is no such kind of citation."));
  }

  private void resend(ConversationCore conversation, Call call) {
    SendId id = earlierSend(call);
    Fields asked = call.request().json();
    Sight sight = sight(conversation, asked);
    unfinished
        .message(id)
        .filter(WaitingMessage::awaitsUser)
        .ifPresent(message -> resend(conversation, message, sight, asked));
    for (Unsent unsent : conversation.unsent()) {
      if (unsent.id().equals(id) && !unsent.outcome().equals(Outcome.PENDING)) {
        Content content =
            Content.in(unsent.payload())
                .orElseThrow(
                    () ->
                        Problem.badRequest("Only the program that wrote that can send it again."));
        SendOptions options = SendOptions.DEFAULT.withStrict(unsent.strict()).withId(id.next());
        sendNow(conversation, content, sight.declareIn(options), seenVersions(conversation, id));
        conversation.dismiss(id);
      }
    }
    call.done();
  }

  /** Those that a send's author saw, each of which may also have been sent again. */
  private static List<SendId> seenVersions(ConversationCore conversation, SendId send) {
    return conversation.conditionsOf(send).stream()
        .flatMap(
            it -> it instanceof Condition.Stands base ? base.alsoSeen().stream() : Stream.empty())
        .flatMap(id -> Stream.of(id, id.next()))
        .distinct()
        .toList();
  }

  /** The page may give another file in the place of its own, or none. */
  private void resend(
      ConversationCore conversation, WaitingMessage message, Sight sight, Fields asked) {
    SendOptions options = sight.declareIn(message.options());
    if (message.file().isPresent() && !asked.flag("dropsFile")) {
      uploads.start(
          List.of(
              new WaitingMessage(
                  conversation.id(),
                  citing.written(conversation, message.content()),
                  asked.object("file").map(PickedFile::in).or(message::file),
                  options,
                  message.state())),
          uploads.versionsSeenBy(message.id()));
    } else {
      sendNow(
          conversation,
          message.content(),
          options.withId(message.id().next()),
          uploads.versionsSeenBy(message.id()));
      unfinished.remove(message);
    }
  }

  /** What the box needs to take a refused message back, beyond what its bubble shows. */
  private void describeUnsent(ConversationCore conversation, Call call) {
    SendId id = SendId.parse(call.request().text("send"));
    Optional<WaitingMessage> waiting = unfinished.message(id);
    Optional<Unsent> queued =
        conversation.unsent().stream().filter(it -> it.id().equals(id)).findAny();
    Content content =
        waiting
            .map(WaitingMessage::content)
            .or(() -> queued.flatMap(it -> Content.in(it.payload())))
            .orElseThrow(() -> Problem.notFound("That message is no longer waiting."));
    Optional<Place> cited = content.cites().map(it -> AsWritten.placeOf(it, conversation));
    call.answer(
        new Shown.Unsent(
            waiting
                .map(it -> it.options().strict())
                .or(() -> queued.map(Unsent::strict))
                .orElseThrow(),
            citing.people().of(content.mentioned()),
            cited.map(it -> it.part().toString()).orElse(null),
            cited.map(Place::index).orElse(null),
            content.alert().map(AlertRoutes::view).orElse(null)));
  }

  private Sight sight(ConversationCore conversation, Fields seen) {
    long head = seen.number("seen");
    for (Fields earlier : seen.objects("earlier")) {
      onSeen(partOf(conversation, earlier.text("conversation")).id(), earlier);
    }
    onSeen(conversation.id(), seen);
    return readings.of(conversation.id()).sight(ReadMark.NONE, head);
  }

  private void onSeen(ConversationId part, Fields seen) {
    if (readings.of(part).saw(seen.spans("saw"))) {
      marks.onReadHere(part);
    }
  }

  private void cancel(ConversationCore conversation, Call call) {
    SendId id = earlierSend(call);
    conversation.cancel(id);
    uploads.cancel(id);
    call.done();
  }

  private void discard(ConversationCore conversation, Call call) {
    SendId id = earlierSend(call);
    unfinished
        .message(id)
        .filter(message -> !(message.state() instanceof WaitingMessage.Moving))
        .ifPresent(unfinished::remove);
    conversation.dismiss(id);
    call.done();
  }

  private static SendId earlierSend(Call call) {
    return SendId.parse(call.request().json().text("send"));
  }

  private void download(ConversationCore conversation, Call call) {
    citing.withMessage(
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
}
