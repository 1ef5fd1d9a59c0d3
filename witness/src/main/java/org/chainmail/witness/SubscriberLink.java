package org.chainmail.witness;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dispatches;
import org.chainmail.wire.witness.Notice;

/** The way back to a witness process and its devices. For the owner's thread. */
final class SubscriberLink {
  /** Listings wait while more than this is unsent. */
  private static final long ROOM_BYTES = 2L * 1024 * 1024;

  /** With fewer, a second notice in one round is too rare to be worth looking for. */
  private static final int MANY_DEVICES = 32;

  private final Connection connection;
  private final FrameBatch<Dispatch> outgoing;

  /** Devices that wait for their listing, oldest first. Those of one user share it. */
  private final SequencedMap<UserId, List<Subscribers.Subscriber>> unlisted = new LinkedHashMap<>();

  SubscriberLink(Connection connection) {
    this.connection = connection;
    outgoing =
        new FrameBatch<>(
            connection, items -> Dispatches.newBuilder().addAllDispatches(items).build());
  }

  /** The notice is encoded once, and crosses each link once. */
  static void sendNotice(List<Subscribers.Subscriber> to, Notice notice, boolean urgent) {
    sendNotice(to, notice, urgent, false);
  }

  /** For a notice that goes to all members. A busy ward's next one will replace it on the way. */
  static void broadcast(List<Subscribers.Subscriber> to, Notice notice, boolean urgent) {
    sendNotice(to, notice, urgent, to.size() >= MANY_DEVICES);
  }

  private static void sendNotice(
      List<Subscribers.Subscriber> to, Notice notice, boolean urgent, boolean toAll) {
    ByteString encoded = notice.toByteString();
    Map<SubscriberLink, Dispatch.Builder> byLink = new LinkedHashMap<>();
    for (Subscribers.Subscriber subscriber : to) {
      byLink
          .computeIfAbsent(subscriber.link(), _ -> Dispatch.newBuilder())
          .addSessions(subscriber.session());
    }
    byLink.forEach(
        (link, dispatch) ->
            link.send(
                dispatch
                    .setConversation(toAll ? notice.getConversation() : ByteString.EMPTY)
                    .setToAll(toAll)
                    .setNotice(encoded)
                    .setUrgent(urgent)
                    .build()));
  }

  boolean hasRoom() {
    return connection.isOpen() && connection.channel().bytesBeforeWritable() < ROOM_BYTES;
  }

  void oweListing(Subscribers.Subscriber device) {
    unlisted.computeIfAbsent(device.user(), _ -> new ArrayList<>(2)).add(device);
  }

  void cancelListing(Subscribers.Subscriber device) {
    List<Subscribers.Subscriber> waiting = unlisted.get(device.user());
    if (waiting != null && waiting.remove(device) && waiting.isEmpty()) {
      unlisted.remove(device.user());
    }
  }

  boolean owesListing() {
    return !unlisted.isEmpty();
  }

  /** The devices of the user who has waited longest. There must be one. */
  List<Subscribers.Subscriber> takeUnlisted() {
    return Objects.requireNonNull(unlisted.pollFirstEntry()).getValue();
  }

  void send(Dispatch dispatch) {
    outgoing.add(dispatch);
  }

  /** A link that was sent nothing needs no newer bookmark, since its old one skips as much. */
  void flush(long bookmark) {
    if (!outgoing.isEmpty()) {
      send(Dispatch.newBuilder().setBookmark(bookmark).build());
    }
    outgoing.flush();
  }
}
