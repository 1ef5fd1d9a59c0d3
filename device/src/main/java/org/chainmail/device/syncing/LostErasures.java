package org.chainmail.device.syncing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.StoredChain;
import org.chainmail.device.link.Requests;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.ShowReceipt;

/**
 * A relay that is restored from a backup holds bodies that an admin has since had erased, and has
 * lost the order. A member's device gives it back, with the entries that lead to it.
 */
public final class LostErasures {
  private final DeviceStore store;
  private final Requests requests;
  private final Set<ConversationId> underWay = new HashSet<>();

  public LostErasures(DeviceStore store, Requests requests) {
    this.store = store;
    this.requests = requests;
  }

  /** The relay lists a head that is behind the one that the device holds a receipt for. */
  public void onRelayBehind(View view, long relayHead) {
    Receipt receipt = view.receipt();
    if (receipt == null || view.access().erasedBefore() == 0 || view.standing().isForked()) {
      return;
    }
    StoredChain chain = new StoredChain(store, view, receipt);
    if (relayHead + 1 >= chain.firstIndex() && !underWay.contains(view.id())) {
      giveBack(chain, relayHead + 1, lastOrder(view.id(), relayHead + 1, receipt.head().index()));
    }
  }

  /** The index of the last order to erase in a range, or -1. */
  private long lastOrder(ConversationId id, long from, long through) {
    for (long end = through; end >= from; end -= Limits.RUN_ENTRIES) {
      long start = Math.max(from, end - Limits.RUN_ENTRIES + 1);
      for (StoredEntry stored : store.entries(id, start, end).reversed()) {
        if (stored.entry().header().kind() == Kind.ERASE) {
          return stored.index();
        }
      }
    }
    return -1;
  }

  private void giveBack(StoredChain chain, long from, long through) {
    ConversationId id = chain.view().id();
    List<StoredEntry> page = from > through ? List.of() : page(id, from, through);
    if (page.isEmpty()) {
      return;
    }
    long last = page.getLast().index();
    ShowReceipt.Builder show =
        ShowReceipt.newBuilder().setReceipt(Protos.bytes(chain.receipt().encode()));
    Merkle.path(chain.tree(), last, chain.receipt().head().index() + 1)
        .forEach(hash -> show.addPath(Protos.bytes(hash)));
    Append.Builder lost =
        show.getLostBuilder()
            .setConversation(Protos.bytes(id))
            .setIndex(from)
            .setPrevious(Protos.bytes(page.getFirst().previous()));
    page.forEach(stored -> lost.addEntries(Protos.bytes(stored.entry().encode())));
    underWay.add(id);
    requests.askInBackground(
        id.shard(),
        DeviceFrame.newBuilder().setShowReceipt(show),
        reply -> {
          underWay.remove(id);
          if (reply.hasDone()) {
            giveBack(chain, last + 1, through);
          }
        });
  }

  private List<StoredEntry> page(ConversationId id, long from, long through) {
    List<StoredEntry> page = new ArrayList<>();
    long bytes = 0;
    for (StoredEntry stored :
        store.entries(id, from, Math.min(through, from + Limits.RUN_ENTRIES - 1))) {
      bytes += stored.entry().bodyBytes();
      if (bytes > Limits.BODY_BYTES) {
        break;
      }
      page.add(stored);
    }
    return page;
  }
}
