package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Pushes;

/** Sorts pushes by the gateways of their recipients, so that each gateway gets one message. */
final class Dispatch {
  private final Whereabouts whereabouts;
  private final Map<String, Pushes.Builder> byGateway = new HashMap<>();

  Dispatch(Whereabouts whereabouts) {
    this.whereabouts = whereabouts;
  }

  void add(ByteString frame, Iterable<UserId> recipients) {
    Map<String, Push.Builder> pushes = new HashMap<>();
    for (UserId user : recipients) {
      for (Whereabouts.Place at = whereabouts.of(user); at != null; at = at.next()) {
        pushes.computeIfAbsent(at.gateway(), _ -> Push.newBuilder()).addUsers(at.number());
      }
    }
    pushes.forEach((gateway, push) -> pushesFor(gateway).addPushes(push.setFrame(frame)));
  }

  Set<String> gateways() {
    return byGateway.keySet();
  }

  /** A position of 0 leaves the gateway's cursor where it is. */
  byte[] messageFor(String gateway, int shard, long position) {
    Pushes.Builder pushes = pushesFor(gateway).setPosition(position);
    return PeerMessage.newBuilder().setShard(shard).setPushes(pushes).build().toByteArray();
  }

  private Pushes.Builder pushesFor(String gateway) {
    return byGateway.computeIfAbsent(gateway, _ -> Pushes.newBuilder());
  }
}
