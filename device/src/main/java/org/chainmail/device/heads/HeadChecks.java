package org.chainmail.device.heads;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.heads.Compared;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.device.chain.Chain;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.Host;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.heads.MergedDatings;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.evidence.HeadCode;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.wire.relay.ProvenEntry;
import org.chainmail.wire.witness.Answer;
import org.chainmail.wire.witness.Dating;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Report;
import org.chainmail.wire.witness.RosterProof;

/**
 * A device's head exchange. Through the witness it runs by itself, for every conversation, and
 * exposes forks and withheld entries. Showing who has confirmed a conversation costs a request, so
 * that is done for those that are {@linkplain #watch watched} or {@linkplain #check checked}.
 */
public final class HeadChecks {
  /** How long a check waits for a witness that is connected but silent. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final long LOOK_AGAIN_MILLIS = 100;

  /** Longer, because to go on without the answer may admit someone who was removed. */
  private static final Duration REMOVALS_PATIENCE = Duration.ofSeconds(12);

  /** A witness that never stops must not hold up a successor for ever. */
  private static final int MOST_REMOVAL_PAGES = 100;

  private static final Duration TIME_TO_REACH_ANOTHER = Duration.ofSeconds(15);
  private static final long ASK_AGAIN_MILLIS = 1000;

  private final Steps steps;
  private final Chains chains;
  private final KnownWitnesses witnesses;
  private final Examiner examiner;
  private final Confirmations confirmations;
  private final Comparer comparer;
  private final WitnessRounds rounds;

  public HeadChecks(
      Host host, Steps steps, Signer self, Trust trust, KnownWitnesses witnesses, Chains chains) {
    this.steps = steps;
    this.chains = chains;
    this.witnesses = witnesses;
    examiner = new Examiner(chains, self.certificate(), trust);
    confirmations = new Confirmations(steps, chains, self.certificate().subject());
    comparer = new Comparer(self, chains, examiner, confirmations, steps);
    rounds = new WitnessRounds(host, steps, self, witnesses, chains, examiner, confirmations);
  }

  public boolean hasWitness() {
    return rounds.hasWitness();
  }

  public WitnessRounds rounds() {
    return rounds;
  }

  /**
   * Empty unless another member has confirmed the conversation in the last 15 seconds. Thread-safe.
   */
  public Optional<Confirmation> confirmation(ConversationId conversation) {
    return confirmations.get(conversation);
  }

  /** Keeps the conversation's confirmation fresh, until as many calls of {@link #unwatch}. */
  public void watch(ConversationId conversation) {
    rounds.watch(conversation);
  }

  public void unwatch(ConversationId conversation) {
    rounds.unwatch(conversation);
  }

  /** Exchanges this conversation's head with the witness now. It ends within five seconds. */
  public void check(ConversationId conversation, Callback<Optional<Confirmation>> result) {
    exchange(conversation, _ -> result.accept(confirmation(conversation)));
  }

  /** Gives whether it went unanswered. */
  private void exchange(ConversationId conversation, Consumer<Boolean> then) {
    Consumer<Dossier> onEnd =
        dossier -> {
          noteIfMissed(dossier.getConversation().isEmpty());
          then.accept(dossier.getConversation().isEmpty());
        };
    rounds.check(
        conversation, Question.HEADS, steps.within(PATIENCE, Dossier.getDefaultInstance(), onEnd));
  }

  /** As {@link #check}, and waits to reach another witness if this one is silent or cut off. */
  public void checkWithAny(ConversationId conversation, Runnable then) {
    long untilMillis = steps.nowMillis() + TIME_TO_REACH_ANOTHER.toMillis();
    exchange(conversation, missed -> askAgainIf(missed, conversation, untilMillis, then));
  }

  /** By an inquiry, which makes a witness that is cut off send the device on. */
  private void askAgainIf(
      boolean missed, ConversationId conversation, long untilMillis, Runnable then) {
    if (!missed || !rounds.mayReachAnother() || steps.nowMillis() >= untilMillis) {
      then.run();
      return;
    }
    Consumer<Answer> onEnd =
        answer -> askAgainIf(answer.getDossiersCount() == 0, conversation, untilMillis, then);
    rounds.retry(ASK_AGAIN_MILLIS, () -> inquire(conversation, Question.HEADS, PATIENCE, onEnd));
  }

