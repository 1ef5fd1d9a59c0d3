package org.chainmail.client.content;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Mark;
import org.chainmail.protocol.UserId;

/**
 * The {@linkplain ReadMark read marks} of one conversation. The user's own is kept on the device,
 * and shared through the relay, which holds one for each member and never pushes it. Every call
 * blocks, and those that ask the relay fail if it does not answer.
 */
public final class ReadMarks {
  /** Where the app and the command line of release 0.1.0 kept theirs. */
  private static final List<String> EARLIER_NOTES = List.of("app/read/", "cli.read.");

  private static final String NOTE = "read/";

  private final Device device;
  private final Conversation conversation;

  ReadMarks(Device device, Conversation conversation) {
    this.device = device;
    this.conversation = conversation;
  }

  /** From the device's disk, where another process may have added to it. */
  public ReadMark own() {
    return stored(NOTE)
        .orElseGet(
            () ->
                EARLIER_NOTES.stream()
                    .flatMap(name -> stored(name).stream())
                    .reduce(ReadMark.NONE, ReadMark::plus));
  }

  /** True if that changed it. */
  synchronized boolean add(ReadMark more) {
    ReadMark before = own();
    ReadMark after = before.plus(more);
    if (!after.equals(before)) {
      Pages.await(device.putNote(NOTE + conversation.id(), after.encode()));
    }
    return !after.equals(before);
  }

  /** Takes in what the user read on other devices. True if that was news. */
  public boolean takeIn() {
    return add(shared());
  }

  /** As {@link #takeIn}, and then tells those devices and the other members. */
  public boolean share() {
    ReadMark shared = shared();
    boolean news = add(shared);
    ReadMark own = own().shortened();
    if (!own.equals(shared)) {
      Pages.await(conversation.putMark(own.encode()));
    }
    return news;
  }

  /** Every member's, as the relay has them. */
  public Map<UserId, ReadMark> fetchAll() {
    Map<UserId, ReadMark> all = new HashMap<>();
    for (Mark mark : Pages.await(conversation.marks())) {
      all.put(mark.user(), ReadMark.decode(mark.bytes()));
    }
    return all;
  }

  private ReadMark shared() {
    return Pages.await(conversation.ownMark())
        .map(mark -> ReadMark.decode(mark.bytes()))
        .orElse(ReadMark.NONE);
  }

  private Optional<ReadMark> stored(String name) {
    return Pages.await(device.note(name + conversation.id())).map(ReadMark::decode);
  }
}
