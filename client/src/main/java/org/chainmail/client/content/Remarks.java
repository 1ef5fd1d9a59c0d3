package org.chainmail.client.content;

import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Overruled;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.host.LocalDevice;
import org.chainmail.client.host.Ticket;

/**
 * Sends the messages that only mark another, each once however often it is asked for. It blocks.
 */
public final class Remarks {
  private Remarks() {}

  public static Send acknowledge(Device device, Message urgent) {
    SendId id = Citation.of(Citation.Kind.ACKNOWLEDGEMENT, urgent).remarkId();
    return Ticket.issue(
        LocalDevice.threadOf(device),
        id,
        urgent.conversation(),
        (core, ticket) -> core.conversation(urgent.conversation()).acknowledge(urgent, ticket));
  }

  /**
   * Tells readers of each message that landed although it was cancelled or had expired.
   *
   * @return those messages, which stay listed until {@link Conversation#dismiss}
   */
  public static List<Overruled> explainOverruled(Device device, Conversation conversation) {
    return Pages.await(
        LocalDevice.threadOf(device)
            .call(core -> core.conversation(conversation.id()).explainOverruled()));
  }
}
