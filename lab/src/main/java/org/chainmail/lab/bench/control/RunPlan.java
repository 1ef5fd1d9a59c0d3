package org.chainmail.lab.bench.control;

import org.chainmail.lab.workload.Draws;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Schedule;
import org.chainmail.lab.workload.Workload;

/** What every process of a run derives from its assignment. */
public record RunPlan(Assignment assignment, Population population) {

  /** Each costs as much as 25 others. This share gives the whole hospital 300. */
  private static final int DEVICES_PER_FULL_DEVICE = 499;

  private static final int MOST_FULL_DEVICES = 300;

  /** A small run has a larger share, up to one in 99, so that they are still worth reporting. */
  private static final int FEW_FULL_DEVICES = 10;

  private static final int LEAST_FULL_DEVICE_INTERVAL = 99;

  public static RunPlan of(Assignment assignment) {
    Workload written = Workload.parse(assignment.getWorkload().toByteArray());
    Workload workload =
        written
            .scaled(assignment.getScale())
            .asHotAs(written, assignment.getHotKindsList())
            .withRateFactor(assignment.getRateFactor())
            .withHistoryCap(assignment.getHistoryCap());
    return new RunPlan(assignment, new Population(workload, assignment.getRegionalShare()));
  }

  public Workload workload() {
    return population.workload();
  }

  public Schedule schedule() {
    return new Schedule(population, assignment.getVanishShare());
  }

  /** Whether this worker has the user. A user's devices are never split between workers. */
  public boolean isHere(int user) {
    return assignment.getWorkers() == 1
        || assignment.getWorkerOfUser(user) == assignment.getWorker();
  }

  /**
   * Whether a device has a disk and a thread of its own, and shares no check. It starts empty, so
   * it needs to be online before time 0, and a witness to confirm the checkpoints that it joins at.
   */
  public boolean isFullDevice(int device) {
    return device >= population.devices()
        || (device % fullDeviceInterval() == 0
            && assignment.getWitnessed()
            && !assignment.getLight()
            && population.startsOnline(device)
            && !population.isHub(population.owner(device)));
  }

  private int fullDeviceInterval() {
    int devices = population.devices();
    return Math.max(
        Math.ceilDiv(devices, MOST_FULL_DEVICES),
        Math.clamp(
            devices / FEW_FULL_DEVICES, LEAST_FULL_DEVICE_INTERVAL, DEVICES_PER_FULL_DEVICE));
  }

  public boolean isBrowser(int device) {
    return Draws.BROWSERS.of(workload().seed(), device).nextDouble() < assignment.getBrowserShare();
  }

  /** When anything still owed counts as infinitely late. */
  public long deadlineMicros() {
    // A rehearsal is untimed, and runs on cold code whatever the machine.
    int graces = assignment.getRehearsal() ? 6 : 1;
    return workload().endMicros() + graces * Workload.GRACE_MICROS;
  }
}
