package org.chainmail.cli;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.chainmail.cli.hl7.Chat;
import org.chainmail.cli.hl7.Rejection;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Reading;
import org.chainmail.client.people.Audience;
import org.chainmail.protocol.ConversationId;

/**
 * Gives the HL7 listener a device's conversations and notes. No call waits for longer than the
 * patience.
 */
record DeviceChat(Device device, Duration patience) implements Chat {
  /** A result is still wanted after an outage. */
  private static final SendOptions OPTIONS =
      SendOptions.DEFAULT.asFeed().withExpiry(Duration.ofHours(12));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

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
      public void save(SendId send, String text, boolean urgent, Optional<SendId> corrects)
          throws Rejection, InterruptedException {
        Content content = urgent ? Content.of(text).asUrgent() : Content.of(text);
        if (corrects.isPresent()) {
          if (!(outcomeOf(corrects.get()).orElse(null) instanceof Outcome.Saved earlier)) {
            throw Rejection.noReceiptYet();
          }
          content = content.correcting(standingFor(messageAt(earlier)));
        }
        send(content, newest, send);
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
        Message message = messageAt(saved);
        Message standing = standingFor(message);
        boolean isWithdrawn = standing.content().filter(Content::isWithdrawn).isPresent();
        yield new Fate.Saved(
            message.conversation(),
            message.content().map(Content::text).filter(_ -> !isWithdrawn),
            !standing.hash().equals(message.hash()));
      }
    };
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
    if (outcomeOf(send).orElse(null) instanceof Outcome.Saved) {
      return;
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

  private Message messageAt(Outcome.Saved saved) throws Rejection, InterruptedException {
    Conversation part = device.conversation(saved.receipt().conversation());
    return Item.messagesIn(await(part.from(saved.index(), 1))).stream()
        .filter(
            it ->
                it.hash().equals(saved.hash())
                    && it.legibility() != Message.Legibility.AWAITING_KEY)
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
    try {
      return work.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      throw Rejection.refusal("the chat service is not answering. Send it again");
    }
  }
}
