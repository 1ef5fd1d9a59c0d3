package org.chainmail.cli;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Reading;
import org.chainmail.client.content.Sight;

/**
 * What a pipe's program has seen of a conversation. A line that was written to it may still lie
 * unread in its input, so only what the program itself says or cites counts.
 */
final class Piped {
  private final Device device;
  private final Conversation conversation;
  private final Printed printed;
  private ReadMark written;

  Piped(Device device, Conversation conversation) {
    this.device = device;
    this.conversation = conversation;
    printed = new Printed(device, conversation);
    written = stored();
  }

  Reading reading() {
    return printed.reading();
  }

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
    ReadMark before = stored();
    ReadMark after = before.plus(batch);
    if (!after.equals(before)) {
      device.putNote(noteName(), after.encode()).join();
    }
  }

  /** For a request that shows nothing of what its program has read. */
  Sight unstated() {
    return printed.sight(new ReadMark(Spans.NONE, written().setAside()), Long.MAX_VALUE);
  }

  /** A program reads its input in order, so it has had all that was written before the original. */
  Sight replyingTo(long index) {
    ReadMark given = written();
    Spans seen = given.seen().through(index).plus(Spans.of(index, index));
    return printed.sight(new ReadMark(seen, given.setAside()), Long.MAX_VALUE);
  }

  /** On the program's word, and no further, whatever else its user has read. */
  Sight through(long seen) {
    long shown = DeviceAction.stored(conversation).map(Summary::shown).orElse(0L);
    if (seen < 0 || seen > shown) {
      throw new CommandFailure("\"seen\" is not an index that this device has given out there.");
    }
    return printed.sight(new ReadMark(Spans.of(0, seen), 0), lastWithoutNews(seen, shown));
  }

  /** A follow gives only messages, so a program cannot name the other entries that come after. */
  private long lastWithoutNews(long seen, long shown) {
    for (long next = seen + 1; next <= shown; ) {
      List<Item> page = conversation.from(next, Playback.PAGE).join();
      for (Item item : page) {
        if (item instanceof Message message
            && !message.author().equals(device.user())
            && message.payload().filter(Content::isRemark).isEmpty()) {
          return Math.min(shown, message.index() - 1);
        }
      }
      next = page.isEmpty() ? shown + 1 : page.getLast().index() + 1;
    }
    return shown;
  }

  private synchronized ReadMark written() {
    return written;
  }

  private synchronized void onWritten(ReadMark more) {
    written = written.plus(more);
  }

  private ReadMark stored() {
    return device.note(noteName()).join().map(ReadMark::decode).orElse(ReadMark.NONE);
  }

  private String noteName() {
    return "cli.piped." + conversation.id();
  }
}