  /**
   * As {@link #check}, and gives the removals and demotions that the witness holds: on any branch
   * of a fork, and among entries that the relay has lost. Those up to {@code knownThrough} may be
   * left out. Empty unless an owner answers that has caught up. {@code then} runs in a step.
   */
  public void removals(
      ConversationId conversation, long knownThrough, Consumer<Optional<List<RosterChange>>> then) {
    kept(conversation, knownThrough, kept -> then.accept(kept.map(Kept::removals)));
  }

  /** As {@link #removals}, with the rulings. */
  public void kept(ConversationId conversation, long knownThrough, Consumer<Optional<Kept>> then) {
    new RemovalPages(conversation, knownThrough, Optional.empty(), then).ask(0);
  }

  /**
   * Posts a head with these entries, and gives what the first owner to answer then has on its disk.
   * It waits for as long as an owner is connected.
   */
  public void keep(
      Receipt head,
      List<ProvenEntry> roster,
      List<RosterProof> rulings,
      long knownThrough,
      Consumer<Optional<Kept>> then) {
    Report report = Reports.of(head).addAllRoster(roster).addAllRulings(rulings).build();
    new RemovalPages(head.conversation(), knownThrough, Optional.of(report), then).ask(0);
  }

  /**
   * Gives what the witnesses recorded at some devices' revocations. It leaves out any unanswered.
   */
  public void datings(ConversationId conversation, Set<Hash> revoked, Consumer<List<Dating>> then) {
    inquire(
        conversation,
        new Question(OptionalInt.empty(), 0, revoked),
        PATIENCE,
        answer -> then.accept(datingsIn(answer)));
  }

  private static List<Dating> datingsIn(Answer answer) {
    Map<ByteString, Dating> byDevice = new LinkedHashMap<>();
    answer.getDossiersList().stream()
        .flatMap(dossier -> dossier.getDatingsList().stream())
        .forEach(dating -> byDevice.merge(dating.getDevice(), dating, MergedDatings::of));
    return byDevice.values().stream()
        .map(it -> isCurrent(answer) ? it : it.toBuilder().setOpen(true).build())
        .toList();
  }

  private static boolean isCurrent(Answer answer) {
    return !answer.getDossiersList().stream().allMatch(Dossier::getMayLack);
  }

  private final class RemovalPages {
    private final ConversationId conversation;
    private final long knownThrough;
    private final Optional<Report> report;
    private final Consumer<Optional<Kept>> then;
    private final Map<Head, RosterChange> found = new LinkedHashMap<>();
    private boolean partial;
    private int pages;

    RemovalPages(
        ConversationId conversation,
        long knownThrough,
        Optional<Report> report,
        Consumer<Optional<Kept>> then) {
      this.conversation = conversation;
      this.knownThrough = knownThrough;
      this.report = report;
      this.then = then;
    }

    void ask(int from) {
      Question question =
          new Question(OptionalInt.of(from), report.isPresent() ? knownThrough : 0, Set.of());
      if (report.isPresent()) {
        rounds.inquire(conversation, question, report, notingMisses(this::take));
      } else {
        inquire(conversation, question, REMOVALS_PATIENCE, this::take);
      }
    }

    private void take(Answer answer) {
      if (report.isPresent() ? answer.getDossiersCount() == 0 : !isCurrent(answer)) {
        then.accept(Optional.empty());
        return;
      }
      partial |= answer.getPartial();
      // Each owner counts its own removals, so the lower count skips none of either's.
      int next = Integer.MAX_VALUE;
      for (Dossier dossier : answer.getDossiersList()) {
        List<RosterChange> page = examiner.removalsIn(conversation, dossier);
        page.forEach(change -> found.put(change.head(), change));
        boolean reachedKnown = !page.isEmpty() && page.getLast().index() <= knownThrough;
        if (dossier.getRemovalsNext() > 0 && !reachedKnown) {
          next = Math.min(next, dossier.getRemovalsNext());
        }
      }
      if (next < Integer.MAX_VALUE && ++pages < MOST_REMOVAL_PAGES) {
        ask(next);
      } else {
        List<Ruling> rulings = examiner.rulingsIn(conversation, answer.getDossiersList());
        boolean level = answer.getDossiersList().stream().anyMatch(Dossier::getLevelSinceRestore);
        long size =
            answer.getDossiersList().stream().mapToLong(Dossier::getSizeAtRestore).max().orElse(0);
        then.accept(
            Optional.of(
                new Kept(
                    List.copyOf(found.values()),
                    rulings,
                    partial,
                    partial && !level,
                    partial ? 0 : size)));
      }
    }
  }

