package org.chainmail.lab.sim.devices;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.Setup;
import org.chainmail.device.host.Host;
import org.chainmail.device.host.Socket;
import org.chainmail.device.host.SocketEvents;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.lab.sim.world.World;

/**
 * One run of a device's core. A commit takes a moment to reach the disk, and all that its step
 * sends or reports waits for that, so a crash can come before, between or after them.
 */
final class SimulatedHost implements Host {
  private record Commit(int position, List<Runnable> effects) {}

  private final SimulatedDevice device;
  private final World world;
  private final SimulatedThread thread;
  private final JournalledStore store;
  private final DeviceCore core;
  private final Queue<Commit> unsynced = new ArrayDeque<>();
  private final Set<DeviceSocket<?>> sockets = new LinkedHashSet<>();
  private List<Runnable> effects = new ArrayList<>();
  private int syncedPosition;
  private long wakesAsked;

  SimulatedHost(SimulatedDevice device, SimulatedProcess process, JournalledStore store) {
    this.device = device;
    this.store = store;
    world = process.world();
    thread = process.newThread();
    syncedPosition = store.position();
    Setup setup = device.setupWith(store);
    core = new DeviceCore(setup, this);
  }

  DeviceCore core() {
    return core;
  }

  JournalledStore store() {
    return store;
  }

  SimulatedThread thread() {
    return thread;
  }

  Set<DeviceSocket<?>> sockets() {
    return sockets;
  }

  /** Soon, on the device's thread. */
  void post(Consumer<DeviceCore> events) {
    thread.execute(() -> step(() -> events.accept(core)));
  }

  /** On the device's thread. */
  void step(Runnable events) {
    long readBefore = store.entriesRead();
    core.step(nowMillis(), device.machine().wallMillis(), events);
    long readingNanos = (store.entriesRead() - readBefore) * device.nanosPerEntryRead();
    store.onStepEnded();
    unsynced.add(new Commit(store.position(), effects));
    effects = new ArrayList<>();
    if (readingNanos > 0) {
      world.after(readingNanos, thread.process().freeze());
    }
    if (unsynced.size() == 1 && readingNanos > 0) {
      thread.execute(this::sync);
    } else if (unsynced.size() == 1) {
      sync();
    }
  }

  /** Holds an effect of this step back until the disk has it. */
  void onceDurable(Runnable effect) {
    effects.add(effect);
  }

  private void sync() {
    int commits = unsynced.size();
    if (store.position() == syncedPosition) {
      release(commits);
    } else {
      thread.after(world.dice().spread(300_000, 8_000_000), () -> release(commits));
    }
  }

  private void release(int commits) {
    for (int i = 0; i < commits; i++) {
      Commit commit = unsynced.remove();
      syncedPosition = commit.position;
      commit.effects.forEach(Runnable::run);
    }
    if (!unsynced.isEmpty()) {
      sync();
    }
  }

  boolean isSynced() {
    return unsynced.isEmpty();
  }

  /** What the disk holds now that the process has gone. */
  JournalledStore remains() {
    List<Integer> positions = new ArrayList<>(List.of(syncedPosition));
    unsynced.forEach(commit -> positions.add(commit.position));
    return store.reopenedAt(world.dice().pick(positions));
  }

  private long nowMillis() {
    return thread.ticker().nanoTime() / 1_000_000;
  }

  @Override
  public <F> Socket dial(ServerRole server, HostAndPort address, SocketEvents<F> events) {
    DeviceSocket<F> socket = new DeviceSocket<>(device, this, server, events);
    sockets.add(socket);
    thread.execute(() -> socket.dial(address));
    return socket;
  }

  @Override
  public void wakeAt(long atMillis) {
    long wake = ++wakesAsked;
    thread.after(
        atMillis * 1_000_000 - thread.ticker().nanoTime(),
        () -> {
          if (wake == wakesAsked) {
            step(() -> {});
          }
        });
  }

  @Override
  public RandomGenerator secrets() {
    return world.dice();
  }

  @Override
  public RandomGenerator chance() {
    return world.dice();
  }

  @Override
  public void report(String what, Throwable cause) {
    world.halt(device.name(), what + ": " + Throwables.getStackTraceAsString(cause));
  }
}
