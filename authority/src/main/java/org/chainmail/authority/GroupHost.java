package org.chainmail.authority;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.chainmail.authority.group.HostGroup;
import org.chainmail.authority.group.HostList;
import org.chainmail.authority.group.Peers;
import org.chainmail.authority.hosts.Forwarded;
import org.chainmail.authority.hosts.HostRequest;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.identity.Issuer;
import org.jspecify.annotations.Nullable;

/**
 * One of an authority's three hosts. It has the leader answer each request, and carries a request
 * across an election, so every request must be safe to repeat.
 */
final class GroupHost implements Service, Fellows {
  /** Longer than an election takes. */
  private static final Duration PATIENCE_WITHOUT_LEADER = Duration.ofSeconds(2);

  /** With one that says it leads, and does not answer. */
  private static final Duration PATIENCE_WITH_LEADER = Duration.ofSeconds(4);

  private static final Duration PATIENCE_WITH_AN_ORDER = Duration.ofMinutes(15);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(25);

  private final HostList hosts;
  private final HostSeat seat;
  private final HostGroup group;
  private final WakingAlone alone;
  private final Chores chores = new Chores();
  private volatile long ledAtNanos;

  GroupHost(
      Path folder,
      Issuer issuer,
      InstantSource clock,
      AuthorityConfig config,
      HostList hosts,
      Duration patience,
      Consumer<Throwable> onFatal)
      throws IOException {
    this.hosts = hosts;
    seat =
        new HostSeat(
            folder, issuer, clock, it -> new Office(it, config, config::advertise, patience, this));
    // The relay's alerts would take this group's own meters for those of a shard.
    MeterRegistry none = new SimpleMeterRegistry();
    none.config().meterFilter(MeterFilter.deny());
    group = new HostGroup(hosts, config.listen(), folder, issuer, seat, none, onFatal);
    alone =
        new WakingAlone(
            () -> new PagerDesk(seat.authority(), config.browsers(), group.scratchNotes()).waker);
    try {
      group.start();
    } catch (IOException e) {
      seat.close();
      throw e;
    }
    ledAtNanos = System.nanoTime() + PATIENCE_WITHOUT_LEADER.toNanos(); // A start takes longer.
    chores.every(Duration.ofMillis(500), group::tend);
    chores.every(Duration.ofMillis(100), this::watchLeader);
  }

  @Override
  public Authority authority() {
    return seat.authority();
  }

  @Override
  public AuthorityReply answer(AuthorityRequest request, Caller caller)
      throws Disconnect, InterruptedException {
    if (request.hasTime()) {
      return leadersTime(request, caller);
    }
    Office bound = caller.boundTo;
    if (bound != null) {
      return bound.answer(request, caller);
    }
    MirrorRelay.Session relayed = caller.relayed;
    if (relayed != null && request.hasFollow()) {
      return relay(request, caller, relayed);
    }
    if (Office.binds(request) && !request.hasFollow()) {
      return seat.office().orElseThrow(this::notLeading).answer(request, caller);
    }
    if (request.hasVouch() && !isLed()) {
      AuthorityReply taken = Replies.of(request, () -> takeWord(request, caller.peer));
      if (!taken.getDone()) {
        return taken;
      }
    }
    try {
      return askPatiently(request, caller);
    } catch (Disconnect e) {
      Certificate peer = caller.peer;
      if (request.hasWake()
          && peer != null
          && DeviceDesk.serves(request, peer)
          && authority().directory().lists(peer)
          && alone.takes(request, peer)) {
        return Replies.of(request, () -> alone.wake(request, peer));
      }
      throw e;
    }
  }

  /** There is no leader to judge the operator, so this host does. The next one logs the act. */
  private AuthorityReply.Builder takeWord(AuthorityRequest request, @Nullable Certificate peer)
      throws AuthorityRefusal {
    DirectoryState directory = authority().directory();
    if (peer == null
        || peer.role() != Role.OPERATOR
        || !directory.lists(peer)
        || directory.isRevoked(peer.id())) {
      throw new AuthorityRefusal("only a current operator may vouch for the hosts");
    }
    new Powers(directory).require(request, peer);
    group.vouch();
    return AuthorityReply.newBuilder().setDone(true);
  }

  /** The leader dates the revocation list, so a device must judge that by the same clock. */
  private AuthorityReply leadersTime(AuthorityRequest request, Caller caller)
      throws InterruptedException {
    try {
      AuthorityReply leaders = askLeader(request, caller);
      return leaders.hasTimeMs() ? leaders : ownTime();
    } catch (Disconnect _) {
      return ownTime();
    }
  }

  private AuthorityReply askPatiently(AuthorityRequest request, Caller caller)
      throws Disconnect, InterruptedException {
    for (long tries = PATIENCE_WITH_LEADER.dividedBy(RETRY_PAUSE); ; tries--) {
      long lateAtNanos = System.nanoTime() + patienceFor(request, caller).toNanos();
      try {
        return askLeader(request, caller);
      } catch (Disconnect e) {
        if (tries == 0
            || System.nanoTime() - lateAtNanos >= 0
            || isAlone()
            || caller.boundTo != null
            || caller.relayed != null) {
          throw e;
        }
        Thread.sleep(RETRY_PAUSE);
      }
    }
  }

