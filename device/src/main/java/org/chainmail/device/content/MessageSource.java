package org.chainmail.device.content;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.ReadMark;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** One conversation as a reader gets it: from a core at once, or from another thread by waiting. */
public interface MessageSource {
  /** The most to read in one go, so that the device is never held up for long. */
  int PAGE_ENTRIES = 256;

  Summary summary();

  DeviceTime time();

  /** Throws if the device lacks them, and cannot have them in time. */
  List<Item> between(long from, long through);

  /** The first of {@link #between}'s items, a few megabytes at most. None only if it has none. */
  List<Item> page(long from, long through);

  /** As {@link #between}, but empty in that case. */
  Optional<List<Item>> tryBetween(long from, long through);

  /** Has history fetched back to an index, if the device is online and none is being fetched. */
  void prefetch(long index);

  /** Another conversation of the same device. */
  MessageSource of(ConversationId other);

  /** The parts into which restores have divided it, as far as the device has them, oldest first. */
  List<ConversationId> parts();

  /** What this device has written, in any part, that is not on the chain. */
  List<Unsent> unsent();

  /** The hospital's service accounts, as last heard. */
  Set<UserId> services();

  ReadMark readMark();

  /** True if that changed it. */
  boolean addToReadMark(ReadMark more);

  default boolean isBy(UserId author, Citation cited) {
    return find(cited).filter(message -> message.author().equals(author)).isPresent();
  }

  /** The cited message, if the device has it in any part. */
  default Optional<Message> find(Citation cited) {
    return parts().stream()
        .flatMap(id -> of(id).tryBetween(cited.index(), cited.index()).stream())
        .flatMap(items -> Item.messagesIn(items).stream())
        .filter(cited::matches)
        .findAny();
  }

  default Optional<Message> messageAt(long index) {
    return index < 0
        ? Optional.empty()
        : Item.messagesIn(between(index, index)).stream().findFirst();
  }
}
