package org.chainmail.device.link;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.chainmail.device.host.Host;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the device connected to one server of a kind: a relay node, a witness or the authority. A
 * slow dial or a doubtful connection is not given up: the next server is dialled beside it, and
 * whichever speaks first is used.
 */
public final class Connector<F> implements ServerLink.Holder<F> {
  private static final int MOST_DIALS = 3;
  private static final int MOST_BLIND_DIALS = 8;
  private static final long RECHECK_MILLIS = 500;
  private static final long BLIND_RECHECK_MILLIS = 100;
  private static final long HURRIED_ROUND_MILLIS = 400;

  /** A lost server's idle devices arrive at the others over this long. */
  public static final long SPREAD_MILLIS = 250;

  /** A connection that ends sooner counts as a failed attempt. */
  private static final long STEADY_MILLIS = 2000;

  /** Each refusal costs a node a handshake. With more than these, a round of them is too dear. */
  private static final int FEW_NODES = 8;

  /** Once many nodes have all refused, a round ends after this many refusals. */
  private static final int SAMPLED_NODES = 2;

  /** Whoever speaks over the connection. */
  public interface Owner<F> {
    /** In order of preference. */
    List<HostAndPort> addresses();

    F parse(byte[] frame) throws IOException;

    /** Restores what each frame of one connection leaves out because an earlier one held it. */
    default UnaryOperator<F> newExpander() {
      return frame -> frame;
    }

    /** Whether somebody is waiting for the server, which makes dialling hasty. */
    boolean isWaiting();

    default long roundTripMillis() {
      return 0;
    }

    /** How long to leave the next dial, so that a lost server's devices spread their return. */
    default long restMillis(RandomGenerator chance) {
      return chance.nextLong(SPREAD_MILLIS);
    }

    /** Whether several of the first addresses may all be in one lost site, for all it knows. */
    default boolean isBlind() {
      return false;
    }

    /** Whether a dial should pass a crowd at the server. */
    default boolean isUrgent() {
      return false;
    }

    /** Whether that server may have fallen silent with the present one, and so comes last. */
    default boolean mayBeLostToo(HostAndPort address) {
      return false;
    }

    /** Whether the server with this certificate is not to be heard. */
    default boolean shuns(Hash server) {
      return false;
    }

    /** A relay node speaks first. The connection is used only if this does not throw. */
    default void onGreeting(F frame) {}

    /** A new connection, which knows nothing of what was asked on the last. */
    void onConnected(long handshakeMillis);

    /** Throwing a {@code MalformedException} ends the connection. */
    void onFrame(F frame);

    default void onPartOfFrame() {}

    /** The connection has ended. True if the owner has put another in its place. */
    default boolean replaceLost() {
      return false;
    }

    void onDisconnected();

    /** No connection is wanted until further notice. */
    default void onSuspended() {}

    /** Every server has been tried in vain. Dialling goes on. */
    default void onUnreachable() {}
  }

  private final ServerRole server;
  private final Host host;
  private final Steps steps;
  private final Owner<F> owner;
  private final Task timer;
  private final Backoff rounds;

  /**
   * For when every witness is full, or a whole large cluster is out. Nobody's haste shortens it.
   */
  private final Backoff refusedRounds;

  private final List<ServerLink<F>> dialling = new ArrayList<>(1);
  private final Deque<HostAndPort> untried = new ArrayDeque<>(1);
  private List<byte[]> unsent = List.of();
  private @Nullable ServerLink<F> active;
  private @Nullable HostAndPort lastUsed;
  private boolean suspended = true;
  private boolean seeking;

  /** Whether two servers have been dialled at once since the last connection. */
  private boolean hedged;

  private int servers;
  private int failures;
  private int refusalsThisRound;
  private long restUntilMillis;
  private volatile @Nullable String problem = "not connected yet";
  private volatile boolean revoked;
  private volatile boolean userSuspended;

