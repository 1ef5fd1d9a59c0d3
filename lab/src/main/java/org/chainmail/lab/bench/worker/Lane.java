package org.chainmail.lab.bench.worker;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.lab.link.Ticker;

/** One event loop, and what its devices have in common. */
record Lane(Ticker ticker, LoopDeliveries sightings, FrameCounts frames, LoopWatch watch) {
  static List<Lane> of(EventLoopGroup group) {
    List<Lane> lanes = new ArrayList<>();
    group.forEach(
        loop ->
            lanes.add(
                new Lane(
                    new Ticker((EventLoop) loop),
                    new LoopDeliveries(),
                    new FrameCounts(),
                    new LoopWatch())));
    return List.copyOf(lanes);
  }

  EventLoop loop() {
    return ticker.loop();
  }
}
