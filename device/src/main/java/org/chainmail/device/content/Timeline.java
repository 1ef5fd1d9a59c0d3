package org.chainmail.device.content;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.ConversationState.Stretch;
import org.chainmail.device.chain.Waiters;
import org.chainmail.device.history.Backfill;
import org.chainmail.device.host.Callback;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.receiving.Announcer;
import org.chainmail.device.receiving.LockedMessages;
import org.chainmail.protocol.Kind;

/** Reads of a conversation's history, which fetch what the device lacks. */
public record Timeline(
    ConversationState state,
    Waiters waiters,
    Backfill backfill,
    Announcer announcer,
    KeyFinder keys) {
  private static final int SCAN_ENTRIES = 1024;

  /** Fetched beyond the count of messages that is wanted, for the entries that are not messages. */
  private static final int SPARE_ENTRIES = 8;

  public void before(long index, int count, Callback<List<Item>> result) {
    long through = Math.min(index - 1, state.view().shown());
    List<StoredEntry> found = new ArrayList<>();
    Scan scan = new Scan(through, count);
    waiters.until(
        () -> {
          scan.backward(found);
          if (scan.left > 0 && scan.next >= 0) {
            backfill.want(scan.next - scan.left - SPARE_ENTRIES);
            if (!backfill.isStuck() && scan.next < state.view().origin().oldest()) {
              return false;
            }
            if (found.isEmpty() && scan.next < state.view().origin().oldest()) {
              return lacking(scan.next, result);
            }
          }
          return answer(found.reversed(), result);
        });
  }

  public void from(long index, int count, Callback<List<Item>> result) {
    whenStored(index, result, () -> answer(forward(index, count), result));
  }

  /** The first of the items in a range, as many as any heap holds. None only if it has none. */
  public void page(long from, long through, Callback<List<Item>> result) {
    whenStored(from, result, () -> answerWith(storedPage(from, through), result));
  }

  /** As {@link #page}, for a range that the device holds. */
  public List<Item> storedPage(long from, long through) {
    long last = Math.min(through, state.view().shown());
    List<Item> items = List.of();
    for (long next = from; items.isEmpty() && next <= last; ) {
      Stretch stretch = state.stretch(next, Math.min(last, next + SCAN_ENTRIES - 1));
      items = items(stretch.entries());
      next = stretch.through() + 1;
    }
    return items;
  }

  public void entries(long index, int limit, Callback<List<StoredEntry>> result) {
    whenStored(
        index,
        result,
        () -> {
          long through = Math.min(state.view().head().index(), index + limit - 1);
          result.accept(state.entries(index, through));
          return true;
        });
  }

  /** Those that have been shown, or nothing if the device lacks the first. */
  public Optional<List<Item>> stored(long from, long through) {
    View view = state.view();
    return from < view.origin().oldest() && from <= through
        ? Optional.empty()
        : Optional.of(items(state.entries(from, Math.min(through, view.shown()))));
  }

  /** {@code onLevel} is given the last index that it has got past, whenever no more is shown. */
  public void follow(
      long index,
      Consumer<Message> reader,
      Consumer<Message> unlocked,
      BooleanSupplier open,
      LongConsumer onLevel) {
    LockedMessages locked = new LockedMessages(state);
    Scan scan = new Scan(index, 0);
    waiters.until(
        () -> {
          View view = state.view();
          long last = Math.min(view.shown(), view.standing().lastToAnnounce());
          long through = Math.min(last, scan.next + SCAN_ENTRIES - 1);
          if (!open.getAsBoolean()) {
            return true;
          }
          List<StoredEntry> opened = new ArrayList<>(0);
          if (!locked.release(SCAN_ENTRIES, opened::add)) {
            waiters.wakeInNextStep();
          }
          if (!opened.isEmpty()) {
            give(items(opened), unlocked, open);
          }
          if (scan.next > through) {
            onLevel.accept(scan.next - 1);
            return false;
          }
          if (scan.next < view.origin().oldest()) {
            backfill.want(scan.next);
            return false;
          }
          Stretch stretch = state.stretch(scan.next, through);
          through = stretch.through();
          List<Item> items = items(stretch.entries());
          if (!awaitsKey(items)) {
            stretch.entries().forEach(locked::addIfLocked);
            give(items, reader, open);
            scan.next = through + 1;
            if (through < last) {
              waiters.wakeInNextStep();
            } else {
              onLevel.accept(through);
            }
          }
          return false;
        });
  }

  /** Each is an effect of its own, so that a reader which throws on one still gets the rest. */
  private void give(List<Item> items, Consumer<Message> reader, BooleanSupplier open) {
    for (Message message : Item.messagesIn(items)) {
      state
          .steps()
          .afterCommit(
              () -> {
                if (open.getAsBoolean()) {
                  reader.accept(message);
                }
              });
    }
  }

  private void whenStored(long index, Callback<?> result, BooleanSupplier answer) {
    waiters.until(
        () -> {
          if (index >= state.view().origin().oldest()) {
            return answer.getAsBoolean();
          }
          backfill.want(index);
          return backfill.isStuck() && lacking(state.view().origin().oldest() - 1, result);
        });
  }

  private boolean lacking(long index, Callback<?> result) {
    result.fail("this device lacks entry " + index + ", and the relay has not supplied it");
    return true;
  }

  private List<StoredEntry> forward(long index, int count) {
    List<StoredEntry> found = new ArrayList<>();
    long shown = state.view().shown();
    int left = count;
    for (long next = index; left > 0 && next <= shown; ) {
      long through = Math.min(shown, next + Math.min(left, SCAN_ENTRIES) - 1);
      for (StoredEntry stored : state.entries(next, through)) {
        found.add(stored);
        left -= isMessage(stored) ? 1 : 0;
      }
      next = through + 1;
    }
    return found;
  }

  private boolean answer(List<StoredEntry> entries, Callback<List<Item>> result) {
    return answerWith(items(entries), result);
  }

  private boolean answerWith(List<Item> items, Callback<List<Item>> result) {
    if (awaitsKey(items)) {
      return false;
    }
    result.accept(items);
    return true;
  }

  private List<Item> items(List<StoredEntry> entries) {
    return entries.stream().map(announcer.newReader()::of).filter(Objects::nonNull).toList();
  }

  private boolean awaitsKey(List<Item> items) {
    return keys.isWorthAwaiting()
        && state.relay().isOnline()
        && items.stream()
            .anyMatch(
                item ->
                    item instanceof Message m && m.legibility() == Message.Legibility.AWAITING_KEY);
  }

  private static boolean isMessage(StoredEntry stored) {
    return stored.entry().header().kind() == Kind.MESSAGE;
  }

  /** A position in the history, and how many messages are still wanted. */
  private final class Scan {
    long next;
    int left;

    Scan(long next, int left) {
      this.next = next;
      this.left = left;
    }

    void backward(List<StoredEntry> found) {
      long oldest = state.view().origin().oldest();
      while (left > 0 && next >= oldest) {
        long from = Math.max(oldest, next - Math.min(left, SCAN_ENTRIES) + 1);
        for (StoredEntry stored : state.entries(from, next).reversed()) {
          found.add(stored);
          left -= isMessage(stored) ? 1 : 0;
        }
        next = from - 1;
      }
    }
  }
}
