package org.chainmail.client.content;

import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;

/**
 * What an author has read, for their next message to declare.
 *
 * @param through the last index that they have reached
 * @param skipped the messages before it that they have not had on screen
 * @param missedBeforeRestore whether an earlier part has such messages too
 */
public record Sight(long through, Spans skipped, boolean missedBeforeRestore) {
  public Sight(long through, Spans skipped) {
    this(through, skipped, false);
  }

  public SendOptions declareIn(SendOptions options) {
    return options
        .withSeen(through)
        .withSkipped(skipped)
        .withMissedBeforeRestore(missedBeforeRestore);
  }
}
