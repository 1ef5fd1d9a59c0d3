package org.chainmail.lab.bench.worker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.chainmail.client.host.CoreThread;
import org.chainmail.client.host.NettyHost;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.VerifiedDeliveries;
import org.chainmail.frames.Protos;
import org.chainmail.lab.bench.preload.Advance;
import org.chainmail.lab.bench.preload.SeededStore;
import org.chainmail.lab.bench.worker.SharedFrames.Frame;
import org.chainmail.lab.bench.worker.SharedFrames.Push;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * Spares one device's core the pushes that another in this process has been through. Waking a core
 * whose memory is cold costs ten times the work itself. So while a conversation is at rest, a push
 * with the very same bytes, at the same head and under a key that the device holds, moves its
 * stored view on and counts as shown. The core hears of that before its next step, and gets every
 * other frame itself. Confined to the device's loop.
 */
final class PushShortcut implements SeededStore.StepWatcher {
  /** A list, newest first, since adding to an array would touch more cold memory. */
  private record Untold(
      ConversationId conversation, long previousIndex, long atMillis, @Nullable Untold earlier) {}

  /** So that telling the core never takes long, or a deep stack. */
  private static final int MOST_UNTOLD = 256;

  private final SeededStore store;
  private final CoreThread thread;
  private final VerifiedDeliveries verified;
  private @Nullable Untold untold;
  private int untoldCount;
  private boolean atRest;
  private boolean coreHasFrames;
  private @Nullable List<Shown> showing;

  PushShortcut(SeededStore store, CoreThread thread, VerifiedDeliveries verified) {
    this.store = store;
    this.thread = thread;
    this.verified = verified;
  }

  /**
   * Gives the messages that the device is to be shown, which are none if its core got the frame.
   */
  List<Shown> onDelivery(Frame frame, Runnable passToCore) {
    Push push = frame.push;
    if (atRest && push == null) {
      passAndLearn(frame, passToCore);
    } else if (push != null
        && isAtRest(push.advance().conversation())
        && untoldCount < MOST_UNTOLD
        && store.follow(push.advance())) {
      Advance advance = push.advance();
      untold =
          new Untold(
              advance.conversation(),
              advance.before().head().index(),
              NettyHost.nowMillis(),
              untold);
      untoldCount++;
      return push.messages();
    } else {
      onFrameForCore();
      passToCore.run();
    }
    return List.of();
  }

  /** Or a loop that fell behind would keep its devices busy, and each push would cost it more. */
  private boolean isAtRest(ConversationId conversation) {
    return atRest || (!coreHasFrames && thread.core().isAtRest(conversation));
  }

  /** No later push may overtake it. */
  void onFrameForCore() {
    atRest = false;
    coreHasFrames = true;
  }

  /** The core has shown a message, and it was as sent. */
  void onShown(Shown message) {
    if (showing != null) {
      showing.add(message);
    }
  }

  /** Only at rest: a busy core must get the frames of one read in one step, as a real one does. */
  private void passAndLearn(Frame frame, Runnable passToCore) {
    onFrameForCore();
    passToCore.run();
    Delivery delivery = pushIn(frame.bytes);
    View before =
        delivery == null
            ? null
            : store.preloadedView(Protos.conversation(delivery.getConversation()));
    if (delivery == null || before == null) {
      return;
    }
    List<Shown> shown = new ArrayList<>(1);
    showing = shown;
    thread.host().stepNow();
    showing = null;
    VerifiedDeliveries.Result result = verified.find(before.head(), delivery);
    Hash epoch = result == null ? null : epochOf(result.verified().entries(), shown);
    Advance advance =
        epoch == null
            ? null
            : Advance.of(epoch, before, Objects.requireNonNull(store.view(before.id())));
    if (advance != null && advance.after().head().hash().equals(shown.getLast().message().hash())) {
      frame.push = new Push(advance, shown);
    }
  }

  private static @Nullable Delivery pushIn(byte[] frame) {
    try {
      RelayFrame parsed = RelayFrame.parseFrom(Protos.inPlace(frame));
      return parsed.getRequest() == 0
              && parsed.getDelivery().getConversation().size() == ConversationId.BYTES
          ? parsed.getDelivery()
          : null;
    } catch (IOException _) {
      return null; // The core has said what is wrong with it.
    }
  }

  /** Null unless just these entries were shown, and all are of one epoch. */
  private static @Nullable Hash epochOf(List<StoredEntry> entries, List<Shown> shown) {
    if (entries.isEmpty() || entries.size() != shown.size()) {
      return null;
    }
    Hash epoch = entries.getFirst().entry().header().epoch();
    for (int i = 0; i < entries.size(); i++) {
      if (!entries.get(i).hash().equals(shown.get(i).message().hash())
          || !entries.get(i).entry().header().epoch().equals(epoch)) {
        return null;
      }
    }
    return epoch;
  }

  @Override
  public void onStepBegun() {
    tell(untold);
    untold = null;
    untoldCount = 0;
  }

  private void tell(@Nullable Untold newest) {
    if (newest != null) {
      tell(newest.earlier);
      thread.core().onPushStored(newest.conversation, newest.previousIndex, newest.atMillis);
    }
  }

  @Override
  public void onStepEnded() {
    atRest = thread.core().isAtRest();
    coreHasFrames = false;
  }
}
