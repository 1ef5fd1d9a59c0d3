package org.chainmail.lab;

import java.util.List;
import org.chainmail.cluster.Toolbox;
import org.chainmail.lab.bench.BenchCommand;
import org.chainmail.lab.bench.BenchProbeCommand;
import org.chainmail.lab.bench.BenchWorkerCommand;
import org.chainmail.lab.chaos.ChaosCommand;
import org.chainmail.lab.demo.DemoCommand;
import org.chainmail.lab.sim.SimCommand;

/** The commands for which the launcher adds this jar. It lists their names too. */
public final class LabToolbox implements Toolbox {
  @Override
  public List<Class<?>> commands() {
    return List.of(
        ChaosCommand.class,
        SimCommand.class,
        DemoCommand.class,
        BenchCommand.class,
        BenchWorkerCommand.class,
        BenchProbeCommand.class);
  }
}
