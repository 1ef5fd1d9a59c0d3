package org.chainmail.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.chainmail.lab.chaos.devices.CrashableDevices;
import org.chainmail.lab.chaos.devices.Order;
import org.chainmail.lab.workload.Event;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Schedule;
import org.chainmail.lab.workload.Workload;

/**
 * Has a ward's devices act out a workload, on time whatever the cluster does. One send in twenty is
 * strict and one in fifty is cancelled, so that refusals are put to the test too.
 */
final class Load implements AutoCloseable {
  private static final int STRICT_EVERY = 20;
  private static final int CANCEL_EVERY = 50;
  private static final Duration ENROLMENT_RETRY = Duration.ofMillis(500);

  private final Ward ward;
  private final CrashableDevices fleet;
  private final Population population;
  private final boolean plainSendsOnly;
  private final Map<Integer, CompletableFuture<String>> conversations = new HashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean stopped;

  /** Enrols the workload's devices and founds its conversations. History and links are ignored. */
  Load(Ward ward, Workload workload, boolean plainSendsOnly) throws IOException {
    this.ward = ward;
    this.fleet = ward.fleet();
    this.population = new Population(workload);
    this.plainSendsOnly = plainSendsOnly;
    for (int device = 0; device < population.devices(); device++) {
      fleet.enrol(device(device), user(population.owner(device)));
    }
    fleet.devices().forEach(fleet::open);
    for (int number = 0; number < population.conversations(); number++) {
      int[] members = population.members(number);
      found(number, population.firstDevice(members[0]), members);
    }
    ward.await(
        "the conversations to be founded",
        () -> conversations.values().stream().allMatch(CompletableFuture::isDone));
    for (int device = 0; device < population.devices(); device++) {
      if (!population.startsOnline(device)) {
        fleet.close(device(device));
      }
    }
  }

  /** The workload goes on in the background until it ends or is closed. */
  void start() {
    threads.execute(this::follow);
  }

  @Override
  public void close() {
    stopped = true;
    threads.close();
  }

  private void follow() {
    long startNanos = System.nanoTime();
    for (Schedule schedule = new Schedule(population); schedule.hasNext(); ) {
      Event event = Objects.requireNonNull(schedule.next());
      long dueNanos = startNanos + TimeUnit.MICROSECONDS.toNanos(event.atMicros());
      while (!stopped && System.nanoTime() - dueNanos < 0) {
        LockSupport.parkNanos(Math.min(dueNanos - System.nanoTime(), ENROLMENT_RETRY.toNanos()));
      }
      if (stopped) {
        return;
      }
      act(event);
    }
  }

  private void act(Event event) {
    String device = device(event.device());
    switch (event) {
      case Event.Send send -> {
        if (send.creates()) {
          found(send.conversation(), send.device(), send.members());
        }
        tell(
            send.conversation(),
            id -> new Order.Send(device, id, send.number(), send.bytes(), manner(send)));
      }
      case Event.Replace change ->
          tell(
              change.conversation(),
              id -> new Order.Replace(device, id, user(change.removed()), user(change.added())));
      case Event.Drop _ -> fleet.close(device);
      case Event.Return _ -> fleet.open(device);
      case Event.Join join -> threads.execute(() -> join(device, user(join.user())));
    }
  }

  private Order.Manner manner(Event.Send send) {
    if (!plainSendsOnly && send.number() % STRICT_EVERY == STRICT_EVERY - 1) {
      return Order.Manner.STRICT;
    }
    return !plainSendsOnly && send.number() % CANCEL_EVERY == CANCEL_EVERY - 2
        ? Order.Manner.THEN_CANCEL
        : Order.Manner.PLAIN;
  }

  private void found(int number, int founder, int[] members) {
    List<String> users = Arrays.stream(members).mapToObj(this::user).toList();
    conversations.put(number, ward.found(device(founder), "c" + number, users));
  }

  private void tell(int conversation, Function<String, Order> order) {
    var _ =
        Objects.requireNonNull(conversations.get(conversation))
            .thenAccept(id -> fleet.tell(order.apply(id)));
  }

  private void join(String device, String user) {
    while (!stopped) {
      try {
        fleet.enrol(device, user);
        fleet.open(device);
        return;
      } catch (IOException | RuntimeException authorityIsDown) {
        LockSupport.parkNanos(ENROLMENT_RETRY.toNanos());
      }
    }
  }

  private static String device(int number) {
    return "d" + number;
  }

  private String user(int number) {
    return ward.user("u" + number);
  }
}
