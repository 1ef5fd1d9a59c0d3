package org.chainmail.client.heads;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.Protos;
import org.chainmail.wire.heads.PostLimits;
import org.chainmail.wire.heads.Throttle;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Notice;
import org.chainmail.wire.witness.Post;
import org.chainmail.wire.witness.Progress;
import org.chainmail.wire.witness.Report;
import org.jspecify.annotations.Nullable;

/** A device's side of the rounds with the witness: it reads each bulletin and answers it. */
final class Witnessing implements WitnessLink.Listener, Reconciler.Help {
  private final EventLoop loop;
  private final Signer self;
  private final Chains chains;
  private final InstantSource clock;
  private final Examiner examiner;
  private final Confirmations confirmations;
  private final Reconciler reconciler;
  private final Asks asks = new Asks();
  private final Throttle poster;
  private final Set<ConversationId> borrowing = new HashSet<>();
  private final Deque<Report> borrowed = new ArrayDeque<>(0);
  private @Nullable WitnessLink link;
  private @Nullable Future<?> lagTimer;
  private boolean briefed;
  private int announcedBacklog;

  Witnessing(
      EventLoop loop,
      Signer self,
      Chains chains,
      InstantSource clock,
      Examiner examiner,
      Confirmations confirmations) {
    this.loop = loop;
    this.self = self;
    this.chains = chains;
    this.clock = clock;
    this.examiner = examiner;
    this.confirmations = confirmations;
    this.reconciler = new Reconciler(chains, self.certificate().subject(), this);
    this.poster = new Throttle(loop, PostLimits.SPACING, this::post);
  }

  void connect(WebSocketClient client, List<HostAndPort> witnesses, Route route) {
    if (link == null && !witnesses.isEmpty()) {
      WebSocketClient here = client.on(loop);
      link =
          new WitnessLink(
              loop,
              witnesses,
              // A user's devices are told the same, which one process then hears only once.
              self.certificate().subject().name().hashCode(),
              (address, open) -> here.connect(address, self, route, open),
              this);
      if (canGiveWay()) {
        link.giveWay();
      } else {
        link.dial();
      }
    }
  }

  void disconnect() {
    if (link != null) {
      link.close();
      link = null;
      onUnavailable();
    }
  }

  Progress save() {
    disconnect();
    return reconciler.save();
  }

  void restore(Progress progress) {
    reconciler.restore(progress);
  }

  void advanced(ConversationId conversation, long previousIndex) {
    reconciler.advanced(conversation, previousIndex);
  }

  /** Reports at once what the witness may lack of a conversation. */
  void announce(ConversationId conversation) {
    reconciler.announce(conversation);
    hurry();
  }

  void watch(ConversationId conversation) {
    asks.watch(conversation);
    reconciler.promote(conversation);
    hurry();
  }

  void unwatch(ConversationId conversation) {
    asks.unwatch(conversation);
  }

  /** Completes once the witness has answered, or is known to be out of reach. */
  CompletableFuture<Dossier> check(ConversationId conversation, boolean forSuccession) {
    if (link == null || link.isUnavailable()) {
      return CompletableFuture.completedFuture(Dossier.getDefaultInstance());
    }
    reconciler.promote(conversation);
    hurry();
    return asks.await(conversation, forSuccession);
  }

  CompletableFuture<Void> flush() {
    return checkAll(reconciler.unsettled());
  }

  CompletableFuture<Void> checkLagging() {
    return checkAll(reconciler.ahead());
  }

