package org.chainmail.relay.credit;

import org.chainmail.relay.peer.Traffic;
import org.chainmail.wire.relay.DeviceFrame;

/** Sorts requests into the kinds of traffic that queue apart, at a gateway and at a leader. */
public final class Lanes {
  private Lanes() {}

  /** All catching up that nobody waits for counts as syncs. */
  public static Traffic of(DeviceFrame request) {
    return switch (request.getKindCase()) {
      case APPEND -> Traffic.APPENDS;
      case SYNC -> request.getSync().getAwaited() ? Traffic.OTHER_REQUESTS : Traffic.SYNCS;
      case READ -> request.getRead().getBackground() ? Traffic.SYNCS : Traffic.OTHER_REQUESTS;
      case PUT_CHUNK, GET_CHUNK -> Traffic.FILES;
      default -> Traffic.OTHER_REQUESTS;
    };
  }
}
