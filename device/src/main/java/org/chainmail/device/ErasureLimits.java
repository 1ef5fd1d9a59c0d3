package org.chainmail.device;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.Version;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.host.Callback;
import org.chainmail.device.wards.ErasureCut;
import org.chainmail.protocol.ConversationId;

/** Reads what an order to erase would keep, a little at a time, to find its {@link ErasureCut}. */
final class ErasureLimits {
  private static final int ENTRIES_AT_ONCE = 4096;

  /** An order is judged each time that it is signed, which must not take another reading. */
  private static final long REMEMBERED_MILLIS = 10_000;

  private sealed interface Finding {}

  private record Limit(long before) implements Finding {}

  private record Unread(ConversationId part, long index) implements Finding {}

  private record LacksKey() implements Finding {}

  private final DeviceParts parts;
  private final Map<ConversationId, Scan> scans = new HashMap<>();
  private long reads;

  ErasureLimits(DeviceParts parts) {
    this.parts = parts;
  }

  /**
   * Empty while the device cannot yet tell. Without the keys to tell, no order is safe.
   *
   * @param again runs in the next step if it has read on, and has more to read
   */
  Optional<Boolean> isSafe(ConversationId part, long before, List<Place> along, Runnable again) {
    long readsBefore = reads;
    Finding finding = look(part, before, along);
    if (finding instanceof Unread && reads > readsBefore) {
      parts.steps.task(again).inNextStep();
    }
    return switch (finding) {
      case Limit limit -> Optional.of(limit.before == before);
      case LacksKey _ -> Optional.of(false);
      case Unread _ -> Optional.empty();
    };
  }

  /** See {@link ConversationCore#erasableBefore}. */
  void find(ConversationId part, long wanted, Callback<OptionalLong> result) {
    switch (look(part, wanted, List.of())) {
      case Limit limit -> result.accept(OptionalLong.of(limit.before));
      case LacksKey _ -> result.accept(OptionalLong.empty());
      case Unread next ->
          new ConversationHistory(next.part, parts)
              .from(
                  next.index,
                  1,
                  result.after(_ -> parts.steps.task(() -> find(part, wanted, result)).in(10)));
    }
  }

  private Finding look(ConversationId part, long wanted, List<Place> along) {
    long now = parts.steps.nowMillis();
    scans.values().removeIf(it -> now - it.usedAtMillis > REMEMBERED_MILLIS);
    List<ConversationId> line = parts.wardParts.line(part);
    List<Message> corrections = new ArrayList<>();
    for (ConversationId each : line) {
      Optional<Finding> obstacle =
          scanOf(each).collect(each.equals(part) ? wanted : 0, corrections);
      if (obstacle.isPresent()) {
        return obstacle.get();
      }
    }
    List<ConversationId> earlier = parts.wardParts.before(part);
    if (corrections.isEmpty() && earlier.isEmpty()) {
      return new Limit(wanted);
    }
    corrections.removeIf(it -> it.conversation().equals(part));
    Optional<Finding> obstacle = scanOf(part).collect(0, corrections);
    if (obstacle.isPresent()) {
      return obstacle.get();
    }
    long cut =
        corrections.stream()
            .filter(it -> it.conversation().equals(part) && replacesWhatIsKept(it, earlier))
            .mapToLong(Message::index)
            .reduce(wanted, Math::min);
    Map<ConversationId, Long> cuts = new HashMap<>();
    along.forEach(it -> cuts.put(it.part(), it.index()));
    cuts.put(part, cut);
    corrections.sort(Comparator.comparingInt(it -> line.indexOf(it.conversation())));
    return new Limit(ErasureCut.atMost(cuts, line, corrections).getOrDefault(part, 0L));
  }

  /** Within a part a version goes before its correction. Across parts nothing else sees to that. */
  private boolean replacesWhatIsKept(Message correction, List<ConversationId> earlier) {
    Content content = correction.content().orElseThrow();
    return Stream.of(content.corrects(), content.version().flatMap(Version::first))
        .flatMap(Optional::stream)
        .filter(cited -> !holds(correction.conversation(), cited))
        .anyMatch(cited -> earlier.stream().anyMatch(part -> mayKeep(part, cited)));
  }

  private boolean mayKeep(ConversationId part, Citation cited) {
    ConversationState state = parts.conversations.get(part).state;
    boolean isUnseen = !state.exists() || cited.index() < state.view().origin().oldest();
    return cited.index() >= state.erasedBefore() && (isUnseen || holds(part, cited));
  }

  private boolean holds(ConversationId part, Citation cited) {
    return parts.store.entries(part, cited.index(), cited.index()).stream()
        .anyMatch(stored -> stored.hash().equals(cited.hash()));
  }

  private Scan scanOf(ConversationId part) {
    Scan scan = scans.computeIfAbsent(part, Scan::new);
    scan.usedAtMillis = parts.steps.nowMillis();
    return scan;
  }

  /** The corrections among the entries from {@code from} to just before {@code next}. */
  private final class Scan {
    final ConversationId part;
    final List<Message> corrections = new ArrayList<>();
    long from;
    long next;
    long usedAtMillis;

    Scan(ConversationId part) {
      this.part = part;
      from = parts.conversations.get(part).state.view().shown() + 1;
      next = from;
    }

    /** Adds all from an index on that are not yet erased, or says what keeps it from that. */
    Optional<Finding> collect(long index, List<Message> into) {
      ActiveConversation active = parts.conversations.get(part);
      long first = Math.max(index, active.state.erasedBefore());
      long head = active.state.view().head().index();
      if (first > head) {
        return Optional.empty();
      }
      long shown = active.state.view().shown();
      if (shown < head) {
        // A device with no key at all shows nothing.
        Summary summary = active.summary();
        return Optional.of(
            summary.status().waitingFor().contains(Status.Wait.KEY)
                ? locked(head)
                : new Unread(part, head));
      }
      Optional<Finding> obstacle = Optional.empty();
      if (next <= shown) {
        obstacle = read(next, Math.min(shown, next + ENTRIES_AT_ONCE - 1));
      }
      if (obstacle.isEmpty() && first < from) {
        obstacle = read(Math.max(first, from - ENTRIES_AT_ONCE), from - 1);
      }
      if (obstacle.isEmpty() && (first < from || next <= shown)) {
        return Optional.of(new Unread(part, first));
      }
      corrections.stream().filter(it -> it.index() >= first).forEach(into::add);
      return obstacle;
    }

    private Optional<Finding> read(long start, long through) {
      List<Item> items =
          new ConversationHistory(part, parts).tryBetween(start, through).orElse(null);
      if (items == null) {
        return Optional.of(new Unread(part, start));
      }
      List<Message> messages = Item.messagesIn(items);
      for (Message message : messages) {
        if (message.legibility() == Message.Legibility.AWAITING_KEY) {
          return Optional.of(locked(message.index()));
        }
      }
      corrections.addAll(
          start < from ? 0 : corrections.size(),
          messages.stream().filter(ErasureCut::isCorrection).toList());
      reads++;
      from = Math.min(from, start);
      next = Math.max(next, through + 1);
      return Optional.empty();
    }

    private Finding locked(long index) {
      boolean mayCome =
          parts.relay.isOnline()
              && parts.conversations.get(part).timeline().keys().isWorthAwaiting();
      return mayCome ? new Unread(part, index) : new LacksKey();
    }
  }
}
