package org.chainmail.device.restoring;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.content.Chunks;
import org.chainmail.device.content.KeptChunks;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.history.RangeFetch;
import org.chainmail.device.link.Requests;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.ShowReceipt;

/**
 * Gives a restored relay the saved entries that its backup lacked, each under a receipt, and then
 * their files. Until the authority announces the restore, that is only as far as an order to erase.
 */
public final class HandBack implements Sweep.Job {
  public static final int AT_ONCE = 8;

  private final ActiveConversations conversations;
  private final Requests requests;
  private final KnownDecrees decrees;
  private final KeptChunks chunks;
  private final ListMultimap<ConversationId, Runnable> underWay = ArrayListMultimap.create();

  public HandBack(
      ActiveConversations conversations,
      Requests requests,
      KnownDecrees decrees,
      KeptChunks chunks) {
    this.chunks = chunks;
    this.conversations = conversations;
    this.requests = requests;
    this.decrees = decrees;
  }

  @Override
  public long version() {
    return decrees.noticesVersion();
  }

  /** The relay does not list a conversation that was founded, or joined, since its backup. */
  @Override
  public void visit(ConversationId id, Runnable then) {
    if (decrees.notice(id).isEmpty() || conversations.headIndex(id) < 0) {
      then.run();
      return;
    }
    conversations.get(id).state.markChanged();
    offer(id, () -> giveOrder(id, () -> giveFiles(chunks.of(id).iterator(), then)));
  }

  /** Asks the relay for its head, and gives it the entries after that. */
  public void offer(ConversationId id, Runnable then) {
    requests.askInBackground(
        id.shard(),
        RangeFetch.read(id, conversations.headIndex(id) + 1, 1),
        reply -> start(id, reply.hasDelivery() ? reply.getDelivery().getHead() : -1, then));
  }

  /** A backup from before a successor's order to erase has brought the bodies back. */
  private void giveOrder(ConversationId id, Runnable then) {
    LateErasures.reminder(id, conversations.get(id).state.store())
        .ifPresentOrElse(
            frame -> requests.askInBackground(id.shard(), frame, _ -> then.run()), then);
  }

  /** One chunk at a time, and only those that the relay says that it lacks. */
  private void giveFiles(Iterator<KeptChunks.Kept> left, Runnable then) {
    if (!left.hasNext()) {
      then.run();
      return;
    }
    KeptChunks.Kept kept = left.next();
    ConversationId id = kept.conversation();
    requests.askInBackground(
        id.shard(),
        Chunks.getting(id, kept.digest()),
        reply -> {
          Optional<byte[]> lost = reply.hasChunk() ? Optional.empty() : chunks.data(kept);
          lost.ifPresentOrElse(
              data ->
                  requests.askInBackground(
                      id.shard(),
                      Chunks.putting(id, data, /* draft= */ false),
                      _ -> giveFiles(left, then)),
              () -> giveFiles(left, then));
        });
  }

  /** The relay names its head, which may be behind the one that the device holds a receipt for. */
  public void onRelayBehind(ConversationId id, long relayHead) {
    start(id, relayHead, () -> {});
  }

  private void start(ConversationId id, long relayHead, Runnable then) {
    ConversationState state = conversations.get(id).state;
    View view = state.view();
    Receipt receipt = view.receipt();
    if (receipt == null || view.standing().isForked() || relayHead >= receipt.head().index()) {
      then.run();
      return;
    }
    underWay.put(id, then);
    if (underWay.get(id).size() == 1) {
      giveBack(id, Math.max(relayHead + 1, state.chain(receipt).firstIndex()), -1);
    }
  }

  /** {@code order} is the index of the last order to erase, or -1 if it has not been looked for. */
  private void giveBack(ConversationId id, long from, long order) {
    ActiveConversation conversation = conversations.get(id);
    ConversationState state = conversation.state;
    Receipt receipt = Objects.requireNonNull(state.view().receipt());
    long through =
        decrees.notice(id).isPresent()
            ? receipt.head().index()
            : order >= 0 ? order : lastOrder(state, from, receipt.head().index());
    List<StoredEntry> page = from > through ? List.of() : page(state, from, through);
    if (page.isEmpty()) {
      end(conversation);
      return;
    }
    long last = page.getLast().index();
    Append.Builder lost =
        Append.newBuilder()
            .setConversation(Protos.bytes(id))
            .setIndex(from)
            .setPrevious(Protos.bytes(page.getFirst().previous()));
    page.forEach(stored -> lost.addEntries(Protos.bytes(stored.entry().encode())));
    ShowReceipt.Builder show =
        ShowReceipt.newBuilder().setReceipt(Protos.bytes(receipt.encode())).setLost(lost);
    Merkle.path(state.chain(receipt).tree(), last, receipt.head().index() + 1)
        .forEach(hash -> show.addPath(Protos.bytes(hash)));
    requests.askInBackground(
        id.shard(),
        DeviceFrame.newBuilder().setShowReceipt(show),
        reply -> {
          if (reply.hasDone()) {
            giveBack(id, last + 1, through);
          } else {
            end(conversations.get(id));
          }
        });
  }

  private void end(ActiveConversation conversation) {
    if (decrees.notice(conversation.state.id()).isPresent()) {
      conversation.gap.refresh();
    }
    underWay.removeAll(conversation.state.id()).forEach(Runnable::run);
  }

  /** The index of the last order to erase in a range, or -1. */
  private static long lastOrder(ConversationState state, long from, long through) {
    return state.view().access().erasedBefore() == 0
        ? -1
        : state.lastOf(Kind.ERASE, from, through).map(StoredEntry::index).orElse(-1L);
  }

  private static List<StoredEntry> page(ConversationState state, long from, long through) {
    List<StoredEntry> page = new ArrayList<>();
    long bytes = 0;
    for (StoredEntry stored :
        state.entries(from, Math.min(through, from + Limits.RUN_ENTRIES - 1))) {
      bytes += stored.entry().bodyBytes();
      if (bytes > Limits.BODY_BYTES) {
        break;
      }
      page.add(stored);
    }
    return page;
  }
}
