package org.chainmail.device.events;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.events.Event;
import org.chainmail.client.events.Position;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * The one order in which a device gives its events, in numbered pages that never change. It only
 * points at entries, so it holds nothing that an erasure must find.
 */
public record EventLog(DeviceStore store) {
  static final List<Event.Kind> KINDS = List.of(Event.Kind.values());

  private static final String LAST = "events";
  private static final String PAGE = "events/";
  private static final String LOOKED = "events-looked";

  /** Events of one kind, about the indexes of a range. */
  public record Row(
      Event.Kind kind,
      ConversationId conversation,
      long from,
      long through,
      Optional<ConversationId> successor) {
    public Row(Event.Kind kind, ConversationId conversation, long from, long through) {
      this(kind, conversation, from, through, Optional.empty());
    }

    public Row(Event.Kind kind, ConversationId conversation) {
      this(kind, conversation, 0, 0);
    }

    public boolean isOfMessages() {
      return kind == Event.Kind.MESSAGE || kind == Event.Kind.UNLOCKED || kind == Event.Kind.ALERT;
    }

    /** How far it moves a position. */
    public int length() {
      return isOfMessages() ? Math.toIntExact(through - from + 1) : 1;
    }

    private void write(Encoder out) {
      conversation
          .write(out.u8(KINDS.indexOf(kind)))
          .u64(from)
          .u64(through)
          .optional(successor, ConversationId::write);
    }

    private static Row read(Decoder in) {
      return new Row(
          in.choice(KINDS),
          ConversationId.read(in),
          in.u64(),
          in.u64(),
          in.optional(ConversationId::read));
    }
  }

  public record Page(long check, long atMillis, List<Row> rows) {
    private static final Page BEFORE_ALL = new Page(0, 0, List.of());

    public int length() {
      return rows.stream().mapToInt(Row::length).sum();
    }

    private static Page read(Decoder in) {
      in.version();
      return new Page(in.u64(), in.u64(), in.list(Row::read));
    }
  }

  /** Only a device whose events have been asked for keeps any. */
  public boolean isKept() {
    return store.note(LAST) != null;
  }

  public void keep() {
    if (!isKept()) {
      putNumber(LAST, 0);
    }
  }

  public long lastPage() {
    return store.note(LAST, Decoder::u64).orElse(0L);
  }

  public Optional<Page> page(long number) {
    return number == 0 ? Optional.of(Page.BEFORE_ALL) : store.note(PAGE + number, Page::read);
  }

  /** Empty unless this log gave that position. */
  public Optional<Page> pageAt(Position at) {
    return page(at.page()).filter(it -> it.check == at.check() && at.offset() <= it.length());
  }

  public void append(Page page) {
    long number = lastPage() + 1;
    Encoder out = new Encoder().version().u64(page.check).u64(page.atMillis);
    store.putNote(PAGE + number, out.list(page.rows, Row::write).toBytes());
    putNumber(LAST, number);
  }

  /** The log lacks nothing of a view that has not changed since this revision of the store. */
  public long lookedThrough() {
    return store.note(LOOKED, Decoder::u64).orElse(0L);
  }

  public void setLookedThrough(long revision) {
    putNumber(LOOKED, revision);
  }

  private void putNumber(String name, long value) {
    store.putNote(name, new Encoder().u64(value).toBytes());
  }
}
