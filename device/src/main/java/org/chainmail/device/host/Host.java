package org.chainmail.device.host;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.chainmail.frames.identity.ServerRole;

/** What a device's core runs on. No call may lead back into the core before it returns. */
public interface Host {
  /** So many entries are worth a pass of their own for signatures, which can use all cores. */
  int BULK = 320;

  /**
   * Connects, checks the server's identity and proves the device's. The socket opens or closes in
   * bounded time, and says so in later steps.
   */
  <F> Socket dial(ServerRole server, HostAndPort address, SocketEvents<F> events);

  /** Asks for a step at this time, or later, in place of any asked for before. */
  void wakeAt(long nowMillis);

  /** For keys, nonces and ids. */
  RandomGenerator secrets();

  /** For whatever only keeps devices from moving in step. */
  RandomGenerator chance();

  /** The one that all the machine's processes share until it reboots, if the host knows of one. */
  default Optional<MonotonicClock> machineClock() {
    return Optional.empty();
  }

  /** Something went wrong that only the log can be told. */
  void report(String what, Throwable cause);

  /** For public-key work, which the host may spread over its cores. */
  default <T> Stream<T> inBulk(List<T> items) {
    return items.stream();
  }
}
