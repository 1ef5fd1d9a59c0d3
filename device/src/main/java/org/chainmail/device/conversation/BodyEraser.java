package org.chainmail.device.conversation;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LostHolds;
import org.chainmail.device.chain.WardParts;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.Kept;
import org.chainmail.device.step.Steps;
import org.chainmail.device.syncing.ScoutedPages;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Kind;

/**
 * Erases the device's own copies of the bodies that an admin has ordered erased. It waits first,
 * since these are the last copies: a restored relay may need them back, the order may turn out to
 * be a thief's, and the keeper may place a hold.
 */
public record BodyEraser(
    ActiveConversations conversations,
    WardParts wardParts,
    HeadChecks heads,
    Steps steps,
    DeviceStore store,
    AuthorityClock clock)
    implements Sweep.Job {
  private static final long GRACE_DAYS = 14;
  private static final int ENTRIES_PER_STEP = 256;
  private static final String NOTE = "erasing/";
  private static final String ANY_NOTE = "erasing";

  /** The entry at {@code index} in {@code holder}, which is a later part after a restore. */
  private record Order(ConversationId holder, long index, long before) {
    Encoder write(Encoder out) {
      return holder.write(out).u64(index).u64(before);
    }

    static Order read(Decoder in) {
      return new Order(ConversationId.read(in), in.u64(), in.u64());
    }
  }

  /** One order at a time waits out its grace, so that daily orders cannot put each other off. */
  private record Progress(long done, Optional<Order> waiting, long dueDay, Optional<Order> next) {
    static Progress of(ConversationId id, DeviceStore store) {
      return store
          .note(
              NOTE + id,
              in ->
                  new Progress(
                      in.u64(), in.optional(Order::read), in.u64(), in.optional(Order::read)))
          .orElse(new Progress(0, Optional.empty(), 0, Optional.empty()));
    }

    void save(ConversationId id, DeviceStore store) {
      Encoder out = new Encoder().u64(done).optional(waiting, Order::write).u64(dueDay);
      store.putNote(NOTE + id, out.optional(next, Order::write).toBytes());
    }
  }

  /** For a verified entry of the kind that orders an erasure. */
  static void onOrder(StoredEntry stored, DeviceStore store) {
    ConversationId holder = stored.entry().header().conversation();
    Control control = Control.of(stored.entry());
    if (control instanceof Control.Erase(long before)) {
      queue(holder, new Order(holder, stored.index(), before), store);
    } else if (control instanceof Control.EraseEarlier(ConversationId part, long before)) {
      queue(part, new Order(holder, stored.index(), before), store);
    }
  }

  private static void queue(ConversationId part, Order order, DeviceStore store) {
    new ScoutedPages(part, store).clear();
    Progress was = Progress.of(part, store);
    if (was.next.filter(next -> next.before >= order.before).isEmpty()) {
      new Progress(was.done, was.waiting, was.dueDay, Optional.of(order)).save(part, store);
      store.putNote(ANY_NOTE, new byte[] {1});
    }
  }

  /** Most devices never meet an order. */
  public static boolean isNeeded(DeviceStore store) {
    return store.note(ANY_NOTE) != null;
  }

  /** The day, which a fast clock on this device must not bring forward. */
  @Override
  public long version() {
    return Duration.ofMillis(clock.provenMillis()).toDays();
  }

  @Override
  public void visit(ConversationId id, Runnable then) {
    Progress was = Progress.of(id, store);
    if (was.waiting.isEmpty() && was.next.isPresent()) {
      startNext(id, was);
      then.run();
    } else if (was.waiting.isPresent() && version() >= was.dueDay && !mustKeep(id)) {
      askWitness(id, wardParts.line(id).iterator(), then);
    } else {
      then.run();
    }
  }

  /** The relay alone could hide a hold, or the successor in which there is one. */
  private void askWitness(ConversationId id, Iterator<ConversationId> parts, Runnable then) {
    if (!parts.hasNext() || !heads.hasWitness()) {
      eraseDue(id, then);
      return;
    }
    ConversationId part = parts.next();
    heads.kept(
        part,
        Long.MAX_VALUE,
        answer -> {
          if (answer.filter(kept -> !kept.isPartial() && showsNothingNew(kept, part)).isPresent()) {
            askWitness(id, parts, then);
          } else {
            then.run();
          }
        });
  }

  private boolean showsNothingNew(Kept kept, ConversationId part) {
    ConversationState state = conversations.get(part).state;
    Optional<ConversationId> next = wardParts.successorOf(part);
    // A hold that a restore lost is placed again in the successor, and lifted there.
    boolean lacksHold =
        kept.holdIndex() > state.view().head().index()
            && !LostHolds.endsLifted(state.view(), store)
            && next.map(conversations::view)
                .filter(it -> LostHolds.hasHoldEntry(it, store))
                .isEmpty();
    return !state.readsAll() || (!lacksHold && (next.isPresent() || kept.of(Kind.FOUND).isEmpty()));
  }

  private void eraseDue(ConversationId id, Runnable then) {
    Progress was = Progress.of(id, store);
    if (was.waiting.isPresent() && version() >= was.dueDay && !mustKeep(id)) {
      Order order = was.waiting.get();
      ActiveConversation part = conversations.get(id);
      long from = Math.max(was.done, part.state.view().origin().oldest());
      // A successor's order counts only as far as the old part has been shown its proof.
      long before = Math.min(order.before, part.state.erasedBefore());
      if (from < before && isUpheld(order)) {
        long end = Math.min(before, from + ENTRIES_PER_STEP);
        erase(id, part.state.entries(from, end - 1));
        new Progress(end, was.waiting, was.dueDay, was.next).save(id, store);
        steps.task(() -> eraseDue(id, then)).in(0);
        return;
      }
      if (before < order.before && was.next.isEmpty()) {
        part.gap.refresh();
      } else {
        startNext(id, was);
      }
    }
    then.run();
  }

  private void startNext(ConversationId id, Progress was) {
    new Progress(was.done, was.next, version() + GRACE_DAYS + 1, Optional.empty()).save(id, store);
    if (was.next.filter(order -> !order.holder.equals(id)).isPresent()) {
      conversations.get(id).gap.refresh(); // The answer carries the proof.
    }
  }

  /**
   * What the device lacks may be a hold. A fork is never current, and its messages are evidence.
   */
  private boolean mustKeep(ConversationId id) {
    List<ConversationId> line = wardParts.line(id);
    View newest = conversations.get(line.getLast()).state.view();
    return !line.stream().allMatch(part -> conversations.get(part).gap.isCurrent())
        || LostHolds.binds(newest, store);
  }

  private boolean isUpheld(Order order) {
    ConversationState holder = conversations.get(order.holder).state;
    return holder.entries(order.index, order.index).stream()
        .anyMatch(
            stored ->
                !holder.roster().cutoffs().disowns(stored.entry(), stored.index())
                    && !isFromFormerRuler(stored));
  }

  /**
   * A relay can lengthen a restored chain for ever, with the help of any admin that it once had.
   */
  private boolean isFromFormerRuler(StoredEntry order) {
    List<ConversationId> line = wardParts.line(order.entry().header().conversation());
    return line.size() > 1
        && conversations
            .get(line.get(1))
            .state
            .view()
            .access()
            .charter()
            .restored()
            .filter(it -> order.index() > it.lastAgreed())
            .isPresent()
        && !conversations
            .get(line.getLast())
            .state
            .view()
            .access()
            .isAdmin(order.entry().sender().subject());
  }

  private void erase(ConversationId id, List<StoredEntry> entries) {
    for (StoredEntry it : entries) {
      if (it.entry().header().kind() == Kind.MESSAGE && !it.entry().isErased()) {
        store.replace(
            id, new StoredEntry(it.index(), it.previous(), it.link(), it.entry().withBodyErased()));
      }
    }
  }
}
