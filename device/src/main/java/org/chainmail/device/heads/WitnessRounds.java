package org.chainmail.device.heads;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.device.chain.Chain;
import org.chainmail.device.host.Host;
import org.chainmail.device.link.Connector;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Addresses;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.frames.heads.ShortReports;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.witness.Answer;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Notice;
import org.chainmail.wire.witness.Post;
import org.chainmail.wire.witness.Report;

/** A device's side of the rounds with the witness: it reads each bulletin and answers it. */
public final class WitnessRounds
    implements Connector.Owner<Bulletin>, Reconciler.Help, KnownWitnesses.User {
  /** A witness sends a bulletin at least this often. */
  private static final long ROUND_MILLIS = 5000;

  private static final long SILENCE_MILLIS = 12_000;

  /** After so long without a bulletin, another witness is dialled beside this one. */
  private static final long OVERDUE_MILLIS = ROUND_MILLIS + 2000;

  /** A small crowd leaves no faster, since handshakes are dear. */
  private static final long LEAVERS_PER_SECOND = 1000;

  /** As when a witness dies. Any later, and a fork would not be flagged in time. */
  private static final long LONGEST_LEAVING_MILLIS = ROUND_MILLIS;

  /** Over how long a crowd returns that has no turns to go by. */
  private static final long CROWD_MILLIS = 4000;

  /** How long a change waits on a silent connection before another witness is dialled. */
  private static final long DOUBT_MILLIS = 2000;

  /** How far the posts of changes may run ahead of the spacing. Later ones make up for it. */
  private static final long MOST_AHEAD_MILLIS = 1000;

  private final Steps steps;
  private final KnownWitnesses witnesses;
  private final Signer self;
  private final Chains chains;

  private final Examiner examiner;
  private final Confirmations confirmations;
  private final Reconciler reconciler;
  private final FreshEntries fresh = new FreshEntries();
  private final DossierAsks asks;
  private final Inquiries inquiries;
  private final Connector<Bulletin> connector;
  private final Pledges pledges;
  private final Task poster;
  private final Task silence;
  private final Task doubt;
  private final Set<ConversationId> borrowing = new HashSet<>();
  private final Deque<Report> borrowed = new ArrayDeque<>(0);

  private final Set<Task> awaitingTouch = new LinkedHashSet<>(0);
  private Dossier lastDossier = Dossier.getDefaultInstance();
  private Optional<FollowedRoles> roles = Optional.empty();
  private Optional<ShortReports> shortReports = Optional.empty();
  private List<Long> zone = List.of();
  private boolean briefed;
  private boolean overdue;
  private boolean hurried;
  private boolean crowded;
  private long nextTurnMillis;
  private long heardAtMillis;
  private long leavingMillis;
  private double placeInCrowd;
  private long nextPostMillis;
  private int announcedBacklog;

  WitnessRounds(
      Host host,
      Steps steps,
      Signer self,
      KnownWitnesses witnesses,
      Chains chains,
      Examiner examiner,
      Confirmations confirmations) {
    this.steps = steps;
    this.self = self;
    this.witnesses = witnesses;
    this.chains = chains;
    this.examiner = examiner;
    this.confirmations = confirmations;
    reconciler = new Reconciler(chains, self.certificate().subject(), this, steps::chance);
    asks = new DossierAsks(chains);
    inquiries = new Inquiries(chains);
    connector = new Connector<>(ServerRole.WITNESS, host, steps, this);
    pledges = new Pledges(steps, chains, this::postPledges);
    poster = steps.task(() -> guarded(this::post));
    silence = steps.task(this::checkSilence);
    doubt = steps.task(this::seekAnother);
  }

  public void followRoles(FollowedRoles followed) {
    roles = Optional.of(followed);
  }

  boolean hasWitness() {
    return !witnesses.all().isEmpty();
  }

  boolean mayReachAnother() {
    return witnesses.all().size() > 1 && !connector.isUnreachable();
  }

  @Override
  public boolean isInTouch() {
    return briefed;
  }

  @Override
  public void onMoved() {
    disconnect();
    connect();
  }

  public void connect() {
    witnesses.startWatching(this);
    if (hasWitness()) {
      connector.resume();
      if (canGiveWay()) {
        connector.rest();
      }
      connector.dialIfDue();
    }
  }

  public void disconnect() {
    witnesses.stopWatching();
    connector.close("the device is suspended");
    onDisconnected();
  }

  /** For a device that has ended. */
  public void close() {
    connector.close("the device has ended");
  }

  /** Before connecting. It goes on from where the last process had got. */
  public KeptProgress keepProgressIn(DeviceStore store) {
    return new KeptProgress(store, reconciler, steps);
  }

  /** The device verified newer entries. Its head was this before, or -1 if it had none. */
  public void advanced(ConversationId conversation, long previousIndex) {
    reconciler.advanced(conversation, previousIndex);
    fresh.add(conversation, previousIndex, steps.nowMillis());
  }

  /** Reports at once what the witness may lack of a conversation. */
  public void announce(ConversationId conversation) {
    reconciler.announce(conversation);
    fresh.forget(conversation);
    hurry();
  }

  /** The answer has no dossier if no owner can be reached. It covers the report. */
  void inquire(
      ConversationId conversation,
      Question question,
      Optional<Report> report,
      Consumer<Answer> then) {
    if (connector.isUnreachable()) {
      then.accept(Answer.getDefaultInstance());
      return;
    }
    reconciler.promote(conversation);
    hurry();
    inquiries.add(conversation, question, report, then);
    if (report.isPresent()) { // Readers come in crowds, which must not all dial at once.
      doubt.in(DOUBT_MILLIS);
      if (nextPostMillis - steps.nowMillis() < MOST_AHEAD_MILLIS) {
        poster.in(0);
      }
    }
  }

  /** Runs after a pause, or as soon as a witness is reached anew. */
  public void retry(long pauseMillis, Runnable work) {
    Task task = steps.task(work);
    task.in(pauseMillis);
    awaitingTouch.removeIf(each -> !each.isTimed());
    awaitingTouch.add(task);
  }

  /** A witness that has lost its power closes no connection. */
  private void seekAnother() {
    if (briefed && (overdue || !inquiries.isEmpty())) {
      connector.seekAnother();
      connector.dialIfDue();
    }
  }

  public Pledges pledges() {
    return pledges;
  }

  private boolean postPledges(Post.Builder some) {
    if (briefed) {
      connector.send(some.setBacklog(announcedBacklog).build().toByteArray());
    } else if (crowded && !reconciler.isWitnessBusy()) {
      hurry(); // Few are sending, so they need not wait for their turns.
    }
    return briefed;
  }

  void watch(ConversationId conversation) {
    asks.watch(conversation);
    reconciler.promote(conversation);
    hurry();
  }

  void unwatch(ConversationId conversation) {
    asks.unwatch(conversation);
  }

  /** Gives an empty dossier if the witness is out of reach. */
  void check(ConversationId conversation, Question question, Consumer<Dossier> then) {
    if (connector.isUnreachable()) {
      then.accept(Dossier.getDefaultInstance());
      return;
    }
    reconciler.promote(conversation);
    hurry();
    asks.await(conversation, question, then);
  }

  void flush(Runnable then) {
    checkAll(reconciler.unsettled(), then);
  }

  void checkLagging(Runnable then) {
    checkAll(reconciler.ahead(), then);
  }

  private void checkAll(List<ConversationId> conversations, Runnable then) {
    Countdown.forEach(
        conversations, (each, done) -> check(each, Question.HEADS, _ -> done.run()), then);
  }

  private void hurry() {
    hurried = !connector.isOnline() && !connector.isUnreachable();
    connector.dialIfDue();
    postSoon();
  }

  /** What gathers between posts shares one. */
  private void postSoon() {
    poster.at(Math.max(steps.nowMillis(), nextPostMillis));
  }

  /**
   * Where a witness is busy, many devices tend to return at once, and their connections to the
   * relay come first.
   */
  private boolean canGiveWay() {
    return reconciler.isWitnessBusy() && !asks.isWatching();
  }

  /** The turns of a lost witness's devices fill a round evenly, and none is heard any later. */
  @Override
  public long restMillis(RandomGenerator chance) {
    if (crowded && nextTurnMillis > steps.nowMillis()) {
      return nextTurnMillis - steps.nowMillis();
    }
    return chance.nextLong(crowded || canGiveWay() ? CROWD_MILLIS : Connector.SPREAD_MILLIS);
  }

  /** A user's devices are told the same, which one process then hears only once. */
  @Override
  public List<HostAndPort> addresses() {
    return Addresses.rankedFor(self.certificate().subject(), witnesses.all());
  }

  /** A witness's word bears no signature, so it is only as good as the connection's key. */
  @Override
  public boolean shuns(Hash server) {
    return chains.isRevoked(server);
  }

  @Override
  public Bulletin parse(byte[] frame) throws IOException {
    return Bulletin.parseFrom(frame);
  }

  @Override
  public boolean isWaiting() {
    return hurried;
  }

  @Override
  public boolean mayBeLostToo(HostAndPort address) {
    return briefed && zone.contains(Addresses.fingerprint(List.of(address)));
  }

  /** Witnesses of other zones may have been lost as well. */
  @Override
  public boolean isBlind() {
    return (overdue && !crowded) || inquiries.holdUpAChange();
  }

  @Override
  public boolean isUrgent() {
    return inquiries.holdUpAChange();
  }

  @Override
  public void onConnected(long handshakeMillis) {
    boolean awaited = inquiries.holdUpAChange() || awaitingTouch.stream().anyMatch(Task::isTimed);
    if (briefed) {
      onDisconnected();
    }
    hurried = false;
    heardAtMillis = steps.nowMillis();
    silence.in(SILENCE_MILLIS);
    roles.ifPresent(FollowedRoles::onConnected);
    connector.send(
        Post.newBuilder()
            .putAllRoles(rolesToPost())
            .setInquiryFollows(awaited)
            .setRevocationsFrom(chains.revocationCount())
            .setTakesArchives(chains.takesArchives())
            .setSupportedLevel(Level.NEWEST.number())
            .addAllBookmarks(reconciler.bookmarks())
            .build()
            .toByteArray());
  }

  @Override
  public void onPartOfFrame() {
    heardAtMillis = steps.nowMillis();
  }

  private void checkSilence() {
    long seekAtMillis = heardAtMillis + (briefed ? patienceMillis() : 0);
    if (steps.nowMillis() < seekAtMillis) {
      silence.at(seekAtMillis);
    } else if (steps.nowMillis() < seekAtMillis + SILENCE_MILLIS) {
      silence.at(seekAtMillis + SILENCE_MILLIS);
      overdue = briefed;
      seekAnother();
    } else {
      connector.drop("the witness is silent");
    }
  }

  private long patienceMillis() {
    if (leavingMillis > 0 && placeInCrowd == 0) {
      placeInCrowd = steps.chance().nextDouble();
    }
    return OVERDUE_MILLIS + (long) (placeInCrowd * leavingMillis);
  }

  @Override
  public void onUnreachable() {
    roles.ifPresent(FollowedRoles::onUnreachable);
    onDisconnected();
  }

  @Override
  public void onDisconnected() {
    silence.cancel();
    overdue = false;
    hurried = false;
    briefed = false;
    announcedBacklog = 0;
    reconciler.onDisconnected();
    asks.abandonAll();
    inquiries.onDisconnected();
  }

  @Override
  public void onFrame(Bulletin bulletin) {
    doubt.cancel();
    overdue = false;
    connector.stopSeeking();
    onPartOfFrame();
    guarded(() -> onBulletin(bulletin));
  }

  /** Nothing that a witness says may stop the device. At worst it costs the connection. */
  private void guarded(Runnable work) {
    try {
      work.run();
    } catch (StoreFailure e) {
      throw e;
    } catch (RuntimeException e) {
      if (!(e instanceof MalformedException)) {
        steps.report("Cannot use what the witness sent", e);
      }
      connector.drop("the witness sent nonsense: " + e.getMessage());
    }
  }

  private void onBulletin(Bulletin bulletin) {
    if (!briefed) {
      shortReports = Optional.of(new ShortReports()).filter(_ -> bulletin.getTakesShortReports());
      pledges.onConnected();
      awaitingTouch.stream().filter(Task::isTimed).forEach(task -> task.in(0));
      awaitingTouch.clear();
    }
    briefed = true;
    crowded = bulletin.getCrowded();
    leavingMillis =
        Math.clamp(1000L * bulletin.getDevices() / LEAVERS_PER_SECOND, 0, LONGEST_LEAVING_MILLIS);
    silence.in(patienceMillis());
    pledges.onBulletin();
    nextTurnMillis = steps.nowMillis() + ROUND_MILLIS;
    if (!bulletin.getRevocationHead().isEmpty()) {
      chains.revocations(bulletin);
    }
    roles.ifPresent(it -> it.learn(bulletin.getDutiesList()));
    Map<String, Long> newRoles = rolesToPost();
    if (!newRoles.isEmpty()) {
      connector.send(Post.newBuilder().putAllRoles(newRoles).build().toByteArray());
      announcedBacklog = 0;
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
    zone = bulletin.getWitnessList() == 0 ? zone : bulletin.getZoneList();
    witnesses.onWitnessKnows(bulletin.getWitnessList());
    bulletin
        .getAnswersList()
        .forEach(
            answer ->
                inquiries.take(answer.getNumber()).ifPresent(inquiry -> onAnswer(inquiry, answer)));
    if (bulletin.getListedCount() + bulletin.getResumedCount() > 0
        || bulletin.getUnreachableCount() > 0) {
      asks.abandonSent(conversation -> reconciler.wasCutOff(conversation, bulletin));
    }
    asks.refreshWatched(
        id -> confirmations.outlastsNextRound(id) && reconciler.isSettled(id), steps.nowMillis());
    postSoon();
  }

  private Map<String, Long> rolesToPost() {
    return roles.map(FollowedRoles::toPost).orElse(Map.of());
  }

  private void onDossier(Dossier sent) {
    Dossier dossier = sent.getRepeats() ? lastDossier : sent;
    lastDossier = dossier;
    ConversationId conversation = Protos.conversation(dossier.getConversation());
    asks.take(conversation)
        .ifPresent(
            ask ->
                examine(conversation, List.of(dossier), ask.sentMillis, () -> ask.answer(dossier)));
  }

  private void onAnswer(Inquiries.Open inquiry, Answer answer) {
    ByteString asked = Protos.bytes(inquiry.conversation);
    if (answer.getDossiersCount() > 2
        || !answer.getDossiersList().stream().allMatch(it -> it.getConversation().equals(asked))) {
      inquiry.then.accept(Answer.getDefaultInstance());
      throw new MalformedException("an answer does not fit its inquiry");
    }
    examine(
        inquiry.conversation,
        answer.getDossiersList(),
        inquiry.sentMillis,
        () -> inquiry.then.accept(answer));
  }

  private void examine(
      ConversationId conversation, List<Dossier> dossiers, long askedMillis, Runnable then) {
    Countdown.forEach(
        dossiers,
        (dossier, done) -> examiner.proveOldHeads(conversation, dossier, done),
        () -> guarded(() -> judge(conversation, dossiers, askedMillis, then)));
  }

  private void judge(
      ConversationId conversation, List<Dossier> dossiers, long askedMillis, Runnable then) {
    try {
      List<SignedHead> vouchers = examiner.onDossiers(conversation, dossiers);
      if (vouchers.isEmpty() && !dossiers.isEmpty()) {
        confirmations.withdraw(conversation);
      }
      // A roster that is verified only later has not been held against this dossier.
      boolean judged =
          chains.chain(conversation).filter(it -> it.roster().isVerified()).isPresent();
      for (SignedHead head : vouchers) {
        chains.corroborated(head);
        // The answer is only as fresh as the question.
        if (judged) {
          confirmations.put(head, head.head().index(), askedMillis);
        }
      }
    } finally {
      reconciler.lookAgain(conversation);
      then.run();
    }
  }

  @Override
  public void examine(ConversationId conversation, ByteString evidence) {
    examiner.onEvidence(conversation, evidence);
  }

  @Override
  public boolean isAskedAbout(ConversationId conversation) {
    return asks.concerns(conversation) || inquiries.concern(conversation);
  }

  @Override
  public boolean leavesToOthers(Chain chain, Notice held) {
    return !isAskedAbout(chain.receipt().conversation())
        && fresh.leavesToOthers(chain, held, steps.nowMillis(), steps.chance());
  }

  @Override
  public void ask(ConversationId conversation) {
    asks.want(conversation);
  }

  /** If the relay refuses, the head stays unresolved. */
  @Override
  public void borrowProof(Receipt own, long index) {
    if (borrowing.add(own.conversation())) {
      chains.askRelayForProof(
          own.conversation(),
          index,
          own.head().index(),
          proof -> {
            borrowing.remove(own.conversation());
            proof.ifPresent(given -> lend(own, index, given));
          });
    }
  }

  private void lend(Receipt own, long index, PrefixProof proof) {
    if (proof.earlier().index() == index
        && own.statement().includes(proof.earlier(), proof.path())) {
      borrowed.add(Reports.of(own).addProofs(Protos.bytes(proof.encode())).build());
      postSoon();
    }
  }

  private void post() {
    if (!briefed) {
      return;
    }
    long nowMillis = steps.nowMillis();

    PostDraft draft =
        new PostDraft(report -> shortReports.map(it -> it.shorten(report)).orElse(report));
    boolean inquired = inquiries.fill(draft, nowMillis);
    while (!borrowed.isEmpty() && draft.hasRoom()) {
      draft.report(borrowed.remove());
    }
    // Asks wait for the reports, so that an answer covers them.
    boolean fitted =
        reconciler.fill(draft, nowMillis) && asks.fill(draft, reconciler::isReachable, nowMillis);
    int backlog = reconciler.backlogSize();
    if (!draft.isEmpty() || backlog > announcedBacklog) {
      connector.send(draft.sign(self, backlog, steps.wallMillis()).toByteArray());
      nextPostMillis = Math.max(nextPostMillis, nowMillis) + PostLimits.SPACING.toMillis();
    }
    if (!fitted || !inquired) {
      postSoon();
    }
    announcedBacklog = backlog;
    reconciler.nextDueMillis().ifPresent(due -> poster.at(Math.max(due, nextPostMillis)));
  }
}
