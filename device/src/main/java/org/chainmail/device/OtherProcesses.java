package org.chainmail.device;

import java.util.List;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.sending.CopiedStore;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;

/** Takes up what other processes, earlier or still running, leave in the device's store. */
final class OtherProcesses {
  private static final long SHARED_STORE_POLL_MILLIS = 1000;

  private final Steps steps;
  private final DeviceStore store;
  private final ActiveConversations conversations;
  private final KnownDecrees decrees;
  private final RequestQueue queue;

  OtherProcesses(
      Steps steps,
      DeviceStore store,
      ActiveConversations conversations,
      KnownDecrees decrees,
      RequestQueue queue) {
    this.queue = queue;
    this.steps = steps;
    this.store = store;
    this.conversations = conversations;
    this.decrees = decrees;
  }

  void adoptSendsLeft() {
    boolean copied = store.claimIfCopied();
    if (copied) {
      CopiedStore.setBehind(true, store);
    }
    for (ConversationId id : store.withPendingSends()) {
      Outbox outbox = conversations.review(id).outbox();
      outbox.adopt();
      if (copied) {
        outbox.stopInherited();
      }
    }
    queue.start(copied);
  }

  void watch() {
    if (store.isShared()) {
      steps.task(this::pollSharedStore).in(SHARED_STORE_POLL_MILLIS);
    }
  }

  /** Another process may have settled this one's sends, or died and left its own. */
  private void pollSharedStore() {
    conversations.stream().forEach(each -> each.outboxInUse().ifPresent(Outbox::wake));
    List<ConversationId> changed = store.changedElsewhere();
    if (!changed.isEmpty()) {
      decrees.learnFromOtherProcesses(); // A successor counts only with its restore notice.
    }
    changed.forEach(id -> conversations.review(id).state.onChangedElsewhere());
    store.withPendingSends().forEach(id -> conversations.get(id).outbox().adoptIfStuck());
    queue.advance();
    steps.task(this::pollSharedStore).in(SHARED_STORE_POLL_MILLIS);
  }
}
