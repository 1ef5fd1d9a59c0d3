package org.chainmail.witness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.witness.Dispatch;
import org.chainmail.wire.witness.Dispatches;
import org.jspecify.annotations.Nullable;

/** The way back to a witness process and its devices. For the owner's thread. */
final class SubscriberLink {
  /** Listings wait while more than this is unsent. */
  private static final long ROOM_BYTES = 2L * 1024 * 1024;

  private final int number;
  private final Connection connection;
  private final FrameBatch<Dispatch> outgoing;

  /** Devices that wait for their listing, oldest first. Those of one user share it. */
  private final SequencedMap<UserId, List<Subscribers.Subscriber>> unlisted = new LinkedHashMap<>();

  private final Map<Integer, Subscribers.Subscriber> subscribers = new HashMap<>();
  private Dispatch.@Nullable Builder addressed;

  /** No other link of this owner has had the number. */
  SubscriberLink(int number, Connection connection) {
    this.number = number;
    this.connection = connection;
    outgoing =
        new FrameBatch<>(
            connection, items -> Dispatches.newBuilder().addAllDispatches(items).build());
  }

  int number() {
    return number;
  }

  /** By session. */
  Map<Integer, Subscribers.Subscriber> subscribers() {
    return subscribers;
  }

  /** Adds a session to the next {@link #sendToAddressed}. Gives true for the first. */
  boolean address(int session) {
    addressed = addressed == null ? Dispatch.newBuilder() : addressed;
    return addressed.addSessions(session).getSessionsCount() == 1;
  }

  void sendToAddressed(Dispatch dispatch) {
    outgoing.add(Objects.requireNonNull(addressed).mergeFrom(dispatch).build());
    addressed = null;
  }

  /** They must be this link's. */
  void send(List<Subscribers.Subscriber> to, Dispatch.Builder dispatch) {
    to.forEach(device -> dispatch.addSessions(device.session()));
    outgoing.add(dispatch.build());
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

  /** A link that was sent nothing needs no newer bookmark, since its old one skips as much. */
  void flush(long bookmark) {
    if (!outgoing.isEmpty()) {
      outgoing.add(Dispatch.newBuilder().setBookmark(bookmark).build());
    }
    outgoing.flush();
  }
}
