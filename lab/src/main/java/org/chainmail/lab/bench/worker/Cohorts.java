package org.chainmail.lab.bench.worker;

import java.util.BitSet;
import java.util.function.IntPredicate;
import org.chainmail.lab.bench.control.Run;

/** The devices and shards whose deliveries are also reported apart. */
record Cohorts(IntPredicate isFullDevice, IntPredicate isHitUser, IntPredicate isHitSlot) {
  static Cohorts of(Run run) {
    BitSet hitUsers = new BitSet();
    run.assignment().getHitUsersList().forEach(hitUsers::set);
    return new Cohorts(
        run::isFullDevice, hitUsers::get, run.assignment().getHitSlotsList()::contains);
  }
}
