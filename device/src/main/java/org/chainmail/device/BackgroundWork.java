package org.chainmail.device;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.content.ArrivalReports;
import org.chainmail.device.content.KeptChunks;
import org.chainmail.device.content.MovingFiles;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.BodyEraser;
import org.chainmail.device.conversation.ReceiptRenewal;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.restoring.ErasureCourier;
import org.chainmail.device.restoring.HandBack;
import org.chainmail.device.restoring.HoldCourier;
import org.chainmail.device.restoring.LostOrders;
import org.chainmail.device.restoring.Restoration;
import org.chainmail.device.sending.Called;
import org.chainmail.device.sending.Wakes;
import org.chainmail.device.sending.Warrants;
import org.chainmail.device.wards.Escalations;
import org.chainmail.device.wards.RotaSweep;
import org.chainmail.device.wards.WarrantSweep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * What a device does unasked for other people: waking them, escalating their urgent messages,
 * acting on the authority's word and carrying on after a restore. Most devices never need most of
 * it, so each part is made on first use.
 */
final class BackgroundWork implements ActiveConversation.Features, Wakes.Duties {
  private final DeviceParts parts;
  private final Sweep warrantSweep;
  private final Sweep rotaSweep;
  private final Sweep receiptSweep;
  private @Nullable Wakes wakes;
  private @Nullable OpenCalls openCalls;
  private @Nullable OwnAlerts ownAlerts;
  private @Nullable ArrivalReports arrivals;
  private @Nullable HandBack handBack;
  private @Nullable LostOrders lostOrders;
  private @Nullable Sweep handBackSweep;
  private @Nullable MovingFiles movingFiles;
  private @Nullable Sweep erasureSweep;
  private @Nullable Escalations escalations;
  private @Nullable Restoration restoration;
  private @Nullable ErasureCourier courier;

  BackgroundWork(DeviceParts parts, Warrants warrants) {
    this.parts = parts;
    warrantSweep =
        new Sweep(
            "swept/warrants",
            parts.steps,
            parts.store,
            WarrantSweep.AT_ONCE,
            new WarrantSweep(
                warrants, parts.conversations, parts.relay, parts.readiness, parts.steps));
    receiptSweep =
        new Sweep(
            "swept/receipts",
            parts.steps,
            parts.store,
            1,
            new ReceiptRenewal(parts.conversations, parts.revocations, parts.steps));
    rotaSweep =
        new Sweep(
            "swept/rotas",
            parts.steps,
            parts.store,
            RotaSweep.AT_ONCE,
            new RotaSweep(warrants, parts.conversations, parts.steps));
  }

  /** Takes up what the store shows to be unfinished. */
  void start() {
    if (Wakes.areDue(parts.store)) {
      wakes().resumeAfter(parts.readiness::whenCaughtUp);
    } else if (OpenCalls.areWatched(parts.store)) {
      wakes().resume();
    }
    if (Escalations.areWatched(parts.store)) {
      escalations().review();
    }
    if (OwnAlerts.areWatched(parts.store)) {
      ownAlerts().resume();
    }
  }

  void beforeClosing(Runnable then) {
    if (wakes == null && openCalls == null) {
      then.run();
    } else {
      wakes().beforeClosing(then);
    }
  }

  @Override
  public List<Certificate> spareKeys() {
    return parts.spareKeys.unrevoked();
  }

  @Override
  public Optional<UserId> recordsKeeper() {
    return parts.decrees.policy().flatMap(RecordsPolicy::keeper);
  }

  @Override
  public void onTold(Item item) {
    parts.attention.onMessage();
    if (OpenCalls.concern(item)) {
      Optional<Message> reopened = alertRemarkedOn(item);
      openCalls().onTold(item, reopened);
      if (item instanceof Message message) {
        onToldOfAlerts(message, reopened);
      }
    }
  }

