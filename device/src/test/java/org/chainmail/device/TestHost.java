package org.chainmail.device;

import com.google.common.net.HostAndPort;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.host.Host;
import org.chainmail.device.host.MonotonicClock;
import org.chainmail.device.host.Socket;
import org.chainmail.device.host.SocketEvents;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.identity.ServerRole;

/** A host whose time the test sets, and whose sockets the test answers. */
public final class TestHost implements Host {
  /** A socket that keeps what the core wrote to it. */
  public static final class Dialled implements Socket {
    public final ServerRole server;
    public final HostAndPort address;
    public final SocketEvents<?> events;
    public final Queue<byte[]> written = new ArrayDeque<>();
    public boolean closed;

    Dialled(ServerRole server, HostAndPort address, SocketEvents<?> events) {
      this.server = server;
      this.address = address;
      this.events = events;
    }

    @Override
    public void send(List<byte[]> frames) {
      written.addAll(frames);
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  public final List<Dialled> dialled = new ArrayList<>();
  public final List<Throwable> reported = new ArrayList<>();
  public long wakeAtMillis = Long.MAX_VALUE;
  int boots = 1;
  private final RandomGenerator random;

  public TestHost(long seed) {
    random = new SplittableRandom(seed);
  }

  /** For a part that is tested alone. */
  public Steps newSteps() {
    return new Steps(this, new MemoryStore(), new Steps.Hooks() {});
  }

  @Override
  public <F> Socket dial(ServerRole server, HostAndPort address, SocketEvents<F> events) {
    dialled.add(new Dialled(server, address, events));
    return dialled.getLast();
  }

  @Override
  public void wakeAt(long nowMillis) {
    wakeAtMillis = nowMillis;
  }

  @Override
  public Optional<MonotonicClock> machineClock() {
    return Optional.of(new MonotonicClock(boots, 0));
  }

  @Override
  public RandomGenerator secrets() {
    return random;
  }

  @Override
  public RandomGenerator chance() {
    return random;
  }

  @Override
  public void report(String what, Throwable cause) {
    // Otherwise a test's own assertion inside a step could not fail it.
    if (cause instanceof AssertionError failed && what.equals("The device has stopped")) {
      throw failed;
    }
    reported.add(cause);
  }
}
