package org.chainmail.device.conversation;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;

/**
 * Goes through all of a device's conversations once for each piece of the authority's news, so that
 * one which nobody opens is seen to as well.
 */
public final class Sweep {
  private static final int CONVERSATIONS_PER_STEP = 128;

  /** Every device hears the news at once, so the work that it leads to must be spread out. */
  public interface Job {
    /** Changes with the news. Zero while there has been none. */
    long version();

    /** Those that the news may concern, in the order in which to see to them. */
    default List<ConversationId> conversationsIn(DeviceStore store) {
      return List.copyOf(store.conversations());
    }

    /** Whether it went on before some work had ended, so that the next start must sweep again. */
    default boolean isUnfinished() {
      return false;
    }

    /** Runs {@code then} once the conversation has been seen to, at once or in a later step. */
    void visit(ConversationId id, Runnable then);
  }

  private final String note;
  private final DeviceStore store;
  private final Job job;
  private final Task task;
  private final int width;
  private Iterator<ConversationId> left = Collections.emptyIterator();
  private long sweeping;
  private int underWay;

  /** {@code width} is how many conversations may be under way at once. */
  public Sweep(String note, Steps steps, DeviceStore store, int width, Job job) {
    this.note = note;
    this.store = store;
    this.job = job;
    this.width = width;
    task = steps.task(this::advance);
  }

  public void review() {
    if (job.version() != sweeping) {
      sweeping = job.version();
      if (!Arrays.equals(store.note(note), Longs.toByteArray(sweeping))) {
        left = job.conversationsIn(store).iterator();
        task.in(0);
      }
    }
  }

  private void advance() {
    for (int i = 0; i < CONVERSATIONS_PER_STEP && underWay < width && left.hasNext(); i++) {
      underWay++;
      job.visit(
          left.next(),
          () -> {
            underWay--;
            task.in(0);
          });
    }
    if (underWay == 0 && !left.hasNext() && !job.isUnfinished()) {
      store.putNote(note, Longs.toByteArray(sweeping));
    }
  }
}
