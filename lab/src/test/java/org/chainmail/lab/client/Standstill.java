package org.chainmail.lab.client;

import static org.junit.jupiter.api.Assumptions.abort;

import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.chaos.faults.HungDisk;

/** The ways in which a server does no work while its sockets stay open. */
enum Standstill {
  FROZEN,
  HUNG_DISK;

  /** Gives what ends it. */
  Runnable strike(Server server) {
    long pid = server.pid().orElseThrow();
    if (this == HUNG_DISK) {
      return HungDisk.of(pid).orElseGet(() -> abort("strace cannot attach"))::close;
    }
    server.pause();
    Hospital.eventually(() -> Disks.isStill(pid));
    return server::resume;
  }
}
