package org.chainmail.relay.gateway;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.chainmail.consensus.Cluster;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Pushes;
import org.chainmail.relay.peer.Reply;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RelayFrame;

/** The connections of this gateway. Tells every node which users they belong to. Thread-safe. */
final class Sessions {
  private final Cluster cluster;
  private final Map<EventLoop, Outlet> outlets = new LinkedHashMap<>();
  private final Map<Long, Session> byId = new ConcurrentHashMap<>();
  private final LocalUsers<Session> users;
  private final Set<String> linked = new HashSet<>();
  private final List<Session> recipients = new ArrayList<>();
  private final List<ByteString> frames = new ArrayList<>();

  /** Starts at random, so that a reply from before a restart reaches nobody. */
  private final AtomicLong ids;

  Sessions(
      Cluster cluster,
      EventLoopGroup loops,
      IntFunction<ShardRoute> routes,
      long mostUnsentBytes,
      long randomId,
      Counter holds) {
    this.cluster = cluster;
    ids = new AtomicLong(randomId);
    users = new LocalUsers<>(randomId);
    long share = mostUnsentBytes / Iterables.size(loops);
    for (EventLoop loop : Iterables.filter(loops, EventLoop.class)) {
      outlets.put(
          loop,
          new Outlet(loop, new Turnstiles(outlets.size(), routes, loop.ticker()), share, holds));
    }
  }

  long nextId() {
    return ids.incrementAndGet();
  }

  Outlet outletOf(EventLoop loop) {
    return Objects.requireNonNull(outlets.get(loop));
  }

  int count() {
    return byId.size();
  }

  long countOf(Certificate device) {
    return of(device.subject().name()).stream().filter(s -> s.peer().equals(device)).count();
  }

  /**
   * Every leader hears of the user before any request of this session, which uses the same link.
   */
  synchronized void add(Session session) {
    byId.put(session.id(), session);
    if (session.peer().role() == Role.DEVICE) {
      String user = session.peer().subject().name();
      users
          .add(user, session)
          .ifPresent(number -> announce(linked, Presence.newBuilder().putArrived(user, number)));
    }
  }

  synchronized void remove(Session session) {
    byId.remove(session.id());
    String user = session.peer().subject().name();
    if (users.remove(user, session)) {
      announce(linked, Presence.newBuilder().addLeft(user));
    }
  }

  synchronized void onLinkUp(String node) {
    linked.add(node);
    announce(Set.of(node), Presence.newBuilder().putAllArrived(users.numbers()));
  }

  synchronized void onLinkDown(String node) {
    linked.remove(node);
  }

  synchronized boolean isLinkedTo(String node) {
    return linked.contains(node);
  }

  private void announce(Set<String> nodes, Presence.Builder presence) {
    byte[] message = PeerMessage.newBuilder().setPresence(presence).build().toByteArray();
    nodes.forEach(node -> cluster.send(node, message));
  }

  /** Gives the number of frames that it queued. */
  synchronized int push(Pushes pushes) {
    // Recipients are cold. With no lock taken between them, the processor fetches several at once.
    recipients.clear();
    frames.clear();
    for (Push push : pushes.getPushesList()) {
      for (int i = 0; i < push.getUsersCount(); i++) {
        for (Session session : users.sessionsOf(push.getUsers(i))) {
          recipients.add(session);
          frames.add(push.getFrame());
        }
      }
    }
    outlets.values().forEach(outlet -> outlet.push(recipients, frames));
    org.chainmail.wire.transport.Ab.frames.add(frames.size());
    return frames.size();
  }

  void reply(Reply reply) {
    Session session = byId.get(reply.getSession());
    if (session == null) {
      return;
    }
    if (reply.hasOffer()) {
      session.outlet().execute(() -> session.offers().add(reply.getOffer()));
    }
    session.outlet().reply(session, reply.getFramesList());
  }

  /** It waits behind the loop's deliveries, so a loop that falls behind takes on less. */
  void onEcho(int shard, Probe probe) {
    Outlet outlet = Iterables.get(outlets.values(), probe.getLoop(), null);
    if (outlet != null) {
      outlet.execute(() -> outlet.turnstiles().onEcho(shard, probe));
    }
  }

  void onNewLeader(int shard) {
    for (Outlet outlet : outlets.values()) {
      outlet.execute(() -> outlet.turnstiles().onNewLeader(shard));
    }
  }

  void tellOfNewDevice(Certificate device) {
    Directory.Builder news = Directory.newBuilder().addCertificates(Protos.bytes(device.encode()));
    RelayFrame frame = RelayFrame.newBuilder().setDirectory(news).build();
    for (Session session : of(device.subject().name())) {
      session.outlet().execute(() -> session.send(frame));
    }
  }

  /** Runs on each session's own event loop. */
  void forEach(Consumer<Session> action) {
    outlets.values().forEach(outlet -> outlet.forEachSession(action));
  }

  private synchronized List<Session> of(String user) {
    return users.sessionsOf(user);
  }
}