  /** A call is better made from here than kept waiting. An operator's order can be very large. */
  private static Duration patienceFor(AuthorityRequest request, Caller caller) {
    Certificate peer = caller.peer;
    if (peer != null && peer.role() == Role.OPERATOR) {
      return PATIENCE_WITH_AN_ORDER;
    }
    return request.hasWake() ? PATIENCE_WITH_LEADER : Peers.USUAL_PATIENCE;
  }

  private AuthorityReply askLeader(AuthorityRequest request, Caller caller)
      throws Disconnect, InterruptedException {
    Optional<Office> own = seat.office();
    if (own.isPresent()) {
      return own.get().answer(request, caller);
    }
    String leader = group.leader().orElseThrow(this::notLeading);
    return request.hasFollow()
        ? relay(request, caller, new MirrorRelay.Session(group.peers, leader))
        : forward(leader, forwarded(request, caller.peer), patienceFor(request, caller));
  }

  /** After its first answer, the connection ends with that leader's term. */
  private AuthorityReply relay(AuthorityRequest request, Caller caller, MirrorRelay.Session session)
      throws Disconnect, InterruptedException {
    try {
      AuthorityReply answer =
          forward(
              session.leader(),
              forwarded(request, caller.peer).setMirror(session.number()),
              Peers.USUAL_PATIENCE);
      caller.relayed = session;
      return Replies.of(
          request,
          () -> MirrorRelay.complete(answer, request.getFollow(), seat::authority).toBuilder());
    } finally {
      if (!caller.isOpen() || !session.equals(caller.relayed)) {
        session.end();
      }
    }
  }

  private AuthorityReply forward(String leader, Forwarded.Builder request, Duration patience)
      throws Disconnect, InterruptedException {
    try {
      HostRequest.Builder call = HostRequest.newBuilder().setForwarded(request);
      return AuthorityReply.parseFrom(group.peers.call(leader, call, patience).get().getAnswer());
    } catch (ExecutionException | InvalidProtocolBufferException e) {
      throw Peers.unavailable(group.trouble().orElse(leader + ": " + Peers.describe(e)));
    }
  }

  private Disconnect notLeading() {
    return Peers.unavailable(
        group
            .leader()
            .map(it -> "ask " + it + ", which leads the authority")
            .orElseGet(group::whyLeaderless));
  }

  @Override
  public boolean isLed() {
    return seat.office().isPresent() || (group.leader().isPresent() && group.isWhole());
  }

  @Override
  public void onLedElsewhere() {
    alone.onLedElsewhere();
  }

  private boolean isAlone() {
    return !isLed() && System.nanoTime() - ledAtNanos > PATIENCE_WITHOUT_LEADER.toNanos();
  }

  private void watchLeader() throws IOException, InterruptedException {
    if (isLed()) {
      ledAtNanos = System.nanoTime();
      alone.handOverTo(this::askLeader);
    } else if (isAlone()) {
      alone.begin();
    }
  }

  @Override
  public List<Levels.Server> hosts() {
    List<Levels.Server> all = new ArrayList<>();
    group.states().forEach((name, state) -> all.add(describe(name, state)));
    return all;
  }

  private Levels.Server describe(String name, ReplicaStatus.State state) {
    NodeStatus host = group.statusOf(name);
    return Levels.Server.newBuilder()
        .setName(name)
        .setRelease(host.getRelease())
        .setSupported(state == ReplicaStatus.State.DOWN ? 0 : host.getSupportedLevel())
        .setHost(
            switch (state) {
              case LEADER -> Levels.Server.Host.LEADS;
              case FOLLOWER -> Levels.Server.Host.FOLLOWS;
              case UNCONFIRMED, CATCHING_UP -> Levels.Server.Host.CATCHING_UP;
              case DOWN, UNRECOGNIZED -> Levels.Server.Host.NOT_HEARD;
            })
        .build();
  }

  @Override
  public void passOn(AuthorityRequest hearsay, Certificate peer) {
    group.peers.tellAll(HostRequest.newBuilder().setOverheard(forwarded(hearsay, peer)));
  }

  @Override
  public Notebook notes() {
    return group.committedNotes();
  }

  @Override
  public Optional<String> whyNotReady() {
    if (!isLed() && group.leader().isEmpty()) {
      return Optional.of(group.whyLeaderless());
    }
    if (!isLed() || !serves(group.states().get(hosts.self())) || !group.isTakenBack()) {
      return group.trouble().or(() -> Optional.of("it is catching up with the other hosts"));
    }
    return seat.office().flatMap(Office::whyNotReady);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    seat.bindTo(registry);
  }

  @Override
  public boolean leads() {
    return seat.office().isPresent();
  }

  @Override
  public long hostsMissing() {
    return group.states().values().stream().filter(it -> !serves(it)).count();
  }

  @Override
  public void close() {
    chores.close();
    seat.onStopping();
    group.close();
    alone.end();
    seat.close();
  }

  private static boolean serves(ReplicaStatus.@Nullable State state) {
    return state == ReplicaStatus.State.LEADER || state == ReplicaStatus.State.FOLLOWER;
  }

  private static Forwarded.Builder forwarded(AuthorityRequest request, @Nullable Certificate peer) {
    return Forwarded.newBuilder()
        .setPeer(peer == null ? ByteString.EMPTY : Protos.bytes(peer.encode()))
        .setRequest(request.toByteString());
  }
}
