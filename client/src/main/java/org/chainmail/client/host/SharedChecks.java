package org.chainmail.client.host;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.chainmail.device.chain.VerifiedDeliveries;
import org.chainmail.protocol.Head;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayAddress;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * Lets devices in one process share the result of verifying a delivery. Only successes are kept, in
 * a small table where a newer one displaces an older. Thread-safe.
 */
public final class SharedChecks implements VerifiedDeliveries {
  /** A result is wanted for a moment only, and a larger table would burden the collector. */
  private static final int PLACES = 1 << 10;

  /** Behind a longer check so many devices would gather that they then kept a thread for long. */
  private static final int MOST_ENTRIES_AWAITED = 32;

  private static final int LARGEST_DELIVERY_BYTES = 512 * 1024;

  private final AtomicReferenceArray<@Nullable Result> table = new AtomicReferenceArray<>(PLACES);
  private final AtomicReferenceArray<@Nullable CompletableFuture<Void>> underWay =
      new AtomicReferenceArray<>(PLACES);

  private final Interner<RelayAddress> addresses = Interners.newWeakInterner();

  /** An equal frame. Each device would otherwise keep its own copies of a large cluster's list. */
  @SuppressWarnings("unchecked") // The result is of the frame's own class.
  <F> F sharingAddresses(F frame) {
    if (!(frame instanceof RelayFrame greeting && greeting.hasWelcome())) {
      return frame;
    }
    RelayFrame.Builder shared = greeting.toBuilder();
    shared
        .getWelcomeBuilder()
        .clearRelays()
        .addAllRelays(Lists.transform(greeting.getWelcome().getRelaysList(), addresses::intern));
    return (F) shared.build();
  }

  /**
   * A delivery reaches all its recipients at one moment. So the first runs {@code intake}, and the
   * others are told when that has ended, instead of repeating it on every thread.
   *
   * @return null if {@code intake} was run
   */
  @Nullable CompletableFuture<Void> runUnlessBegun(Delivery delivery, Runnable intake) {
    int place = place(delivery);
    if (delivery.getEntriesCount() > MOST_ENTRIES_AWAITED || isFor(table.get(place), delivery)) {
      intake.run();
      return null;
    }
    CompletableFuture<Void> own = new CompletableFuture<>();
    CompletableFuture<Void> other = underWay.compareAndExchange(place, null, own);
    if (other == null) {
      try {
        intake.run();
      } finally {
        underWay.set(place, null);
        own.complete(null);
      }
    }
    return other;
  }

  @Override
  public @Nullable Result find(Head previous, Delivery delivery) {
    Result result = table.get(place(delivery));
    return result != null
            && result.previous().equals(previous)
            && isSame(result.delivery(), delivery)
        ? result
        : null;
  }

  @Override
  public void put(Result result) {
    if (result.delivery().getSerializedSize() <= LARGEST_DELIVERY_BYTES) {
      table.set(place(result.delivery()), result);
    }
  }

  private static boolean isFor(@Nullable Result result, Delivery delivery) {
    return result != null
        && result.delivery().getIndex() == delivery.getIndex()
        && isSame(result.delivery().getConversation(), delivery.getConversation());
  }

  private static int place(Delivery delivery) {
    long run = 31 * delivery.getIndex() + delivery.getEntriesCount();
    return (int) (delivery.getConversation().hashCode() + run) & (PLACES - 1);
  }

  private static boolean isSame(Delivery one, Delivery other) {
    if (one.getIndex() != other.getIndex()
        || one.getEntriesCount() != other.getEntriesCount()
        || !isSame(one.getReceipt(), other.getReceipt())) {
      return false;
    }
    for (int i = 0; i < one.getEntriesCount(); i++) {
      if (!isSame(one.getEntries(i), other.getEntries(i))) {
        return false;
      }
    }
    return true;
  }

  /** A ByteString compares a byte at a time, and a ByteBuffer a vector at a time. */
  private static boolean isSame(ByteString one, ByteString other) {
    return one.asReadOnlyByteBuffer().equals(other.asReadOnlyByteBuffer());
  }
}
