package org.chainmail.cluster.trace;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.relay.trace.Step;
import org.chainmail.relay.trace.TracePage;
import org.jspecify.annotations.Nullable;

/** The pages that have been read of one of a node's traces. Thread-safe. */
public final class NodeStamps {
  /**
   * One entry at one step.
   *
   * @param micros as {@link System#nanoTime} counts here
   * @param recipient for {@link Step#WRITTEN}
   * @param origin for {@link Step#ARRIVED}
   */
  public record Stamp(
      long key, Step step, String node, long micros, int recipient, @Nullable Origin origin) {}

  public record Origin(ByteString conversation, String sender) {}

  private final String node;
  private final NodeClock clock = new NodeClock();
  private final List<TracePage> pages = new ArrayList<>();
  private long next;
  private long completeSinceMicros = Long.MIN_VALUE;

  public NodeStamps(String node) {
    this.node = node;
  }

  public synchronized void add(long askedNanos, TracePage page, long answeredNanos) {
    clock.add(askedNanos, page.getNowNanos(), answeredNanos);
    if (page.getKeysCount() > 0) {
      if (page.getFirst() > next) {
        completeSinceMicros = clock.toLocal(page.getNowNanos()) / 1000 - page.getAgeMicros(0);
      }
      next = page.getNext();
      pages.add(page);
    }
  }

  synchronized long next() {
    return next;
  }

  /** The node had forgotten some stamps from before this, or else it is far in the past. */
  public synchronized long completeSinceMicros() {
    return completeSinceMicros;
  }

  /** The most by which a page's time can be wrong. */
  public synchronized long clockErrorMicros() {
    return pages.stream().mapToLong(it -> clock.errorNanos(it.getNowNanos())).max().orElse(0)
        / 1000;
  }

  /** Oldest first. The steps of a later release are left out. */
  public synchronized void forEach(Consumer<Stamp> reader) {
    for (TracePage page : pages) {
      long nowMicros = clock.toLocal(page.getNowNanos()) / 1000;
      int arrivals = 0;
      for (int i = 0; i < page.getKeysCount(); i++) {
        Step step = Step.of(page.getSteps(i));
        if (step != null) {
          Origin origin =
              step == Step.ARRIVED
                  ? new Origin(page.getConversations(arrivals), page.getSenders(arrivals++))
                  : null;
          long micros = nowMicros - page.getAgeMicros(i);
          reader.accept(
              new Stamp(page.getKeys(i), step, node, micros, page.getRecipients(i), origin));
        }
      }
    }
  }
}