  public Connector(ServerRole server, Host host, Steps steps, Owner<F> owner) {
    this.server = server;
    this.host = host;
    this.steps = steps;
    this.owner = owner;
    timer = steps.task(this::onTimer);
    rounds = new Backoff(timer, 100, 3000);
    refusedRounds = new Backoff(timer, 1000, server == ServerRole.RELAY ? 4000 : 60_000);
  }

  /** Empty while online. Thread-safe. */
  public Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /** Whether a server has said so since the last connection. Thread-safe. */
  public boolean isRevoked() {
    return revoked;
  }

  /** Likewise. */
  public boolean isUserSuspended() {
    return userSuspended;
  }

  public boolean isOnline() {
    return active != null;
  }

  /** Whether waiting for a connection is pointless just now. */
  public boolean isUnreachable() {
    return suspended || (active == null && servers > 0 && failures >= servers);
  }

  /** Of the present connection, or else the last. */
  public String address() {
    return String.valueOf(lastUsed);
  }

  /** Leaves after the step has committed. Dropped while offline. */
  public void send(byte[] frame) {
    if (active != null) {
      if (unsent.isEmpty()) {
        ServerLink<F> link = active;
        List<byte[]> frames = new ArrayList<>(2);
        unsent = frames;
        steps.firstAfterCommit(
            () -> {
              unsent = List.of();
              link.send(frames);
            });
      }
      unsent.add(frame);
    }
  }

  /** Dials the other servers, and moves to the first that answers. */
  public void seekAnother() {
    seeking = active != null;
  }

  public void stopSeeking() {
    dialling.forEach(ServerLink::close);
    dialling.clear();
    untried.clear();
    hedged = false;
    seeking = false;
  }

  public void resume() {
    suspended = false;
  }

  /** Leaves the next dial for a while, unless somebody waits. */
  public void rest() {
    restUntilMillis = steps.nowMillis() + owner.restMillis(steps.chance());
  }

  /** Drops the connection, and dials no more until {@link #resume}. */
  public void suspend(String why) {
    boolean wasOnline = isOnline();
    close(why);
    if (wasOnline) {
      owner.onDisconnected();
    }
  }

  /** As {@link #suspend}, without a word to the owner. */
  public void close(String why) {
    suspended = true;
    problem = why;
    timer.cancel();
    stopSeeking();
    closeActive();
    owner.onSuspended();
    lastUsed = null;
    failures = 0;
    restUntilMillis = 0;
    refusedRounds.reset();
    rounds.reset();
  }

  /** Gives up the present connection for another. */
  public void drop(String why) {
    if (active != null) {
      active.onClosed(why, false);
    }
  }

  /** Call it when {@link Owner#isWaiting} may have changed, and after {@link #resume}. */
  public void dialIfDue() {
    if (suspended || (active != null && !seeking)) {
      forgiveIfSteady();
      return;
    }
    boolean waiting = owner.isWaiting();
    if (active == null && !waiting && steps.nowMillis() < restUntilMillis) {
      timer.at(restUntilMillis);
    } else if (dialling.isEmpty() || isLastDialOverdue(waiting)) {
      dialNext(waiting);
    }
  }

  private void onTimer() {
    dialling.forEach(link -> link.patience.onLate(timer.lateMillis()));
    dialIfDue();
  }

  private void forgiveIfSteady() {
    if (active != null && steps.nowMillis() - active.dialledAtMillis > STEADY_MILLIS) {
      rounds.reset();
    }
  }

  private boolean isLastDialOverdue(boolean waiting) {
    DialPatience patience = dialling.getLast().patience;
    boolean blind = owner.isBlind() && dialling.stream().noneMatch(it -> it.patience.isAnswered());
    if (!waiting && !blind && (hedged || patience.isAnswered())) {
      return false; // It will succeed or time out, and nobody is held up meanwhile.
    }
    long due = patience.overdueAtMillis(waiting && dialling.size() == 1, owner.roundTripMillis());
    int silentServers = dialling.size() + (isOnline() ? 1 : 0);
    due = blind ? Math.min(due, patience.blindlyOverdueAtMillis(silentServers)) : due;
    if (steps.nowMillis() < due) {
      timer.at(due);
      return false;
    }
    return dialling.size() < (blind ? MOST_BLIND_DIALS : MOST_DIALS);
  }

