package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Pushes;
import org.jspecify.annotations.Nullable;

/** Sorts pushes by the gateways of their recipients, so that each gateway gets one message. */
final class Dispatch {
  /** One gateway's share. Its last push stays open for more recipients of the same frame. */
  private static final class Share {
    final Pushes.Builder pushes = Pushes.newBuilder();
    Push.@Nullable Builder open;
    int openFrame;

    Pushes.Builder closed() {
      if (open != null) {
        pushes.addPushes(open);
        open = null;
      }
      return pushes;
    }
  }

  private final Map<String, Share> byGateway = new HashMap<>();
  private int frames;

  void add(ByteString frame, List<Whereabouts.User> recipients) {
    frames++;
    for (Whereabouts.User user : recipients) {
      for (Whereabouts.Place at = user.places; at != null; at = at.next()) {
        Share share = shareOf(at.gateway());
        if (share.open == null || share.openFrame != frames) {
          share.closed();
          share.open = Push.newBuilder().setFrame(frame);
          share.openFrame = frames;
        }
        share.open.addUsers(at.number());
      }
    }
  }

  Set<String> gateways() {
    return byGateway.keySet();
  }

  /** A position of 0 leaves the gateway's cursor where it is. */
  byte[] messageFor(String gateway, int shard, long position) {
    Pushes.Builder pushes = shareOf(gateway).closed().setPosition(position);
    return PeerMessage.newBuilder().setShard(shard).setPushes(pushes).build().toByteArray();
  }

  private Share shareOf(String gateway) {
    return byGateway.computeIfAbsent(gateway, _ -> new Share());
  }
}
