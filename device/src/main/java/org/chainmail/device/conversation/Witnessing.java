package org.chainmail.device.conversation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.Continuations;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.RulingProofs;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.Kept;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.witness.RosterProof;

/**
 * Has the witness keep what a restore must not undo: removals, demotions and {@linkplain Ruling
 * rulings}. They take effect once they are saved, but nobody is told that they are done before
 * this.
 */
final class Witnessing {
  private static final String UNKEPT = "unkept/";
  private static final long FIRST_PAUSE_MILLIS = 500;
  private static final long LONGEST_PAUSE_MILLIS = 8000;

  private final HeadChecks heads;
  private final ActiveConversations conversations;
  private final DeviceStore store;
  private final Multiset<ConversationId> awaited = HashMultiset.create(0);

  Witnessing(HeadChecks heads, ActiveConversations conversations, DeviceStore store) {
    this.heads = heads;
    this.conversations = conversations;
    this.store = store;
  }

  List<RosterProof> rulingsAfter(ConversationId id, long index) {
    Stream<RosterProof> own =
        RulingProofs.newestIn(id, store)
            .filter(at -> at > Math.max(0, index))
            .flatMap(at -> proof(id, at).stream());
    Optional<RosterProof> successor =
        index >= 0
            ? Optional.empty()
            : KnownSuccessor.of(id, store)
                .successor()
                .or(
                    () ->
                        Optional.ofNullable(conversations.view(id))
                            .flatMap(old -> Continuations.of(old, store)))
                .flatMap(next -> proof(next, 0));
    return Stream.concat(own, successor.stream()).toList();
  }

  /** It takes up what an earlier process left waiting. */
  boolean isAwaitedIn(ConversationId id) {
    if (!awaited.contains(id)) {
      unkept(id).forEach(index -> onceKept(id, index, () -> {}));
    }
    return awaited.contains(id);
  }

  private List<Long> unkept(ConversationId id) {
    return store.note(UNKEPT + id, in -> in.list(Decoder::u64)).orElse(List.of());
  }

  private void setUnkept(ConversationId id, long index, boolean isUnkept) {
    Set<Long> all = new TreeSet<>(unkept(id));
    if (isUnkept ? all.add(index) : all.remove(index)) {
      store.putNote(UNKEPT + id, new Encoder().list(all, (each, out) -> out.u64(each)).toBytes());
    }
  }

  /** Runs at once for any other entry, and where the hospital has no witness. */
  void onceKept(ConversationId id, long index, Runnable then) {
    Entry entry =
        store.entries(id, index, index).stream().map(StoredEntry::entry).findAny().orElse(null);
    ConversationId subject = entry == null ? null : subjectOf(entry).orElse(null);
    if (subject == null || !heads.hasWitness()) {
      setUnkept(id, index, false);
      then.run();
      return;
    }
    awaited.add(id);
    setUnkept(id, index, true);
    post(
        conversations.get(id).state.steps(),
        id,
        index,
        subject,
        FIRST_PAUSE_MILLIS,
        () -> {
          awaited.remove(id);
          setUnkept(id, index, false);
          conversations.review(id).state.markChanged();
          then.run();
        });
  }

  private static Optional<ConversationId> subjectOf(Entry entry) {
    if (entry.header().kind() == Kind.MEMBERS
        && Control.of(entry) instanceof Control.Members change) {
      RosterChange read = new RosterChange(entry, Head.NONE, change);
      return Optional.of(entry.header().conversation())
          .filter(_ -> !read.removed().isEmpty() || !read.demoted().isEmpty());
    }
    // Nobody waits for a lifting, whose loss destroys nothing.
    return Ruling.subjectOf(entry).filter(_ -> !Control.of(entry).equals(new Control.Hold(false)));
  }

  private void post(
      Steps steps,
      ConversationId id,
      long index,
      ConversationId subject,
      long pause,
      Runnable then) {
    RosterProof proof = proof(id, index).orElse(null);
    // Taking it up would have someone who has left ask for its keys at every repeat.
    Receipt head = Optional.ofNullable(conversations.view(subject)).map(View::receipt).orElse(null);
    if (proof == null || head == null || !heads.hasWitness()) {
      then.run(); // Only a device that has the old part can name its successor.
      return;
    }
    Entry entry = store.entries(id, index, index).getFirst().entry();
    boolean ofMembers = entry.header().kind() == Kind.MEMBERS;
    long longer = Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
    Runnable again =
        () ->
            heads
                .rounds()
                .retry(steps.jittered(pause), () -> post(steps, id, index, subject, longer, then));
    heads.keep(
        head,
        ofMembers ? List.of(proof.getEntry()) : List.of(),
        ofMembers ? List.of() : List.of(proof),
        ofMembers ? index - 1 : Long.MAX_VALUE,
        answer -> {
          if (answer.filter(kept -> holds(kept, proof, subject, ofMembers)).isPresent()) {
            completeGrounds(id, index, answer.orElseThrow().holdIndex(), then, again);
            return;
          }
          if (answer.isPresent()) {
            // The witness takes no receipt whose key has been revoked.
            conversations.get(id).gap.refresh();
            conversations.get(subject).gap.refresh();
          }
          again.run();
        });
  }

  /** A backup may lack what allowed an order to erase, and so may a device that joined late. */
  private void completeGrounds(
      ConversationId id, long index, long holdIndex, Runnable then, Runnable again) {
    StoredEntry order =
        store.entries(id, index, index).stream()
            .filter(it -> it.entry().header().kind() == Kind.ERASE)
            .findAny()
            .orElse(null);
    if (order == null) {
      then.run();
      return;
    }
    ConversationState state = conversations.get(id).state;
    Receipt head = Objects.requireNonNull(state.view().receipt());
    Consumer<RosterProof> post =
        fuller ->
            heads.keep(
                head,
                List.of(),
                List.of(fuller),
                Long.MAX_VALUE,
                answer -> (answer.isPresent() ? then : again).run());
    new JoinersGrounds(state.view(), order, state.requests(), store)
        .fetch(holdIndex, fuller -> fuller.ifPresentOrElse(post, then));
  }

  private static boolean holds(
      Kept kept, RosterProof proof, ConversationId subject, boolean ofMembers) {
    if (ofMembers) {
      Head head = RosterChange.provedBy(proof, subject).head();
      return kept.removals().stream().anyMatch(removal -> removal.head().equals(head));
    }
    Ruling own = Ruling.provedBy(proof, subject);
    return kept.rulings().stream().anyMatch(ruling -> ruling.covers(own))
        || kept.rulings().stream().filter(own::isLike).count() >= PostLimits.SUCCESSORS;
  }

  private Optional<RosterProof> proof(ConversationId id, long index) {
    return Optional.ofNullable(conversations.view(id))
        .flatMap(view -> RulingProofs.of(view, index, store));
  }
}
