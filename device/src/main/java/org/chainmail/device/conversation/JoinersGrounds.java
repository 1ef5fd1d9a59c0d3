package org.chainmail.device.conversation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.Appointments;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.chain.RulingProofs;
import org.chainmail.device.history.RangeFetch;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Countdown;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure.Placed;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.witness.RosterProof;

/**
 * Fetches what allowed an order to erase, where that lies before the checkpoint at which its
 * author's device joined: the appointments, and the lifting of a hold.
 */
record JoinersGrounds(View view, StoredEntry order, Requests requests, DeviceStore store) {
  /**
   * Gives the order's proof with those, or nothing if there are none.
   *
   * @param holdIndex of the newest hold, or -1
   */
  void fetch(long holdIndex, Consumer<Optional<RosterProof>> then) {
    List<Long> lacking = new ArrayList<>(Appointments.lacking(order, view));
    findRelease(
        holdIndex < 0 ? Long.MAX_VALUE : holdIndex + 1,
        release -> {
          release.ifPresent(lacking::add);
          prove(lacking, then);
        });
  }

  private void findRelease(long from, Consumer<Optional<Long>> then) {
    if (from >= view.origin().joined().size()) {
      then.accept(Optional.empty());
      return;
    }
    requests.ask(
        view.id().shard(),
        RangeFetch.read(view.id(), from, Limits.CHECKPOINT_INTERVAL),
        reply -> {
          List<Entry> page = entriesIn(reply);
          for (int i = 0; i < page.size(); i++) {
            if (isRelease(page.get(i))) {
              then.accept(Optional.of(from + i));
              return;
            }
          }
          findRelease(page.isEmpty() ? Long.MAX_VALUE : from + page.size(), then);
        });
  }

  /** They are only a hint of which index to have proved. */
  private List<Entry> entriesIn(RelayFrame reply) {
    return MalformedException.orEmpty(
            () -> Optional.of(Protos.entries(view.id(), reply.getDelivery().getEntriesList())))
        .orElse(List.of());
  }

  private static boolean isRelease(Entry entry) {
    return entry.header().kind() == Kind.HOLD
        && MalformedException.orEmpty(() -> Optional.of(Control.of(entry)))
            .equals(Optional.<Control>of(new Control.Hold(false)));
  }

  private void prove(List<Long> indexes, Consumer<Optional<RosterProof>> then) {
    Receipt receipt = Objects.requireNonNull(view.receipt());
    Map<Long, Placed> proved = new HashMap<>();
    Countdown.forEach(
        indexes,
        (index, done) ->
            requests.ask(
                view.id().shard(),
                EntryProof.request(view.id(), index, receipt.head().index()),
                reply -> {
                  EntryProof.first(view.id(), reply)
                      .filter(it -> it.index() == index)
                      .filter(it -> receipt.statement().includes(it.head(), it.proof().path()))
                      .ifPresent(it -> proved.put(index, placed(it, reply)));
                  done.run();
                }),
        () ->
            then.accept(
                proved.isEmpty()
                    ? Optional.empty()
                    : RulingProofs.of(view, order.index(), store, proved)));
  }

  private static Placed placed(EntryProof first, RelayFrame reply) {
    return new Placed(
        Protos.headBefore(first.index(), reply.getProofs().getEntries(0).getPrevious()),
        first.entry(),
        first.proof().path());
  }
}
