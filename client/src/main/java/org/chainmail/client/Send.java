package org.chainmail.client;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.client.host.CoreThread;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** A message or a change on its way. It lands exactly once or is refused. Thread-safe. */
public final class Send {
  /** Queues a send in a core. */
  interface Command<C> {
    void run(C core, SendId id, SendWatcher watcher);
  }

  private final CoreThread thread;
  private final SendId id;
  private final CompletableFuture<Void> queued;
  private final CompletableFuture<Outcome> settled;
  private final AtomicInteger signatures = new AtomicInteger();
  private volatile @Nullable ConversationId conversation;
  private volatile boolean isRequest;
  private volatile @Nullable ChainmailException failure;

  Send(
      CoreThread thread,
      SendId id,
      @Nullable ConversationId conversation,
      Command<DeviceCore> command) {
    this.thread = thread;
    this.id = id;
    this.conversation = conversation;
    queued = thread.promise();
    settled = thread.promise();
    Watcher watcher = new Watcher();
    thread.tell(
        core -> {
          try {
            command.run(core, id, watcher);
          } catch (MalformedException e) {
            core.afterCommit(
                () -> watcher.onFailed(new ChainmailException(String.valueOf(e.getMessage()), e)));
          }
        });
  }

  /** For a request, whose conversation may be known only at its turn. */
  static Send ofRequest(CoreThread thread, SendId id, Command<DeviceCore> command) {
    Send send = new Send(thread, id, null, command);
    send.isRequest = true;
    return send;
  }

  /** For a founding, whose conversation has no id until it is queued. */
  static CompletableFuture<Send> whenQueued(CoreThread thread, Command<DeviceCore> command) {
    return whenQueued(thread, SendId.random(), command);
  }

  static CompletableFuture<Send> whenQueued(
      CoreThread thread, SendId id, Command<DeviceCore> command) {
    Send send = new Send(thread, id, null, command);
    return send.queued.thenApply(_ -> send);
  }

  public SendId id() {
    return id;
  }

  public Conversation conversation() {
    return new Conversation(thread, Objects.requireNonNull(conversation));
  }

  /** Empty while a request waits for its role's or colleague's conversation to be found. */
  public Optional<ConversationId> conversationId() {
    return Optional.ofNullable(conversation);
  }

  /** Completes once the send is on the device's disk, where it outlives the process. */
  public CompletableFuture<Void> queued() {
    return queued;
  }

  /**
   * Completes with saved or refused, or with pending if that can never be known. It fails if the
   * device closes while the send is pending.
   */
  public CompletableFuture<Outcome> settled() {
    return settled;
  }

  /** How many positions this process has signed it for. */
  public int signatures() {
    return signatures.get();
  }

  /** Waits until the send is on disk, then up to {@code patience} for it to settle. */
  public Outcome await(Duration patience) throws InterruptedException {
    try {
      queued().get();
      return Patience.finishes(settled(), patience) ? settled().get() : Outcome.PENDING;
    } catch (ExecutionException e) {
      ChainmailException why = failure;
      if (isRequest && why != null) {
        throw why;
      }
      if (queued().isCompletedExceptionally()) {
        String cause = Objects.requireNonNullElse(e.getCause(), e).getMessage();
        throw new ChainmailException("the send could not be queued: " + cause, e);
      }
      return Outcome.PENDING;
    }
  }

  /** Stops trying. The chain decides, so the outcome may still be saved. */
  public void cancel() {
    thread.tell(
        core -> {
          if (!core.requests().cancel(id)) {
            conversationId().ifPresent(it -> core.conversation(it).cancel(id));
          }
        });
  }

  private final class Watcher implements SendWatcher {
    @Override
    public void onQueued(ConversationId in) {
      conversation = in;
      thread.complete(queued, null);
    }

    @Override
    public void onWaiting(Optional<ConversationId> in) {
      conversation = in.orElse(null);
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
      failure = why;
      thread.fail(queued, why);
      thread.fail(settled, why);
    }
  }
}
