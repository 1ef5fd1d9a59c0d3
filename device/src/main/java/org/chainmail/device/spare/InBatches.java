package org.chainmail.device.spare;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;

/** Does a job in many conversations, a few at a time, and gives those in which it failed. */
final class InBatches {
  private static final int AT_ONCE = 64;

  private final Steps steps;
  private final BiConsumer<ConversationId, Consumer<Boolean>> job;
  private final List<ConversationId> failed = new ArrayList<>();

  InBatches(Steps steps, BiConsumer<ConversationId, Consumer<Boolean>> job) {
    this.steps = steps;
    this.job = job;
  }

  void run(List<ConversationId> all, Consumer<List<ConversationId>> then) {
    run(Lists.partition(List.copyOf(all), AT_ONCE).iterator(), then);
  }

  private void run(Iterator<List<ConversationId>> batches, Consumer<List<ConversationId>> then) {
    if (!batches.hasNext()) {
      then.accept(failed);
      return;
    }
    Countdown.forEach(
        batches.next(),
        (id, ended) ->
            job.accept(
                id,
                done -> {
                  if (!done) {
                    failed.add(id);
                  }
                  ended.run();
                }),
        () -> steps.task(() -> run(batches, then)).in(0));
  }
}
