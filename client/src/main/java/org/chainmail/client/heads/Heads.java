package org.chainmail.client.heads;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.HeadCode;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.wire.heads.RosterChange;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Progress;
import org.jspecify.annotations.Nullable;

/**
 * A device's head exchange. Through the witness it runs by itself, for every conversation, and
 * exposes forks and withheld entries. Showing who has confirmed a conversation costs a request, so
 * that is done for those that are {@linkplain #watch watched} or {@linkplain #check checked}.
 *
 * <p>Methods that return a future, and {@link #confirmation}, {@link #watch} and {@link #unwatch},
 * are thread-safe. The rest belong to the device's event loop.
 */
public final class Heads {
  /** How long a check waits for a witness that is connected but silent. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Longer, because to go on without the answer may admit someone who was removed. */
  private static final Duration REMOVALS_PATIENCE = Duration.ofSeconds(12);

  private final EventLoop loop;
  private final Signer self;
  private final Chains chains;

  private final Examiner examiner;
  private final Confirmations confirmations;
  private final Comparer comparer;
  private final Witnessing witnessing;

  public Heads(EventLoop loop, Signer self, Trust trust, Chains chains, InstantSource clock) {
    this.loop = loop;
    this.self = self;
    this.chains = chains;

    this.examiner = new Examiner(chains, self.certificate(), trust);
    this.confirmations = new Confirmations(loop, chains, self.certificate().subject(), clock);
    this.comparer = new Comparer(self, chains, examiner, confirmations, clock);
    this.witnessing = new Witnessing(loop, self, chains, clock, examiner, confirmations);
  }

  /** Stays connected to one of the witnesses until {@link #disconnect}. There may be none. */
  public void connect(WebSocketClient client, List<HostAndPort> witnesses, Route route) {
    witnessing.connect(client, witnesses, route);
  }

  public void disconnect() {
    witnessing.disconnect();
  }

  /** Disconnects, and gives what lets the next process be told only what has changed. */
  public Progress save() {
    return witnessing.save();
  }

  /** Before connecting, and only if no chain has advanced since it was saved. */
  public void restore(Progress progress) {
    witnessing.restore(progress);
  }

  /**
   * The device verified newer entries.
   *
   * @param previousIndex its head before that, or -1 if it had none
   */
  public void advanced(ConversationId conversation, long previousIndex) {
    witnessing.advanced(conversation, previousIndex);
  }

  /** The device found and stored evidence itself: pass it to the other members. */
  public void forked(Evidence evidence) {
    witnessing.announce(evidence.conversation());
  }

  /** Empty unless another member has confirmed the conversation in the last 15 seconds. */
  public Optional<Confirmation> confirmation(ConversationId conversation) {
    return confirmations.get(conversation);
  }

  /** Keeps the conversation's confirmation fresh, until as many calls of {@link #unwatch}. */
  public void watch(ConversationId conversation) {
    loop.execute(() -> witnessing.watch(conversation));
  }

  public void unwatch(ConversationId conversation) {
    loop.execute(() -> witnessing.unwatch(conversation));
  }

  /**
   * Exchanges this conversation's head with the witness now. When the future completes, its status
   * shows what came of that. It completes within five seconds, whether or not a witness answers.
   */
  public CompletableFuture<Optional<Confirmation>> check(ConversationId conversation) {
    return dossier(conversation, false, PATIENCE).thenApply(_ -> confirmation(conversation));
  }

  /**
   * As {@link #check}, and gives the removals that the witness holds: on any branch of a fork, and
   * among entries that the relay has lost. Empty if no witness answers.
   */
  public CompletableFuture<Optional<List<RosterChange>>> removals(ConversationId conversation) {
    return dossier(conversation, true, REMOVALS_PATIENCE)
        .thenApplyAsync(
            dossier ->
                dossier.getConversation().isEmpty()
                    ? Optional.empty()
                    : Optional.of(examiner.removalsIn(conversation, dossier)),
            loop);
  }

  private CompletableFuture<Dossier> dossier(
      ConversationId conversation, boolean forSuccession, Duration patience) {
    return patiently(
        () -> witnessing.check(conversation, forSuccession),
        Dossier.getDefaultInstance(),
        patience);
  }

  /** As {@link #check}, for every conversation in which the witness has said that it is ahead. */
  public CompletableFuture<Void> checkLagging() {
    return patiently(witnessing::checkLagging, null, PATIENCE);
  }

  /** Hands the witness the newest heads, for a device that is about to close. */
  public CompletableFuture<Void> flush() {
    return patiently(witnessing::flush, null, PATIENCE);
  }

  /** The code that starts a direct exchange. The other member gives it to {@link #paste}. */
  public CompletableFuture<String> code(ConversationId conversation) {
    return CompletableFuture.supplyAsync(() -> comparer.open(chain(conversation)).text(), loop);
  }

  /**
   * Takes another member's code. Pass the reply back until the exchange is finished: that takes two
   * codes, or three if the side that started is further ahead. Fails with a {@link
   * MalformedException} for a code that is damaged, this device's own, or for a conversation that
   * is not held.
   */
  public CompletableFuture<Compared> paste(String text) {
    return CompletableFuture.supplyAsync(() -> HeadCode.parse(text), loop)
        .thenComposeAsync(this::answer, loop);
  }

  /** The verified head and who belongs at it, as of one moment, and the keys to sign for them. */
  record Snapshot(Receipt receipt, Access access, Signer signer) {}

  CompletableFuture<Snapshot> snapshot(ConversationId conversation) {
    return CompletableFuture.supplyAsync(
        () -> {
          Chain chain = chain(conversation);
          return new Snapshot(chain.receipt(), chain.access(), self);
        },
        loop);
  }

  private CompletableFuture<Compared> answer(HeadCode code) {
    ConversationId conversation = code.conversation();
    Chain chain = chain(conversation);
    if (!Comparer.needsRelay(chain, code)) {
      return CompletableFuture.completedFuture(conclude(chain, code, Optional.empty()));
    }
    // The proof will be under today's receipt, whatever arrives meanwhile.
    return chains
        .askRelayForProof(conversation, code.head().head().index(), chain.receipt().head().index())
        .copy()
        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .handleAsync((proof, _) -> conclude(chain, code, Optional.ofNullable(proof)), loop);
  }

  private Compared conclude(Chain chain, HeadCode code, Optional<PrefixProof> fromRelay) {
    Compared compared = comparer.answer(chain, code, fromRelay);
    if (compared.verdict() instanceof Comparison.Forked(Evidence evidence)) {
      forked(evidence);
    }
    return compared;
  }

  private Chain chain(ConversationId conversation) {
    return chains
        .chain(conversation)
        .orElseThrow(
            () ->
                new MalformedException(
                    "this device holds no verified head of conversation " + conversation));
  }

  private <T> CompletableFuture<T> patiently(
      Supplier<CompletableFuture<T>> start, @Nullable T otherwise, Duration patience) {
    return CompletableFuture.completedFuture(start)
        .thenComposeAsync(Supplier::get, loop)
        .completeOnTimeout(otherwise, patience.toMillis(), TimeUnit.MILLISECONDS);
  }
}
