package org.chainmail.connectors.pipe;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** How the requests of one {@link Operations} bear on each other, outside the device's queue. */
public enum Order {
  /** They are one program's, which reads all events until it ends. */
  AS_GIVEN,
  /** Each has a caller of its own, who takes one answer. None waits for another. */
  APART;

  Executor newExecutor() {
    return this == AS_GIVEN
        ? Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())
        : Thread::startVirtualThread;
  }
}