  /** One that was taken is no longer watched, and may be given back. */
  private Optional<Message> alertRemarkedOn(Item item) {
    return Item.messagesIn(List.of(item)).stream()
        .flatMap(it -> it.content().flatMap(Content::cites).stream())
        .filter(
            it ->
                it.kind() == Citation.Kind.GIVEN_BACK
                    || (it.kind() == Citation.Kind.TAKEN
                        && item.sender().subject().equals(parts.user())))
        .findAny()
        .flatMap(new ConversationHistory(item.conversation(), parts)::find);
  }

  private void onToldOfAlerts(Message message, Optional<Message> remarkedOn) {
    Message call = remarkedOn.orElse(message);
    if (call.author().equals(parts.user())
        && call.content()
            .filter(it -> it.alert().isPresent() || it.version().isPresent())
            .isPresent()) {
      ownAlerts().watch(call);
    } else if (ownAlerts != null) {
      ownAlerts.reviewSoon();
    }
  }

  OwnAlerts ownAlerts() {
    ownAlerts = ownAlerts == null ? new OwnAlerts(parts) : ownAlerts;
    return ownAlerts;
  }

  @Override
  public void onSeated(View view, long index, List<Control.Seat> seats) {
    if (!view.keyring().lacksNone()) {
      openCalls().onSeatedUnread(view, index, seats);
    }
  }

  @Override
  public void onMessageToRole(Message message) {
    escalations().watch(message);
  }

  @Override
  public void onUrgent(Message message, Access access) {
    UserId self = parts.user();
    if (access.isMember(self)
        && access.calls(self, Optional.empty())
        && !message.author().equals(self)
        && parts.clock.now().earliestMillis() - message.atMillis()
            < RecentMessages.SHIFT.toMillis()) {
      arrivals = arrivals == null ? new ArrivalReports(parts.steps, parts::readMarks) : arrivals;
      arrivals.onUrgent(message, access.members().size());
    }
  }

  @Override
  public void onPosted(View view, StoredEntry saved, SendId send, Outgoing.Post post) {
    ConversationHistory part = new ConversationHistory(view.id(), parts);
    Content.in(post.payload())
        .map(content -> new Calling(calledIn(view), part, saved, send, content))
        .filter(Calling::matters)
        .ifPresent(calling -> parts.steps.task(() -> calling.addTo(wakes())).soon());
  }

  @Override
  public boolean isAnyFileGone(ConversationId successor, List<Hash> chunks) {
    return movingFiles != null && movingFiles.isAnyGone(successor, chunks);
  }

  @Override
  public boolean hasFilesIn(ConversationId successor, List<Hash> chunks) {
    if (movingFiles == null) {
      movingFiles =
          new MovingFiles(
              parts.steps,
              parts.requests,
              new KeptChunks(parts.store),
              parts.conversations::review);
    }
    return movingFiles.areIn(
        successor, new ConversationCore(successor, parts).chunks().others(), chunks);
  }

  @Override
  public void arm(View view, List<Outgoing> urgent, Runnable then) {
    Called called = calledIn(view);
    wakes()
        .arm(
            urgent.stream().map(send -> called.armed(send.id(), Wakes.isAlert(send))).toList(),
            then);
  }

  @Override
  public boolean keepsUrgency(Outgoing send) {
    return Content.versionIn(((Outgoing.Post) send.intent()).payload())
        .filter(new ConversationCore(send.conversation(), parts)::keepsUrgency)
        .isPresent();
  }

  @Override
  public void onRefused(Outgoing send) {
    if (Wakes.isUrgent(send)) {
      wakes().disarm(send.id());
    } else {
      // Once the step has shown what it verified.
      parts.steps.task(() -> disarmIfUrgent(send)).soon();
    }
  }

  private void disarmIfUrgent(Outgoing correction) {
    if (keepsUrgency(correction)) {
      wakes().disarm(correction.id());
    }
  }

  private Called calledIn(View view) {
    Optional<UserId> role = view.roster().cutoffs().roleIn(view.access());
    return new Called(parts.user(), view.access(), role.flatMap(parts.decrees::duty));
  }

