package org.chainmail.lab.bench.probe;

import org.chainmail.lab.bench.control.MachineTicks;

/** What the cores of some machines did, in ticks. */
public record MachineTime(
    int cores, long computing, long kernel, long others, long diskWait, long stolen, long idle) {
  public static final MachineTime NONE = new MachineTime(0, 0, 0, 0, 0, 0, 0);

  static MachineTime between(MachineTicks before, MachineTicks after) {
    long user = after.getOwnUser() - before.getOwnUser();
    long kernel = after.getOwnKernel() - before.getOwnKernel();
    return new MachineTime(
        after.getCores(),
        user,
        kernel,
        after.getBusy() - before.getBusy() - user - kernel,
        after.getDiskWait() - before.getDiskWait(),
        after.getStolen() - before.getStolen(),
        after.getIdle() - before.getIdle());
  }

  /** The same machine, for longer. */
  MachineTime followedBy(MachineTime later) {
    return sum(later.cores, later);
  }

  public MachineTime beside(MachineTime another) {
    return sum(cores + another.cores, another);
  }

  private MachineTime sum(int allCores, MachineTime other) {
    return new MachineTime(
        allCores,
        computing + other.computing,
        kernel + other.kernel,
        others + other.others,
        diskWait + other.diskWait,
        stolen + other.stolen,
        idle + other.idle);
  }

  /** Processes and cores are counted apart, so an idle rest can come out just below zero. */
  public double percentOf(long ticks) {
    return 100.0 * Math.max(0, ticks) / (computing + kernel + others + diskWait + stolen + idle);
  }
}
