package org.chainmail.cli;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Reading;
import org.chainmail.client.content.Sight;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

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
    onTakenInByProgram(playback.printNew(printer));
  }

  synchronized void onTakenInByProgram(ReadMark printed) {
    ReadMark before = givenToPrograms(conversation.id());
    ReadMark after = before.plus(printed);
    if (!after.equals(before)) {
      device.putNote(noteName(conversation.id()), after.encode()).join();
    }
  }

  Sight sight() {
    return sight(Long.MAX_VALUE);
  }

  /** As {@link Reading#sight}. */
  synchronized Sight sight(long head) {
    return DeviceAction.stored(conversation).isEmpty()
        ? new Sight(0, Spans.NONE)
        : reading.sight(this::givenToPrograms, head);
  }

  /**
   * A {@link Sight} passes over what is no message. So this has a send refused if its author has
   * not been told of the present patient.
   *
   * @param seen how far a program says that it has read in this part
   */
  Conversation aboutTheKnownPatient(@Nullable Long seen, Conversation handle)
      throws InterruptedException, ExecutionException {
    Optional<Patient> now =
        DeviceAction.stored(conversation).map(Summary::title).flatMap(Patient::inTitle);
    if (now.isEmpty()) {
      return handle;
    }
    Map<ConversationId, Spans> read = new HashMap<>();
    Map<ConversationId, Spans> given = new HashMap<>();
    for (Conversation part : Successors.partsOf(device, conversation)) {
      read.put(part.id(), new Reading(device, part).marks().own().seen());
      given.put(part.id(), givenToPrograms(part.id()).seen());
    }
    if (seen != null) {
      read.computeIfPresent(
          conversation.id(), (_, it) -> it.through(seen).plus(Spans.of(seen, seen)));
      given.computeIfPresent(conversation.id(), (_, it) -> it.through(seen));
    }
    return conversation
        .titleKnownFrom(read, given)
        .join()
        .map(title -> new Condition.About(Patient.inTitle(title)))
        .filter(then -> !then.patient().equals(now))
        .map(handle::requiring)
        .orElse(handle);
  }

  /** With any change that waits in the outbox. */
  static String titleAsMeant(Device device, Conversation part) {
    return device.thread().call(core -> core.conversation(part.id()).titleAsMeant()).join();
  }

  private ReadMark givenToPrograms(ConversationId part) {
    return device.note(noteName(part)).join().map(ReadMark::decode).orElse(ReadMark.NONE);
  }

  private static String noteName(ConversationId part) {
    return "cli.given." + part;
  }
}
