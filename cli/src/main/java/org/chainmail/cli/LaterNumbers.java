package org.chainmail.cli;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.content.Reading;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/**
 * The id of a part from before a restore leads on to later parts, which have numbers of their own.
 * Once it has been answered with those, a number that is given with it can mean either.
 *
 * @param name what the user gave for {@code named}
 */
record LaterNumbers(DeviceAction action, Device device, String name, Conversation named) {
  static final String THIS_PART =
      "After a restore: INDEX counts in the part that CONV names, not in a later one.";
  private static final String GIVEN = "cli.later-numbers.";

  void onSavedIn(ConversationId part) {
    if (onShown(part)) {
      action.tell("Numbers start again after a restore. This one counts in %s.".formatted(part));
    }
  }

  /** True if the user has given an id, and that is another part's. */
  boolean onShown(ConversationId part) {
    boolean isLater = !part.equals(named.id()) && isById();
    if (isLater && !wereGiven()) {
      device.putNote(GIVEN + named.id(), new byte[0]).join();
    }
    return isLater;
  }

  /** {@code fits} is whether the command could be meant for a message. */
  void refuseIfEither(long index, Predicate<Message> fits)
      throws InterruptedException, ExecutionException {
    if (!isById() || !wereGiven()) {
      return;
    }
    Message earlier = Messages.at(action, List.of(named), index);
    List<Conversation> parts =
        action.shared == null
            ? Successors.onFrom(device, named)
            : Successors.fetchedOnFrom(action, device, named);
    for (Conversation part : parts.subList(1, parts.size())) {
      Message later =
          Messages.in(action, part, index)
              .filter(it -> fits.test(Messages.completed(device, it)))
              .orElse(null);
      if (later != null && !standingFor(later).equals(standingFor(earlier))) {
        throw new CommandFailure(
            "Numbers start again after a restore, so #%d could be either of these. Nothing was done. Add --this-part for the first, or give the id of the second.\n%s\n%s"
                .formatted(index, Messages.origin(earlier), Messages.origin(later)));
      }
    }
  }

  /** Two versions of one message are no choice. */
  private Hash standingFor(Message message) {
    Conversation part = device.conversation(message.conversation());
    return new Reading(device, part).latest(message, List.of()).standing().hash();
  }

  private boolean isById() {
    return ConversationFinder.isIdOf(name, named);
  }

  /** A shared PC cannot tell, since it keeps nothing between commands. */
  private boolean wereGiven() {
    return action.shared != null || device.note(GIVEN + named.id()).join().isPresent();
  }
}
