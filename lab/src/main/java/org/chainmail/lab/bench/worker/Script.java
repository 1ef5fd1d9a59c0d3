package org.chainmail.lab.bench.worker;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.workload.Event;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Schedule;

/**
 * The part of the schedule that concerns one worker.
 *
 * @param own what its devices do, in order
 * @param changes every worker's changes of members, by number
 */
record Script(
    List<Event> own,
    DeliveryBook ledger,
    Attendance attendance,
    List<Event.Replace> changes,
    int unsendable) {

  static Script of(RunPlan run) {
    return new Reader(run).read();
  }

  <T extends Event> List<T> own(Class<T> type) {
    return own.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static final class Reader {
    private final RunPlan run;
    private final Attendance attendance;
    private final DeliveryBook.Builder ledger = new DeliveryBook.Builder();
    private final List<Event> own = new ArrayList<>();
    private final List<Event.Replace> changes = new ArrayList<>();

    /** By conversation, the users here whom any change names, so that only its chain can tell. */
    private final SetMultimap<Integer, Integer> unsure = LinkedHashMultimap.create();

    private final BitSet devicesHere = new BitSet();

    /** Empty for the users of other workers. */
    private final int[][] devicesOf;

    private int[] recipients = new int[0];

    Reader(RunPlan run) {
      this.run = run;
      Population population = run.population();
      attendance = new Attendance(population);
      devicesOf = new int[population.users()][];
      int[] none = {};
      Arrays.setAll(devicesOf, u -> run.isHere(u) ? population.devicesOf(u).toArray() : none);
      Arrays.stream(devicesOf).flatMapToInt(Arrays::stream).forEach(devicesHere::set);
      devicesHere.stream()
          .filter(d -> !population.startsOnline(d))
          .forEach(attendance::startsAbsent);
    }

    Script read() {
      // A pass of its own, since a message may land after an addition that was scheduled later.
      run.schedule().forEachRemaining(this::noteNamed);
      Schedule schedule = run.schedule();
      schedule.forEachRemaining(this::take);
      return new Script(own, new DeliveryBook(ledger), attendance, changes, schedule.unsendable());
    }

    private void noteNamed(Event event) {
      if (event instanceof Event.Replace change) {
        IntStream.of(change.removed(), change.added())
            .filter(run::isHere)
            .forEach(user -> unsure.put(change.conversation(), user));
      }
    }

    private void take(Event event) {
      if (event instanceof Event.Join join && run.isHere(join.user())) {
        devicesHere.set(join.device());
        devicesOf[join.user()] = Ints.concat(devicesOf[join.user()], new int[] {join.device()});
      }
      boolean isOwn = devicesHere.get(event.device());
      if (isOwn) {
        own.add(event);
      }
      switch (event) {
        case Event.Send send -> address(send, isOwn);
        case Event.Replace change -> {
          attendance.note(change);
          changes.add(change);
        }
        case Event.Drop _, Event.Return _, Event.Join _ -> {
          if (isOwn) {
            attendance.note(event);
          }
        }
      }
    }

    private void address(Event.Send send, boolean isOwn) {
      int[] timed = devicesOf(send.members(), send.device());
      int[] others = {};
      if (unsure.containsKey(send.conversation())) {
        Set<Integer> users = new HashSet<>(unsure.get(send.conversation()));
        Arrays.stream(send.members()).forEach(users::remove);
        others = devicesOf(Ints.toArray(users), send.device());
      }
      if (timed.length > 0 || others.length > 0 || isOwn) {
        ledger.add(send, timed, others);
      }
    }

    private int[] devicesOf(int[] users, int except) {
      int count = 0;
      for (int user : users) {
        for (int device : devicesOf[user]) {
          if (device != except) {
            recipients = Ints.ensureCapacity(recipients, count + 1, count);
            recipients[count++] = device;
          }
        }
      }
      return Arrays.copyOf(recipients, count);
    }
  }
}
