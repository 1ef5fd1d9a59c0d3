package org.chainmail.device.chain;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.relay.ProvenEntry;
import org.chainmail.wire.witness.RosterProof;

/** Knows where a chain's holds and orders to erase lie, and proves entries to the witness. */
public final class RulingProofs {
  private static final String NOTE = "rulings/";

  /**
   * The indexes of a chain's newest hold, furthest order to erase, newest order for an earlier
   * part, and newest lifting of a hold. 0 stands for none.
   */
  private record Newest(long hold, long order, long earlier, long release) {
    static Newest of(ConversationId id, DeviceStore store) {
      return store
          .note(
              NOTE + id,
              in -> new Newest(in.u64(), in.u64(), in.u64(), in.hasMore() ? in.u64() : 0))
          .orElse(new Newest(0, 0, 0, 0));
    }
  }

  private RulingProofs() {}

  /** For a verified hold or order, so that any member can give it to a witness that lacks it. */
  public static void onVerified(StoredEntry stored, ConversationState state) {
    Newest was = Newest.of(state.id(), state.store());
    Control control = Control.of(stored.entry());
    long index = stored.index();
    boolean furthest = control.equals(new Control.Erase(state.view().access().erasedBefore()));
    Encoder now =
        new Encoder()
            .u64(control.equals(new Control.Hold(true)) ? index : was.hold)
            .u64(furthest ? index : was.order)
            .u64(control instanceof Control.EraseEarlier ? index : was.earlier)
            .u64(control.equals(new Control.Hold(false)) ? index : was.release);
    state.store().putNote(NOTE + state.id(), now.toBytes());
  }

  /** The indexes of those that the witness should keep. 0 stands for none. */
  public static Stream<Long> newestIn(ConversationId id, DeviceStore store) {
    Newest newest = Newest.of(id, store);
    return Stream.of(newest.hold, newest.order, newest.earlier, newest.release);
  }

  /** Whether the device has seen a hold lifted there. */
  public static boolean hasRelease(ConversationId id, DeviceStore store) {
    return Newest.of(id, store).release > 0 || LostHolds.witnessedLifting(id, store).isPresent();
  }

  /** The index of the order that erases furthest, or 0. */
  public static long furthestOrderIn(ConversationId id, DeviceStore store) {
    return Newest.of(id, store).order;
  }

  /** Empty if the device lacks the entry, or joined after it. */
  public static Optional<RosterProof> of(View view, long index, DeviceStore store) {
    return of(view, index, store, Map.of());
  }

  /** With grounds from before the device's checkpoint, by index, each under the view's receipt. */
  public static Optional<RosterProof> of(
      View view, long index, DeviceStore store, Map<Long, LateErasure.Placed> fetched) {
    Receipt receipt = view.receipt();
    if (receipt == null) {
      return Optional.empty();
    }
    StoredChain chain = new StoredChain(store, view, receipt);
    return store.entries(view.id(), index, index).stream()
        .filter(_ -> index >= chain.firstIndex())
        .map(stored -> proof(stored, chain, fetched))
        .findAny();
  }

  private static RosterProof proof(
      StoredEntry stored, StoredChain chain, Map<Long, LateErasure.Placed> fetched) {
    RosterProof.Builder proof =
        RosterProof.newBuilder()
            .setReceipt(Protos.bytes(chain.receipt().encode()))
            .setEntry(
                ProvenEntry.newBuilder()
                    .setIndex(stored.index())
                    .setPrevious(Protos.bytes(stored.previous()))
                    .setEntry(Protos.bytes(stored.entry().encode()))
                    .addAllPath(Lists.transform(chain.placed(stored).path(), Protos::bytes)));
    if (stored.entry().header().kind() == Kind.ERASE) {
      proof.setGrounds(Protos.bytes(grounds(stored, chain, fetched)));
    }
    return proof.build();
  }

  /** A backup may lack them too. It is likeliest to have the oldest, so those give way. */
  private static byte[] grounds(
      StoredEntry order, StoredChain chain, Map<Long, LateErasure.Placed> fetched) {
    DeviceStore store = chain.store();
    boolean isForEarlier = Control.of(order.entry()) instanceof Control.EraseEarlier;
    List<View> newestFirst =
        Stream.concat(
                Stream.of(chain.view()),
                Seam.allBefore(chain.view(), store).stream()
                    .filter(_ -> isForEarlier)
                    .map(Seam::old))
            .toList();
    Optional<LateErasure.Placed> release =
        Stream.concat(
                fetched.values().stream().filter(it -> it.entry().header().kind() == Kind.HOLD),
                newestFirst.stream()
                    .flatMap(
                        part ->
                            Stream.concat(
                                LostHolds.witnessedLifting(part.id(), store).stream()
                                    .filter(_ -> !part.id().equals(chain.view().id())),
                                releaseIn(part, chain))))
            .findFirst();
    List<LateErasure.Placed> appointments =
        Appointments.behind(order, newestFirst.reversed(), store, fetched);
    while (true) {
      byte[] encoded = new LateErasure.Grounds(appointments, release).encode();
      if (encoded.length <= PostLimits.GROUNDS_BYTES) {
        return encoded;
      }
      appointments = appointments.subList(1 + appointments.size() / 8, appointments.size());
    }
  }

  private static Stream<LateErasure.Placed> releaseIn(View part, StoredChain holder) {
    long index = Newest.of(part.id(), holder.store()).release;
    boolean holdsOrder = part.id().equals(holder.view().id());
    return holder.store().entries(part.id(), index, index).stream()
        .filter(_ -> index > 0 && (!holdsOrder || index >= holder.firstIndex()))
        .map(stored -> holdsOrder ? holder.placed(stored) : StoredChain.signed(stored));
  }
}
