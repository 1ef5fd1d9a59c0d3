package org.chainmail.cli;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.Reading;
import org.chainmail.client.people.Audience;
import org.chainmail.connectors.hl7.Chat;
import org.chainmail.connectors.hl7.Rejection;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * Gives the HL7 listener a device's conversations and notes. No call waits for longer than the
 * patience.
 */
record DeviceChat(Device device, Duration patience, Optional<Alert> alert) implements Chat {
  /** A result is still wanted after an outage. */
  private static final SendOptions OPTIONS =
      SendOptions.DEFAULT.asFeed().withExpiry(Duration.ofHours(12));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Brief, so that a shard which is down keeps no other's wards from being read. */
  private static final Duration CATCHING_UP = Duration.ofSeconds(2);

  private static final String READ_UP_TO = "hl7.read.";
  private static final int PAGE_ENTRIES = 256;

  @Override
  public Ward ward(ConversationId anyPart) {
    return wardOf(device.conversation(anyPart));
  }

  /** Its sends keep the handle's conditions. */
  Ward wardOf(Conversation anyPart) {
    Conversation newest = Successors.onFrom(device, anyPart).getLast();
    return new Ward() {
      @Override
      public ConversationId id() {
        return newest.id();
      }

      @Override
      public void save(SendId send, Content report, Patient patient)
          throws Rejection, InterruptedException {
        Optional<Patient> wards =
            DeviceAction.stored(Successors.onFrom(device, newest).getLast())
                .flatMap(it -> Patient.inTitle(it.title()));
        // One that names its patient is right under any title.
        send(
            wards.isPresent() ? report.about(patient) : report,
            wards.isPresent() ? newest : newest.requiring(new Condition.About(wards)),
            send);
      }

      @Override
      public void requireReaders() throws Rejection, InterruptedException {
        Conversation last = Successors.onFrom(device, newest).getLast();
        Audience audience = await(last.summary().thenCompose(device.colleagues()::audience));
        if (audience.nobodyElse() || audience.roleEnded()) {
          throw Rejection.error("it reaches nobody. " + String.join(" ", audience.cautions()));
        }
      }
    };
  }

  @Override
  public Fate fateOf(SendId send) throws Rejection, InterruptedException {
    long polls = patience.dividedBy(POLL_INTERVAL);
    while (outcomeOf(send).equals(Optional.of(Outcome.PENDING)) && polls-- > 0) {
      Thread.sleep(POLL_INTERVAL);
    }
    return switch (outcomeOf(send).orElse(null)) {
      case null -> Fate.Unsaved.NEVER_SENT;
      case Outcome.Refused _ -> Fate.Unsaved.REFUSED;
      case Outcome.Pending(boolean unknown) ->
          unknown ? Fate.Unsaved.UNKNOWN : Fate.Unsaved.PENDING;
      case Outcome.Saved saved -> {
        Place place = new Place(saved.receipt().conversation(), saved.index());
        Message message = messageAt(place, saved.hash()::equals);
        yield new Fate.Saved(
            message.content().map(Content::text).orElse(""), postOf(standingFor(message)));
      }
    };
  }

