package org.chainmail.lab.bench.worker;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.workload.Draws;
import org.chainmail.lab.workload.Population;

/** The users here who are looking at a screen, each on one of their devices. */
final class Readers {
  private final WorkerContext stage;
  private final Map<Actor, Reader> readers = new HashMap<>();
  private final Map<EventLoop, Figures> figuresByLoop = new HashMap<>();

  Readers(WorkerContext stage, Fleet fleet) {
    this.stage = stage;
    Population population = stage.run.population();
    for (int user = 0; user < population.users(); user++) {
      RandomGenerator random = Draws.READING.of(stage.run.workload().seed(), user);
      if (random.nextDouble() < stage.run.assignment().getReadingShare()
          && stage.run.isHere(user)
          && !population.isHub(user)) {
        int[] devices = population.devicesOf(user).toArray();
        Actor actor = fleet.actor(devices[random.nextInt(devices.length)]);
        Figures figures = figuresByLoop.computeIfAbsent(actor.loop, _ -> new Figures());
        readers.put(actor, new Reader(stage, actor, figures, random));
      }
    }
  }

  void start() {
    readers.forEach((actor, reader) -> actor.loop.execute(() -> actor.startReading(reader)));
  }

  /** Call it after the stop. */
  void writeTo(Figures figures, Tally.Builder tally) {
    figuresByLoop.forEach(
        (loop, own) -> loop.submit(() -> figures.addAll(own)).syncUninterruptibly());
    tally.setReaders(readers.size()).setReadingFailures(stage.readingFailures.sum());
  }
}
