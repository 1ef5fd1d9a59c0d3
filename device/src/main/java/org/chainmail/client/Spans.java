package org.chainmail.client;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** A set of a conversation's indexes, such as those that someone has had on screen. Immutable. */
public final class Spans {
  public static final Spans NONE = new Spans(ImmutableRangeSet.of());

  /** Both ends belong to it. */
  public record Span(long from, long through) {
    public Span {
      if (from < 0 || through < from || through == Long.MAX_VALUE) {
        throw new MalformedException(from + " to " + through + " is not a span of indexes");
      }
    }

    @Override
    public String toString() {
      return from == through ? "#" + from : "#" + from + "-" + through;
    }
  }

  /** Open at the end, so that neighbours merge. */
  private final ImmutableRangeSet<Long> ranges;

  private Spans(ImmutableRangeSet<Long> ranges) {
    this.ranges = ranges;
  }

  /** Empty if {@code through} comes before {@code from}. */
  public static Spans of(long from, long through) {
    return through < from ? NONE : of(List.of(new Span(from, through)));
  }

  /** In any order, overlapping or not. */
  public static Spans of(Collection<Span> spans) {
    return new Spans(
        ImmutableRangeSet.unionOf(
            spans.stream().map(span -> Range.closedOpen(span.from, span.through + 1)).toList()));
  }

  public static Spans ofEach(List<? extends Item> items) {
    return of(items.stream().map(item -> new Span(item.index(), item.index())).toList());
  }

  /** In order, with a gap after each. */
  public List<Span> list() {
    return ranges.asRanges().stream()
        .map(range -> new Span(range.lowerEndpoint(), range.upperEndpoint() - 1))
        .toList();
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(long index) {
    return ranges.contains(index);
  }

  /** The highest index, or -1. */
  public long last() {
    return isEmpty() ? -1 : ranges.span().upperEndpoint() - 1;
  }

  public Spans plus(Spans other) {
    return new Spans(ranges.union(other.ranges));
  }

  public Spans minus(Spans other) {
    return new Spans(ranges.difference(other.ranges));
  }

  public Spans through(long index) {
    return new Spans(ranges.subRangeSet(Range.lessThan(index + 1)));
  }

  /** Without the oldest spans, if there are too many. It never gains an index. */
  public Spans newest(int most) {
    List<Span> all = list();
    return of(all.subList(Math.max(0, all.size() - most), all.size()));
  }

  /** With the oldest spans joined, if there are too many. It never loses an index. */
  public Spans joinedTo(int most) {
    List<Span> all = list();
    return all.size() <= most
        ? this
        : plus(of(all.getFirst().from, all.get(all.size() - most).through));
  }

  public Encoder write(Encoder out) {
    return out.list(list(), (span, o) -> o.u64(span.from).u64(span.through));
  }

  public static Spans read(Decoder in) {
    List<Span> listed = in.list(d -> new Span(d.u64(), d.u64()));
    Spans spans = of(listed);
    if (!spans.list().equals(listed)) {
      throw in.malformed("has spans that touch or are out of order");
    }
    return spans;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Spans that && ranges.equals(that.ranges);
  }

  @Override
  public int hashCode() {
    return ranges.hashCode();
  }

  /** Such as "#3, #14-29". */
  @Override
  public String toString() {
    return list().stream().map(Span::toString).collect(Collectors.joining(", "));
  }
}
