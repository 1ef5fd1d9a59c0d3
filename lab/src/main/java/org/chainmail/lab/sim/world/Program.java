package org.chainmail.lab.sim.world;

/** A server or a device, and the machine that it runs on. */
public interface Program {
  Machine machine();

  /** Starts it from what its disk holds. */
  void start();

  default String name() {
    return machine().name();
  }
}
