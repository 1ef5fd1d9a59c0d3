package org.chainmail.client.content;

import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.device.content.MessageSearch;

/** Finds the messages that hold every word asked for. It blocks. */
public final class Search extends MessageSearch {
  public Search(Device device, List<Summary> conversations, String typed) {
    super(id -> new BlockingSource(device, device.conversation(id)), conversations, typed);
  }
}
