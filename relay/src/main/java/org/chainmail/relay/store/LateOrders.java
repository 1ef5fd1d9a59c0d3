package org.chainmail.relay.store;

import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.LateHold;
import org.chainmail.protocol.Level;
import org.chainmail.storage.Changes;

/**
 * Orders to erase restored conversations that their chains lack, kept so that readers can check
 * them.
 */
public final class LateOrders {
  private LateOrders() {}

  /** The one that reaches furthest. */
  public static Optional<LateErasure> of(ChainStore store, ConversationId old) {
    return Optional.ofNullable(store.facts().get(Table.LATE_ORDER, key(old)))
        .map(LateErasure::decode);
  }

  /** None for an order that has been obeyed, which devices hand back after each restore. */
  public static Optional<LateHold> holdAgainst(ChainStore store, LateErasure order) {
    return holdOn(store, order.part())
        .filter(_ -> erasedBefore(store, order.part()) < order.before());
  }

  /** A restored part learns that a hold was lifted only from an order that came after it. */
  static boolean mayBeHeld(ChainStore store, ConversationId part) {
    Optional<LateErasure> order = of(store, part);
    return (store.chain(part).state().access().charter().held()
            && order.stream().allMatch(LateErasure::isInItsPart))
        || holdOn(store, part)
            .filter(hold -> order.stream().noneMatch(it -> follows(it.order(), hold)))
            .isPresent();
  }

  private static boolean follows(LateErasure.Placed order, LateHold hold) {
    return hold.isBefore(order.entry().header().conversation(), order.index());
  }

  private static Optional<LateHold> holdOn(ChainStore store, ConversationId old) {
    return Optional.ofNullable(
            store.facts().get(Table.LATE_HOLD, Table.LATE_HOLD.key(old).toBytes()))
        .map(LateHold::decode);
  }

  static void hold(ChainStore store, byte[] encoded, Changes changes) {
    LateHold hold = LateHold.decode(encoded);
    if (holdOn(store, hold.part()).stream()
        .allMatch(it -> it.isBefore(hold.holder(), hold.index()))) {
      changes.put(Table.LATE_HOLD, Table.LATE_HOLD.key(hold.part()).toBytes(), encoded);
    }
  }

  static void obey(ChainStore store, byte[] encoded, Changes changes) {
    LateErasure order = LateErasure.decode(encoded);
    ConversationId old = order.part();
    long from = erasedBefore(store, old);
    if (from < order.before()) {
      changes.put(Table.LATE_ORDER, key(old), encoded);
    }
    Eraser.order(old, from, Math.min(order.before(), store.summary(old).length()), changes);
    if (from < order.before() && coversAll(store, order)) {
      store.chunks().eraseUncited(old, changes);
      if (store.level().isAtLeast(Level.TWO)) {
        StoredObjects.markAllUnwanted(old, changes);
      }
    }
  }

  /** Whether no body is left there that could name a file. */
  public static boolean coverAllOf(ChainStore store, ConversationId old) {
    return of(store, old).filter(order -> coversAll(store, order)).isPresent();
  }

  /**
   * Whether an order may have taken a chunk that an entry needs which came back only after it. Such
   * an entry may be a correction, which cites its file, or a first version, which does not.
   */
  public static boolean mayHaveTakenTooSoon(ChainStore store, ConversationId old, Hash digest) {
    return of(store, old).filter(order -> !coversAll(store, order)).isPresent()
        && !digest.equals(StoredObjects.WHOLE_PART)
        && (!store.chunks().wasDiscarded(old, digest)
            || store.chunks().uncitedAmong(old, List.of(digest)).isEmpty());
  }

  /** Whether entries from before an order are still lost. One may be a correction that it keeps. */
  static boolean isAheadOfItsPart(ChainStore store, ConversationId old) {
    return of(store, old)
        .filter(it -> it.isInItsPart() && store.summary(old).length() < it.order().index())
        .isPresent();
  }

  /** An order in the part itself may have messages after it, which have yet to come back. */
  private static boolean coversAll(ChainStore store, LateErasure order) {
    return !order.isInItsPart() && order.before() >= store.summary(order.part()).length();
  }

  /** An order could not erase what the relay lacked. These entries have since been handed back. */
  static void applyToReturned(
      ChainStore store, ConversationId old, long from, long before, Changes changes) {
    Eraser.order(old, from, Math.min(erasedBefore(store, old), before), changes);
  }

  static long erasedBefore(ChainStore store, ConversationId old) {
    return of(store, old).map(LateErasure::before).orElse(0L);
  }

  private static byte[] key(ConversationId old) {
    return Table.LATE_ORDER.key(old).toBytes();
  }
}
