package org.chainmail.client.engine;

import org.chainmail.protocol.Fault;
import org.chainmail.wire.relay.RelayFrame;

/**
 * An order to erase comes later in the chain than what it erases. So on meeting a missing body, the
 * device verifies ahead, keeping nothing but hashes, until it finds that order or the head.
 */
final class ErasureScout {

  private final Room room;
  private final long erased;
  private final Lookahead ahead;
  private boolean reading;

  ErasureScout(Room room, long erased) {
    this.room = room;
    this.erased = erased;
    this.ahead = new Lookahead(room.view().chain(), room::hashAt);
  }

  void advance() {
    if (!reading) {
      reading = true;
      room.ask(
          Range.read(room.id, ahead.state().head().index() + 1, Lookahead.PAGE_ENTRIES),
          this::onRead);
    }
  }

  private void onRead(RelayFrame reply) {
    reading = false;
    try {
      if (reply.hasDelivery() && reply.getDelivery().getEntriesCount() == 0) {
        onHeadReached();
      } else if (reply.getDelivery().getIndex() == ahead.state().head().index() + 1
          && reply.hasDelivery()) {
        verify(Page.of(room.id, reply.getDelivery()).after(ahead.state().head()));
      } else {
        room.fetcher.fail();
      }
    } catch (Broken broken) {
      room.brokenLink(broken);
      room.fetcher.onScoutEnded();
      room.fetcher.fail();
    }
  }

  private void verify(Page page) throws Broken {
    long base = page.oldestBase();
    if (base >= 0 && ahead.hashAt(base) == null) {
      room.backfill().want(base);
      room.fetcher.fail();
      return;
    }
    ahead.extend(page, room.engine.trust);
    if (ahead.state().access().erasedBefore() > erased) {
      room.intake.allowErasure(ahead.state().access().erasedBefore(), true);
      room.fetcher.onScoutEnded();
    }
  }

  private void onHeadReached() throws Broken {
    if (ahead.state().access().isMember(room.engine.user())
        || ahead.state().head().index() < erased) {
      throw new Broken(erased, Fault.MISSING_BODY);
    }
    // The order may lie past this user's removal. The messages will show as unreadable.
    room.intake.allowErasure(ahead.state().head().index() + 1, false);
    room.fetcher.onScoutEnded();
  }
}
