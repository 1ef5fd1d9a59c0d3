package org.chainmail.device.directory;

import com.google.protobuf.InvalidProtocolBufferException;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Steps;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Bindings;

/**
 * Keeps the authority's sealed word of its user's staff number and account. Whenever a node knows
 * of another, it trades with the authority, which so gets back what a restore has lost.
 */
public final class KeptBindings {
  private static final String NOTE = "bindings";

  /** All of a hospital's devices first fetch theirs at about the same time. */
  private static final long LONGEST_SPREAD_MILLIS = 600_000;

  private static final long SHORTEST_SPREAD_MILLIS = 1000;

  private final Steps steps;
  private final DeviceStore store;
  private final AuthorityAsker authority;
  private boolean isTrading;

  public KeptBindings(Steps steps, DeviceStore store, AuthorityAsker authority) {
    this.steps = steps;
    this.store = store;
    this.authority = authority;
  }

  public void onBoundAt(long serial) {
    long held = kept().getSerial();
    if (serial != held && !isTrading) {
      isTrading = true;
      // A serial is a time. The older it is, the likelier that a backup has it.
      tradeWithin(serial < held ? 0 : (steps.wallMillis() - serial) / 100);
    }
  }

  private void tradeWithin(long millis) {
    long spread = Math.min(Math.max(millis, SHORTEST_SPREAD_MILLIS), LONGEST_SPREAD_MILLIS);
    steps
        .task(
            () ->
                authority.ask(
                    AuthorityRequest.newBuilder().setOwnBindings(kept()),
                    Callback.of(reply -> keep(reply.getBindings()), _ -> tradeWithin(2 * spread))))
        .in(steps.jittered(spread));
  }

  private void keep(Bindings bindings) {
    store.putNote(NOTE, bindings.toByteArray());
    isTrading = false;
  }

  private Bindings kept() {
    byte[] note = store.note(NOTE);
    try {
      return note == null ? Bindings.getDefaultInstance() : Bindings.parseFrom(note);
    } catch (InvalidProtocolBufferException _) {
      return Bindings.getDefaultInstance(); // It is fetched again.
    }
  }
}
