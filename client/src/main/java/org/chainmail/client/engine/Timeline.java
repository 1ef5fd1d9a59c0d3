package org.chainmail.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Kind;

/** Reads of a conversation's history, which fetch what the device lacks. */
final class Timeline {
  private static final int SCAN_ENTRIES = 1024;

  /** Fetched beyond the count of messages that is wanted, for the entries that are not messages. */
  private static final int SPARE_ENTRIES = 8;

  private final Room room;

  Timeline(Room room) {
    this.room = room;
  }

  void before(long index, int count, CompletableFuture<List<Item>> result) {
    long through = Math.min(index - 1, room.view().shown());
    List<StoredEntry> found = new ArrayList<>();
    Scan scan = new Scan(through, count);
    room.until(
        () -> {
          scan.backward(found);
          if (scan.left > 0 && scan.next >= 0) {
            room.backfill().want(scan.next - scan.left - SPARE_ENTRIES);
            if (!room.backfill().isStuck() && scan.next < room.view().origin().oldest()) {
              return false;
            }
            if (found.isEmpty() && scan.next < room.view().origin().oldest()) {
              return lacking(scan.next, result);
            }
          }
          return answer(found.reversed(), result);
        });
  }

  void from(long index, int count, CompletableFuture<List<Item>> result) {
    whenStored(index, result, () -> answer(forward(index, count), result));
  }

  void entries(long index, int limit, CompletableFuture<List<StoredEntry>> result) {
    whenStored(
        index,
        result,
        () -> {
          long through = Math.min(room.view().head().index(), index + limit - 1);
          room.engine.steps.complete(result, room.engine.store.entries(room.id, index, through));
          return true;
        });
  }

  void follow(long index, Consumer<Message> reader, AtomicBoolean open) {
    Scan scan = new Scan(index, 0);
    room.until(
        () -> {
          View view = room.view();
          long through = Math.min(view.shown(), scan.next + SCAN_ENTRIES - 1);
          if (!open.get() || scan.next > through) {
            return !open.get();
          }
          if (scan.next < view.origin().oldest()) {
            room.backfill().want(scan.next);
            return false;
          }
          List<Item> items = items(room.engine.store.entries(room.id, scan.next, through));
          if (!awaitsKey(items)) {
            room.engine.steps.afterCommit(() -> give(items, reader, open));
            scan.next = through + 1;
            if (through < view.shown()) {
              room.wakeup().in(0);
            }
          }
          return false;
        });
  }

  private static void give(List<Item> items, Consumer<Message> reader, AtomicBoolean open) {
    for (Item item : items) {
      if (item instanceof Message message && open.get()) {
        reader.accept(message);
      }
    }
  }

  private void whenStored(long index, CompletableFuture<?> result, BooleanSupplier answer) {
    room.until(
        () -> {
          if (index >= room.view().origin().oldest()) {
            return answer.getAsBoolean();
          }
          room.backfill().want(index);
          return room.backfill().isStuck() && lacking(room.view().origin().oldest() - 1, result);
        });
  }

  private boolean lacking(long index, CompletableFuture<?> result) {
    room.engine.steps.fail(
        result, "this device lacks entry " + index + ", and the relay has not supplied it");
    return true;
  }

  private List<StoredEntry> forward(long index, int count) {
    List<StoredEntry> found = new ArrayList<>();
    long shown = room.view().shown();
    int left = count;
    for (long next = index; left > 0 && next <= shown; ) {
      long through = Math.min(shown, next + Math.min(left, SCAN_ENTRIES) - 1);
      for (StoredEntry stored : room.engine.store.entries(room.id, next, through)) {
        found.add(stored);
        left -= isMessage(stored) ? 1 : 0;
      }
      next = through + 1;
    }
    return found;
  }

  private boolean answer(List<StoredEntry> entries, CompletableFuture<List<Item>> result) {
    List<Item> items = items(entries);
    if (awaitsKey(items)) {
      return false;
    }
    room.engine.steps.complete(result, items);
    return true;
  }

  private List<Item> items(List<StoredEntry> entries) {
    return entries.stream().map(new Items(room)::of).filter(Objects::nonNull).toList();
  }

  private boolean awaitsKey(List<Item> items) {
    return room.keys.isWorthAwaiting()
        && room.engine.uplink.isOnline()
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
      long oldest = room.view().origin().oldest();
      while (left > 0 && next >= oldest) {
        long from = Math.max(oldest, next - Math.min(left, SCAN_ENTRIES) + 1);
        for (StoredEntry stored : room.engine.store.entries(room.id, from, next).reversed()) {
          found.add(stored);
          left -= isMessage(stored) ? 1 : 0;
        }
        next = from - 1;
      }
    }
  }
}