  private void inquire(
      ConversationId conversation, Question question, Duration patience, Consumer<Answer> then) {
    rounds.inquire(
        conversation,
        question,
        Optional.empty(),
        steps.within(patience, Answer.getDefaultInstance(), notingMisses(then)));
  }

  private Consumer<Answer> notingMisses(Consumer<Answer> then) {
    return answer -> {
      noteIfMissed(answer.getDossiersCount() == 0);
      then.accept(answer);
    };
  }

  private void noteIfMissed(boolean missed) {
    if (missed) {
      witnesses.onMissed();
    }
  }

  /** As {@link #check}, for every conversation in which the witness has said that it is ahead. */
  public void checkLagging(Callback<Done> result) {
    rounds.checkLagging(patiently(result));
  }

  /** Hands the witness the newest heads, for a device that is about to close. */
  public void flush(Callback<Done> result) {
    rounds.flush(patiently(result));
  }

  private Runnable patiently(Callback<Done> result) {
    Consumer<Done> once = steps.within(PATIENCE, Done.DONE, result::accept);
    return () -> once.accept(Done.DONE);
  }

  /** The code that starts a direct exchange. The other member gives it to {@link #paste}. */
  public String code(ConversationId conversation) {
    return comparer.open(chain(conversation)).text();
  }

  /**
   * Takes another member's code. Throws a {@link MalformedException} for one that is damaged, this
   * device's own, or for a conversation that is not held.
   */
  public void paste(String text, Callback<Compared> result) {
    HeadCode code = HeadCode.parse(text);
    Chain chain = chain(code.conversation());
    comparer.requireAnothers(code);
    Consumer<Optional<PrefixProof>> conclude = proof -> conclude(chain, code, proof, result);
    if (Comparer.needsRelay(chain, code)) {
      // The proof will be under today's receipt, whatever arrives meanwhile.
      chains.askRelayForProof(
          code.conversation(),
          code.head().head().index(),
          chain.receipt().head().index(),
          steps.within(PATIENCE, Optional.empty(), conclude));
    } else if (Comparer.accusesFromAhead(chain, code)) {
      comparer.catchUpWith(code);
      concludeOnceCaughtUp(code, steps.nowMillis() + PATIENCE.toMillis(), chain, result);
    } else {
      conclude.accept(Optional.empty());
    }
  }

  /** At the other's head this device can judge for itself, and need take nobody's word. */
  private void concludeOnceCaughtUp(
      HeadCode code, long lastMillis, Chain before, Callback<Compared> result) {
    Chain chain = chains.chain(code.conversation()).orElse(before);
    if (Comparer.accusesFromAhead(chain, code) && steps.nowMillis() < lastMillis) {
      steps.task(() -> concludeOnceCaughtUp(code, lastMillis, chain, result)).in(LOOK_AGAIN_MILLIS);
    } else {
      conclude(chain, code, Optional.empty(), result);
    }
  }

  private void conclude(
      Chain chain, HeadCode code, Optional<PrefixProof> fromRelay, Callback<Compared> result) {
    try {
      result.accept(comparer.answer(chain, code, fromRelay));
    } catch (MalformedException e) {
      result.fail(new ChainmailException(String.valueOf(e.getMessage()), e));
    }
  }

  /** Throws a {@link MalformedException} if the device holds no verified head of it. */
  public Chain chain(ConversationId conversation) {
    return chains
        .chain(conversation)
        .orElseThrow(
            () ->
                new MalformedException(
                    "this device holds no verified head of conversation " + conversation));
  }
}
