package org.chainmail.client;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * A handle on one conversation. It holds no state, so it costs nothing to keep or to drop. No call
 * blocks. Sends and changes land in the order in which they were made.
 */
public interface Conversation
    extends Carrier<Send, CompletableFuture<Attachment>, CompletableFuture<byte[]>> {
  ConversationId id();

  default Send send(String text) {
    return send(Payload.ofText(text), SendOptions.DEFAULT);
  }

  default Send send(String text, SendOptions options) {
    return send(Payload.ofText(text), options);
  }

  @Override
  Send send(Payload payload, SendOptions options);

  /** Stops trying a pending send. The chain decides, so it may still turn out saved. */
  void cancel(SendId send);

  /** This device's pending and refused messages, oldest first. They survive a restart. */
  CompletableFuture<List<Unsent>> unsent();

  /**
   * This device's messages that landed although they were cancelled or had expired, until they are
   * dismissed. Tell their author, and their readers with {@code Remarks.explainOverruled}.
   */
  CompletableFuture<List<Overruled>> overruled();

  /** Forgets a refused send, or that a send was overruled. */
  void dismiss(SendId send);

  default Send add(UserId user) {
    return changeMembers(List.of(), List.of(new Control.Seat(user, false)));
  }

  /** They cannot decrypt anything that lands after this. */
  default Send remove(UserId user) {
    return changeMembers(List.of(user), List.of());
  }

  /**
   * Removes, then seats, in one entry. Seating someone whom this device holds to be a member is as
   * {@link #changeRights}.
   */
  Send changeMembers(List<UserId> removed, List<Control.Seat> added);

  /** Sets whether members are admins, and confirms them. Refused if any has been removed. */
  Send changeRights(List<Control.Seat> seats);

  Send leave();

  /** For an admin. Nobody who was removed before it can read the new title. */
  Send rename(String title);

  /** For the records keeper: places or lifts a legal hold, under which nothing can be erased. */
  Send hold(boolean held);

  /**
   * Writes the messages of some dates, with their files, as an extract that {@link Device#audit}
   * checks. It blocks, so never call it from a listener.
   */
  Extracted extract(Instant from, Instant until, OutputStream out) throws IOException;

  /** An admin's order that the relay may erase the bodies of the messages before an index. */
  Send eraseBefore(long index);

  /**
   * Founds a conversation with the same title and members, citing this one and any evidence.
   * Whoever was removed on another branch of a fork is left out.
   */
  CompletableFuture<Send> continueInSuccessor();

  /** From the device's disk. Fails if the device has not heard of this conversation. */
  CompletableFuture<Summary> summary();

  /**
   * Completes once the device has verified all that the relay says it has, and has asked for any
   * key that it lacks; or when an alarm stops that. It waits for as long as the device is offline,
   * and fails if the relay knows no such conversation of this user.
   */
  CompletableFuture<Summary> catchUp();

  /** When this device first had it, by the hospital's time, if it still knows. */
  CompletableFuture<Optional<Long>> metAtMillis();

  /** The newest {@code count} messages, oldest first. */
  default CompletableFuture<List<Message>> last(int count) {
    return before(Long.MAX_VALUE, count).thenApply(Item::messagesIn);
  }

  /**
   * The {@code count} messages before an index and the membership changes among them, oldest first.
   * What the device lacks is fetched and verified, so this is also how to scroll back. If the relay
   * does not supply that, the answer holds what the device has, or fails if that is nothing.
   */
  CompletableFuture<List<Item>> before(long index, int count);

  /** As {@link #before}, but the {@code count} messages from an index on. */
  CompletableFuture<List<Item>> from(long index, int count);

  /** Gives every message from an index on, stored ones first, as {@link DeviceListener} would. */
  Subscription follow(long index, Consumer<Message> reader);

  /**
   * The indexes of others' messages before this one that its author had not seen, as far as the
   * device holds them, and from the last 4,096 entries of those.
   */
  CompletableFuture<List<Long>> crossedBy(Message message);

  /** Ends the broken-link state once the chain has been mended. The alarms stay on record. */
  CompletableFuture<Void> acknowledgeAlarms();

  /** Up to {@code limit} entries of every kind as they were signed, for an export. */
  CompletableFuture<List<StoredEntry>> entries(long index, int limit);

  /** The keys that this device holds, for an export. They open the whole conversation. */
  CompletableFuture<List<EpochKey>> keys();

  /**
   * Saves up to 256 KiB, which the caller has encrypted, on the relay. Gives its SHA-256. Cite it
   * with {@link SendOptions#withChunks}: a shard takes only 4,096 uncited chunks from one user.
   */
  CompletableFuture<Hash> putChunk(byte[] data);

  /**
   * Like {@link #putChunk}, but the relay discards the chunk unless a message cites it within 30
   * days. It saves no message that cites it after that.
   */
  default CompletableFuture<Hash> putDraftChunk(byte[] data) {
    return putChunk(data);
  }

  /** Fails unless the relay supplies bytes with this digest. */
  CompletableFuture<byte[]> getChunk(Hash digest);

  /** Replaces this user's read mark: up to 256 bytes, signed and encrypted, kept off the chain. */
  CompletableFuture<Void> putMark(byte[] mark);

  CompletableFuture<List<Mark>> marks();

  /** This user's alone, from whichever of their devices put it last. */
  CompletableFuture<Optional<Mark>> ownMark();
}
