package org.chainmail.device;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.content.Citation;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.content.KeptChunks;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.BodyEraser;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.restoring.ErasureCourier;
import org.chainmail.device.restoring.HandBack;
import org.chainmail.device.restoring.Restoration;
import org.chainmail.device.sending.Wakes;
import org.chainmail.device.wards.Escalations;
import org.chainmail.device.wards.WarrantSweep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Wake;
import org.jspecify.annotations.Nullable;

/**
 * What a device does unasked for other people: waking them, escalating their urgent messages,
 * acting on the authority's word and carrying on after a restore. Most devices never need most of
 * it, so each part is made on first use.
 */
final class BackgroundWork implements ActiveConversation.Features {
  private final DeviceParts parts;
  private final Sweep warrantSweep;
  private @Nullable Wakes wakes;
  private @Nullable HandBack handBack;
  private @Nullable Sweep handBackSweep;
  private @Nullable Sweep erasureSweep;
  private @Nullable Escalations escalations;
  private @Nullable Restoration restoration;
  private @Nullable ErasureCourier courier;

  BackgroundWork(DeviceParts parts, WarrantSweep warrants) {
    this.parts = parts;
    warrantSweep = new Sweep("swept/warrants", parts.steps, parts.store, 1, warrants);
  }

  /** Takes up what the store shows to be unfinished. */
  void start() {
    if (Wakes.areDue(parts.store)) {
      wakes().resume();
    }
    if (Escalations.areWatched(parts.store)) {
      escalations().review();
    }
  }

  void beforeClosing(Runnable then) {
    if (wakes == null) {
      then.run();
    } else {
      wakes.beforeClosing(then);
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
  public void onMessageToRole(Message message) {
    escalations().watch(message);
  }

  void onPosted(View view, Hash entry, Outgoing.Post post) {
    wakeWhoIsCalled(view.access(), entry, post.payload());
    if (view.access().charter().restored().isPresent()) {
      new ConversationCore(view.id(), parts).chunks().copyToNewest(post.chunks());
    }
  }

  private void wakeWhoIsCalled(Access access, Hash entry, Payload saved) {
    UserId self = parts.user();
    List<Wake.Call> calls = Wakes.callsIn(saved, entry, self, access);
    if (!calls.isEmpty()) {
      wakes().add(List.of(), calls);
    }
    Runnable wake =
        () -> {
          List<UserId> called =
              Wakes.calledBy(saved, self, access, access.role().flatMap(parts.decrees::duty))
                  .stream()
                  .filter(user -> !user.equals(self))
                  .toList();
          if (!called.isEmpty()) {
            wakes().add(called);
          }
        };
    // Only those on a rota are told of its handovers, so a sender asks who holds the role now.
    access
        .role()
        .ifPresentOrElse(role -> parts.directory.lookUp(Set.of(role), _ -> wake.run()), wake);
  }

  Wakes wakes() {
    wakes = wakes == null ? new Wakes(parts.steps, parts.store, parts::askAuthority) : wakes;
    return wakes;
  }

  void sweep() {
    if (parts.readiness.hasCaughtUp() && parts.revocations.isCurrent(parts.clock.nowMillis())) {
      warrantSweep.review();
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
    }
  }

  private Sweep erasureSweep() {
    if (erasureSweep == null) {
      BodyEraser eraser =
          new BodyEraser(
              parts.conversations, parts.successors, parts.steps, parts.store, parts.clock);
      erasureSweep = new Sweep("swept/erasures", parts.steps, parts.store, 1, eraser);
    }
    return erasureSweep;
  }

  HandBack handBack() {
    handBack =
        handBack == null
            ? new HandBack(
                parts.conversations, parts.requests, parts.decrees, new KeptChunks(parts.store))
            : handBack;
    return handBack;
  }

  @Override
  public void offerLostEntries(ConversationId restored) {
    handBack().offer(restored, () -> {});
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
            ? new ErasureCourier(parts.conversations, parts.successors, parts.requests)
            : courier;
    return courier;
  }

  private Escalations escalations() {
    escalations =
        escalations == null
            ? new Escalations(
                parts.conversations, parts.steps, parts.store, parts.clock, this::escalate)
            : escalations;
    return escalations;
  }

  private void escalate(Message urgent) {
    new ConversationCore(urgent.conversation(), parts)
        .remark(Citation.of(Citation.Kind.ESCALATED, urgent), SendWatcher.NONE);
  }
}
