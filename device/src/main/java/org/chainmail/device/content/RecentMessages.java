package org.chainmail.device.content;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.protocol.UserId;

/**
 * Who wrote each of the newest messages of a conversation, and when. It decides which of them one
 * user has not seen, and which belong to an earlier shift. Remarks are not on it.
 */
public final class RecentMessages {
  /** After this long a message no longer calls for attention. */
  public static final Duration SHIFT = Duration.ofHours(12);

  private record Line(UserId author, boolean dated, long writtenAtMillis, long arrivedAtMillis) {}

  private final UserId me;
  private final NavigableMap<Long, Line> lines = new TreeMap<>();
  private Spans declared = Spans.NONE;
  private long forgottenThrough = -1;
  private long oldThrough = -1;

  public RecentMessages(UserId me) {
    this.me = me;
  }

  public void add(Message message) {
    lines.put(
        message.index(),
        new Line(
            message.author(),
            message.letter().isPresent() && !message.disowned(),
            message.writtenAtMillis(),
            message.arrivedAtMillis()));
    if (lines.size() > DeviceListener.LOOK_BACK) {
      forgottenThrough = Math.max(forgottenThrough, lines.pollFirstEntry().getKey());
    }
    if (message.author().equals(me) && !message.disowned() && message.letter().isPresent()) {
      Letter letter = message.letter().get();
      Spans read = Spans.of(0, Math.min(letter.seen(), message.index())).minus(letter.skipped());
      declared = declared.plus(read);
    }
  }

  /** What the user's own messages, from any device, say that they had read. */
  Spans declared() {
    return declared;
  }

  long forgottenThrough() {
    return forgottenThrough;
  }

  /** Runs of others' messages that are not among those known. */
  Spans unseen(Spans known) {
    List<Spans.Span> runs = new ArrayList<>();
    boolean running = false;
    for (Map.Entry<Long, Line> line : lines.entrySet()) {
      long index = line.getKey();
      if (known.contains(index)) {
        running = false;
      } else if (!line.getValue().author.equals(me)) {
        runs.add(new Spans.Span(running ? runs.removeLast().from() : index, index));
        running = true;
      }
    }
    return Spans.of(runs);
  }

  /** How many of others' messages lie in some spans, up to a limit. */
  int count(Spans spans, int most) {
    return (int)
        spans.list().stream()
            .flatMap(
                span -> lines.subMap(span.from(), true, span.through(), true).values().stream())
            .filter(line -> !line.author.equals(me))
            .limit(most)
            .count();
  }

  /**
   * The last index that is known to be over a shift old, or -1. One sender's clock never decides
   * that: it takes this device's own, or those of two people who wrote at or after the index.
   */
  public long oldThrough(long nowMillis) {
    long cutoff = nowMillis - SHIFT.toMillis();
    UserId witness = null;
    for (Map.Entry<Long, Line> entry : lines.tailMap(oldThrough, false).reversed().entrySet()) {
      Line line = entry.getValue();
      boolean datedOld = line.dated && line.writtenAtMillis < cutoff;
      if ((line.dated && line.arrivedAtMillis < cutoff)
          || (datedOld && witness != null && !witness.equals(line.author))) {
        oldThrough = entry.getKey();
        break;
      }
      witness = datedOld ? line.author : witness;
    }
    return oldThrough;
  }
}
