package org.chainmail.client;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Carrier;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Patient;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.host.CoreThread;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.content.Chunks;
import org.chainmail.device.content.SealedMarks;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * A handle on one conversation. It holds no state, so it costs nothing to keep or to drop. No call
 * blocks. Sends and changes land in the order in which they were made.
 *
 * <p>It outlasts a restore, but indexes then start again, and one that it is given counts in its
 * own part. So use a message's index on {@code part(message.conversation())}.
 */
public final class Conversation
    implements Carrier<Send, CompletableFuture<Attachment>, CompletableFuture<byte[]>> {
  private final CoreThread thread;
  private final ConversationId id;
  private final List<Condition> required;

  Conversation(CoreThread thread, ConversationId id) {
    this(thread, id, List.of());
  }

  private Conversation(CoreThread thread, ConversationId id, List<Condition> required) {
    this.thread = thread;
    this.id = id;
    this.required = required;
  }

  public ConversationId id() {
    return id;
  }

  public Send send(String text) {
    return send(Payload.ofText(text), SendOptions.DEFAULT);
  }

  public Send send(String text, SendOptions options) {
    return send(Payload.ofText(text), options);
  }

  @Override
  public Send send(Payload payload, SendOptions options) {
    Payload copy = new Payload(payload.type(), payload.bytes().clone());
    long calledAt = System.nanoTime();
    return issue(
        options.id().orElseGet(SendId::random),
        (core, send, watcher) ->
            core.send(copy, agedSince(calledAt, options).withId(send), watcher));
  }

  /** So that a wait for the device's thread does not make it seem written after the next one. */
  private static SendOptions agedSince(long nanos, SendOptions options) {
    Duration age = options.age().plusNanos(System.nanoTime() - nanos);
    return options.age().isPositive() && age.compareTo(options.expiry()) < 0
        ? options.withAge(age)
        : options;
  }

  /**
   * What is queued through the handle that this gives goes only while the condition holds, and is
   * otherwise refused. That is checked as it leaves, once the device has caught up.
   */
  public Conversation requiring(Condition condition) {
    return new Conversation(
        thread, id, Stream.concat(required.stream(), Stream.of(condition)).toList());
  }

  /** What it {@linkplain #requiring requires}. */
  public List<Condition> conditions() {
    return required;
  }

  /** Another part of its history, which {@linkplain #requiring requires} the same. */
  public Conversation part(ConversationId other) {
    return new Conversation(thread, other, required);
  }

  /** As {@link Device#acknowledge}, for a message of any part of this conversation. */
  public Send acknowledge(Message urgent) {
    return part(urgent.conversation())
        .issue(
            Citation.of(Citation.Kind.ACKNOWLEDGEMENT, urgent).remarkId(),
            (core, _, watcher) -> core.acknowledge(urgent, watcher));
  }

  /** For one of this user's messages, in any part. See {@link Content#withdrawing}. */
  public Send withdraw(Message own) {
    return Content.withdrawing(own).sendTo(this, SendOptions.DEFAULT);
  }

  /**
   * On all of this user's devices, only mentions and urgent messages then make a sound or wake a
   * phone. It needs the authority.
   */
  public CompletableFuture<Void> setMuted(boolean muted) {
    return thread.await((core, done) -> core.attention().setMuted(id, muted, done));
  }

  public CompletableFuture<Boolean> isMuted() {
    return thread.call(
        core -> core.conversation(id).summary().filter(core.attention()::isMuted).isPresent());
  }

  /** Stops trying a pending send. The chain decides, so it may still turn out saved. */
  public void cancel(SendId send) {
    thread.tell(core -> core.conversation(id).cancel(send));
  }

  /** This device's pending and refused messages, oldest first. They survive a restart. */
  public CompletableFuture<List<Unsent>> unsent() {
    return call(ConversationCore::unsent);
  }

  /** The same for all else that it has queued, such as changes of members. */
  public CompletableFuture<List<UnsentChange>> unsentChanges() {
    return call(ConversationCore::unsentChanges);
  }

  /** Members who have left the hospital, even if they are back, and have yet to be dropped. */
  public CompletableFuture<List<UserId>> departed() {
    return call(ConversationCore::departed);
  }

  /**
   * This device's messages that landed although they were cancelled or had expired, until they are
   * dismissed. Tell their author, and their readers with {@link #explainOverruled}.
   */
  public CompletableFuture<List<Overruled>> overruled() {
    return call(ConversationCore::overruled);
  }

  /** Tells readers of each message that is {@link #overruled}, once, and gives those. */
  public CompletableFuture<List<Overruled>> explainOverruled() {
    return call(ConversationCore::explainOverruled);
  }

  /** Stops listing a send that was refused or overruled. Its id stays used. */
  public void dismiss(SendId send) {
    thread.tell(core -> core.conversation(id).dismiss(send));
  }

  public Send add(UserId user) {
    return changeMembers(List.of(), List.of(new Control.Seat(user, false)));
  }

  /** They cannot decrypt anything that lands after this. */
  public Send remove(UserId user) {
    return changeMembers(List.of(user), List.of());
  }

  /**
   * Removes, then seats, in one entry. Seating someone whom this device holds to be a member is as
   * {@link #changeRights}, except that a plain seat beside a removal is always an addition.
   */
  public Send changeMembers(List<UserId> removed, List<Control.Seat> added) {
    return changeMembers(removed, added, false);
  }

  /**
   * The same. If the seats only copy the rights that a summary shows, someone who has since left
   * the hospital and returned gets a plain one, like any newcomer.
   */
  public Send changeMembers(
      List<UserId> removed, List<Control.Seat> added, boolean rightsAreCopied) {
    return issue(SendId.random(), changing(removed, added, rightsAreCopied));
  }

  /** The same. A repeat under the same id changes nothing more. */
  public Send changeMembers(
      List<UserId> removed, List<Control.Seat> added, boolean rightsAreCopied, SendId under) {
    return issueOnce(under, changing(removed, added, rightsAreCopied));
  }

  private static Send.Command<ConversationCore> changing(
      List<UserId> removed, List<Control.Seat> added, boolean rightsAreCopied) {
    Control.Members change = new Control.Members(List.copyOf(removed), List.copyOf(added));
    Seats.requireValid(change);
    return (core, send, watcher) ->
        core.changeMembers(
            change.removed(),
            rightsAreCopied ? core.withoutLapsedRights(change.added()) : change.added(),
            send,
            watcher);
  }

  /** Sets whether members are admins, and confirms them. Refused if any has been removed. */
  public Send changeRights(List<Control.Seat> seats) {
    List<UserId> users = seats.stream().map(Control.Seat::user).toList();
    return change(new Control.Members(List.of(), List.copyOf(seats), users));
  }

  /**
   * The title whose patient the user has been told of, by a change of title that was shown or a
   * message that names that patient. Empty if nothing was shown.
   *
   * @param read what was shown of each part
   * @param given where only the messages were shown
   */
  public CompletableFuture<Optional<String>> titleKnownFrom(
      Map<ConversationId, Spans> read, Map<ConversationId, Spans> given) {
    return thread.call(core -> core.conversation(id()).history().titleKnownFrom(read, given));
  }

  /** Those whom a pending change of this device would seat. */
  public CompletableFuture<List<UserId>> comingMembers() {
    return thread.call(core -> core.conversation(id()).comingMembers());
  }

  public Send leave() {
    return remove(thread.core().signer().certificate().subject());
  }

  /**
   * For an admin. Nobody who was removed before it can read the new title. It keeps its patient.
   */
  public Send rename(String title) {
    return issue(SendId.random(), (core, send, watcher) -> core.rename(title, send, watcher));
  }

  /** For an admin: says which patient the whole conversation is about, if any. */
  public Send tag(Optional<Patient> patient) {
    return tag(patient, SendId.random());
  }

  /** The same. A repeat under the same id changes nothing more. */
  public Send tag(Optional<Patient> patient, SendId under) {
    return issueOnce(under, (core, send, watcher) -> core.tag(patient, send, watcher));
  }

  /** For the records keeper: places or lifts a legal hold, under which nothing can be erased. */
  public Send hold(boolean held) {
    return change(new Control.Hold(held));
  }

  /**
   * Writes the messages of some dates, with their files, as an extract that {@link Device#audit}
   * checks. It blocks, so never call it from a listener.
   */
  public Extracted extract(Instant from, Instant until, OutputStream out) throws IOException {
    return thread
        .write(
            core -> core.conversation(id).extract(from.toEpochMilli(), until.toEpochMilli()), out)
        .contents();
  }

  /**
   * The highest index, up to the wanted one, that {@link #eraseBefore} can be given now. Empty if
   * the device lacks a key, and so cannot tell.
   */
  public CompletableFuture<OptionalLong> erasableBefore(long wanted) {
    return thread.ask((core, result) -> core.conversation(id).erasableBefore(wanted, result));
  }

  /**
   * An admin's order that the relay may erase the bodies of the messages before an index. It is
   * refused if a later message would then read differently: see {@link #erasableBefore}.
   */
  public Send eraseBefore(long index) {
    return change(new Control.Erase(Protos.index(index)));
  }

  /**
   * After a restore, an order is saved in the successor and then taken to this part's shard. Call
   * this once it is saved. It fails if the shard turns the order down.
   */
  public CompletableFuture<Done> erasure() {
    return thread.ask((core, result) -> core.conversation(id).awaitErasure(result));
  }

  /**
   * Founds a conversation with the same title and members, citing this one and any evidence.
   * Whoever was removed on another branch of a fork is left out.
   */
  public CompletableFuture<Send> continueInSuccessor() {
    return Send.whenQueued(
        thread, (core, send, watcher) -> core.conversation(id).continueInSuccessor(send, watcher));
  }

  /**
   * For an admin of one of two {@linkplain Summary#rivals rivals}: removes its members, so that the
   * ward goes on only in the other.
   */
  public Send retire() {
    return issue(SendId.random(), (core, send, watcher) -> core.retire(send, watcher));
  }

  /** From the device's disk. Fails if the device has not heard of this conversation. */
  public CompletableFuture<Summary> summary() {
    return ask((core, result) -> core.summary(result));
  }

  /**
   * Completes once the device has verified all that the relay says it has, and has asked for any
   * key that it lacks; or when an alarm stops that. It waits for as long as the device is offline,
   * and fails if the relay knows no such conversation of this user.
   */
  public CompletableFuture<Summary> catchUp() {
    return ask(ConversationCore::catchUp);
  }

  /** When this device first had it, by the hospital's time, if it still knows. */
  public CompletableFuture<Optional<Long>> metAtMillis() {
    return call(core -> core.history().metAtMillis());
  }

  /** The newest {@code count} messages, oldest first, with those that came after any restore. */
  public CompletableFuture<List<Message>> last(int count) {
    return ask((core, result) -> core.history().last(count, result));
  }

  /**
   * The {@code count} messages before an index and the membership changes among them, oldest first.
   * What the device lacks is fetched and verified, so this is also how to scroll back. If the relay
   * does not supply that, the answer holds what the device has, or fails if that is nothing.
   */
  public CompletableFuture<List<Item>> before(long index, int count) {
    return ask((core, result) -> core.history().before(index, count, result));
  }

  /** As {@link #before}, but the {@code count} messages from an index on. */
  public CompletableFuture<List<Item>> from(long index, int count) {
    return ask((core, result) -> core.history().from(index, count, result));
  }

  /**
   * For going through any amount of history: the first of the items in a range of indexes, a few
   * megabytes at most. Empty only if the range has none.
   */
  public CompletableFuture<List<Item>> page(long from, long through) {
    return ask((core, result) -> core.history().page(from, through, result));
  }

  /** Gives every message from an index on, stored ones first, as {@link DeviceListener} would. */
  public Subscription follow(long index, Consumer<Message> reader) {
    return follow(index, reader, _ -> {});
  }

  /** The same, and gives {@code unlocked} each that lacked its key, once that has come. */
  public Subscription follow(long index, Consumer<Message> reader, Consumer<Message> unlocked) {
    AtomicBoolean open = new AtomicBoolean(true);
    thread.tell(core -> core.conversation(id).history().follow(index, reader, unlocked, open::get));
    return () -> {
      open.set(false);
      thread.tell(core -> core.conversation(id).history().review());
    };
  }

  /**
   * The indexes of others' messages before this one that its author had not seen, as far as the
   * device holds them, and from the last 4,096 entries of those.
   */
  public CompletableFuture<List<Long>> crossedBy(Message message) {
    return call(core -> core.history().crossedBy(message, Limits.BASE_REACH));
  }

  /** Ends the broken-link state once the chain has been mended. The alarms stay on record. */
  public CompletableFuture<Void> acknowledgeAlarms() {
    return thread.perform(core -> core.conversation(id).acknowledgeAlarms());
  }

  /** Up to {@code limit} entries of every kind as they were signed, for an export. */
  public CompletableFuture<List<StoredEntry>> entries(long index, int limit) {
    return ask((core, result) -> core.history().entries(index, limit, result));
  }

  /** The keys that this device holds, for an export. They open the whole conversation. */
  public CompletableFuture<List<EpochKey>> keys() {
    return call(core -> core.history().keys());
  }

  /**
   * Saves up to 256 KiB, which the caller has encrypted, on the relay. Gives its SHA-256. Cite it
   * with {@link SendOptions#withChunks}: a shard takes only 4,096 uncited chunks from one user.
   */
  public CompletableFuture<Hash> putChunk(byte[] data) {
    byte[] copy = data.clone();
    Chunks.requireValid(copy);
    return ask((core, result) -> core.chunks().put(copy, /* draft= */ false, result));
  }

  /** Fails unless the relay supplies bytes with this digest. */
  public CompletableFuture<byte[]> getChunk(Hash digest) {
    return ask((core, result) -> core.chunks().get(digest, result));
  }

  /** Replaces this user's read mark: up to 256 bytes, signed and encrypted, kept off the chain. */
  public CompletableFuture<Void> putMark(byte[] mark) {
    byte[] copy = mark.clone();
    SealedMarks.requireValid(copy);
    return thread.await((core, done) -> marks(core).put(copy, done));
  }

  public CompletableFuture<List<Mark>> marks() {
    return thread.ask((core, result) -> marks(core).getAll(result));
  }

  /** This user's alone, from whichever of their devices put it last. */
  public CompletableFuture<Optional<Mark>> ownMark() {
    return thread.ask((core, result) -> marks(core).getOwn(result));
  }

  private Send change(Control control) {
    Seats.requireValid(control);
    return issue(SendId.random(), (core, send, watcher) -> core.change(control, send, watcher));
  }

  private Send issueOnce(SendId under, Send.Command<ConversationCore> change) {
    return issue(
        under,
        (core, send, watcher) ->
            change.run(core.requiring(new Condition.NoRepeat()), send, watcher));
  }

  private Send issue(SendId send, Send.Command<ConversationCore> command) {
    return new Send(
        thread,
        send,
        id,
        (core, _, watcher) ->
            command.run(core.conversation(id).requiring(required), send, watcher));
  }

  @Override
  public CompletableFuture<Attachment> upload(OutgoingFile file) {
    return thread.ask((core, result) -> core.upload(id, file, result));
  }

  @Override
  public CompletableFuture<byte[]> download(Attachment file) {
    return ask((core, result) -> core.chunks().download(file, result));
  }

  @Override
  public CompletableFuture<byte[]> piece(Attachment file, int number) {
    return ask((core, result) -> core.chunks().piece(file, number, result));
  }

  private <T> CompletableFuture<T> call(Function<ConversationCore, T> query) {
    return thread.call(core -> query.apply(core.conversation(id)));
  }

  private <T> CompletableFuture<T> ask(BiConsumer<ConversationCore, Callback<T>> command) {
    return thread.ask((core, result) -> command.accept(core.conversation(id), result));
  }

  private SealedMarks marks(DeviceCore core) {
    return core.conversation(id).readMarks().relay();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Conversation that && id.equals(that.id) && thread.equals(that.thread);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }
}
