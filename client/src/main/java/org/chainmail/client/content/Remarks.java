package org.chainmail.client.content;

import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * Sends the messages that only mark another, each once however often it is asked for. It blocks.
 */
public final class Remarks {
  private Remarks() {}

  public static Send acknowledge(Device device, Message urgent) {
    Conversation conversation = device.conversation(urgent.conversation());
    Citation cited = Citation.of(Citation.Kind.ACKNOWLEDGEMENT, urgent);
    if (Pages.await(device.outcome(idOf(cited))).orElse(null) instanceof Outcome.Refused) {
      conversation.dismiss(idOf(cited));
    }
    return send(conversation, cited);
  }

  /**
   * Tells readers of each message that landed although it was cancelled or had expired.
   *
   * @return those messages, which stay listed until {@link Conversation#dismiss}
   */
  public static List<Overruled> explainOverruled(Device device, Conversation conversation) {
    List<Overruled> all = Pages.await(conversation.overruled());
    return all.stream().filter(it -> explain(device, conversation, it)).toList();
  }

  /** False for a remark, which nobody can act on wrongly. */
  private static boolean explain(Device device, Conversation conversation, Overruled message) {
    Citation.Kind kind =
        message.stop() == Refusal.CANCELLED ? Citation.Kind.CANCELLED : Citation.Kind.EXPIRED;
    Citation cited = new Citation(kind, message.index(), message.hash());
    if (Pages.await(device.outcome(idOf(cited))).isPresent()) {
      return true;
    }
    if (Pages.messageAt(conversation, message.index())
        .flatMap(Message::payload)
        .filter(Content::isRemark)
        .isPresent()) {
      conversation.dismiss(message.id());
      return false;
    }
    Pages.await(send(conversation, cited).queued());
    return true;
  }

  /** A remark is as true after an outage as before it, so it waits for longer than a message. */
  private static Send send(Conversation conversation, Citation cited) {
    SendOptions options = SendOptions.DEFAULT.withId(idOf(cited)).withExpiry(Roll.SHIFT);
    return Content.of("").citing(cited).sendTo(conversation, options);
  }

  private static SendId idOf(Citation cited) {
    Encoder named = new Encoder().name("remark");
    cited.write(named);
    return SendId.startOf(Hash.digest(named.toBytes()).bytes());
  }
}
