package org.chainmail.cli;

import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Reading;
import org.chainmail.client.content.Sight;
import org.chainmail.connectors.operations.Given;
import org.chainmail.connectors.operations.Playback;

/**
 * What commands have printed of a conversation. Every command catches the device up, so what the
 * device holds says nothing about what its user has seen. What was printed for a program counts for
 * what is sent from the command line, and is never passed off as read by the user.
 */
final class Printed {
  private final Device device;
  private final Conversation conversation;
  private final Reading reading;

  Printed(Device device, Conversation conversation) {
    this.device = device;
    this.conversation = conversation;
    this.reading = new Reading(device, conversation);
  }

  Reading reading() {
    return reading;
  }

  /** True if the user's mark has grown. */
  boolean printToUser(Playback playback, BiConsumer<Item, Annotations> printer)
      throws InterruptedException, ExecutionException {
    ReadMark printed = playback.printNew(printer);
    boolean grew = reading.saw(printed.seen());
    return reading.setAside(printed.setAside() - 1) || grew;
  }

  /** No sight is taken meanwhile, so that a quick answer counts what it answers as seen. */
  synchronized void printToProgram(Playback playback, BiConsumer<Item, Annotations> printer)
      throws InterruptedException, ExecutionException {
    ReadMark printed = playback.printNew(printer);
    device.thread().perform(core -> new Given(core).add(conversation.id(), printed)).get();
  }

  synchronized Sight sight() {
    return DeviceAction.stored(conversation).isEmpty()
        ? new Sight(0, Spans.NONE)
        : reading.sight(
            part -> device.thread().call(core -> new Given(core).of(part)).join(), Long.MAX_VALUE);
  }
}
