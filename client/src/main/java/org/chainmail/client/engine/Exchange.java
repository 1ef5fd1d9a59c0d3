package org.chainmail.client.engine;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.heads.Chain;
import org.chainmail.client.heads.Chains;
import org.chainmail.client.heads.Heads;
import org.chainmail.client.store.View;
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

/** Joins the engine and the head exchange. The exchange hears only of what has been committed. */
final class Exchange implements Chains {
  private static final String PROGRESS_NOTE = "witness-progress";

  final Heads heads;
  private final Engine engine;
  private final Set<ConversationId> watched = new HashSet<>();

  /**
   * The entries in all chains, as far as the exchange has been told of them. It falls short of the
   * store's count after a crash or another process's work, and saved progress is then not used.
   */
  private long entriesTold;

  Exchange(Engine engine) {
    this.engine = engine;
    this.heads =
        new Heads(engine.steps.loop(), engine.signer, engine.trust, this, engine.setup.clock());
  }

  void load() {
    if (!engine.store.isShared()) {
      return; // It does not outlast this process.
    }
    entriesTold = engine.store.entryTotal();
    byte[] note = engine.store.note(PROGRESS_NOTE);
    try {
      Progress saved = note == null ? null : Progress.parseFrom(note);
      if (saved != null && saved.getEntries() == entriesTold) {
        heads.restore(saved);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("the stored progress with the witness does not parse");
    }
  }

  /** As the device closes. */
  void save() {
    if (engine.store.isShared()) {
      engine.store.putNote(
          PROGRESS_NOTE, heads.save().toBuilder().setEntries(entriesTold).build().toByteArray());
    }
  }

  void resume() {
    Setup setup = engine.setup;
    engine.steps.afterCommit(
        () ->
            heads.connect(
                setup.host().witnesses().on(setup.loop()),
                setup.credentials().witnesses(),
                setup.route()));
  }

  void suspend() {
    heads.disconnect();
  }

  void onAdvanced(ConversationId id, long previousIndex, long index) {
    engine.steps.afterCommit(
        () -> {
          entriesTold += index - previousIndex;
          heads.advanced(id, previousIndex);
        });
  }

  void onForked(Evidence evidence) {
    engine.steps.afterCommit(() -> heads.forked(evidence));
  }

  /** Asks the witness until the checkpoint is confirmed. Only a member gets an answer. */
  void watchIfProvisional(Room room) {
    if (room.view().standing().provisional() && room.isMember() && watched.add(room.id)) {
      heads.watch(room.id);
    }
  }

  /**
   * The relay chooses who answers a wish for keys, and could choose the former member who helped it
   * forge a checkpoint. So a granter's head confirms one only if it is this user's own.
   */
  void onGrantersHead(Room room, byte[] encoded) {
    if (encoded.length == 0 || !room.view().standing().provisional()) {
      return;
    }
    SignedHead head;
    try {
      head = SignedHead.decode(encoded);
    } catch (MalformedException e) {
      return;
    }
    Receipt receipt = head.receipt();
    if (!receipt.conversation().equals(room.id)
        || !head.isAuthentic(engine.trust)
        || isRevoked(head.member().id())
        || isRevoked(receipt.node().id())) {
      return;
    }
    room.intake.owe(receipt, receipt.head().index());
    room.until(
        () -> {
          if (room.view().head().index() < receipt.head().index()) {
            return room.view().standing().isForked();
          }
          if (!Receipts.fits(room, receipt)) {
            Receipts.seekEvidence(room, receipt);
          } else if (head.member().subject().equals(engine.user())) {
            corroborate(room, head);
          } else {
            addSigner(room, head);
          }
          return true;
        });
  }

  private boolean addSigner(Room room, SignedHead head) {
    View view = room.view();
    boolean coversCheckpoint = head.head().index() >= view.origin().joined().size() - 1;
    if (coversCheckpoint && view.access().isMember(head.member().subject())) {
      room.put(view.with(view.origin().withSigner(head.member().subject())));
      return true;
    }
    return false;
  }

  private void corroborate(Room room, SignedHead head) {
    if (room.view().standing().provisional() && addSigner(room, head)) {
      room.put(room.view().with(room.view().standing().withProvisional(false)));
      room.touch();
    }
    if (!room.view().standing().provisional() && watched.remove(room.id)) {
      heads.unwatch(room.id);
    }
  }

  @Override
  public Collection<ConversationId> conversations() {
    return engine.store.conversations().stream().filter(id -> headIndex(id) >= 0).toList();
  }

  @Override
  public long headIndex(ConversationId conversation) {
    return engine.store.headIndex(conversation);
  }

  @Override
  public Optional<Chain> chain(ConversationId conversation) {
    View view = engine.store.view(conversation);
    return Optional.ofNullable(view)
        .map(View::receipt)
        .map(receipt -> new StoredChain(engine.store, Objects.requireNonNull(view), receipt));
  }

  @Override
  public void behind(Receipt receipt, long through) {
    engine.steps.run(() -> engine.room(receipt.conversation()).intake.owe(receipt, through));
  }

  @Override
  public void forked(Evidence evidence) {
    engine.steps.run(() -> engine.room(evidence.conversation()).freeze(evidence));
  }

  @Override
  public void contradicted(ConversationId conversation, long index, String reason) {
    engine.steps.run(() -> engine.room(conversation).brokenLink(new Broken(index, reason)));
  }

  @Override
  public void corroborated(SignedHead head) {
    engine.steps.run(() -> corroborate(engine.room(head.receipt().conversation()), head));
  }

  @Override
  public void confirmationChanged(ConversationId conversation) {
    engine.steps.run(() -> engine.listeners.tell(listener -> listener.onChanged(conversation)));
  }

  @Override
  public CompletableFuture<PrefixProof> askRelayForProof(
      ConversationId id, long index, long through) {
    return Errands.run(
        engine,
        id.slot(),
        Proven.request(id, index, through),
        RelayFrame.KindCase.PROOFS,
        reply -> Proven.first(id, reply).map(Proven::proof));
  }

  @Override
  public boolean isRevoked(Hash certificate) {
    return engine.revocations.isRevoked(certificate);
  }

  @Override
  public long revocationCount() {
    return engine.revocations.size();
  }

  @Override
  public void revocations(long from, List<Revocation> revocations, RevocationHead head) {
    engine.steps.run(() -> engine.revocations.learn(from, revocations, head));
  }
}
