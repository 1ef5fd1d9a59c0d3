package org.chainmail.device.conversation;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.Chain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.StoredChain;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.chain.WitnessedLosses;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.heads.Chains;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.KeptHeads;
import org.chainmail.device.heads.KeptProgress;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.CallerRequests;
import org.chainmail.device.step.Listeners;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.RosterProof;
import org.jspecify.annotations.Nullable;

/** Shows the head exchange the chains, and acts on what it finds. */
public final class HeadFindings implements Chains {
  private final HeadChecks heads;
  final Witnessing witnessing;
  private final DeviceStore store;
  private final ActiveConversations conversations;
  private final FirstFetch firstFetch;
  private final Listeners listeners;
  private final Revocations revocations;
  private final Verifier verifier;
  private final CallerRequests requests;
  private final Set<ConversationId> watched = new HashSet<>();

  /** Only for a store that outlasts this process. */
  private @Nullable KeptProgress progress;

  public HeadFindings(
      DeviceStore store,
      Function<Chains, HeadChecks> newHeads,
      ActiveConversations conversations,
      FirstFetch firstFetch,
      Listeners listeners,
      Revocations revocations,
      Verifier verifier,
      CallerRequests requests) {
    this.conversations = conversations;
    this.firstFetch = firstFetch;
    this.listeners = listeners;
    this.revocations = revocations;
    this.verifier = verifier;
    this.requests = requests;
    this.store = store;
    heads = newHeads.apply(this);
    witnessing = new Witnessing(heads, conversations, store);
  }

  public HeadChecks heads() {
    return heads;
  }

  public void load() {
    progress = store.isShared() ? heads.rounds().keepProgressIn(store) : null;
  }

  /** As the device closes. */
  public void save() {
    if (progress != null) {
      progress.save();
      heads.rounds().disconnect();
    }
  }

  void onAdvanced(ConversationState state, long previousIndex) {
    if (progress != null) {
      progress.onAdvanced(state.id(), state.view().head().index() - previousIndex);
    }
    heads.rounds().advanced(state.id(), previousIndex);
    watchIfProvisional(state);
  }

  /** For what the witness must hear of although the chain has not grown. */
  void announce(ConversationId id) {
    if (progress != null) {
      progress.onAnnounced();
    }
    heads.rounds().announce(id);
  }

  /** Asks the witness until the checkpoint is confirmed. Only a member gets an answer. */
  public void watchIfProvisional(ConversationState state) {
    if (state.view().standing().provisional() && state.isMember() && watched.add(state.id())) {
      heads.watch(state.id());
    }
  }

  /**
   * The relay chooses who answers a wish for keys, and could choose the former member who helped it
   * forge a checkpoint. So a granter's head confirms one only if it is this user's own.
   */
  void onGrantersHead(ActiveConversation conversation, byte[] encoded) {
    ConversationState state = conversation.state;
    if (encoded.length == 0 || !state.view().standing().provisional()) {
      return;
    }
    SignedHead head;
    try {
      head = SignedHead.decode(encoded);
    } catch (MalformedException e) {
      return;
    }
    if (head.receipt().conversation().equals(state.id()) && head.isAuthentic(verifier.trust())) {
      onMembersHead(conversation, head.receipt(), head.member());
    }
  }

  /** A sign-in is owed all that its user's other devices had verified, and nothing else will do. */
  public void startFrom(List<KeptHeads> kept) {
    record Held(Receipt receipt, Certificate by) {}
    kept.stream()
        .flatMap(
            heads -> heads.receipts().stream().map(receipt -> new Held(receipt, heads.device())))
        .sorted(
            Comparator.comparingLong(
                held -> -held.receipt.head().index())) // The first debt stands.
        .forEach(
            held ->
                firstFetch.inTurn(
                    held.receipt.conversation(), () -> onKeptHead(held.receipt, held.by)));
  }

  private void onKeptHead(Receipt receipt, Certificate keeper) {
    if (receipt.isAuthentic(verifier.trust())) {
      onMembersHead(conversations.review(receipt.conversation()), receipt, keeper);
    }
  }

  private void onMembersHead(ActiveConversation conversation, Receipt receipt, Certificate member) {
    ConversationState state = conversation.state;
    if (isRevoked(member.id()) || isRevoked(receipt.node().id())) {
      return;
    }
    conversation.intake.owe(receipt, receipt.head().index());
    conversation.waiters.until(
        () -> {
          if (isRevoked(member.id()) || isRevoked(receipt.node().id())) {
            return true;
          }
          if (state.view().head().index() < receipt.head().index()) {
            return state.view().standing().isForked();
          }
          if (receipt.head().index() < state.view().origin().joined().size() - 1) {
            conversation.intake.oweProof(receipt);
          } else if (!Verifier.fits(state, receipt)) {
            verifier.seekEvidence(state, receipt);
          } else if (member.subject().equals(state.user())) {
            corroborate(state, receipt.head(), member.subject());
          } else {
            addSigner(state, receipt.head(), member.subject());
          }
          return true;
        });
  }

