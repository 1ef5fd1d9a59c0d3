package org.chainmail.relay.shard;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.chainmail.protocol.Hash;

/** Keeps one device from filling the queues in which all devices' requests wait. Thread-safe. */
final class FairShare {
  /** Several times what the client library ever has open. */
  static final int OPEN_REQUESTS = 256;

  private final Multiset<Hash> open = ConcurrentHashMultiset.create();

  /** Starts a request, or throws {@link RequestRefused}. */
  <T> CompletableFuture<T> admit(Hash device, Supplier<CompletableFuture<T>> request) {
    if (open.count(device) >= OPEN_REQUESTS) {
      throw RequestRefused.busy("a device may have " + OPEN_REQUESTS + " requests open in a shard");
    }
    CompletableFuture<T> started = request.get();
    open.add(device);
    return started.whenComplete((_, _) -> open.remove(device));
  }
}