  @Override
  public void readOwn(Consumer<List<Post>> taker) throws Rejection, InterruptedException {
    Optional<Rejection> failure = Optional.empty();
    try {
      await(device.catchUp(), CATCHING_UP);
    } catch (Rejection e) {
      failure = Optional.of(e);
    }
    for (ConversationId id : await(device.conversationIds())) {
      Optional<Summary> part = DeviceAction.stored(device.conversation(id));
      if (part.isPresent() && part.get().members().containsKey(device.user())) {
        try {
          readOwn(part.get(), taker);
        } catch (Rejection e) {
          failure = Optional.of(e);
        }
      }
    }
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  /** One that awaits its key is read again the next time. */
  private void readOwn(Summary part, Consumer<List<Post>> taker)
      throws Rejection, InterruptedException {
    String name = READ_UP_TO + part.id();
    long from = note(name).map(Longs::fromByteArray).orElse(0L);
    if (Successors.isStopped(part)) { // Nothing more of it may be had.
      from = Math.max(from, part.oldest());
    }
    boolean isLocked = false;
    for (; from <= part.shown(); from += PAGE_ENTRIES) {
      int count = (int) Math.min(PAGE_ENTRIES, part.shown() + 1 - from);
      List<Message> own =
          Item.messagesIn(await(device.conversation(part.id()).from(from, count))).stream()
              .filter(it -> it.author().equals(device.user()))
              .toList();
      taker.accept(own.stream().flatMap(it -> postOf(it).stream()).toList());
      isLocked |= own.stream().anyMatch(it -> it.legibility() == Message.Legibility.AWAITING_KEY);
      if (!isLocked) {
        putNotes(Map.of(name, Longs.toByteArray(from + count)));
      }
    }
  }

  @Override
  public Optional<Post> standingFor(Place own) throws Rejection, InterruptedException {
    return postOf(standingFor(messageAt(own, _ -> true)));
  }

  @Override
  public Optional<UserId> takerOf(Post post) throws Rejection, InterruptedException {
    Message message = messageAt(post.at().place(), post.at().hash()::equals);
    return await(device.alerts().stateOf(message)).flatMap(AlertState::taker);
  }

  private static Optional<Post> postOf(Message own) {
    return own.content()
        .filter(it -> !it.isWithdrawn() && !it.isRemark())
        .map(it -> new Post(OtherReport.Posted.of(own), own.letter().orElseThrow().id(), it));
  }

  @Override
  public Optional<byte[]> note(String name) {
    return device.note(name).join();
  }

  @Override
  public void putNotes(Map<String, byte[]> notes) {
    notes.entrySet().stream()
        .map(it -> device.putNote(it.getKey(), it.getValue()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void send(Content content, Conversation to, SendId send)
      throws Rejection, InterruptedException {
    // A repeat is not sent, since it could name other takers than the first did.
    if (outcomeOf(send).isPresent()) {
      if (fateOf(send) instanceof Fate.Saved) {
        return;
      }
      throw Rejection.noReceiptYet();
    }
    switch (content.sendTo(to, OPTIONS.withId(send)).await(patience)) {
      case Outcome.Saved _ -> {}
      case Outcome.Refused(Refusal why)
          when why == Refusal.RENAMED || why == Refusal.PATIENT_CHANGED ->
          throw Rejection.refusal("its ward has just been renamed. Send it again");
      case Outcome.Refused(Refusal why) ->
          throw Rejection.error("it was not posted, because " + why.explanation());
      case Outcome.Pending _ -> throw Rejection.noReceiptYet();
    }
  }

  private Optional<Outcome> outcomeOf(SendId send) throws Rejection, InterruptedException {
    return await(device.outcome(send));
  }

  private Message messageAt(Place place, Predicate<Hash> isMeant)
      throws Rejection, InterruptedException {
    Conversation part = device.conversation(place.part());
    return Item.messagesIn(await(part.from(place.index(), 1))).stream()
        .filter(it -> isMeant.test(it.hash()) && it.legibility() != Message.Legibility.AWAITING_KEY)
        .findAny()
        .orElseThrow(
            () ->
                Rejection.refusal(
                    "an earlier result of its order cannot be read yet. Send it again"));
  }

  private Message standingFor(Message message) throws Rejection, InterruptedException {
    Conversation part = device.conversation(message.conversation());
    return await(
        part.summary()
            .thenApplyAsync(
                summary ->
                    new Reading(device, part)
                        .annotationsSince(message.index(), summary)
                        .successorOf(message)
                        .orElse(message),
                Thread::startVirtualThread));
  }

  private <T> T await(CompletableFuture<T> work) throws Rejection, InterruptedException {
    return await(work, patience);
  }

  private static <T> T await(CompletableFuture<T> work, Duration limit)
      throws Rejection, InterruptedException {
    try {
      return work.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      throw Rejection.refusal("the chat service is not answering. Send it again");
    }
  }
}
