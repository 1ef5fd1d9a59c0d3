package org.chainmail.client.host;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.device.host.Host;
import org.chainmail.device.host.MonotonicClock;
import org.chainmail.device.host.Socket;
import org.chainmail.device.host.SocketEvents;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a core its sockets, timer and randomness, and runs it on one event loop. Events that gather
 * while the loop is busy share a step.
 */
public final class NettyHost implements Host {
  /** Public-key operations: several milliseconds of them. */
  private static final int FEWEST_SPREAD = 80;

  private static final Logger LOG = LoggerFactory.getLogger(NettyHost.class);
  private static final int EVENTS_PER_STEP = 512;
  private static final long ORIGIN_NANOS = System.nanoTime();

  /** What is run: a {@link DeviceCore}, or in a test only a part of one. */
  public interface Stepped {
    void step(long nowMillis, long wallMillis, Runnable events);

    void setTime(long nowMillis, long wallMillis);

    /** The loop takes no more work. */
    default void onThreadStopped() {}
  }

  private final Function<ServerRole, WebSocketClient> clients;
  private final @Nullable SharedChecks sharedChecks;
  private final EventLoop loop;
  private final Signer signer;
  private final Route route;
  private final InstantSource clock;
  private final Stepped stepped;

  /** Its lock also guards {@link #draining}. */
  private final Queue<Runnable> inbox = new ArrayDeque<>(4);

  private boolean draining;
  private final Runnable drain = this::drain;
  private final Runnable runInbox = this::runInbox;
  private @Nullable Future<?> timer;

  public NettyHost(
      Function<ServerRole, WebSocketClient> clients,
      @Nullable SharedChecks sharedChecks,
      EventLoop loop,
      Signer signer,
      Route route,
      InstantSource clock,
      Stepped stepped) {
    this.clients = clients;
    this.sharedChecks = sharedChecks;
    this.loop = loop;
    this.signer = signer;
    this.route = route;
    this.clock = clock;
    this.stepped = stepped;
  }

  public static long nowMillis() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  /** Only Linux names its boots. */
  @Override
  public Optional<MonotonicClock> machineClock() {
    try {
      Hash boot = Hash.digest(Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id")));
      return Optional.of(new MonotonicClock(boot.a(), ORIGIN_NANOS / 1_000_000));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** From any thread: has an event run in the next step. */
  public void submit(Runnable event) {
    synchronized (inbox) {
      inbox.add(event);
      if (draining) {
        return;
      }
      draining = true;
    }
    scheduleDrain();
  }

  /** On the loop: a step of its own, at once. */
  public void step(Runnable events) {
    stepped.step(nowMillis(), clock.millis(), events);
  }

  /** On the loop: the step that the submitted events wait for, at once. */
  public void stepNow() {
    step(runInbox);
  }

  public EventLoop loop() {
    return loop;
  }

  /** For a device that has ended. */
  void stop() {
    synchronized (inbox) {
      inbox.clear();
    }
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void scheduleDrain() {
    try {
      loop.execute(drain);
    } catch (RejectedExecutionException e) {
      synchronized (inbox) {
        inbox.clear();
        draining = false;
      }
      stepped.onThreadStopped();
    }
  }

  private boolean hasEvents() {
    synchronized (inbox) {
      return !inbox.isEmpty();
    }
  }

  private void drain() {
    if (hasEvents()) {
      step(runInbox);
    }
    synchronized (inbox) {
      draining = !inbox.isEmpty();
      if (!draining) {
        return;
      }
    }
    scheduleDrain();
  }

  private @Nullable Runnable nextEvent() {
    synchronized (inbox) {
      return inbox.poll();
    }
  }

  private void runInbox() {
    Runnable event;
    for (int left = EVENTS_PER_STEP; left > 0 && (event = nextEvent()) != null; left--) {
      event.run();
      stepped.setTime(nowMillis(), clock.millis());
    }
  }

  @Override
  public <F> Socket dial(ServerRole server, HostAndPort address, SocketEvents<F> events) {
    NettySocket<F> socket = new NettySocket<>(this, address, events, sharedChecks);
    socket.dial(clients.apply(server).on(loop), signer, route);
    return socket;
  }

  /** Frames that have already been read go first, so that no deadline passes them by. */
  @Override
  public void wakeAt(long atMillis) {
    if (timer != null) {
      timer.cancel(false);
    }
    if (!loop.isShuttingDown()) {
      timer = loop.schedule(() -> step(runInbox), atMillis - nowMillis(), TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public RandomGenerator secrets() {
    return Entropy.SOURCE;
  }

  @Override
  public RandomGenerator chance() {
    return ThreadLocalRandom.current();
  }

  @Override
  public void report(String what, Throwable cause) {
    // A disk's trouble is no bug, and its trace would bury the reason.
    LOG.error("{}: {}", what, cause.getMessage(), cause instanceof StoreFailure ? null : cause);
  }

  @Override
  public <T> Stream<T> inBulk(List<T> items) {
    return items.size() >= FEWEST_SPREAD ? items.parallelStream() : items.stream();
  }
}
