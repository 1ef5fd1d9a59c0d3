package org.chainmail.device.chain;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.chainmail.client.Letter;
import org.chainmail.client.store.Recent;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;

/**
 * Finds what a device wrote after some time. Each file of a sender who never reads asks that of a
 * thousand entries, at every reading. So this remembers a device's latest date in each block of
 * entries, and passes over the blocks that cannot hold an answer.
 */
public final class RecentDates {
  private static final int BLOCK_ENTRIES = 16;
  private static final int BLOCKS = 4096;

  private record Block(ConversationId conversation, Hash device, long start) {}

  private final Map<Block, Long> latestMillis = new Recent<>(BLOCKS);

  /** A device's last readable message in a range that is dated after a time, and that counts. */
  public OptionalLong lastAfter(
      long millis,
      Hash device,
      ConversationState state,
      long from,
      long through,
      Predicate<StoredEntry> counts) {
    for (long end = through; end >= from; end -= end % BLOCK_ENTRIES + 1) {
      Block block = new Block(state.id(), device, end - end % BLOCK_ENTRIES);
      Long known = latestMillis.get(block);
      if (known != null && known <= millis) {
        continue;
      }
      List<StoredEntry> entries = state.entries(Math.max(from, block.start()), end);
      if (entries.isEmpty()) {
        break; // The device's history begins after this.
      }
      long latest = Long.MIN_VALUE;
      for (StoredEntry stored : entries.reversed()) {
        if (isMessageOf(device, stored)) {
          Optional<Long> date = state.open(stored.entry()).map(Letter::writtenAtMillis);
          if (date.isPresent() && date.get() > millis && counts.test(stored)) {
            return OptionalLong.of(stored.index());
          }
          // One that cannot be read yet may turn out to have any date.
          latest = Math.max(latest, date.orElse(Long.MAX_VALUE));
        }
      }
      if (entries.size() == BLOCK_ENTRIES && latest < Long.MAX_VALUE) {
        latestMillis.put(block, latest);
      }
    }
    return OptionalLong.empty();
  }

  private static boolean isMessageOf(Hash device, StoredEntry stored) {
    return stored.entry().header().kind() == Kind.MESSAGE
        && stored.entry().header().device().equals(device);
  }
}
