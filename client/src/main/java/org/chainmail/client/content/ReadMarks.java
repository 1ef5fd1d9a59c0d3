package org.chainmail.client.content;

import java.util.Map;
import org.chainmail.client.host.CoreThread;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * The {@linkplain ReadMark read marks} of one conversation. Every call blocks, and those that ask
 * the relay fail if it does not answer.
 */
public final class ReadMarks {
  private final CoreThread thread;
  private final ConversationId id;

  ReadMarks(CoreThread thread, ConversationId id) {
    this.thread = thread;
    this.id = id;
  }

  /** From the device's disk, where another process may have added to it. */
  public ReadMark own() {
    return Pages.await(thread.call(core -> core.conversation(id).readMarks().own()));
  }

  /** Takes in what the user read on other devices. True if that was news. */
  public boolean takeIn() {
    return Pages.<Boolean>await(
        thread.ask((core, news) -> core.conversation(id).readMarks().takeIn(news)));
  }

  /** As {@link #takeIn}, and then tells those devices and the other members. */
  public boolean share() {
    return Pages.<Boolean>await(
        thread.ask((core, news) -> core.conversation(id).readMarks().share(news)));
  }

  /** Every member's, as the relay has them. */
  public Map<UserId, ReadMark> fetchAll() {
    return Pages.await(thread.ask((core, all) -> core.conversation(id).readMarks().fetchAll(all)));
  }
}
