package org.chainmail.lab.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.device.DeviceCore;
import org.chainmail.lab.liar.LaterForm;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.World;

/** What users do to their devices that takes them away for a while. */
final class Interruptions {
  private final World world;
  private final List<Runnable> resumptions = new ArrayList<>();
  private boolean calm;

  Interruptions(World world) {
    this.world = world;
  }

  /** From now on nobody restores or suspends a device, which would be a fault. */
  void calmDown() {
    calm = true;
    resumptions.forEach(Runnable::run);
    resumptions.clear();
  }

  void suspend(SimulatedDevice device, Duration time) {
    if (!calm) {
      world.recordFault("SUSPEND %s for %d ms".formatted(device.name(), time.toMillis()));
      device.run(DeviceCore::suspend);
      resumeAfter(time, () -> device.run(DeviceCore::resume));
    }
  }

  void reopen(SimulatedDevice device, Duration time) {
    SimulatedProcess process = device.machine().process();
    Runnable exit =
        () -> {
          if (process != null && process.isAlive()) {
            world.recordFault("CLOSE %s for %d ms".formatted(device.name(), time.toMillis()));
            device.machine().kill();
            resumeAfter(calm ? Duration.ZERO : time, device::start);
          }
        };
    device.run(
        core -> {
          if (!calm) {
            core.close();
            core.afterCommit(() -> device.onceDurable(() -> world.after(0, exit)));
          }
        });
  }

  void outgrow(SimulatedDevice device, LaterForm form, Duration time) {
    if (!calm) {
      world.recordFault("OUTGROW %s for %d ms".formatted(device.name(), time.toMillis()));
      device.outgrow(form);
      resumeAfter(time, () -> update(device));
    }
  }

  private void update(SimulatedDevice device) {
    device.update();
    if (device.machine().process() != null) {
      device.machine().kill();
      device.start();
    }
  }

  private void resumeAfter(Duration time, Runnable resumption) {
    resumptions.add(resumption);
    world.after(
        time,
        () -> {
          if (resumptions.remove(resumption)) {
            resumption.run();
          }
        });
  }

  void restore(SimulatedDevice device, Duration age) {
    if (device.isSignIn()) {
      return; // It has no folder.
    }
    device.backUp();
    world.after(
        age,
        () -> {
          if (!calm && device.machine().process() != null) {
            device.machine().kill();
            device.restoreAtNextStart();
            device.start();
          }
        });
  }
}
