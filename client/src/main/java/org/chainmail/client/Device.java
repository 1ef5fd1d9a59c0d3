package org.chainmail.client;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.heads.Heads;
import org.chainmail.client.people.Colleagues;
import org.chainmail.client.people.OnCall;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;

/**
 * One user's device: its keys, its verified view of every conversation, its outbox and its
 * connection, which it keeps up by itself. Thread-safe. Futures complete on the device's thread, so
 * their callbacks must not block.
 *
 * {@snippet :
 * try (Device device = Device.open(home)) {
 *   Conversation ward = device.create("Ward 7", List.of(new UserId("bob"))).join();
 *   Outcome outcome = ward.send("stop dose").await(Duration.ofSeconds(5));
 * }
 * }
 */
public interface Device extends AutoCloseable {
  /** Opens an enrolled device's folder. Several processes may have one folder open at once. */
  static Device open(Path home) {
    return at(home).open();
  }

  /** As {@link #open}, with options. */
  static DeviceBuilder at(Path home) {
    return new DeviceBuilder(home);
  }

  /** A device without a folder. */
  static DeviceBuilder with(Credentials credentials, DeviceStore store) {
    return new DeviceBuilder(credentials, store);
  }

  Certificate certificate();

  default UserId user() {
    return certificate().subject();
  }

  boolean isOnline();

  /** Empty while the device is online. */
  Optional<Trouble> trouble();

  /** While the device is offline, why its last connection or attempt ended. */
  Optional<String> connectionProblem();

  CompletableFuture<DeviceTime> time();

  Conversation conversation(ConversationId id);

  /** All that this device has heard of, from its disk. */
  CompletableFuture<List<Summary>> conversations();

  /**
   * Those most recently changed come first. Quick however many there are, but some may be empty.
   */
  CompletableFuture<List<ConversationId>> conversationIds();

  /**
   * Those that have this title or whose ids start with these 8 or more digits, and with them every
   * conversation that continues another or is continued. Quick however many there are.
   */
  CompletableFuture<List<Summary>> conversationsNamed(String name);

  /** Completes once the device is connected and has verified all that the relay lists. */
  CompletableFuture<Void> catchUp();

  /** Completes once the conversation is saved, and fails if it is refused. */
  default CompletableFuture<Conversation> create(String title, Collection<UserId> members) {
    return found(NewConversation.of(title, members))
        .thenCompose(
            send ->
                send.settled()
                    .thenApply(
                        outcome -> {
                          if (outcome instanceof Outcome.Refused(Refusal reason)) {
                            throw new ChainmailException(
                                "nothing was created, because " + reason.explanation());
                          }
                          return send.conversation();
                        }));
  }

  /** The user's one chat with a colleague, which is started if there is none. */
  CompletableFuture<Conversation> chatWith(UserId colleague);

  /**
   * Completes as soon as the founding is queued, which needs one connection in the device's life.
   * Messages to the send's conversation then travel with it. Fails if every shard is closed.
   */
  CompletableFuture<Send> found(NewConversation conversation);

  /** Where a send stands, even one from before a restart. Empty if it was never queued here. */
  CompletableFuture<Optional<Outcome>> outcome(SendId send);

  Subscription listen(DeviceListener listener);

  /** The head exchange: checks with the witness, and codes for comparing with a colleague. */
  Heads heads();

  /** Checks evidence and exports offline, by this device's authority and known revocations. */
  CompletableFuture<Audit> audit();

  /** Names, and who can be reached. */
  Colleagues colleagues();

  OnCall onCall();

  /**
   * For the records keeper: the conversations that have had a title with all these words and, if
   * one is given, this person as a member. It goes through all that the device has.
   */
  CompletableFuture<List<Summary>> findRecords(String titleWords, Optional<UserId> person);

  /** What the user has yet to be told, oldest first. */
  CompletableFuture<List<Notice>> notices();

  CompletableFuture<Void> dismissNotice(String id);

  /**
   * This user's devices, oldest first. It asks the authority, which the relay cannot answer for.
   */
  CompletableFuture<List<OwnDevice>> ownDevices();

  /** Has the authority revoke one of this user's devices, for good. */
  CompletableFuture<Void> revoke(Hash device);

  /**
   * Adds a spare key, through which a new device or a shared PC reads this user's history.
   *
   * @param invitation from a sign-in or an operator. Empty will do in the device's first hour.
   */
  CompletableFuture<SpareKeys.Added> addSpareKey(SpareKey key, String label, String invitation);

  /** Takes the keys that this device lacks from a spare key, with no colleague online. */
  CompletableFuture<Void> recover(SpareKey key);

  /** Where urgent messages wake this device: a Web Push endpoint, or empty for nowhere. */
  CompletableFuture<Void> wakeThrough(String endpoint);

  /** One certificate for each of up to {@code limit} users whose name holds the text. */
  CompletableFuture<List<Certificate>> searchUsers(String text, int limit);

  /** The users' unrevoked devices. */
  CompletableFuture<List<Certificate>> devicesOf(Collection<UserId> users);

  /** A small value that an application keeps with the device's history, under the same lock. */
  CompletableFuture<Optional<byte[]>> note(String name);

  CompletableFuture<Void> putNote(String name, byte[] value);

  /** Drops the connection and dials no more until {@link #resume}. Sends are queued meanwhile. */
  void suspend();

  void resume();

  /** Pending sends stay in the store, and go on when the device is next opened. */
  @Override
  void close();
}
