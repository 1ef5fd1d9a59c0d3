package org.chainmail.device.restoring;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.history.RangeFetch;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Countdown;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.ShowReceipt;

/**
 * Gives a relay the saved entries that it lacks, each under a receipt. Until the authority
 * announces a restore, that is only as far as an order to erase. Each {@code then} hears whether
 * the relay took all that this device can give.
 */
final class LostEntries {
  private final ActiveConversations conversations;
  private final Requests requests;
  private final KnownDecrees decrees;
  private final BiConsumer<ConversationState, List<StoredEntry>> onOffering;
  private final ListMultimap<ConversationId, Consumer<Boolean>> underWay =
      ArrayListMultimap.create();

  LostEntries(
      ActiveConversations conversations,
      Requests requests,
      KnownDecrees decrees,
      BiConsumer<ConversationState, List<StoredEntry>> onOffering) {
    this.conversations = conversations;
    this.requests = requests;
    this.decrees = decrees;
    this.onOffering = onOffering;
  }

  void offer(ConversationId id, Consumer<Boolean> then) {
    requests.askInBackground(
        id.shard(),
        RangeFetch.read(id, conversations.headIndex(id) + 1, 1),
        reply -> giveAfter(id, reply.hasDelivery() ? reply.getDelivery().getHead() : -1, then));
  }

  void giveAfter(ConversationId id, long relayHead, Consumer<Boolean> then) {
    ConversationState state = conversations.get(id).state;
    View view = state.view();
    Receipt receipt = view.receipt();
    if (receipt == null || view.standing().isForked() || relayHead >= receipt.head().index()) {
      then.accept(true);
      return;
    }
    underWay.put(id, then);
    if (underWay.get(id).size() == 1) {
      long from = Math.max(relayHead + 1, state.chain(receipt).firstIndex());
      showOrder(state, from, () -> giveBack(id, from, -1));
    }
  }

  /** The relay takes a message without its body only on proof that it was to be erased. */
  private void showOrder(ConversationState state, long from, Runnable then) {
    ErasureProofs proofs = new ErasureProofs(conversations);
    Stream<LateErasure> orders =
        from < state.erasedBefore()
            ? Stream.concat(
                decrees
                    .notice(state.id())
                    .flatMap(it -> proofs.ofLostOrder(state, from, it))
                    .stream(),
                LateErasures.furthest(state.id(), state.store()).map(proofs::renewed).stream())
            : Stream.empty();
    Countdown.forEach(
        orders.toList(),
        (order, done) ->
            requests.askInBackground(
                state.id().shard(), LateErasures.showing(order), _ -> done.run()),
        then);
  }

  /** {@code order} is the index of the last order to erase, or -1 if it has not been looked for. */
  private void giveBack(ConversationId id, long from, long order) {
    ConversationState state = conversations.get(id).state;
    Receipt receipt = Objects.requireNonNull(state.view().receipt());
    long through =
        decrees.notice(id).isPresent()
            ? receipt.head().index()
            : order >= 0 ? order : lastOrder(state, from, receipt.head().index());
    List<StoredEntry> page = from > through ? List.of() : page(state, from, through);
    if (page.isEmpty()) {
      end(id, true);
      return;
    }
    onOffering.accept(state, page);
    long last = page.getLast().index();
    List<Hash> path = Merkle.path(state.chain(receipt).tree(), last, receipt.head().index() + 1);
    Head previous = new Head(from - 1, page.getFirst().previous());
    DeviceFrame.Builder frame =
        showing(receipt, previous, Lists.transform(page, StoredEntry::entry), path);
    frame.getShowReceiptBuilder().getLostBuilder().addAllChunks(citedByCorrections(id, page));
    requests.askInBackground(
        id.shard(),
        frame,
        reply -> {
          if (reply.hasDone()) {
            giveBack(id, last + 1, through);
          } else {
            end(id, false);
          }
        });
  }

  /** A correction keeps its file, which the relay would otherwise erase with the first version. */
  private List<ByteString> citedByCorrections(ConversationId id, List<StoredEntry> page) {
    ActiveConversation conversation = conversations.get(id);
    Optional<List<Item>> shown =
        conversation.timeline().stored(page.getFirst().index(), page.getLast().index());
    List<Message> read = Item.messagesIn(shown.orElse(List.of()));
    if (shown.isEmpty()
        || conversation.state.view().shown() < page.getLast().index()
        || read.stream().anyMatch(it -> it.legibility() == Message.Legibility.AWAITING_KEY)) {
      return List.of(Protos.bytes(Hash.ZERO)); // They may cite any file.
    }
    return read.stream()
        .flatMap(message -> message.payload().flatMap(Content::in).stream())
        .filter(content -> content.corrects().isPresent())
        .flatMap(content -> content.file().stream())
        .flatMap(file -> file.chunks().stream())
        .distinct()
        .map(Protos::bytes)
        .toList();
  }

  static DeviceFrame.Builder showing(Ruling kept) {
    return showing(kept.receipt(), kept.previous(), List.of(kept.entry()), kept.path());
  }

  /** The path leads from the last of the entries to the receipt's root. */
  private static DeviceFrame.Builder showing(
      Receipt receipt, Head previous, List<Entry> entries, List<Hash> path) {
    Append.Builder lost =
        Append.newBuilder()
            .setConversation(Protos.bytes(receipt.conversation()))
            .setIndex(previous.index() + 1)
            .setPrevious(Protos.bytes(previous.hash()));
    entries.forEach(entry -> lost.addEntries(Protos.bytes(entry.encode())));
    ShowReceipt.Builder show =
        ShowReceipt.newBuilder().setReceipt(Protos.bytes(receipt.encode())).setLost(lost);
    path.forEach(hash -> show.addPath(Protos.bytes(hash)));
    return DeviceFrame.newBuilder().setShowReceipt(show);
  }

  private void end(ConversationId id, boolean taken) {
    if (decrees.notice(id).isPresent()) {
      conversations.get(id).gap.refresh();
    }
    underWay.removeAll(id).forEach(then -> then.accept(taken));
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
