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
import org.jspecify.annotations.Nullable;

/**
 * What a pipe's program has seen of a conversation. A line that was written to it may still lie
 * unread in its input, so only what the program itself says or cites counts.
 */
final class Piped {
  private static final String WRITTEN_NOTE = "cli.piped.";
  private static final String AHEAD_NOTE = "cli.piped-before-successor.";

  private final Device device;
  private final Conversation conversation;
  private final Printed printed;
  private ReadMark written;

  Piped(Device device, Conversation conversation) {
    this.device = device;
    this.conversation = conversation;
    printed = new Printed(device, conversation);
    written = noted(WRITTEN_NOTE + conversation.id());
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
    ReadMark before = noted(WRITTEN_NOTE + conversation.id());
    ReadMark after = before.plus(batch);
    if (!after.equals(before)) {
      device.putNote(WRITTEN_NOTE + conversation.id(), after.encode()).join();
    }
  }

  /** The follow has given all of this part so far, and now goes on in its successor. */
  void onLedOn() {
    device.putNote(AHEAD_NOTE + conversation.id(), written().encode()).join();
  }

  boolean reaches(long index) {
    return index >= 0 && index <= shown();
  }

  /** On the program's word. */
  void onSeen(long index) {
    if (!reaches(index)) {
      throw new CommandFailure("\"seen\" is not an index that this device has given out there.");
    }
    onTakenIn(Spans.of(0, index));
  }

  /** A program reads its input in order, so it has had all that was written before the original. */
  void onReply(long index) {
    if (reaches(index)) {
      onTakenIn(written().seen().through(index).plus(Spans.of(index, index)));
    }
  }

  private void onTakenIn(Spans seen) {
    printed.onTakenInByProgram(new ReadMark(seen, written().setAside()));
    for (Conversation part : Successors.partsOf(device, conversation)) {
      if (part.equals(conversation)) {
        break;
      }
      new Printed(device, part).onTakenInByProgram(noted(AHEAD_NOTE + part.id()));
    }
  }

  Sight sight() {
    return printed.sight();
  }

  /** No further than the program says, whatever else it or its user has read. */
  Sight sightThrough(long seen) {
    return printed.sight(lastWithoutNews(seen, shown()));
  }

  Conversation aboutThePatientSeen(@Nullable Long seen, Conversation handle)
      throws InterruptedException, ExecutionException {
    return printed.aboutTheKnownPatient(seen, handle);
  }

  private long shown() {
    return DeviceAction.stored(conversation).map(Summary::shown).orElse(0L);
  }

  /** A follow gives only messages, so a program cannot name the other entries that come after. */
  private long lastWithoutNews(long seen, long shown) {
    for (long next = seen + 1; next <= shown; ) {
      List<Item> page = conversation.page(next, shown).join();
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

  private ReadMark noted(String name) {
    return device.note(name).join().map(ReadMark::decode).orElse(ReadMark.NONE);
  }
}
