package org.chainmail.page;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Place;
import org.chainmail.device.Boards;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;

/** Queues a message from the page so that it means what its box showed, or is refused. */
final class AsWritten {
  private AsWritten() {}

  /** A correction may follow the version that it cites, or one of those {@code alsoSeen}. */
  static SendId send(
      Session session,
      ConversationCore conversation,
      Content content,
      SendOptions options,
      List<SendId> alsoSeen) {
    List<Condition> conditions = new ArrayList<>();
    content
        .corrects()
        .ifPresent(
            base ->
                conditions.add(
                    new Condition.Stands(placeOf(base, conversation), base.hash(), alsoSeen)));
    // The page names whichever patient stood above the box.
    if (content.corrects().isEmpty() && !content.isRemark() && content.patient().isEmpty()) {
      conditions.add(new Condition.About(Optional.empty()));
    }
    if (Boards.idIn(content).isPresent()) {
      conditions.add(new Condition.NotYetPosted());
    }
    return conversation.requiring(conditions).send(content.toPayload(), options, SendWatcher.NONE);
  }

  /** A citation does not name its part. One that the device lacks is taken to be of the first. */
  static Place placeOf(Citation cited, ConversationCore conversation) {
    List<ConversationId> parts = conversation.history().parts();
    return parts.stream()
        .flatMap(
            part ->
                conversation.history().of(part).tryBetween(cited.index(), cited.index()).stream())
        .flatMap(items -> Item.messagesIn(items).stream())
        .filter(cited::matches)
        .findAny()
        .map(Place::of)
        .orElse(new Place(parts.getFirst(), cited.index()));
  }
}
