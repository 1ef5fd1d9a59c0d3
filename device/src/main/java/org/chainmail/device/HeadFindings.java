package org.chainmail.device;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.Chain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.chain.StoredChain;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.heads.Chains;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Host;
import org.chainmail.device.link.CallerRequests;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.witness.Progress;

/** Shows the head exchange the chains, and acts on what it finds. */
final class HeadFindings implements Chains {
  private static final String PROGRESS_NOTE = "witness-progress";

  final HeadChecks heads;
  private final DeviceStore store;
  private final ActiveConversations conversations;
  private final Listeners listeners;
  private final Revocations revocations;
  private final Verifier verifier;
  private final CallerRequests requests;
  private final Set<ConversationId> watched = new HashSet<>();

  /**
   * The entries in all chains, as far as the exchange has been told of them. It falls short of the
   * store's count after a crash or another process's work, and saved progress is then not used.
   */
  private long entriesTold;

  HeadFindings(
      Setup setup,
      Host host,
      Steps steps,
      ActiveConversations conversations,
      Listeners listeners,
      Revocations revocations,
      Verifier verifier,
      CallerRequests requests) {
    this.conversations = conversations;
    this.listeners = listeners;
    this.revocations = revocations;
    this.verifier = verifier;
    this.requests = requests;
    store = setup.store();
    heads = new HeadChecks(host, steps, setup.signer(), setup.trust(), setup.witnesses(), this);
  }

  void load() {
    if (!store.isShared()) {
      return; // It does not outlast this process.
    }
    entriesTold = store.entryTotal();
    byte[] note = store.note(PROGRESS_NOTE);
    try {
      Progress saved = note == null ? null : Progress.parseFrom(note);
      if (saved != null && saved.getEntries() == entriesTold) {
        heads.rounds().restore(saved);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("the stored progress with the witness does not parse");
    }
  }

  /** As the device closes. */
  void save() {
    if (store.isShared()) {
      store.putNote(
          PROGRESS_NOTE,
          heads.rounds().save().toBuilder().setEntries(entriesTold).build().toByteArray());
    }
  }

  void onAdvanced(ConversationState state, long previousIndex) {
    entriesTold += state.view().head().index() - previousIndex;
    heads.rounds().advanced(state.id(), previousIndex);
    watchIfProvisional(state);
  }

  /** Asks the witness until the checkpoint is confirmed. Only a member gets an answer. */
  void watchIfProvisional(ConversationState state) {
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
    Receipt receipt = head.receipt();
    if (!receipt.conversation().equals(state.id())
        || !head.isAuthentic(verifier.trust())
        || isRevoked(head.member().id())
        || isRevoked(receipt.node().id())) {
      return;
    }
    conversation.intake.owe(receipt, receipt.head().index());
    conversation.waiters.until(
        () -> {
          if (state.view().head().index() < receipt.head().index()) {
            return state.view().standing().isForked();
          }
          if (!Verifier.fits(state, receipt)) {
            verifier.seekEvidence(state, receipt);
          } else if (head.member().subject().equals(state.user())) {
            corroborate(state, head);
          } else {
            addSigner(state, head);
          }
          return true;
        });
  }

  private boolean addSigner(ConversationState state, SignedHead head) {
    View view = state.view();
    boolean coversCheckpoint = head.head().index() >= view.origin().joined().size() - 1;
    if (coversCheckpoint && view.access().isMember(head.member().subject())) {
      state.put(view.with(view.origin().withSigner(head.member().subject())));
      return true;
    }
    return false;
  }

  private void corroborate(ConversationState state, SignedHead head) {
    if (state.view().standing().provisional() && addSigner(state, head)) {
      state.put(state.view().with(state.view().standing().withProvisional(false)));
      conversations.review(state.id());
    }
    if (!state.view().standing().provisional() && watched.remove(state.id())) {
      heads.unwatch(state.id());
    }
  }

  @Override
  public Collection<ConversationId> conversations() {
    return store.conversations().stream().filter(id -> headIndex(id) >= 0).toList();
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
  public void behind(Receipt receipt, long through) {
    conversations.review(receipt.conversation()).intake.owe(receipt, through);
  }

  @Override
  public void forked(Evidence evidence) {
    conversations.review(evidence.conversation()).state.freeze(evidence);
  }

  @Override
  public void contradicted(ConversationId conversation, long index, String reason) {
    conversations.review(conversation).state.brokenLink(new BrokenChain(index, reason));
  }

  @Override
  public void corroborated(SignedHead head) {
    corroborate(conversations.review(head.receipt().conversation()).state, head);
  }

  @Override
  public void confirmationChanged(ConversationId conversation) {
    listeners.tell(listener -> listener.onChanged(conversation));
  }

  @Override
  public void askRelayForProof(
      ConversationId id, long index, long through, Consumer<Optional<PrefixProof>> then) {
    requests.<PrefixProof>ask(
        id.slot(),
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
  public void revocations(long from, List<Revocation> revocations, RevocationHead head) {
    this.revocations.learn(from, revocations, head);
  }
}
