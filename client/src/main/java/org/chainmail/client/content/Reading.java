package org.chainmail.client.content;

import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.device.content.ConversationReading;

/**
 * One user's reading of one conversation. Thread-safe. Every call blocks, so never make one on the
 * device's thread.
 */
public final class Reading extends ConversationReading {
  private final ReadMarks marks;

  public Reading(Device device, Conversation conversation) {
    super(device.user(), new BlockingSource(device, conversation));
    marks = new ReadMarks(device.thread(), conversation.id());
  }

  public ReadMarks marks() {
    return marks;
  }
}
