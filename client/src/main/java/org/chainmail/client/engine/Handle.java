package org.chainmail.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.client.Alarm;
import org.chainmail.client.Arrival;
import org.chainmail.client.Conversation;
import org.chainmail.client.Item;
import org.chainmail.client.Mark;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Payload;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Subscription;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Letter;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Protos;

/** Carries each call on a conversation to the device's thread. */
final class Handle implements Conversation {
  private final LocalDevice device;
  private final Engine engine;
  private final Steps steps;
  private final ConversationId id;

  Handle(LocalDevice device, Engine engine, ConversationId id) {
    this.device = device;
    this.engine = engine;
    this.steps = engine.steps;
    this.id = id;
  }

  @Override
  public ConversationId id() {
    return id;
  }

  private Room room() {
    return engine.room(id);
  }

  @Override
  public Send send(Payload payload, SendOptions options) {
    Payload copy = new Payload(payload.type(), payload.bytes().clone());
    List<Hash> chunks = Chunks.citedBy(copy, options);
    return enqueue(
        options,
        () -> {
          View view = room().view();
          // What this step has verified so far has not been shown to anybody.
          long seen = Math.max(0, Math.min(options.seen().orElse(view.shown()), view.shown()));
          Spans skipped = options.skipped().through(seen).joinedTo(Letter.MOST_SKIPPED_SPANS);
          return new Outgoing.Post(copy, seen, skipped, options.strict(), chunks);
        });
  }

  private Send change(Control control) {
    Seats.requireValid(control);
    return enqueue(SendOptions.DEFAULT, () -> new Outgoing.Change(control));
  }

  private Send enqueue(SendOptions options, Supplier<Outgoing.Intent> intent) {
    Ticket ticket = new Ticket(options.id().orElseGet(SendId::random), this);
    steps.submit(
        () -> room().outbox.enqueue(ticket, intent.get(), options.expiry()),
        List.of(ticket.queued(), ticket.settled()));
    return ticket;
  }

  @Override
  public void cancel(SendId send) {
    steps.submit(() -> room().outbox.cancel(send));
  }

  @Override
  public CompletableFuture<List<Unsent>> unsent() {
    return steps.call(
        () -> {
          List<Outgoing> sends = new ArrayList<>(engine.store.setbacks(id));
          sends.addAll(engine.store.pending(id, Integer.MAX_VALUE));
          List<Unsent> unsent = new ArrayList<>();
          for (Outgoing send : sends) {
            if (send.intent() instanceof Outgoing.Post post && !send.isOverruled()) {
              boolean stopping = send.doom() != null && send.isPending();
              unsent.add(
                  new Unsent(
                      send.id(),
                      post.payload(),
                      send.writtenAtMillis(),
                      post.strict(),
                      stopping,
                      send.outcome()));
            }
          }
          return unsent;
        });
  }

  @Override
  public CompletableFuture<List<Overruled>> overruled() {
    return steps.call(
        () -> {
          List<Overruled> overruled = new ArrayList<>();
          for (Outgoing send : engine.store.setbacks(id)) {
            if (send.doom() != null && send.outcome() instanceof Outcome.Saved saved) {
              overruled.add(new Overruled(send.id(), send.doom(), saved.index(), saved.hash()));
            }
          }
          return overruled;
        });
  }

  @Override
  public void dismiss(SendId send) {
    steps.submit(
        () -> {
          Outgoing stored = engine.store.outgoing(send);
          if (stored != null && stored.outcome() instanceof Outcome.Refused) {
            engine.store.forget(send);
            room().markChanged();
          } else if (stored != null && stored.isOverruled()) {
            engine.store.put(stored.doomed(null)); // Its id must still be known as used.
            room().markChanged();
          }
        });
  }

  @Override
  public Send changeMembers(List<UserId> removed, List<Control.Seat> added) {
    Control.Members change = new Control.Members(List.copyOf(removed), List.copyOf(added));
    Seats.requireValid(change);
    return enqueue(
        SendOptions.DEFAULT,
        () ->
            new Outgoing.Change(
                Seats.asMeant(
                    change, room().view().access(), engine.store.pending(id, Integer.MAX_VALUE))));
  }

  @Override
  public Send changeRights(List<Control.Seat> seats) {
    List<UserId> users = seats.stream().map(Control.Seat::user).toList();
    return change(new Control.Members(List.of(), List.copyOf(seats), users));
  }

  @Override
  public Send leave() {
    return remove(engine.user());
  }

