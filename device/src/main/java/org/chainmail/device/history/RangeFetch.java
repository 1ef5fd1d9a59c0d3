package org.chainmail.device.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryPage;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Read;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/** Fetches the entries between two indexes, however many reads that takes. Nothing is verified. */
public final class RangeFetch {
  /** All of the range, with the receipt that came with its last entry. */
  record Whole(EntryPage page, Receipt receipt) {}

  private final ConversationState state;
  private final Task task;
  private final Verifier verifier;
  private final long from;
  private final long through;
  private final Consumer<Optional<Whole>> onEnd;
  private final List<Entry> entries = new ArrayList<>();
  private Head previous = Head.NONE;

  /** {@code onEnd} gets nothing if the relay refuses, stops short or earns an alarm. */
  RangeFetch(
      ConversationState state,
      Task task,
      Verifier verifier,
      long from,
      long through,
      Consumer<Optional<Whole>> onEnd) {
    this.state = state;
    this.task = task;
    this.verifier = verifier;
    this.from = from;
    this.through = through;
    this.onEnd = onEnd;
  }

  public static DeviceFrame.Builder read(ConversationId id, long index, int limit) {
    return DeviceFrame.newBuilder()
        .setRead(
            Read.newBuilder().setConversation(Protos.bytes(id)).setIndex(index).setLimit(limit));
  }

  void readNext() {
    long next = from + entries.size();
    state.ask(
        task, read(state.id(), next, (int) (through - next + 1)), reply -> onRead(reply, next));
  }

  private void onRead(RelayFrame reply, long next) {
    Delivery delivery = reply.getDelivery();
    try {
      Receipt receipt = delivery.getEntriesCount() == 0 ? null : receipt(delivery, next);
      if (receipt == null) {
        onEnd.accept(Optional.empty());
        return;
      }
      EntryPage page = EntryPage.of(state.id(), delivery).through(through);
      previous = entries.isEmpty() ? page.previous() : previous;
      entries.addAll(page.entries());
      if (page.last() < through) {
        readNext();
      } else {
        onEnd.accept(Optional.of(new Whole(new EntryPage(previous, entries), receipt)));
      }
    } catch (BrokenChain broken) {
      state.brokenLink(broken);
      onEnd.accept(Optional.empty());
    }
  }

  private @Nullable Receipt receipt(Delivery delivery, long next) throws BrokenChain {
    if (delivery.getIndex() != next) {
      throw BrokenChain.holeAt(next);
    }
    return verifier.receiptOf(state.id(), delivery);
  }
}
