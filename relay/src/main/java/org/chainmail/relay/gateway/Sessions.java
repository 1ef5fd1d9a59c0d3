package org.chainmail.relay.gateway;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.chainmail.consensus.Cluster;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Presence;
import org.chainmail.wire.waking.Phones;

/**
 * The devices that are connected here, by user. Every node is told of those that are served here,
 * and none of the spare connections. Thread-safe.
 */
final class Sessions {
  private static final long WATCH_MILLIS = 90_000;

  private final Cluster cluster;
  private final ListMultimap<UserId, Session> byUser = ArrayListMultimap.create();

  /** Each spare connection, oldest first, and the node that serves its device. */
  private final SequencedMap<Session, String> spares = new LinkedHashMap<>();

  private final SetMultimap<String, Session> sparesFor = LinkedHashMultimap.create();

  /** The longest silent first. */
  private final SequencedSet<Session> watching = new LinkedHashSet<>();

  private final Set<String> linked = ConcurrentHashMap.newKeySet();

  private Optional<byte[]> levelNews = Optional.empty();

  Sessions(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Without the spares. */
  synchronized int count() {
    return byUser.size() - spares.size();
  }

  synchronized int spareCount() {
    return spares.size();
  }

  synchronized boolean isSpare(Session session) {
    return spares.containsKey(session);
  }

  synchronized List<Session> sparesFor(String node) {
    return List.copyOf(sparesFor.get(node));
  }

  /** Forgets it, for the caller to close. */
  synchronized Optional<Session> removeOldestSpare() {
    Optional<Session> oldest = spares.keySet().stream().findFirst();
    oldest.ifPresent(this::remove);
    return oldest;
  }

  synchronized void setAside(Session session, String servingNode) {
    setWatching(session, false);
    if (!endSpare(session)) {
      announce(linked, Presence.newBuilder().addLeft(connection(session)));
    }
    spares.put(session, servingNode);
    sparesFor.put(servingNode, session);
  }

  /** Gives whether it was still a spare. */
  synchronized boolean serve(Session session) {
    boolean wasSpare = endSpare(session);
    if (wasSpare) {
      announce(linked, Presence.newBuilder().addArrived(connection(session)));
    }
    return wasSpare;
  }

  /** Serves those that are still spares, and gives them. */
  synchronized List<Session> takeOver(List<Session> candidates) {
    List<Session> taken = new ArrayList<>();
    Presence.Builder presence = Presence.newBuilder();
    for (Session session : candidates) {
      if (endSpare(session)) {
        taken.add(session);
        presence.addArrived(connection(session));
      }
    }
    if (!taken.isEmpty()) {
      announce(linked, presence);
    }
    return taken;
  }

  private boolean endSpare(Session session) {
    String servingNode = spares.remove(session);
    return servingNode != null && sparesFor.remove(servingNode, session);
  }

  synchronized List<Session> of(UserId user) {
    return List.copyOf(byUser.get(user));
  }

  /** Every leader hears of the session before any of its requests, which use the same link. */
  synchronized void add(Session session) {
    if (session.peer().role() == Role.DEVICE) {
      byUser.put(session.peer().subject(), session);
      announce(linked, Presence.newBuilder().addArrived(connection(session)));
    }
  }

  /** While a phone watches, nothing that lands is a reason to wake it. */
  synchronized void setWatching(Session session, boolean on) {
    if (on != watching.remove(session)) {
      announce(linked, Presence.newBuilder().addWatches(watch(session, on)));
    }
    if (on) {
      watching.add(session);
    }
  }

  /** A proxy keeps a connection open long after its phone has lost its signal. */
  synchronized void endSilentWatches() {
    while (!watching.isEmpty() && watching.getFirst().silentMillis() > WATCH_MILLIS) {
      setWatching(watching.getFirst(), false);
    }
  }

  private static Presence.Watch.Builder watch(Session session, boolean on) {
    return Presence.Watch.newBuilder()
        .setSession(session.id())
        .setPhone(Phones.tagOf(session.peer().id()))
        .setOn(on)
        .setSilentMs(on ? 0 : session.silentMillis());
  }

  synchronized void remove(Session session) {
    setWatching(session, false);
    if (byUser.remove(session.peer().subject(), session) && !endSpare(session)) {
      announce(linked, Presence.newBuilder().addLeft(connection(session)));
    }
  }

  /**
   * Every node hears of a level before anything that is written at it, which uses the same link.
   */
  synchronized void announceLevel(Revocation signed) {
    byte[] message =
        PeerMessage.newBuilder()
            .setSignedLevel(Protos.bytes(signed.encode()))
            .build()
            .toByteArray();
    levelNews = Optional.of(message);
    linked.forEach(node -> cluster.send(node, message));
  }

  synchronized void onLinkUp(String node) {
    levelNews.ifPresent(message -> cluster.send(node, message));
    Presence.Builder everyone = Presence.newBuilder();
    byUser.values().stream()
        .filter(session -> !spares.containsKey(session))
        .forEach(session -> everyone.addArrived(connection(session)));
    watching.forEach(session -> everyone.addWatches(watch(session, true)));
    announce(Set.of(node), everyone);
    // Last, or a leader could answer the sync of a device that it does not yet push to.
    linked.add(node);
  }

  synchronized void onLinkDown(String node) {
    linked.remove(node);
  }

  void tellLinkedNodes(PeerMessage message) {
    linked.forEach(node -> cluster.send(node, message));
  }

  boolean isLinkedTo(String node) {
    return linked.contains(node);
  }

  private static Presence.Connection.Builder connection(Session session) {
    return Presence.Connection.newBuilder()
        .setUser(session.peer().subject().name())
        .setSession(session.id());
  }

  private void announce(Collection<String> nodes, Presence.Builder presence) {
    PeerMessage message = PeerMessage.newBuilder().setPresence(presence).build();
    nodes.forEach(node -> cluster.sendSoon(node, message));
  }
}