  private boolean addSigner(ConversationState state, Head head, UserId member) {
    View view = state.view();
    boolean coversCheckpoint = head.index() >= view.origin().joined().size() - 1;
    if (coversCheckpoint && view.access().isMember(member)) {
      state.put(view.with(view.origin().withSigner(member)));
      return true;
    }
    return false;
  }

  private void corroborate(ConversationState state, Head head, UserId member) {
    if (state.view().standing().provisional() && addSigner(state, head, member)) {
      state.put(state.view().with(state.view().standing().withProvisional(false)));
      conversations.review(state.id());
    }
    if (!state.view().standing().provisional() && watched.remove(state.id())) {
      heads.unwatch(state.id());
    }
  }

  @Override
  public Collection<ConversationId> conversations(Predicate<ConversationId> wanted) {
    return store.conversations().stream().filter(wanted).filter(id -> headIndex(id) >= 0).toList();
  }

  @Override
  public long headIndex(ConversationId conversation) {
    return conversations.headIndex(conversation);
  }

  @Override
  public Optional<Chain> chain(ConversationId conversation) {
    View view = conversations.view(conversation);
    return Optional.ofNullable(view)
        .map(View::receipt)
        .map(receipt -> new StoredChain(store, Objects.requireNonNull(view), receipt));
  }

  @Override
  public boolean awaitsItsTurn(ConversationId conversation) {
    return firstFetch.isWaiting(conversation);
  }

  @Override
  public List<RosterProof> rulingsAfter(ConversationId conversation, long index) {
    return witnessing.rulingsAfter(conversation, index);
  }

  @Override
  public void renewReceipt(ConversationId conversation) {
    conversations.get(conversation).gap.refresh();
  }

  @Override
  public void behind(Receipt receipt, long through) {
    if (!verifier.canOwe(conversations.get(receipt.conversation()).state, receipt)) {
      return;
    }
    ActiveConversation conversation = conversations.review(receipt.conversation());
    conversation.intake.owe(receipt, through);
    if (conversation.state.isRestored()) {
      WitnessedLosses.onHeardOf(receipt.conversation(), through, store);
    }
  }

  @Override
  public void unproved(Receipt receipt) {
    conversations.review(receipt.conversation()).intake.oweProof(receipt);
  }

  @Override
  public boolean wasJoinedLater(ConversationId conversation) {
    // Taking it up would have a former member ask for its keys after each of the witness's answers.
    return !KnownSuccessor.of(conversation, store).isOpen()
        && conversations.get(conversation).state.wasJoinedLater();
  }

  @Override
  public void forked(Evidence evidence) {
    ConversationState state = conversations.review(evidence.conversation()).state;
    if (!state.view().standing().isForked()) {
      state.freeze(evidence);
      announce(state.id()); // The other side may have no other way to learn of it.
    }
  }

  @Override
  public void contradicted(ConversationId conversation, long index, String reason) {
    conversations.review(conversation).state.brokenLink(new BrokenChain(index, reason));
  }

  @Override
  public void corroborated(SignedHead head) {
    corroborate(
        conversations.review(head.receipt().conversation()).state,
        head.head(),
        head.member().subject());
  }

  @Override
  public void confirmationChanged(ConversationId conversation) {
    listeners.tell(listener -> listener.onChanged(conversation));
  }

  @Override
  public void askRelayForProof(
      ConversationId id, long index, long through, Consumer<Optional<PrefixProof>> then) {
    requests.<PrefixProof>ask(
        id.shard(),
        EntryProof.request(id, index, through),
        RelayFrame.KindCase.PROOFS,
        reply -> EntryProof.first(id, reply).map(EntryProof::proof),
        Callback.of(proof -> then.accept(Optional.of(proof)), _ -> then.accept(Optional.empty())));
  }

  @Override
  public boolean isRevoked(Hash certificate) {
    return revocations.isRevoked(certificate);
  }

  @Override
  public long revocationCount() {
    return revocations.size();
  }

  @Override
  public boolean takesArchives() {
    return revocations.takesArchives();
  }

  @Override
  public void revocations(Bulletin news) {
    revocations.learn(
        Protos.index(news.getRevocationsFrom()),
        news.getArchivesList(),
        news.getRevocationsList(),
        news.getRevocationHead());
  }
}
