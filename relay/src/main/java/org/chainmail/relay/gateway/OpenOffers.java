package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Offer;

/** The offers that one connection has been passed, and has not answered. Not thread-safe. */
final class OpenOffers {
  private static final int MOST = 1024;

  private final Map<ByteString, Long> indexes = new HashMap<>(0);

  void add(Offer offer) {
    if (indexes.size() >= MOST) {
      indexes.clear();
    }
    indexes.put(offer.getConversation(), offer.getIndex());
  }

  /** Whether the run is a guess that an offer has overtaken, so that a better one will follow. */
  boolean overtook(Append run) {
    return run.getUnprompted() && run.getIndex() < indexes.getOrDefault(run.getConversation(), 0L);
  }

  /** Whether an offer was open in the run's conversation. It no longer is. */
  boolean settle(Append run) {
    return !indexes.isEmpty() && indexes.remove(run.getConversation()) != null;
  }
}
