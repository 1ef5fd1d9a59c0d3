package org.chainmail.relay.store;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;

/**
 * Carries out admins' orders to erase old bodies and attachments. An order may cover millions of
 * entries, so each replica does this in the background; {@link StoredEntries#served} hides the
 * bodies meanwhile, and {@link Erased} takes them out of the files.
 */
public final class Eraser {
  private static final int STEP_ENTRIES = 1024;

  /** Of one order in one step, so that a long order does not hold up the others. */
  private static final int MOST_ENTRIES = 64 * STEP_ENTRIES;

  /** Commands wait for so many at most. */
  private static final int STEP_CHUNKS = 256;

  private record Order(ConversationId conversation, long from, long before, byte[] key) {}

  private Eraser() {}

  static void order(ConversationId conversation, long from, long before, Changes changes) {
    if (from < before) {
      changes.put(Table.ERASURE, Table.ERASURE.key(conversation, before), ChainStore.number(from));
    }
  }

  /** Takes every order a step further, and gives whether any is now complete. */
  public static boolean eraseOrdered(ChainStore store) {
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
        .forEach(order -> eraseChunks(store, order));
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
        Erased.markBody(entries.addressOf(index), changes);
      }
      store.facts().write(changes);
    }
  }

  /** The citations go last, so that after a crash they still lead to what is left. */
  private static void eraseChunks(ChainStore store, Order order) {
    StoreFiles files = store.files();
    Changes citations = new Changes();
    Set<Hash> expired =
        StoredChunks.citedOnlyBefore(
            files.facts(),
            order.conversation,
            order.before,
            key -> citations.delete(Table.CITED_CHUNK, key));
    for (List<Hash> some : Iterables.partition(expired, STEP_CHUNKS)) {
      files.amend(
          () -> {
            Changes changes = new Changes();
            some.forEach(digest -> store.chunks().delete(order.conversation, digest, changes));
            Garbage.PAYLOADS.markDeletion(files, changes);
            files.facts().write(changes);
          });
    }
    files.facts().write(citations);
  }
}
