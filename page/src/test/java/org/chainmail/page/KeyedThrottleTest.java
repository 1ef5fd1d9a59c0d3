package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class KeyedThrottleTest {
  @Test
  void aThousandRequestsThatWaitCostOneJobEachAfterAPause() {
    List<String> story = new ArrayList<>();
    Queue<Runnable> timers = new ArrayDeque<>();
    KeyedThrottle<String> pacer =
        new KeyedThrottle<>(
            (delay, work) -> {
              story.add(delay.toMillis() + " ms");
              timers.add(work);
            },
            Duration.ofMillis(50),
            (key, onDone) -> {
              story.add(key);
              onDone.run();
            });

    pacer.request("first");
    for (int i = 0; i < 1000; i++) {
      pacer.request("busy ward");
    }
    pacer.request("quiet chat");
    while (!timers.isEmpty()) {
      timers.remove().run();
    }

    assertThat(story)
        .containsExactly("0 ms", "first", "50 ms", "busy ward", "50 ms", "quiet chat", "50 ms");
  }

  @Test
  void aFlushStartsAllThatWaitAndEndsWithTheLast() {
    List<String> story = new ArrayList<>();
    Queue<Runnable> timers = new ArrayDeque<>();
    Queue<Runnable> underWay = new ArrayDeque<>();
    KeyedThrottle<String> pacer =
        new KeyedThrottle<>(
            (_, work) -> timers.add(work),
            Duration.ofSeconds(5),
            (key, onDone) -> {
              story.add(key);
              underWay.add(onDone);
            });
    List.of("ward", "chat", "ward 2").forEach(pacer::request);
    timers.remove().run();

    pacer.flush(() -> story.add("flushed"));
    underWay.remove().run();
    underWay.remove().run();
    assertThat(story).containsExactly("ward", "chat", "ward 2");

    underWay.remove().run();
    assertThat(story).endsWith("flushed");
  }
}
