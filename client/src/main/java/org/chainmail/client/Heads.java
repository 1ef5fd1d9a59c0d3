package org.chainmail.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.heads.Compared;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.client.host.CoreThread;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.protocol.ConversationId;

/**
 * A device's head exchange. Through the witness it runs by itself, for every conversation, and
 * exposes forks and withheld entries. Showing who has confirmed a conversation costs a request, so
 * that is done for those that are {@linkplain #watch watched} or {@linkplain #check checked}.
 * Thread-safe.
 */
public final class Heads {
  private final CoreThread thread;

  Heads(CoreThread thread) {
    this.thread = thread;
  }

  /** Empty unless another member has confirmed the conversation in the last 15 seconds. */
  public Optional<Confirmation> confirmation(ConversationId conversation) {
    return thread.core().heads().confirmation(conversation);
  }

  /** Keeps the conversation's confirmation fresh, until as many calls of {@link #unwatch}. */
  public void watch(ConversationId conversation) {
    thread.tell(core -> core.heads().watch(conversation));
  }

  public void unwatch(ConversationId conversation) {
    thread.tell(core -> core.heads().unwatch(conversation));
  }

  /**
   * Exchanges this conversation's head with the witness now. When the future completes, its status
   * shows what came of that. It completes within five seconds, whether or not a witness answers.
   */
  public CompletableFuture<Optional<Confirmation>> check(ConversationId conversation) {
    return thread.ask((core, result) -> core.heads().check(conversation, result));
  }

  /**
   * Catches up in every part of a ward, and then {@linkplain #check checks} each. Gives false if
   * the relay did not answer, after supplying nothing for this long.
   */
  public CompletableFuture<Boolean> checkWard(ConversationId anyPart, Duration patience) {
    return thread.ask(
        (core, result) -> core.conversation(anyPart).history().check(patience, result));
  }

  /**
   * As {@link #check}, and gives the removals that the witness holds: on any branch of a fork, and
   * among entries that the relay has lost. Empty if no witness answers.
   */
  public CompletableFuture<Optional<List<RosterChange>>> removals(ConversationId conversation) {
    return thread.ask((core, result) -> core.heads().removals(conversation, 0, result::accept));
  }

  /** As {@link #check}, for every conversation in which the witness has said that it is ahead. */
  public CompletableFuture<Void> checkLagging() {
    return thread.await((core, done) -> core.heads().checkLagging(done));
  }

  /** The code that starts a direct exchange. The other member gives it to {@link #paste}. */
  public CompletableFuture<String> code(ConversationId conversation) {
    return thread.call(core -> core.heads().code(conversation));
  }

  /**
   * Takes another member's code. Pass the reply back until the exchange is finished: that takes two
   * codes, or three if the side that started is further ahead. Fails with a {@link
   * org.chainmail.protocol.MalformedException} for a code that is damaged, this device's own, or
   * for a conversation that is not held.
   */
  public CompletableFuture<Compared> paste(String text) {
    return thread.ask((core, result) -> core.heads().paste(text, result));
  }
}
