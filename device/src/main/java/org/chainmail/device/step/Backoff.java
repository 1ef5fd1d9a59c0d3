package org.chainmail.device.step;

/** Waits that double with each failure, spread so that devices do not move in step. */
public final class Backoff {
  private final Task task;
  private final long firstMillis;
  private final long longestMillis;
  private int failures;
  private long readyAtMillis;

  public Backoff(Task task, long firstMillis, long longestMillis) {
    this.task = task;
    this.firstMillis = firstMillis;
    this.longestMillis = longestMillis;
  }

  public void fail() {
    long wait = Math.min(firstMillis << Math.min(failures++, 20), longestMillis);
    readyAtMillis = task.steps.nowMillis() + task.steps.jittered(wait);
  }

  /** Somebody is waiting now, so the present wait ends within about this long. */
  public void shorten(long millis) {
    readyAtMillis = Math.min(readyAtMillis, task.steps.nowMillis() + task.steps.jittered(millis));
  }

  public void reset() {
    failures = 0;
  }

  public int failures() {
    return failures;
  }

  /** If not, the task is set for when it will be. */
  public boolean isReady() {
    if (failures == 0 || task.steps.nowMillis() >= readyAtMillis) {
      return true;
    }
    task.at(readyAtMillis);
    return false;
  }
}
