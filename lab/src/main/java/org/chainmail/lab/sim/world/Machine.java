package org.chainmail.lab.sim.world;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A server or a phone: its clock, its disk and its way to the network. It runs one process. */
public final class Machine {
  private final World world;
  private final String name;
  private final MemoryDisk disk;
  private final Multiset<Machine> cuts = HashMultiset.create();
  private final List<Runnable> atNextStart = new ArrayList<>();
  private @Nullable SimulatedProcess process;
  private final Uplink uplink;
  private @Nullable Uplink trouble;
  private int unpluggings;
  private long skewMillis;

  /** A machine's link. Each packet takes up to {@code jitterNanos} longer. */
  public record Uplink(long delayNanos, long jitterNanos, long bytesPerSecond) {
    public static final Uplink DATA_CENTRE = new Uplink(150_000, 200_000, 100_000_000);
  }

  public Machine(World world, String name, Uplink uplink) {
    this.world = world;
    this.name = name;
    this.uplink = uplink;
    disk = new MemoryDisk(world.dice());
  }

  public World world() {
    return world;
  }

  public String name() {
    return name;
  }

  public MemoryDisk disk() {
    return disk;
  }

  public long wallMillis() {
    return world.millis() + skewMillis;
  }

  public void shiftClock(long millis) {
    skewMillis += millis;
  }

  public Uplink usualUplink() {
    return uplink;
  }

  Uplink uplink() {
    return trouble == null ? uplink : trouble;
  }

  /** Takes the place of the usual link, unless it is null. */
  public void setTrouble(@Nullable Uplink slower) {
    trouble = slower;
  }

  /** Like every cut it is silent: no connection is closed. Gives the undoing. */
  public Runnable unplug() {
    unpluggings++;
    return () -> unpluggings--;
  }

  /** In this direction only. Gives the undoing. */
  public Runnable cutWayTo(Machine other) {
    cuts.add(other);
    return () -> cuts.remove(other);
  }

  public boolean reaches(Machine other) {
    return equals(other) || (unpluggings + other.unpluggings == 0 && !cuts.contains(other));
  }

  /** Null while it is down. */
  public @Nullable SimulatedProcess process() {
    return process;
  }

  public SimulatedProcess start() {
    if (process != null) {
      throw new IllegalStateException(name + " is already running");
    }
    process = new SimulatedProcess(this);
    atNextStart.forEach(Runnable::run);
    atNextStart.clear();
    return process;
  }

  /** Ends the process. The system closes its sockets, and keeps what was written to the disk. */
  public void kill() {
    stop().forEach(Runnable::run);
    disk.onCrash(false);
  }

  /** Unsynced writes may be lost, and peers hear nothing until the machine is back. */
  public void cutPower() {
    atNextStart.addAll(stop());
    disk.onCrash(true);
  }

  /** Whether it answers a call to a port on which nothing listens. */
  boolean hasPower() {
    return process != null || atNextStart.isEmpty();
  }

  private List<Runnable> stop() {
    SimulatedProcess ending = process;
    process = null;
    return ending == null ? List.of() : ending.end();
  }
}