  @Override
  public Send eraseBefore(long index) {
    return change(new Control.Erase(Protos.index(index)));
  }

  @Override
  public CompletableFuture<Send> continueInSuccessor() {
    // In this order: the witness may show that entries are missing, and the relay then gets its
    // turn.
    return device
        .heads()
        .removals(id)
        .thenCompose(removals -> catchUp().thenApply(_ -> removals))
        .thenCompose(
            removals ->
                steps.<NewConversation>promise(
                    result -> Succession.describe(room(), removals, result)))
        .thenCompose(device::found);
  }

  @Override
  public CompletableFuture<Summary> summary() {
    return steps.promise(this::summarize);
  }

  private void summarize(CompletableFuture<Summary> result) {
    Room room = room();
    if (room.exists()) {
      steps.complete(result, Summaries.of(room));
    } else {
      steps.fail(result, "this user is not a member of a conversation " + id);
    }
  }

  @Override
  public CompletableFuture<Summary> catchUp() {
    return steps.promise(
        result -> {
          Room room = room();
          long ticket = room.fetcher.refresh();
          if (room.view().chain().isEmpty()) {
            engine.foreground.enter(id);
          }
          room.until(
              () -> {
                boolean heard =
                    room.fetcher.isAnswered(ticket) || room.view().standing().isForked();
                if (!heard || room.isCatchingUp()) {
                  return false;
                }
                engine.foreground.leave(id);
                summarize(result);
                return true;
              });
        });
  }

  @Override
  public CompletableFuture<Optional<Long>> metAtMillis() {
    return steps.call(() -> new Arrivals(engine.store, id).of(0).map(Arrival::atMillis));
  }

  @Override
  public CompletableFuture<List<Item>> before(long index, int count) {
    return steps.promise(result -> new Timeline(room()).before(Math.max(0, index), count, result));
  }

  @Override
  public CompletableFuture<List<Item>> from(long index, int count) {
    return steps.promise(result -> new Timeline(room()).from(bounded(index), count, result));
  }

  @Override
  public Subscription follow(long index, Consumer<Message> reader) {
    AtomicBoolean open = new AtomicBoolean(true);
    steps.submit(() -> new Timeline(room()).follow(bounded(index), reader, open));
    return () -> {
      open.set(false);
      steps.submit(this::room);
    };
  }

  @Override
  public CompletableFuture<List<Long>> crossedBy(Message message) {
    return steps.call(() -> new Crossings(room()).missedBy(message));
  }

  @Override
  public CompletableFuture<Void> acknowledgeAlarms() {
    return steps.perform(
        () -> {
          Room room = room();
          View view = room.view();
          boolean mended =
              view.standing().alarms().stream()
                  .allMatch(
                      alarm ->
                          alarm instanceof Alarm.BrokenLink link
                              && (link.index() <= view.head().index() || room.isCurrent()));
          if (mended && room.exists()) {
            room.put(view.with(view.standing().withAlarmsAcknowledged()));
          }
        });
  }

  @Override
  public CompletableFuture<List<StoredEntry>> entries(long index, int limit) {
    return steps.promise(result -> new Timeline(room()).entries(bounded(index), limit, result));
  }

  @Override
  public CompletableFuture<List<EpochKey>> keys() {
    return steps.call(() -> List.copyOf(room().view().keyring().keys().values()));
  }

  @Override
  public CompletableFuture<Hash> putChunk(byte[] data) {
    return Chunks.put(engine, id, data, /* draft= */ false);
  }

  @Override
  public CompletableFuture<Hash> putDraftChunk(byte[] data) {
    return Chunks.put(engine, id, data, /* draft= */ true);
  }

  @Override
  public CompletableFuture<byte[]> getChunk(Hash digest) {
    return Chunks.get(engine, id, digest);
  }

  @Override
  public CompletableFuture<Void> putMark(byte[] mark) {
    return Marks.put(engine, id, mark.clone());
  }

  @Override
  public CompletableFuture<List<Mark>> marks() {
    return Marks.get(engine, id, /* own= */ false);
  }

  @Override
  public CompletableFuture<Optional<Mark>> ownMark() {
    return Marks.get(engine, id, /* own= */ true)
        .thenApply(marks -> marks.stream().filter(it -> it.user().equals(engine.user())).findAny());
  }

  private static long bounded(long index) {
    return Math.clamp(index, 0, Long.MAX_VALUE / 2);
  }
}
