package org.chainmail.lab.bench.worker;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.workload.Event;
import org.jspecify.annotations.Nullable;

/**
 * Every message that is addressed to a device of this worker, with one slot for each such device.
 * It is laid out before time 0, and one thread at a time fills it in. Whether a delivery is a
 * sample depends on what becomes of its send, so the {@link Judge} decides that at the end.
 */
final class DeliveryBook {
  static final int RACE = -1;

  private final int[] numbers;
  private final long[] times;
  private final int[] conversations;
  private final int[] kinds;
  private final int[] firstSlots;
  private final int[] devices;
  private final BitSet unscheduled;
  private final long[] places;

  /** 0, or how many messages the device had been shown, then the microseconds that it took. */
  private final long[] arrivals;

  private final Set<Copy> locked = ConcurrentHashMap.newKeySet();
  private final Set<Copy> tooLate = ConcurrentHashMap.newKeySet();

  private record Copy(int device, long place) {}

  /** Takes messages in order. */
  static final class Builder {
    private final ImmutableIntArray.Builder numbers = ImmutableIntArray.builder();
    private final ImmutableLongArray.Builder times = ImmutableLongArray.builder();
    private final ImmutableIntArray.Builder conversations = ImmutableIntArray.builder();
    private final ImmutableIntArray.Builder kinds = ImmutableIntArray.builder();
    private final ImmutableIntArray.Builder firstSlots = ImmutableIntArray.builder().add(0);
    private final ImmutableIntArray.Builder devices = ImmutableIntArray.builder();
    private final BitSet unscheduled = new BitSet();
    private int slots;

    /**
     * @param recipients the devices of those who are members by the schedule
     * @param others those of users who may be members by the chain
     */
    void add(Event.Send send, int[] recipients, int[] others) {
      int[] sortedDevices = Ints.concat(recipients, others);
      Arrays.sort(sortedDevices);
      for (int other : others) {
        unscheduled.set(slots + Arrays.binarySearch(sortedDevices, other));
      }
      numbers.add(send.number());
      times.add(send.atMicros());
      conversations.add(send.conversation());
      kinds.add(send.race() == Event.Send.NO_RACE ? send.kind() : RACE);
      devices.addAll(sortedDevices);
      slots = Math.addExact(slots, sortedDevices.length);
      firstSlots.add(slots);
    }
  }

  DeliveryBook(Builder built) {
    numbers = built.numbers.build().toArray();
    times = built.times.build().toArray();
    conversations = built.conversations.build().toArray();
    kinds = built.kinds.build().toArray();
    firstSlots = built.firstSlots.build().toArray();
    devices = built.devices.build().toArray();
    unscheduled = built.unscheduled;
    places = new long[numbers.length];
    arrivals = new long[devices.length];
  }

  /**
   * Records that a device was shown a send.
   *
   * @param turn counts the device's messages from 1
   * @return what is wrong with that, if anything
   */
  @Nullable Violation record(int number, int device, long place, int turn, long nowMicros) {
    int message = Arrays.binarySearch(numbers, number);
    if (message < 0) {
      return null; // History for a user who was added later.
    }
    int slot = Arrays.binarySearch(devices, firstSlots[message], firstSlots[message + 1], device);
    if (slot >= 0) {
      if (arrivals[slot] != 0) {
        return Violation.DUPLICATES;
      }
      arrivals[slot] = (long) turn << 32 | Latencies.between(times[message], nowMicros);
    }
    if (places[message] == Place.UNKNOWN) {
      places[message] = place;
    }
    return places[message] == place ? null : Violation.ORDER_DISAGREEMENTS;
  }

  /** The device gave up waiting for a message's key and went on: late, not lost. Thread-safe. */
  void recordLocked(int device, long place) {
    locked.add(new Copy(device, place));
  }

  void recordTooLate(int device, long place) {
    tooLate.add(new Copy(device, place));
  }

  boolean wasTooLate(int device, long place) {
    return tooLate.contains(new Copy(device, place));
  }

  boolean wasLocked(int device, long place) {
    return locked.contains(new Copy(device, place));
  }

  /**
   * A device that is still online and has not been shown the message, and is expected to, or -1.
   */
  int awaitedBy(int message, Attendance attendance, Predicate<Seat> expected, long nowMicros) {
    for (int slot = firstSlots[message]; slot < firstSlots[message + 1]; slot++) {
      int device = devices[slot];
      if (turn(slot) == 0
          && isScheduled(slot)
          && attendance.onlineUntil(device, times[message]) > nowMicros
          && expected.test(new Seat(conversations[message], attendance.owner(device)))) {
        return device;
      }
    }
    return -1;
  }

  /** Whether the schedule counts the slot's device as a member's. */
  boolean isScheduled(int slot) {
    return !unscheduled.get(slot);
  }

  int messages() {
    return numbers.length;
  }

  int number(int message) {
    return numbers[message];
  }

  long atMicros(int message) {
    return times[message];
  }

  int conversation(int message) {
    return conversations[message];
  }

  /** Or {@link #RACE}. */
  int kind(int message) {
    return kinds[message];
  }

  /** Where devices here saw it. */
  long place(int message) {
    return places[message];
  }

  int firstSlot(int message) {
    return firstSlots[message];
  }

  int device(int slot) {
    return devices[slot];
  }

  /** 0 if the device was never shown the message. */
  int turn(int slot) {
    return (int) (arrivals[slot] >>> 32);
  }

  int tookMicros(int slot) {
    return turn(slot) == 0 ? Latencies.INFINITE : (int) arrivals[slot];
  }
}