  private CompletableFuture<Void> checkAll(List<ConversationId> conversations) {
    return CompletableFuture.allOf(
        conversations.stream()
            .map(each -> check(each, false))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void hurry() {
    if (link != null) {
      link.stopGivingWay();
    }
    poster.request();
  }

  @Override
  public boolean canGiveWay() {
    return reconciler.isWitnessBusy() && !asks.isWatching();
  }

  @Override
  public void onOpen() {
    send(
        Post.newBuilder()
            .setRevocationsFrom(chains.revocationCount())
            .addAllBookmarks(reconciler.bookmarks())
            .build());
  }

  @Override
  public void onUnavailable() {
    briefed = false;
    announcedBacklog = 0;
    reconciler.onDisconnected();
    asks.abandonAll();
  }

  @Override
  public void onBulletin(Bulletin bulletin) {
    briefed = true;
    if (!bulletin.getRevocationHead().isEmpty()) {
      chains.revocations(
          Protos.index(bulletin.getRevocationsFrom()),
          bulletin.getRevocationsList().stream()
              .map(encoded -> Revocation.decode(encoded.toByteArray()))
              .toList(),
          RevocationHead.decode(bulletin.getRevocationHead().toByteArray()));
    }
    reconciler.onOwnersLost(bulletin.getLostList());
    for (Notice notice : bulletin.getNoticesList()) {
      ConversationId conversation = Protos.conversation(notice.getConversation());
      if (!notice.getEvidence().isEmpty()) {
        examine(conversation, notice.getEvidence());
      }
      reconciler.onNotice(conversation, notice);
    }
    reconciler.onBulletin(bulletin);
    bulletin.getDossiersList().forEach(this::onDossier);
    if (bulletin.getListedCount() + bulletin.getResumedCount() > 0
        || bulletin.getUnreachableCount() > 0) {
      asks.abandonSent(conversation -> reconciler.wasCutOff(conversation, bulletin));
    }
    asks.refreshWatched(System.nanoTime());
    poster.request();
  }

  private void onDossier(Dossier dossier) {
    ConversationId conversation = Protos.conversation(dossier.getConversation());
    Optional<Asks.Ask> ask = asks.take(conversation);
    if (ask.isEmpty()) {
      return;
    }
    ask.get().dossier = dossier;
    CompletableFuture<Void> proofs = examiner.proveOldHeads(conversation, dossier);
    if (proofs.isDone()) {
      examine(conversation, dossier, ask.get());
    } else {
      var _ = proofs.thenRunAsync(() -> examine(conversation, dossier, ask.get()), loop);
    }
  }

  private void examine(ConversationId conversation, Dossier dossier, Asks.Ask ask) {
    try {

      List<SignedHead> vouchers = examiner.onDossier(conversation, dossier);
      if (vouchers.isEmpty()) {
        confirmations.withdraw(conversation);
      }
      // A roster that is verified only later has not been held against this dossier.
      boolean judged =
          chains.chain(conversation).filter(it -> it.roster().isVerified()).isPresent();
      for (SignedHead head : vouchers) {
        chains.corroborated(head);
        // The answer is only as fresh as the question.
        if (judged) {
          confirmations.put(head, head.head().index(), ask.sentNanos);
        }
      }
    } finally {
      ask.answered.complete(null);
    }
  }

  @Override
  public void examine(ConversationId conversation, ByteString evidence) {
    examiner.onEvidence(conversation, evidence);
  }

  @Override
  public boolean isAskedAbout(ConversationId conversation) {
    return asks.concerns(conversation);
  }

  @Override
  public void ask(ConversationId conversation) {
    asks.want(conversation);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // If the relay refuses, the head stays unresolved.
  public void borrowProof(Receipt own, long index) {
    ConversationId conversation = own.conversation();
    if (!borrowing.add(conversation)) {
      return;
    }
    chains
        .askRelayForProof(conversation, index, own.head().index())
        .whenCompleteAsync(
            (proof, _) -> {
              borrowing.remove(conversation);
              if (proof != null
                  && proof.earlier().index() == index
                  && own.statement().includes(proof.earlier(), proof.path())) {
                borrowed.add(Reports.of(own).addProofs(Protos.bytes(proof.encode())).build());
                poster.request();
              }
            },
            loop);
  }

  private void post() {
    if (!briefed) {
      return;
    }
    long nowNanos = System.nanoTime();
    Draft draft = new Draft();
    while (!borrowed.isEmpty() && draft.hasRoom()) {
      draft.report(borrowed.remove());
    }
    // Asks wait for the reports, so that an answer covers them.
    if (!reconciler.fill(draft, nowNanos) || !asks.fill(draft, reconciler::isReachable, nowNanos)) {
      poster.request();
    }
    int backlog = reconciler.backlogSize();
    if (!draft.isEmpty() || backlog > announcedBacklog) {
      send(draft.sign(self, backlog, clock.millis()));
    }
    announcedBacklog = backlog;
    if (lagTimer != null) {
      lagTimer.cancel(false);
      lagTimer = null;
    }
    OptionalLong due = reconciler.nextDueNanos();
    if (due.isPresent()) {
      lagTimer = loop.schedule(poster::request, due.getAsLong() - nowNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void send(Post post) {
    if (link != null) {
      link.send(post);
    }
  }
}
