package org.chainmail.page;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Latest;
import org.chainmail.client.content.Patient;
import org.chainmail.client.text.Legible;
import org.chainmail.device.ConversationCore;
import org.chainmail.protocol.ConversationId;

/** Finds the messages that the page names, as they now stand, and makes corrections of them. */
record Citing(Session session, Readings readings, Unfinished unfinished, People people) {
  void addTo(Routes routes) {
    routes.get("excerpt", this::excerpt);
    routes.get("latest", this::latest);
  }

  private void excerpt(ConversationCore part, Call call) {
    withMessage(
        part,
        call.request().number("index"),
        call,
        message -> call.answer(excerpts(message).of(message)));
  }

  /** With what the user has since written, so that a correction starts from their last words. */
  private void latest(ConversationCore part, Call call) {
    withMessage(
        part,
        call.request().number("index"),
        call,
        message -> {
          Latest latest = latest(message);
          Message standing = latest.standing();
          Content next =
              part.written(Content.of("").correcting(standing), readings::of, uploading(part));
          String words =
              latest.unsent().isEmpty()
                  ? standing.content().map(Content::text).orElse("")
                  : latest.unsent().getLast().text();
          call.answer(
              new Shown.Latest(
                  excerpts(message).of(standing),
                  Legible.text(words),
                  next.urgent(),
                  fileToCome(part, latest, next)
                      .map(PickedFile::label)
                      .orElse(Excerpts.fileOf(next)),
                  Excerpts.patientOf(next),
                  people.of(next.mentioned()),
                  latest.unsent().isEmpty()
                      ? standing.content().filter(Content::isWithdrawn).isPresent()
                      : latest.unsent().getLast().isWithdrawn(),
                  onTheirWay(message).stream().map(SendId::toString).toList(),
                  latest.isSettled() && session.isOnline()));
        });
  }

  Latest latest(Message anyVersion) {
    return readings
        .of(anyVersion.conversation())
        .latest(anyVersion, List.copyOf(unsentBeside(anyVersion).values()));
  }

  /** The sends of its further versions that are expected to land. */
  List<SendId> onTheirWay(Message anyVersion) {
    List<Content> versions = latest(anyVersion).unsent();
    Map<SendId, Content> unsent = unsentBeside(anyVersion);
    // The next version takes nothing from one that is being stopped, or whose fate is unknown.
    session.device().conversation(anyVersion.conversation()).unsent().stream()
        .filter(send -> send.stopping() || !send.outcome().equals(Outcome.PENDING))
        .forEach(send -> unsent.remove(send.id()));
    return unsent.keySet().stream().filter(id -> versions.contains(unsent.get(id))).toList();
  }

  private Map<SendId, Content> unsentBeside(Message message) {
    ConversationCore part = session.device().conversation(message.conversation());
    Map<SendId, Content> unsent = new LinkedHashMap<>();
    for (Unsent send : part.unsent()) {
      if (!(send.outcome() instanceof Outcome.Refused)) {
        Content.in(send.payload()).ifPresent(content -> unsent.put(send.id(), content));
      }
    }
    moving(part).forEach(it -> unsent.put(it.id(), it.content().awaitingItsFile()));
    return unsent;
  }

  /**
   * Refuses a correction whose box was filled from anything but the last version.
   *
   * @param after the versions that were on their way then
   */
  void requireUnchanged(Message base, List<SendId> after) {
    Message standing = latest(base).standing();
    List<SendId> unsent = onTheirWay(base);
    Predicate<SendId> isSaved =
        id -> session.device().outcome(id).filter(Outcome.Saved.class::isInstance).isPresent();
    boolean stands =
        standing.hash().equals(base.hash())
            || standing.letter().map(Letter::id).filter(after::contains).isPresent();
    if (!stands
        || !after.containsAll(unsent)
        || !after.stream().allMatch(isSaved.or(unsent::contains))) {
      throw new Problem(409, Outboxes.inPlainWords(Refusal.CORRECTED_SINCE));
    }
  }

  /** For a reply that took its patient from the message which it answers. */
  void requireStillAbout(Message answered, Optional<Patient> patient) {
    if (!latest(answered).standing().content().flatMap(Content::patient).equals(patient)) {
      throw new Problem(
          409,
          "The message that this answers has been withdrawn, or given another patient. Read it again first.");
    }
  }

  /** Gives a draft of a correction its place after all that the user has written so far. */
  Content written(ConversationCore conversation, Content content) {
    return content.version().isEmpty()
        ? content
        : conversation.written(content.writtenAnew(), readings::of, uploading(conversation));
  }

  private List<Content> uploading(ConversationCore conversation) {
    return moving(conversation).map(message -> message.content().awaitingItsFile()).toList();
  }

  private Stream<WaitingMessage> moving(ConversationCore conversation) {
    return unfinished.messagesOf(conversation).stream()
        .filter(message -> message.state() instanceof WaitingMessage.Moving);
  }

  /** The file that a correction would keep, if that is still on its way with an earlier version. */
  Optional<PickedFile> fileToCome(ConversationCore part, Latest latest, Content next) {
    long chosenAt = next.version().orElseThrow().fileOrder();
    return moving(part)
        .filter(it -> latest.unsent().contains(it.content().awaitingItsFile()))
        .filter(it -> it.content().version().filter(own -> own.order() > chosenAt).isPresent())
        .flatMap(it -> it.file().stream())
        .reduce((_, later) -> later);
  }

  /** Goes on with a message as readers are shown it, once all that bears on it has been read. */
  void withMessage(ConversationCore part, long index, Call call, Consumer<Message> next) {
    withStored(
        part,
        index,
        call,
        message ->
            readings.readBackTo(
                index,
                part,
                call,
                () -> next.accept(excerpts(message).annotations().completed(message))));
  }

  static void withStored(ConversationCore part, long index, Call call, Consumer<Message> next) {
    part.history()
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

  private Excerpts excerpts(Message message) {
    ConversationId part = message.conversation();
    return new Excerpts(
        readings
            .of(part)
            .annotationsSince(
                message.index(), Routes.summaryOf(session.device().conversation(part))),
        people);
  }
}
