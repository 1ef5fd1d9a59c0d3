package org.chainmail.cli;

import java.util.List;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.content.Reading;
import org.chainmail.protocol.Hash;

/**
 * What is sent to the id of a part from before a restore is saved in a later part, under that
 * part's numbers. From then on, a number that is given with the old id can mean either.
 */
record LaterNumbers(DeviceAction action, Device device, Conversation named) {
  private static final String GIVEN = "cli.later-numbers.";

  void onSavedIn(Conversation part) {
    if (!part.id().equals(named.id())) {
      if (!wereGiven()) {
        device.putNote(GIVEN + named.id(), new byte[0]).join();
      }
      action.tell(
          "Numbers start again after a restore. That one counts in %s.".formatted(part.id()));
    }
  }

  void refuseIfEither(long index) throws InterruptedException, ExecutionException {
    if (!wereGiven()) {
      return;
    }
    List<Conversation> parts = Successors.onFrom(device, named);
    Message earlier = Messages.at(action, List.of(named), index);
    for (Conversation part : parts.subList(1, parts.size())) {
      Message later = Messages.in(action, part, index).orElse(null);
      if (later != null
          && later.author().equals(device.user())
          && !standingFor(later).equals(standingFor(earlier))) {
        throw new CommandFailure(
            "Numbers start again after a restore, so #%d could be either of these. Nothing was sent. Add --this-part for the first, or give the id of the second.\n%s\n%s"
                .formatted(index, Messages.origin(earlier), Messages.origin(later)));
      }
    }
  }

  /** Two versions of one message are no choice. */
  private Hash standingFor(Message message) {
    Conversation part = device.conversation(message.conversation());
    return new Reading(device, part).latest(message, List.of()).standing().hash();
  }

  private boolean wereGiven() {
    return device.note(GIVEN + named.id()).join().isPresent();
  }
}