  Wakes wakes() {
    wakes =
        wakes == null
            ? new Wakes(parts.steps, parts.store, parts::askAuthority, openCalls())
            : wakes;
    return wakes;
  }

  OpenCalls openCalls() {
    openCalls = openCalls == null ? new OpenCalls(parts, () -> wakes().resume()) : openCalls;
    return openCalls;
  }

  void sweep() {
    if (escalations != null) {
      escalations.onRolesChanged();
    }
    if (parts.readiness.hasCaughtUp() && parts.revocations.isCurrent(parts.clock.nowMillis())) {
      warrantSweep.review();
      rotaSweep.review();
      receiptSweep.review();
      parts.spareKeys.sweep();
      if (BodyEraser.isNeeded(parts.store) && parts.readiness.isListening()) {
        erasureSweep().review();
      }
    }
    if (parts.decrees.noticesVersion() > 0) {
      handBackSweep =
          handBackSweep == null
              ? new Sweep("swept/restores", parts.steps, parts.store, HandBack.AT_ONCE, handBack())
              : handBackSweep;
      handBackSweep.review();
      handBack().tryUnfinished();
    }
  }

  private Sweep erasureSweep() {
    if (erasureSweep == null) {
      BodyEraser eraser =
          new BodyEraser(
              parts.conversations,
              parts.wardParts,
              parts.findings.heads(),
              parts.steps,
              parts.store,
              parts.clock);
      erasureSweep = new Sweep("swept/erasures", parts.steps, parts.store, 1, eraser);
    }
    return erasureSweep;
  }

  HandBack handBack() {
    handBack =
        handBack == null
            ? new HandBack(
                parts.setup.signer().certificate().id(),
                parts.conversations,
                parts.requests,
                parts.decrees,
                parts.directory,
                new HoldCourier(
                    parts.user(),
                    parts.conversations,
                    parts.wardParts,
                    parts.decrees,
                    parts.requests),
                parts.steps,
                parts.store)
            : handBack;
    return handBack;
  }

  @Override
  public void offerLostEntries(ConversationId restored) {
    handBack().offerEntries(restored);
  }

  @Override
  public void holdEarlierParts(ConversationId holder, Runnable then) {
    handBack().giveHoldToEarlierParts(holder, then);
  }

  @Override
  public boolean awaitsLostOrders(ConversationId closed) {
    if (lostOrders == null) {
      lostOrders =
          new LostOrders(
              parts.conversations,
              parts.findings.heads(),
              parts.decrees,
              parts.requests,
              parts.steps,
              parts.store);
    }
    return lostOrders.areBeingPassedOn(closed);
  }

  @Override
  public boolean isCaughtUp() {
    return parts.readiness.isCaughtUp();
  }

  @Override
  public void relist(Runnable then) {
    parts.sync.onResync(List.of());
    parts.readiness.whenCaughtUp(then);
  }

  @Override
  public Restoration restorer() {
    restoration =
        restoration == null
            ? new Restoration(
                parts.conversations,
                parts.steps,
                parts.store,
                parts.decrees,
                parts.revocations,
                parts.findings.heads(),
                parts.readiness,
                parts.founder())
            : restoration;
    return restoration;
  }

  @Override
  public void onErasureOrdered(StoredEntry order, ConversationId part) {
    courier().carry(order, part);
  }

  ErasureCourier courier() {
    courier =
        courier == null
            ? new ErasureCourier(parts.conversations, parts.wardParts, parts.requests)
            : courier;
    return courier;
  }

  private Escalations escalations() {
    escalations =
        escalations == null
            ? new Escalations(
                parts.conversations,
                part -> new ConversationHistory(part, parts),
                parts.steps,
                parts.store,
                parts.clock,
                this::escalate)
            : escalations;
    return escalations;
  }

  void escalate(Message urgent) {
    new ConversationCore(urgent.conversation(), parts)
        .remark(Citation.of(Citation.Kind.ESCALATED, urgent), SendWatcher.NONE);
  }
}