  private void dialNext(boolean waiting) {
    if (waiting) {
      rounds.shorten(HURRIED_ROUND_MILLIS);
    }
    if (untried.isEmpty() && refusedRounds.isReady() && rounds.isReady()) {
      startRound();
    }
    HostAndPort next = untried.poll();
    if (next != null) {
      hedged |= !dialling.isEmpty();
      ServerLink<F> link = new ServerLink<>(next, this, owner, steps);
      dialling.add(link);
      link.dial(host, server);
      timer.in(owner.isBlind() ? BLIND_RECHECK_MILLIS : RECHECK_MILLIS);
    }
  }

  /** The servers after the one last used come first, and that one last. */
  private void startRound() {
    List<HostAndPort> order = new ArrayList<>(owner.addresses());
    servers = order.size();
    refusalsThisRound = 0;
    Collections.rotate(order, -(order.indexOf(lastUsed) + 1));
    order.sort(Comparator.comparing(owner::mayBeLostToo));
    if (isSampling()) {
      // The first stays, so that a user's devices end up together. The others take turns.
      Collections.rotate(order.subList(1, servers), 1 - refusedRounds.failures());
    }
    dialling.forEach(link -> order.remove(link.address));
    untried.addAll(order);
    rounds.fail(); // Until a connection has lasted.
  }

  private boolean isSampling() {
    return server == ServerRole.RELAY && refusedRounds.failures() > 0 && servers > FEW_NODES;
  }

  /** The server answered, and then would not have the device. */
  private void onRefused() {
    refusalsThisRound++;
    boolean enough =
        switch (server) {
          case WITNESS -> refusalsThisRound == servers;
          case RELAY ->
              isSampling()
                  ? refusalsThisRound == SAMPLED_NODES
                  : refusalsThisRound > FEW_NODES && untried.isEmpty();
          case AUTHORITY -> false;
        };
    if (enough) {
      untried.clear();
      refusedRounds.fail();
    }
  }

  @Override
  public void onOpen(ServerLink<F> link) {
    if (server != ServerRole.RELAY) {
      adopt(link);
    }
  }

  @Override
  public void onFrame(ServerLink<F> link, F frame) {
    if (link.equals(active)) {
      owner.onFrame(frame);
      failures = 0;
    } else {
      owner.onGreeting(frame);
      adopt(link);
    }
  }

  @Override
  public void onPartOfFrame(ServerLink<F> link) {
    if (link.equals(active)) {
      owner.onPartOfFrame();
    }
  }

  private void adopt(ServerLink<F> link) {
    dialling.remove(link);
    closeActive();
    exchange(link);
    owner.onConnected(steps.nowMillis() - link.dialledAtMillis);
  }

  /** Uses an open connection from now on, and gives the one before, which stays open. */
  @Nullable ServerLink<F> exchange(ServerLink<F> link) {
    ServerLink<F> before = active;
    stopSeeking();
    link.handTo(this);
    unsent = List.of();
    active = link;
    lastUsed = link.address;
    refusedRounds.reset();
    problem = null;
    revoked = false;
    userSuspended = false;
    return before;
  }

  @Override
  public void onClosed(ServerLink<F> link, String why, boolean saysRevoked) {
    revoked |= saysRevoked;
    userSuspended |= Disconnect.tellsOfSuspension(why);
    dialling.remove(link);
    failures++;
    if (link.equals(active)) {
      forgiveIfSteady();
      closeActive();
      if (saysRevoked || !owner.replaceLost()) {
        problem = why;
        owner.onDisconnected();
        rest();
      }
    } else if (active == null) {
      problem = why;
      if (link.patience.isAnswered()) {
        onRefused();
      }
      if (isUnreachable()) {
        owner.onUnreachable();
      }
    }
    dialIfDue();
  }

  private void closeActive() {
    if (active != null) {
      active.close();
      active = null;
      unsent = List.of();
    }
  }
}
