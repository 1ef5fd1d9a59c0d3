package org.chainmail.device.conversation;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EarlierCutoffs;
import org.chainmail.device.history.RangeFetch;
import org.chainmail.device.host.Callback;
import org.chainmail.device.keys.EarlierKeys;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.LateSeat;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.ShowReceipt;
import org.jspecify.annotations.Nullable;

/**
 * Opens the parts from before a restore to someone who was seated in this successor. Their shards
 * know nothing of that, so each is shown the seating, and again after any later restore.
 */
final class EarlierParts {
  private static final String NOTE = "seat-shown/";

  /** The relay's word, which only another shard checks. */
  private record Saved(Head previous, Entry entry, Receipt receipt) {}

  private final ActiveConversation own;
  private final ConversationState state;
  private final ActiveConversations all;
  private final Task task;
  private final LongSupplier restores;
  private final Backoff retries;
  private final Task passOnClaims;
  private @Nullable RosterLog passedOn;
  private boolean underWay;

  /** {@code restores} changes with each restore. */
  EarlierParts(ActiveConversation own, ActiveConversations all, Task task, LongSupplier restores) {
    this.own = own;
    this.all = all;
    this.task = task;
    this.restores = restores;
    state = own.state;
    retries = new Backoff(task, 1000, 600_000);
    passOnClaims =
        state
            .steps()
            .task(() -> EarlierCutoffs.uncollected(all.get(state.id()).state).forEach(all::review));
  }

  /** Whether a reader should wait for them. */
  boolean areOnTheirWay() {
    return retries.failures() == 0 && isDue();
  }

  /** False while there is nothing to do. */
  boolean advance() {
    shareKeys();
    takeOverTitle(state.view());
    RosterLog roster = state.view().roster();
    if (!roster.earlierCutoffs().isEmpty() && !roster.equals(passedOn)) {
      passedOn = roster;
      passOnClaims.inNextStep(); // They read this part's view from the store.
    }
    // The keys come first, so that the old messages do not show as locked.
    if (!underWay
        && isDue()
        && !own.keys.isAsking()
        && !own.keys.isWorthAwaiting()
        && retries.isReady()) {
      underWay = true;
      long version = version();
      read(
          state.id(), admittedAt(), seating -> openBefore(state.id(), List.of(), seating, version));
    }
    return underWay || isDue();
  }

  private void shareKeys() {
    List<View> later = new ArrayList<>(List.of(state.view()));
    for (View old = before(state.view()); old != null; old = before(old)) {
      if (!EarlierKeys.brought(old, state.view()).isEmpty()) {
        all.review(old.id()).keys.takeFrom(state.view());
      }
      if (state.isMember() && own.gap.isCurrent() && EarlierKeys.adopt(state, later, old)) {
        own.onNewKey();
      }
      later.add(old);
    }
  }

  /** Through the parts in between, which nothing wakes when an older one gets its key. */
  private void takeOverTitle(View part) {
    View old = part.awaitsEarlierTitle() ? before(part) : null;
    if (old != null) {
      takeOverTitle(old);
      View titled = before(part); // As it now stands.
      if (titled != null && !titled.title().isEmpty()) {
        Titles.takeOver(all.get(part.id()).state, titled);
      }
    }
  }

  private @Nullable View before(View part) {
    return part.access().charter().restored().map(it -> all.view(it.predecessor())).orElse(null);
  }

  private boolean isDue() {
    return state.view().lateAdmissionOf(state.user()).isPresent()
        && !state.view().standing().isForked()
        && !state.store().note(NOTE + state.id(), Decoder::u64).equals(Optional.of(version()));
  }

  private long admittedAt() {
    return state.view().lateAdmissionOf(state.user()).orElseThrow();
  }

  private long version() {
    return restores.getAsLong() + admittedAt();
  }

  private void openBefore(ConversationId part, List<Entry> later, Saved seating, long version) {
    read(
        part,
        0,
        first -> {
          if (MalformedException.orEmpty(() -> LateSeat.continuedBy(first.entry)).isEmpty()) {
            state.store().putNote(NOTE + state.id(), new Encoder().u64(version).toBytes());
            retries.reset();
            underWay = false;
            return;
          }
          List<Entry> foundings = Stream.concat(Stream.of(first.entry), later.stream()).toList();
          LateSeat seat = new LateSeat(foundings, seating.previous, seating.entry, seating.receipt);
          Runnable next = () -> openBefore(seat.part(), foundings, seating, version);
          show(seat, () -> showAgainIfShort(seat, next));
        });
  }

  /** A further restore may have lost the showing before the part was read. */
  private void showAgainIfShort(LateSeat seat, Runnable then) {
    Control.Found found = (Control.Found) Control.of(seat.foundings().getFirst());
    if (all.headIndex(seat.part()) < found.predecessor().orElseThrow().lastAgreed().index()) {
      show(seat, then);
    } else {
      then.run();
    }
  }

  private void show(LateSeat seat, Runnable then) {
    ShowReceipt.Builder shown = ShowReceipt.newBuilder().setLateSeat(Protos.bytes(seat.encode()));
    state
        .requests()
        .ask(
            seat.part().shard(),
            DeviceFrame.newBuilder().setShowReceipt(shown),
            task.after(
                reply -> {
                  if (reply.hasDone()) {
                    all.get(seat.part())
                        .whenCaughtUp(
                            Callback.of(task.after(_ -> then.run()), task.after(_ -> fail())));
                  } else {
                    fail();
                  }
                }));
  }

  private void read(ConversationId part, long index, Consumer<Saved> then) {
    state
        .requests()
        .ask(
            part.shard(),
            RangeFetch.read(part, index, 1),
            task.after(
                reply -> savedIn(reply.getDelivery(), part).ifPresentOrElse(then, this::fail)));
  }

  private static Optional<Saved> savedIn(Delivery delivery, ConversationId part) {
    return MalformedException.orEmpty(
        () ->
            Protos.entries(part, delivery.getEntriesList()).stream()
                .findFirst()
                .map(
                    entry ->
                        new Saved(
                            Protos.headBefore(delivery.getIndex(), delivery.getPrevious()),
                            entry,
                            Receipt.decode(delivery.getReceipt().toByteArray()))));
  }

  private void fail() {
    underWay = false;
    retries.fail();
  }
}
