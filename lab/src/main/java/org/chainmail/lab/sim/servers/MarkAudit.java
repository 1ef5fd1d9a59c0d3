package org.chainmail.lab.sim.servers;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.frames.HeadDigests;
import org.chainmail.frames.Protos;
import org.chainmail.lab.liar.Lie;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Resumed;
import org.chainmail.relay.shard.Shards;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.Delivery;

/**
 * Checks that every mark which a leader accepts agrees with a full sync: the device's heads, moved
 * on by the pushes in the answer, must be just those that the store would list.
 */
final class MarkAudit {
  private final Map<Long, Resume> byTicket = new HashMap<>();
  private long accepted;

  long accepted() {
    return accepted;
  }

  /** Gives what is wrong with a message, as it leaves a node that has these shards. */
  Optional<String> flawIn(MessageLite sent, Shards shards) {
    if (sent instanceof PeerMessage message && message.hasResume()) {
      byTicket.put(message.getResume().getTicket(), message.getResume());
    } else if (sent instanceof PeerMessage message && message.hasResumed()) {
      Resumed answer = message.getResumed();
      Resume request = Objects.requireNonNull(byTicket.remove(answer.getTicket()));
      for (int place = 0; place < answer.getAnswered(); place++) {
        Resume.Device device = request.getDevices(place);
        if (!answer.getUnknownList().contains(place)) {
          accepted++;
          if (!agrees(device, answer, message.getShard(), shards)) {
            return Optional.of("accepted a mark of " + device.getUser() + " that a sync refutes");
          }
        }
      }
    }
    return Optional.empty();
  }

  private static boolean agrees(Resume.Device device, Resumed answer, int shard, Shards shards) {
    long digest = device.getMark();
    for (Push push : answer.getMissed().getPushesList()) {
      if (push.getSessionsList().contains(device.getSession())) {
        Delivery pushed = Lie.parse(push.getFrame().toByteArray()).getDelivery();
        ConversationId id = Protos.conversation(pushed.getConversation());
        digest ^= pushed.getIndex() == 0 ? 0 : HeadDigests.of(id, pushed.getIndex() - 1);
        digest ^= HeadDigests.of(id, pushed.getIndex() + pushed.getEntriesCount() - 1);
      }
    }
    for (ConversationHead head : shards.storedHeads(shard, new UserId(device.getUser()))) {
      digest ^= HeadDigests.of(Protos.conversation(head.getConversation()), head.getIndex());
      if (head.getKeysWanted()) {
        return false;
      }
    }
    return digest == 0;
  }
}
