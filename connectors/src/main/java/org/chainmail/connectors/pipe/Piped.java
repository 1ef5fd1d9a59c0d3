package org.chainmail.connectors.pipe;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Sight;
import org.chainmail.client.events.Event;
import org.chainmail.connectors.operations.Given;
import org.chainmail.connectors.operations.Playback;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.protocol.ConversationId;

/**
 * What a pipe's program has seen of a conversation. A line that was written to it may still lie
 * unread in its input, so only what the program itself says or cites counts. For the device's
 * thread, but for what a follow calls.
 */
final class Piped {
  private static final String WRITTEN_NOTE = "cli.piped.";
  private static final String AHEAD_NOTE = "cli.piped-before-successor.";
  private static final int PAGE_ENTRIES = 64;

  private final Device device;
  private final ConversationId id;
  private final ConversationCore conversation;
  private final Given given;
  private final ConversationReading reading;
  private ReadMark written = ReadMark.NONE;

  Piped(Device device, DeviceCore core, ConversationId id) {
    this.device = device;
    this.id = id;
    conversation = core.conversation(id);
    given = new Given(core);
    reading = new ConversationReading(device.user(), conversation.history());
  }

  /** For a follow. */
  void write(Playback playback, BiConsumer<Item, Annotations> writer)
      throws InterruptedException, ExecutionException {
    ReadMark batch =
        playback.printNew(
            (item, annotations) -> {
              // First, so that a quick answer counts what it answers as seen.
              if (!(item instanceof Message message && Playback.isLocked(message))) {
                onWritten(new ReadMark(Spans.of(item.index(), item.index()), 0));
              }
              writer.accept(item, annotations);
            });
    onWritten(batch);
    device.thread().perform(_ -> given.addToNote(WRITTEN_NOTE + id, batch)).get();
  }

  /** A follow has given all of this part so far, and now goes on in its successor. */
  void onLedOn() {
    device.thread().perform(core -> core.putNote(AHEAD_NOTE + id, written().encode())).join();
  }

  /** For the events of all conversations, before the program can have them. */
  static Event.Batch given(DeviceCore core, Event.Batch batch) {
    Given given = new Given(core);
    batch
        .passed()
        .forEach((id, spans) -> given.addToNote(WRITTEN_NOTE + id, new ReadMark(spans, 0)));
    batch.events().stream()
        .filter(it -> it.kind() == Event.Kind.RESTORED)
        .map(Event::conversation)
        .forEach(id -> given.addToNote(AHEAD_NOTE + id, given.noted(WRITTEN_NOTE + id)));
    return batch;
  }

  boolean reaches(long index) {
    return index >= 0 && index <= shown();
  }

  /** On the program's word. */
  void onSeen(long index) {
    if (!reaches(index)) {
      throw notGivenOut();
    }
    onTakenIn(Spans.of(0, index));
  }

  static ChainmailException notGivenOut() {
    return new ChainmailException("\"seen\" is not an index that this device has given out there.");
  }

  /** A program reads its input in order, so it has had all that was written before the original. */
  void onReply(long index) {
    if (reaches(index)) {
      onTakenIn(written().seen().through(index).plus(Spans.of(index, index)));
    }
  }

  private void onTakenIn(Spans seen) {
    given.add(id, new ReadMark(seen, written().setAside()));
    conversation.history().parts().stream()
        .takeWhile(part -> !part.equals(id))
        .forEach(part -> given.add(part, given.noted(AHEAD_NOTE + part)));
  }

  Sight sight() {
    return sight(Long.MAX_VALUE);
  }

  /** No further than the program says, whatever else it or its user has read. */
  Sight sightThrough(long seen) {
    return sight(lastWithoutNews(seen, shown()));
  }

  private Sight sight(long head) {
    return conversation.summary().isEmpty()
        ? new Sight(0, Spans.NONE)
        : reading.sight(given::of, head);
  }

  private long shown() {
    return conversation.summary().map(Summary::shown).orElse(0L);
  }

  /** A follow gives only messages, so a program cannot name the other entries that come after. */
  private long lastWithoutNews(long seen, long shown) {
    for (long next = seen + 1; next <= shown; next += PAGE_ENTRIES) {
      long through = Math.min(shown, next + PAGE_ENTRIES - 1);
      List<Item> page = conversation.history().tryBetween(next, through).orElse(null);
      if (page == null) {
        return next - 1;
      }
      for (Message message : Item.messagesIn(page)) {
        if (!message.author().equals(device.user())
            && message.payload().filter(Content::isRemark).isEmpty()) {
          return message.index() - 1;
        }
      }
    }
    return shown;
  }

  private synchronized ReadMark written() {
    return written.plus(given.noted(WRITTEN_NOTE + id));
  }

  private synchronized void onWritten(ReadMark more) {
    written = written.plus(more);
  }
}
