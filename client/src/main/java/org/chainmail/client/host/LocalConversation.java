package org.chainmail.client.host;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.client.Conversation;
import org.chainmail.client.Extracted;
import org.chainmail.client.Item;
import org.chainmail.client.Mark;
import org.chainmail.client.Message;
import org.chainmail.client.Overruled;
import org.chainmail.client.Payload;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Subscription;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.content.Chunks;
import org.chainmail.device.content.SealedMarks;
import org.chainmail.device.host.Callback;
import org.chainmail.device.wards.Extraction;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Protos;

/** Carries each call on a conversation to the device's thread. */
record LocalConversation(CoreThread thread, ConversationId id) implements Conversation {
  @Override
  public Send send(Payload payload, SendOptions options) {
    Payload copy = new Payload(payload.type(), payload.bytes().clone());
    SendId send = options.id().orElseGet(SendId::random);
    return Ticket.issue(
        thread,
        send,
        id,
        (core, ticket) -> core.conversation(id).send(copy, options.withId(send), ticket));
  }

  @Override
  public Send changeMembers(List<UserId> removed, List<Control.Seat> added) {
    Control.Members change = new Control.Members(List.copyOf(removed), List.copyOf(added));
    Seats.requireValid(change);
    return Ticket.issue(
        thread,
        SendId.random(),
        id,
        (core, ticket) ->
            core.conversation(id)
                .changeMembers(change.removed(), change.added(), ticket.id(), ticket));
  }

  @Override
  public Send changeRights(List<Control.Seat> seats) {
    List<UserId> users = seats.stream().map(Control.Seat::user).toList();
    return change(new Control.Members(List.of(), List.copyOf(seats), users));
  }

  @Override
  public Send leave() {
    return remove(thread.core().signer().certificate().subject());
  }

  @Override
  public Send eraseBefore(long index) {
    return change(new Control.Erase(Protos.index(index)));
  }

  @Override
  public Send rename(String title) {
    return Ticket.issue(
        thread,
        SendId.random(),
        id,
        (core, ticket) -> core.conversation(id).rename(title, ticket.id(), ticket));
  }

  @Override
  public Send hold(boolean held) {
    return change(new Control.Hold(held));
  }

  @Override
  public Extracted extract(Instant from, Instant until, OutputStream out) throws IOException {
    Extraction parts = call(core -> core.extract(from.toEpochMilli(), until.toEpochMilli())).join();
    while (!parts.isWhole()) {
      out.write(thread.<byte[]>ask((_, part) -> parts.next(part)).join());
    }
    return parts.contents();
  }

  private Send change(Control control) {
    Seats.requireValid(control);
    return Ticket.issue(
        thread,
        SendId.random(),
        id,
        (core, ticket) -> core.conversation(id).change(control, ticket.id(), ticket));
  }

  @Override
  public CompletableFuture<Send> continueInSuccessor() {
    return Ticket.whenQueued(
        thread, (core, ticket) -> core.conversation(id).continueInSuccessor(ticket.id(), ticket));
  }

  @Override
  public void cancel(SendId send) {
    thread.tell(core -> core.conversation(id).cancel(send));
  }

  @Override
  public void dismiss(SendId send) {
    thread.tell(core -> core.conversation(id).dismiss(send));
  }

  @Override
  public CompletableFuture<List<Unsent>> unsent() {
    return call(ConversationCore::unsent);
  }

  @Override
  public CompletableFuture<List<Overruled>> overruled() {
    return call(ConversationCore::overruled);
  }

  @Override
  public CompletableFuture<Summary> summary() {
    return ask((core, result) -> core.summary(result));
  }

  @Override
  public CompletableFuture<Summary> catchUp() {
    return ask(ConversationCore::catchUp);
  }

  @Override
  public CompletableFuture<Optional<Long>> metAtMillis() {
    return call(ConversationCore::metAtMillis);
  }

  @Override
  public CompletableFuture<List<Item>> before(long index, int count) {
    return ask((core, result) -> core.before(index, count, result));
  }

  @Override
  public CompletableFuture<List<Item>> from(long index, int count) {
    return ask((core, result) -> core.from(index, count, result));
  }

  @Override
  public Subscription follow(long index, Consumer<Message> reader) {
    AtomicBoolean open = new AtomicBoolean(true);
    thread.tell(core -> core.conversation(id).follow(index, reader, open::get));
    return () -> {
      open.set(false);
      thread.tell(core -> core.conversation(id).review());
    };
  }

  @Override
  public CompletableFuture<List<Long>> crossedBy(Message message) {
    return call(core -> core.crossedBy(message, Limits.BASE_REACH));
  }

  @Override
  public CompletableFuture<Void> acknowledgeAlarms() {
    return thread.perform(core -> core.conversation(id).acknowledgeAlarms());
  }

  @Override
  public CompletableFuture<List<StoredEntry>> entries(long index, int limit) {
    return ask((core, result) -> core.entries(index, limit, result));
  }

  @Override
  public CompletableFuture<List<EpochKey>> keys() {
    return call(ConversationCore::keys);
  }

  @Override
  public CompletableFuture<Attachment> upload(OutgoingFile file) {
    return ask((core, result) -> core.upload(file, result));
  }

  @Override
  public CompletableFuture<byte[]> download(Attachment file) {
    return ask((core, result) -> core.download(file, result));
  }

  @Override
  public CompletableFuture<byte[]> piece(Attachment file, int number) {
    return ask((core, result) -> core.piece(file, number, result));
  }

  @Override
  public CompletableFuture<Hash> putChunk(byte[] data) {
    return putChunk(data.clone(), /* draft= */ false);
  }

  @Override
  public CompletableFuture<Hash> putDraftChunk(byte[] data) {
    return putChunk(data.clone(), /* draft= */ true);
  }

  private CompletableFuture<Hash> putChunk(byte[] data, boolean draft) {
    Chunks.requireValid(data);
    return ask((core, result) -> core.putChunk(data, draft, result));
  }

  @Override
  public CompletableFuture<byte[]> getChunk(Hash digest) {
    return ask((core, result) -> core.getChunk(digest, result));
  }

  @Override
  public CompletableFuture<Void> putMark(byte[] mark) {
    byte[] copy = mark.clone();
    SealedMarks.requireValid(copy);
    return thread.await((core, done) -> core.conversation(id).putMark(copy, done));
  }

  @Override
  public CompletableFuture<List<Mark>> marks() {
    return ask(ConversationCore::marks);
  }

  @Override
  public CompletableFuture<Optional<Mark>> ownMark() {
    return ask(ConversationCore::ownMark);
  }

  private <T> CompletableFuture<T> call(Function<ConversationCore, T> query) {
    return thread.call(core -> query.apply(core.conversation(id)));
  }

  private <T> CompletableFuture<T> ask(BiConsumer<ConversationCore, Callback<T>> command) {
    return thread.ask((core, result) -> command.accept(core.conversation(id), result));
  }
}
