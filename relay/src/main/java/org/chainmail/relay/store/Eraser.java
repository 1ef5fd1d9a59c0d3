package org.chainmail.relay.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;

/**
 * Carries out admins' orders to erase old bodies and attachments. An order may cover millions of
 * entries, so each replica does this in the background; {@link StoredEntries#served} hides the
 * bodies meanwhile, and {@link EntryFiles} takes them out of the files.
 */
final class Eraser {
  private static final int STEP_ENTRIES = 1024;

  /** Of one order in one step, so that a long order does not hold up the others. */
  private static final int MOST_ENTRIES = 64 * STEP_ENTRIES;

  private record Order(ConversationId conversation, long from, long before, byte[] key) {}

  private Eraser() {}

  static void order(ConversationId conversation, long from, long before, Changes changes) {
    if (from < before) {
      changes.put(Table.ERASURE, Table.ERASURE.key(conversation, before), ChainStore.number(from));
    }
  }

  /** Takes every order a step further, and gives whether any is now complete. */
  static boolean eraseOrdered(ChainStore store) {
    List<Order> orders = new ArrayList<>();
    store
        .facts()
        .scan(
            Table.ERASURE,
            Table.ERASURE.key().toBytes(),
            (key, from) -> {
              long before = ChainStore.number(Arrays.copyOfRange(key, 1 + Hash.BYTES, key.length));
              ConversationId conversation = store.conversationAt(key, 1);
              return orders.add(new Order(conversation, ChainStore.number(from), before, key));
            });
    // An order can be seen a moment before the run that holds it.
    orders.removeIf(order -> order.before > store.summary(order.conversation).length());
    Set<Order> filesWait =
        orders.stream()
            .filter(order -> LateOrders.isAheadOfItsPart(store, order.conversation))
            .collect(Collectors.toSet());
    orders.removeIf(order -> filesWait.contains(order) && order.from == order.before);
    orders.stream()
        .filter(order -> !filesWait.contains(order))
        .forEach(order -> eraseChunks(store.facts(), order));
    boolean completed = false;
    for (Order order : orders) {
      long end = Math.min(order.before, order.from + MOST_ENTRIES);
      eraseBodies(store, order.conversation, order.from, end);
      Changes progress = new Changes();
      if (end == order.before && !filesWait.contains(order)) {
        progress.delete(Table.ERASURE, order.key);
        completed = true;
      } else {
        progress.put(Table.ERASURE, order.key, ChainStore.number(end));
      }
      store.facts().write(progress);
    }
    return completed;
  }

  private static void eraseBodies(
      ChainStore store, ConversationId conversation, long from, long before) {
    for (long start = from; start < before; start += STEP_ENTRIES) {
      Changes changes = new Changes();
      StoredEntries entries = store.entries(conversation);
      for (long index = start; index < Math.min(start + STEP_ENTRIES, before); index++) {
        EntryFiles.markErased(entries.addressOf(index), changes);
      }
      store.facts().write(changes);
    }
  }

  private static void eraseChunks(Records facts, Order order) {
    Changes changes = new Changes();
    List<byte[]> citations = new ArrayList<>();
    Set<Hash> expired =
        StoredChunks.citedOnlyBefore(facts, order.conversation, order.before, citations::add);
    citations.forEach(key -> changes.delete(Table.CITED_CHUNK, key));
    expired.forEach(digest -> new StoredChunks(facts).delete(order.conversation, digest, changes));
    if (!expired.isEmpty()) {
      Garbage.PAYLOADS.mark(changes);
    }
    facts.write(changes);
  }
}
