package org.chainmail.page;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Citation;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Control;

/**
 * Learns from the chain what became of the messages that had no receipt when a shared PC locked, so
 * that their author is neither told that a saved one was lost nor left to think that a lost one
 * went.
 */
record DoubtfulMessages(Session session, Unfinished unfinished) implements DeviceListener {
  private static final String LOCKED =
      "This computer locked before it was saved. Check that it still applies.";

  /** What refuses this sign-in's void for one of these reasons refuses an earlier one's message. */
  private static final Set<Refusal> BARRING =
      Set.of(Refusal.SIGNED_IN_ELSEWHERE, Refusal.NOT_A_MEMBER, Refusal.DEVICE_REVOKED);

  private static final int ENTRIES_PER_STEP = 512;
  private static final Duration RETRY = Duration.ofSeconds(5);

  void check(WaitingMessage message) {
    look(message, /* barred= */ false);
  }

  /** {@code barred} says that the earlier sign-in can no longer add to the chain. */
  private void look(WaitingMessage message, boolean barred) {
    if (message.state() instanceof WaitingMessage.Doubtful doubt) {
      conversationOf(message)
          .catchUp(
              resuming(
                  message,
                  summary ->
                      scan(
                          message,
                          new Search(
                              message.id(),
                              summary,
                              index -> landed(message, index),
                              erased -> onAbsent(message, doubt, summary, erased, barred)),
                          doubt.seen() + 1,
                          false)));
    } else if (message.state() instanceof WaitingMessage.Went(long index, Refusal stop)
        && (stop == Refusal.CANCELLED || stop == Refusal.EXPIRED)) {
      conversationOf(message)
          .history()
          .entries(
              index,
              1,
              resuming(
                  message,
                  found ->
                      found.forEach(
                          it ->
                              tellReaders(
                                  message,
                                  Citation.remarkOn(
                                      new Overruled(
                                          message.id(),
                                          stop,
                                          conversationOf(message).id(),
                                          index,
                                          it.hash()))))));
    }
  }

  /** Unless an earlier sign-in has. */
  private void tellReaders(WaitingMessage message, Citation remark) {
    ConversationCore conversation = conversationOf(message);
    conversation.catchUp(
        resuming(
            message,
            summary ->
                scan(
                    message,
                    new Search(
                        remark.remarkId(),
                        summary,
                        _ -> {},
                        _ -> conversation.remark(remark, SendWatcher.NONE)),
                    remark.index() + 1,
                    false)));
  }

  /** One that was still on its way to the relay can land after the check. */
  @Override
  public void onMessage(Message arrived) {
    if (arrived.author().equals(session.user())) {
      arrived
          .letter()
          .flatMap(letter -> unfinished.message(letter.id()))
          .ifPresent(it -> session.after(Duration.ZERO, () -> landed(it, arrived.index())));
    }
  }

  /**
   * For one of the user's sends.
   *
   * @param absent hears whether an erased message of theirs, which has no id, may be it
   */
  private record Search(SendId id, Summary summary, LongConsumer found, Consumer<Boolean> absent) {}

  private void scan(WaitingMessage message, Search sought, long from, boolean erased) {
    if (from > sought.summary().head().index()) {
      sought.absent().accept(erased);
      return;
    }
    Consumer<List<StoredEntry>> search =
        entries -> {
          List<StoredEntry> own =
              entries.stream()
                  .filter(stored -> stored.entry().sender().subject().equals(session.user()))
                  .toList();
          boolean anyErased = erased || own.stream().anyMatch(stored -> stored.entry().isErased());
          own.stream()
              .filter(stored -> sought.id().equals(MessageBody.sendId(stored.entry())))
              .findAny()
              .ifPresentOrElse(
                  stored -> sought.found().accept(stored.index()),
                  () -> scan(message, sought, from + ENTRIES_PER_STEP, anyErased));
        };
    conversationOf(message).history().entries(from, ENTRIES_PER_STEP, resuming(message, search));
  }

  private void onAbsent(
      WaitingMessage message,
      WaitingMessage.Doubtful doubt,
      Summary summary,
      boolean erased,
      boolean barred) {
    // A restored relay may have lost it after colleagues had read it.
    if (erased || summary.restore().isPresent() || summary.status().isStopped()) {
      unfinished.put(message.in(new WaitingMessage.Unknown()));
    } else if (barred) {
      String reason = doubt.stop().map(Outboxes::inPlainWords).orElse(LOCKED);
      unfinished.put(message.in(new WaitingMessage.Stopped(reason)));
    } else {
      bar(message);
    }
  }

  /**
   * It may still be somewhere on its way. Once a later sign-in has written, an earlier one cannot,
   * so a void decides.
   */
  private void bar(WaitingMessage message) {
    Callback<Boolean> decided = resuming(message, barred -> look(message, barred));
    SendWatcher watcher =
        new SendWatcher() {
          @Override
          public void onSettled(Outcome outcome) {
            if (outcome instanceof Outcome.Saved
                || (outcome instanceof Outcome.Refused(Refusal why) && BARRING.contains(why))) {
              decided.accept(true);
            } else {
              decided.fail("the void did not land");
            }
          }
        };
    conversationOf(message).change(new Control.Voided(), session.device().newSendId(), watcher);
  }

  private void landed(WaitingMessage message, long index) {
    if (message.state() instanceof WaitingMessage.Doubtful(long _, Optional<Refusal> stop)
        && stop.isPresent()) {
      WaitingMessage went = message.in(new WaitingMessage.Went(index, stop.get()));
      unfinished.put(went);
      check(went);
    } else if (!(message.state() instanceof WaitingMessage.Went)) {
      unfinished.remove(message);
    }
  }

  /** Unless the message has been settled or discarded meanwhile. */
  private <T> Callback<T> resuming(WaitingMessage message, Consumer<T> next) {
    return session.resuming(
        value -> {
          if (unfinished.messages().contains(message)) {
            next.accept(value);
          }
        },
        _ -> session.after(RETRY, () -> unfinished.message(message.id()).ifPresent(this::check)));
  }

  private ConversationCore conversationOf(WaitingMessage message) {
    return session.device().conversation(message.conversation());
  }
}
