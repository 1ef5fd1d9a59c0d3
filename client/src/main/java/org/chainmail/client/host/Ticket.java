package org.chainmail.client.host;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** The caller's side of a send. */
public final class Ticket implements Send, SendWatcher {
  private final CoreThread thread;
  private final SendId id;
  private final CompletableFuture<Void> queued;
  private final CompletableFuture<Outcome> settled;
  private final AtomicInteger signatures = new AtomicInteger();
  private volatile @Nullable ConversationId conversation;

  private Ticket(CoreThread thread, SendId id, @Nullable ConversationId conversation) {
    this.thread = thread;
    this.id = id;
    this.conversation = conversation;
    queued = thread.promise();
    settled = thread.promise();
  }

  /** For a send that {@code command} queues, in a conversation that exists. */
  public static Send issue(
      CoreThread thread,
      SendId id,
      @Nullable ConversationId conversation,
      BiConsumer<DeviceCore, Ticket> command) {
    Ticket ticket = new Ticket(thread, id, conversation);
    thread.tell(
        core -> {
          try {
            command.accept(core, ticket);
          } catch (MalformedException e) {
            core.afterCommit(
                () -> ticket.onFailed(new ChainmailException(String.valueOf(e.getMessage()), e)));
          }
        });
    return ticket;
  }

  /** For a founding, whose conversation has no id until it is queued. */
  static CompletableFuture<Send> whenQueued(
      CoreThread thread, BiConsumer<DeviceCore, Ticket> command) {
    Send send = issue(thread, SendId.random(), null, command);
    return send.queued().thenApply(_ -> send);
  }

  @Override
  public SendId id() {
    return id;
  }

  @Override
  public Conversation conversation() {
    return new LocalConversation(thread, Objects.requireNonNull(conversation));
  }

  @Override
  public CompletableFuture<Void> queued() {
    return queued;
  }

  @Override
  public CompletableFuture<Outcome> settled() {
    return settled;
  }

  @Override
  public int signatures() {
    return signatures.get();
  }

  @Override
  public void onQueued(ConversationId in) {
    conversation = in;
    thread.complete(queued, null);
  }

  @Override
  public void onSigned() {
    signatures.incrementAndGet();
  }

  @Override
  public void onSettled(Outcome outcome) {
    thread.complete(settled, outcome);
  }

  @Override
  public void onFailed(ChainmailException why) {
    thread.fail(queued, why);
    thread.fail(settled, why);
  }
}
