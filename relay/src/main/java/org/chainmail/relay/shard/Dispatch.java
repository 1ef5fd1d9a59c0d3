package org.chainmail.relay.shard;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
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

  private final Whereabouts whereabouts;
  private final List<@Nullable Share> byGateway = new ArrayList<>();
  private final List<ByteString> frames = new ArrayList<>();
  private final List<int[]> recipients = new ArrayList<>();
  private int sorted;

  Dispatch(Whereabouts whereabouts) {
    this.whereabouts = whereabouts;
  }

  void add(ByteString frame, int[] recipients) {
    frames.add(frame);
    this.recipients.add(recipients);
  }

  /** All connections are fetched first, so that the waits for their memory overlap. */
  private void sort() {
    if (frames.isEmpty()) {
      return;
    }
    long[][] connections = whereabouts.connectionsOf(Ints.concat(recipients.toArray(int[][]::new)));
    int next = 0;
    for (int i = 0; i < frames.size(); i++) {
      sorted++;
      for (int end = next + recipients.get(i).length; next < end; next++) {
        addTo(connections[next], frames.get(i));
      }
    }
    frames.clear();
    recipients.clear();
  }

  private void addTo(long[] connections, ByteString frame) {
    for (int i = 0; i < connections.length; i += 2) {
      Share share = shareOf((int) connections[i]);
      if (share.open == null || share.openFrame != sorted) {
        share.closed();
        share.open = Push.newBuilder().setFrame(frame);
        share.openFrame = sorted;
      }
      share.open.addSessions(connections[i + 1]);
    }
  }

  boolean concerns(String gateway) {
    sort();
    int number = whereabouts.numberOf(gateway);
    return number < byGateway.size() && byGateway.get(number) != null;
  }

  /** A position of 0 leaves the gateway's cursor where it is. */
  PeerMessage messageFor(String gateway, int shard, long position) {
    sort();
    Pushes.Builder pushes = shareOf(whereabouts.numberOf(gateway)).closed().setPosition(position);
    return PeerMessage.newBuilder().setShard(shard).setPushes(pushes).build();
  }

  private Share shareOf(int gateway) {
    while (byGateway.size() <= gateway) {
      byGateway.add(null);
    }
    Share share = byGateway.get(gateway);
    if (share == null) {
      share = new Share();
      byGateway.set(gateway, share);
    }
    return share;
  }
}
