package org.chainmail.device.conversation;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.roster.InTime;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.witness.Dating;

/** Learns from the witness which of a revoked device's entries came before its revocation. */
final class RevocationDating {
  /** For a witness that has just heard of the revocation, and is still asking the relay. */
  private static final long PATIENCE_MILLIS = 3000;

  private static final long FIRST_RETRY_MILLIS = 300;
  private static final int PAGE_ENTRIES = 256;

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final HeadChecks heads;
  private final Backoff retries;
  private boolean asking;
  private boolean askingAgain;
  private boolean awaited;
  private long patientUntilMillis;

  RevocationDating(ConversationState state, Task task, Gap gap, HeadChecks heads) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.heads = heads;
    retries = new Backoff(task, FIRST_RETRY_MILLIS, 15_000);
  }

  boolean isAsking() {
    return asking;
  }

  /** False once there is nothing left to ask. */
  boolean advance() {
    ChainState chain = state.view().chain();
    Set<Hash> undated = state.roster().undated(chain);
    if (!awaited && state.roster().awaitsDating(chain)) {
      retries.reset();
      patientUntilMillis = Long.MAX_VALUE;
    }
    awaited = state.roster().awaitsDating(chain);
    // The witness's heads can be checked only against a chain that has reached them.
    boolean mayGrow = gap.isClosing() && state.relay().isOnline();
    if (!undated.isEmpty() && !asking && !mayGrow && retries.isReady()) {
      patientUntilMillis =
          Math.min(patientUntilMillis, state.steps().nowMillis() + PATIENCE_MILLIS);
      Set<Hash> awaitedFirst = Sets.union(state.roster().awaited(chain), undated);
      ask(Maps.toMap(Iterables.limit(awaitedFirst, PostLimits.REVOKED_DEVICES), chain::lastSeq));
    }
    return asking || askingAgain || !undated.isEmpty();
  }

  /** A witness may hear of a countersigned head after it has closed a dating. Nothing waits. */
  void askAgain() {
    if (!askingAgain && heads.hasWitness()) {
      askAgainUntil(state.steps().nowMillis() + PATIENCE_MILLIS);
    }
  }

  private void askAgainUntil(long lastMillis) {
    Set<Hash> doubted = state.roster().disownedByDating(state.view().chain());
    askingAgain = true;
    heads.datings(
        state.id(),
        ImmutableSet.copyOf(Iterables.limit(doubted, PostLimits.REVOKED_DEVICES)),
        datings -> {
          for (Hash device : List.copyOf(state.roster().disownedByDating(state.view().chain()))) {
            datingOf(device, datings)
                .flatMap(dating -> inTime(device, dating))
                .filter(shown -> shown.seq() > state.roster().cutoffs().lastSeq(device))
                .ifPresent(shown -> accept(device, shown));
          }
          askingAgain =
              datings.stream().anyMatch(Dating::getOpen) && state.steps().nowMillis() < lastMillis;
          if (askingAgain) {
            state.task(() -> askAgainUntil(lastMillis)).in(FIRST_RETRY_MILLIS);
          }
          task.soon();
        });
  }

  private void ask(Map<Hash, Long> lastSeqs) {
    if (!heads.hasWitness()) {
      lastSeqs.forEach((device, seq) -> state.put(state.roster().afterAsking(device, seq, true)));
      task.soon();
      return;
    }
    asking = true;
    heads.datings(
        state.id(),
        ImmutableSet.copyOf(lastSeqs.keySet()),
        datings -> {
          asking = false;
          onAnswer(lastSeqs, datings);
          task.soon();
        });
  }

  private void onAnswer(Map<Hash, Long> asked, List<Dating> datings) {
    ChainState chain = state.view().chain();
    asked.forEach((device, seq) -> take(device, seq, datings));
    if (datings.isEmpty()) { // A witness that is away is not waited for again over the rest.
      for (Hash device : List.copyOf(state.roster().awaited(chain))) {
        take(device, chain.lastSeq(device), datings);
      }
    }
    Set<Hash> left =
        state.view().awaitsDating() ? state.roster().awaited(chain) : state.roster().undated(chain);
    if (asked.keySet().stream().anyMatch(left::contains)) {
      retries.fail();
      long patienceLeft = patientUntilMillis - state.steps().nowMillis();
      if (patienceLeft > 0) {
        retries.shorten(patienceLeft);
      }
    } else {
      retries.reset(); // The next of a long list need not wait.
    }
  }

  private void take(Hash device, long askedSeq, List<Dating> datings) {
    Dating dating = datingOf(device, datings).orElse(null);
    if (dating == null) {
      state.put(state.roster().afterAsking(device, askedSeq, false));
      return;
    }
    List<Head> told = parse(dating.getHeadsList()).toList();
    View view = state.view();
    inTime(device, dating).ifPresent(shown -> accept(device, shown));
    boolean closed =
        !dating.getOpen()
            && view.roster().isVerified()
            && !(dating.getMissed() && new UnvouchedSeats(state, device).exist())
            && told.stream()
                .allMatch(
                    head -> head.index() <= view.head().index() && !head.hash().equals(Hash.ZERO));
    if (!dating.getOpen() || state.steps().nowMillis() >= patientUntilMillis) {
      state.put(state.roster().afterAsking(device, askedSeq, closed));
    }
  }

  private static Optional<Dating> datingOf(Hash device, List<Dating> datings) {
    ByteString name = Protos.bytes(device);
    return datings.stream().filter(each -> each.getDevice().equals(name)).findFirst();
  }

  private void accept(Hash device, InTime shown) {
    state.put(state.roster().afterDating(device, shown, state.view().chain(), state.self()));
  }

  private static Stream<Head> parse(List<ByteString> heads) {
    return heads.stream().flatMap(head -> parse(head).stream());
  }

  private static Optional<Head> parse(ByteString head) {
    return MalformedException.orEmpty(
        () -> Optional.of(Decoder.whole(head.toByteArray(), "head", Head::read)));
  }

  /** A head that is out of this device's reach for good is taken at its index. */
  private boolean isOnThisChain(Head head) {
    if (head.index() > state.view().head().index()) {
      return isComplete();
    }
    return head.index() < state.view().origin().oldest() || isStored(head);
  }

  private boolean isStored(Head head) {
    return head.index() >= state.view().origin().oldest()
        && head.index() <= state.view().head().index()
        && head.hash().equals(state.hashAt(head.index()));
  }

  /** Whether the device will be given no more of the chain. */
  private boolean isComplete() {
    return gap.isCurrent() && (!state.isMember() || state.isRestored());
  }

  private Optional<InTime> inTime(Hash device, Dating dating) {
    View view = state.view();
    OptionalLong recordedAt = view.roster().recordedAt(device);
    return Stream.concat(
            parse(dating.getHeadsList()).filter(this::isOnThisChain),
            parse(dating.getPledgedList()).filter(this::isStored))
        .map(head -> Math.min(head.index(), view.head().index()))
        // A head that holds the revocation itself was taken late, as by a witness that was down.
        .filter(index -> index < recordedAt.orElse(Long.MAX_VALUE))
        .max(Long::compare)
        .map(index -> inTime(device, index));
  }

  private InTime inTime(Hash device, long index) {
    View view = state.view();
    RosterLog roster = view.roster();
    long last = roster.lastIndexOf(device, view.chain());
    long oldest = view.origin().oldest();
    long firstLate =
        roster.steps().stream()
            .filter(step -> step.index() > index && step.device().equals(device))
            .mapToLong(RosterStep::seq)
            .findFirst()
            .orElse(view.chain().lastSeq(device) + 1);
    long stored = firstSeqIn(device, Math.max(index + 1, oldest), last).orElse(firstLate);
    return new InTime(Math.min(firstLate, stored) - 1, index, index + 1 >= oldest || index >= last);
  }

  private OptionalLong firstSeqIn(Hash device, long from, long through) {
    for (long next = from; next <= through; next += PAGE_ENTRIES) {
      for (StoredEntry stored : state.entries(next, Math.min(through, next + PAGE_ENTRIES - 1))) {
        if (stored.entry().header().device().equals(device)) {
          return OptionalLong.of(stored.entry().header().seq());
        }
      }
    }
    return OptionalLong.empty();
  }
}
