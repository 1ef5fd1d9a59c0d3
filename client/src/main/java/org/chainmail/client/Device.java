package org.chainmail.client;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Condition;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.events.Event;
import org.chainmail.client.events.Position;
import org.chainmail.client.host.CoreThread;
import org.chainmail.client.host.NettyHost;
import org.chainmail.client.people.Absence;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.people.PhoneTest;
import org.chainmail.client.people.Reached;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.sending.Founding;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.device.wards.RecordSearch;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.PushSubscription;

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
public final class Device implements AutoCloseable {
  /** How long closing waits for keys that others need, and for the witness to take new heads. */
  private static final Duration FAREWELL = Duration.ofSeconds(2);

  private final CoreThread thread;
  private final Runnable release;
  private final AtomicBoolean closing = new AtomicBoolean();
  private boolean suspended = true;

  /** {@code release} frees what was made for this device alone, once it has closed. */
  Device(CoreThread thread, Runnable release) {
    this.thread = thread;
    this.release = release;
    thread.tell(DeviceCore::start);
  }

  /** Opens an enrolled device's folder. Several processes may have one folder open at once. */
  public static Device open(Path home) {
    return at(home).open();
  }

  /** As {@link #open}, with options. */
  public static DeviceBuilder at(Path home) {
    return new DeviceBuilder(home);
  }

  /** A device without a folder. */
  public static DeviceBuilder with(Credentials credentials, DeviceStore store) {
    return new DeviceBuilder(credentials, store);
  }

  public Certificate certificate() {
    return thread.core().signer().certificate();
  }

  public UserId user() {
    return certificate().subject();
  }

  public boolean isOnline() {
    return connectionProblem().isEmpty();
  }

  /** Empty while the device is online. */
  public Optional<Trouble> trouble() {
    return thread.core().trouble();
  }

  /** While the device is offline, why its last connection or attempt ended. */
  public Optional<String> connectionProblem() {
    return thread.core().connectionProblem();
  }

  public CompletableFuture<DeviceTime> time() {
    return thread.call(DeviceCore::time);
  }

  /** From the authority itself, for what must not go by this device's clock. It can fail. */
  public CompletableFuture<Instant> authorityTime() {
    return thread.ask(
        (core, result) ->
            core.askAuthority(
                AuthorityRequest.newBuilder().setTime(true),
                result.from(reply -> Instant.ofEpochMilli(reply.getTimeMs()))));
  }

  public Conversation conversation(ConversationId id) {
    return new Conversation(thread, id);
  }

  /** All that this device has heard of, from its disk. */
  public CompletableFuture<List<Summary>> conversations() {
    return thread.call(DeviceCore::conversations);
  }

  /**
   * Those most recently changed come first. Quick however many there are, but some may be empty.
   */
  public CompletableFuture<List<ConversationId>> conversationIds() {
    return thread.call(DeviceCore::conversationIds);
  }

  /**
   * Those that have this title or whose ids start with these 8 or more digits, and with them every
   * conversation that continues another or is continued. Quick however many there are.
   */
  public CompletableFuture<List<Summary>> conversationsNamed(String name) {
    return thread.call(core -> core.conversationsNamed(name));
  }

  /** Those of the user's conversations that a new one with this title would be mistaken for. */
  public CompletableFuture<List<Summary>> conversationsTitledLike(String title) {
    return thread.call(core -> core.conversationsTitledLike(title));
  }

  /**
   * Completes once the device is connected and has verified all that the relay lists. After a join,
   * listeners may be owed older messages until {@link DeviceListener#onCaughtUp}.
   */
  public CompletableFuture<Void> catchUp() {
    return thread.await(DeviceCore::catchUp);
  }

  /** As {@link #catchUp}, but asks the relay afresh, so it has all that was saved before. */
  public CompletableFuture<Void> refresh() {
    return thread.await(DeviceCore::refresh);
  }

  /**
   * Completes once other members have the keys that they need from this device, or it is offline.
   * {@link #close} waits only briefly for that, so call this after many changes of members.
   */
  public CompletableFuture<Void> handOutKeys() {
    return thread.await(DeviceCore::handOutKeys);
  }

  /** Completes once the conversation is saved, and fails if it is refused. */
  public CompletableFuture<Conversation> create(String title, Collection<UserId> members) {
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
                          if (outcome instanceof Outcome.Pending) {
                            throw new ChainmailException(SendWatcher.UNKNOWN);
                          }
                          return send.conversation();
                        }));
  }

  /**
   * The user's one chat with a colleague, which is started if there is none. A message through this
   * handle is refused once that is no longer a chat of the two alone.
   */
  public CompletableFuture<Conversation> chatWith(UserId colleague) {
    Condition alone = new Condition.ChatWith(colleague);
    return thread.ask(
        (core, result) ->
            core.chatWith(colleague, result.from(id -> conversation(id).requiring(alone))));
  }

  public Requests requests() {
    return new Requests(thread);
  }

  /** The SHA-256 of a file that this device has uploaded, without a photo's metadata. */
  public CompletableFuture<Optional<Hash>> digestOf(Attachment file) {
    return thread.call(core -> core.digestOf(file));
  }

  /** The message that an id names. Empty if it is unused, or that was dismissed or erased. */
  public CompletableFuture<Optional<Payload>> sentUnder(SendId send) {
    return thread.call(core -> core.sentUnder(send));
  }

  /**
   * Completes as soon as the founding is queued, which needs one connection in the device's life.
   * Messages to the send's conversation then travel with it. Fails if every shard is closed.
   */
  public CompletableFuture<Send> found(NewConversation conversation) {
    return found(conversation, SendId.random());
  }

  /** A repeat under the same id founds nothing, and gives the first. */
  public CompletableFuture<Send> found(NewConversation conversation, SendId id) {
    Founding founding = Founding.of(conversation, certificate(), Entropy.SOURCE);
    return Send.whenQueued(
        thread, id, (core, send, watcher) -> core.found(founding, send, watcher));
  }

  /**
   * Says that the user has read an urgent message. It is sent once, however often it is asked for.
   */
  public Send acknowledge(Message urgent) {
    return conversation(urgent.conversation()).acknowledge(urgent);
  }

  /** Where a send stands, even one from before a restart. Empty if it was never queued here. */
  public CompletableFuture<Optional<Outcome>> outcome(SendId send) {
    return thread.call(core -> core.outcome(send));
  }

  public Subscription listen(DeviceListener listener) {
    return thread.core().listen(listener);
  }

  /**
   * Up to {@code most} events of all conversations that come after a position, each conversation's
   * in its order. It completes as soon as there are any, or with none after {@code patience}. A
   * position outlasts the process, and any number of readers can use it. It fails with {@link
   * Position.Unknown} for one that this store did not give.
   */
  public CompletableFuture<Event.Batch> events(Position after, int most, Duration patience) {
    if (most < 1) {
      throw new IllegalArgumentException("a batch holds 1 event or more");
    }
    return thread.ask((core, result) -> core.events().after(after, most, patience, result));
  }

  /** The head exchange: checks with the witness, and codes for comparing with a colleague. */
  public Heads heads() {
    return new Heads(thread);
  }

  /** Checks evidence and exports offline, by this device's authority and known revocations. */
  public CompletableFuture<Audit> audit() {
    return thread.call(DeviceCore::audit);
  }

  /** Names, and who can be reached. */
  public Colleagues colleagues() {
    return new Colleagues(thread);
  }

  public NoticeBoards boards() {
    return new NoticeBoards(thread);
  }

  public OnCall onCall() {
    return new OnCall(this);
  }

  public Alerts alerts() {
    return new Alerts(thread);
  }

  /**
   * Has the authority ring this user's phones in ten seconds, as for an urgent message. {@link
   * #phoneTest} then says what came of it.
   */
  public CompletableFuture<PhoneTest> testPhone() {
    return thread.ask((core, result) -> core.reaching().testPhone(/* starts= */ true, result));
  }

  public CompletableFuture<PhoneTest> phoneTest() {
    return thread.ask((core, result) -> core.reaching().testPhone(/* starts= */ false, result));
  }

  /**
   * For the records keeper: the conversations that have had a title with all these words and, if
   * one is given, this person as a member. It goes through all that the device has, and includes
   * those that it cannot rule out.
   */
  public CompletableFuture<List<Summary>> findRecords(String titleWords, Optional<UserId> person) {
    return searchRecords(titleWords, person).thenApply(RecordSearch.Findings::all);
  }

  /** As {@link #findRecords}, with the sure matches apart from the others. */
  public CompletableFuture<RecordSearch.Findings> searchRecords(
      String titleWords, Optional<UserId> person) {
    return thread.ask((core, result) -> core.findRecords(titleWords, person, result));
  }

  /** What the user has yet to be told, oldest first. */
  public CompletableFuture<List<Notice>> notices() {
    return thread.call(DeviceCore::notices);
  }

  /** The hospital's feature level, as far as the device has heard. */
  public CompletableFuture<Level> level() {
    return thread.call(DeviceCore::level);
  }

  public CompletableFuture<Void> dismissNotice(String id) {
    return thread.perform(core -> core.dismissNotice(id));
  }

  /**
   * This user's devices, oldest first. It asks the authority, which the relay cannot answer for.
   */
  public CompletableFuture<List<OwnDevice>> ownDevices() {
    return thread.ask(DeviceCore::ownDevices);
  }

  /** Has the authority revoke this device, or a spare key that another has replaced, for good. */
  public CompletableFuture<Void> revoke(Hash device) {
    return revoke(device, "");
  }

  /** Revoking another device or spare key needs an invitation, which stays usable. */
  public CompletableFuture<Void> revoke(Hash device, String invitation) {
    return thread.await((core, done) -> core.revoke(device, invitation, done));
  }

  /**
   * Adds a spare key, through which a new device or a shared PC reads this user's history. It may
   * replace an earlier one, so the user must hold it already.
   *
   * @param invitation from a sign-in or an operator. Empty will do in the device's first hour.
   */
  public CompletableFuture<SpareKeys.Added> addSpareKey(
      SpareKey key, String label, String invitation) {
    return thread.ask((core, result) -> core.spareKeys().add(key, label, invitation, result));
  }

  /** The first half of {@link #addSpareKey}, for a key that is shown once it is sure to work. */
  public CompletableFuture<Certificate> certifySpareKey(
      SpareKey key, String label, String invitation) {
    return thread.ask((core, result) -> core.spareKeys().certify(key, label, invitation, result));
  }

  /** Gives a spare key the history, and says what {@link #adoptSpareKey} would now replace. */
  public CompletableFuture<SpareKeys.Added> stockSpareKey(Certificate spare) {
    return thread.ask((core, result) -> core.spareKeys().stock(spare, result));
  }

  /** The second half of {@link #addSpareKey}, once the user holds the key. */
  public CompletableFuture<SpareKeys.Added> adoptSpareKey(Certificate spare) {
    return thread.ask((core, result) -> core.spareKeys().adopt(spare, result));
  }

  /** Takes the keys that this device lacks from a spare key, with no colleague online. */
  public CompletableFuture<Void> recover(SpareKey key) {
    return thread.await((core, done) -> core.spareKeys().recover(key, done));
  }

  /** Where urgent messages wake this device: a Web Push endpoint, or empty for nowhere. */
  public CompletableFuture<Void> wakeThrough(String endpoint) {
    return wakeThrough(endpoint, new byte[0], new byte[0]);
  }

  /** With the subscription's keys. Without them a push is empty, and some services drop it. */
  public CompletableFuture<Void> wakeThrough(String endpoint, byte[] p256dh, byte[] auth) {
    return subscribe(endpoint, p256dh, auth, /* everyMessage= */ false);
  }

  /**
   * As a browser does: every message wakes the device while it is not connected. Each push holds
   * "urgent", "called" for a mention, or "unread".
   */
  public CompletableFuture<Void> wakeForEveryMessage(String endpoint, byte[] p256dh, byte[] auth) {
    return subscribe(endpoint, p256dh, auth, /* everyMessage= */ true);
  }

  /** Until then, only urgent messages make a sound or wake a phone. It needs the authority. */
  public CompletableFuture<Void> goOffDuty(Instant until, Optional<UserId> cover) {
    return thread.await(
        (core, done) -> core.attention().goOffDuty(until.toEpochMilli(), cover, done));
  }

  public CompletableFuture<Void> comeOnDuty() {
    return goOffDuty(Instant.EPOCH, Optional.empty());
  }

  /** Empty while this user is on duty. */
  public CompletableFuture<Optional<Absence>> absence() {
    return thread.call(core -> core.attention().ownAbsence());
  }

  /** How far an urgent message has got with each person, those in most doubt first. */
  public CompletableFuture<List<Reached>> reached(Message urgent) {
    return thread.ask((core, result) -> core.reaching().of(urgent, result));
  }

  /**
   * Whether the authority has taken the call of each urgent message that this device has saved. If
   * not, nobody may have been woken, and the device tries again for as long as it is open.
   */
  public CompletableFuture<Boolean> areCallsTaken() {
    return thread.ask((core, result) -> core.reaching().areCallsTaken(result));
  }

  private CompletableFuture<Void> subscribe(
      String endpoint, byte[] p256dh, byte[] auth, boolean everyMessage) {
    PushSubscription subscription =
        PushSubscription.newBuilder()
            .setEveryMessage(everyMessage)
            .setEndpoint(endpoint)
            .setP256Dh(Protos.bytes(p256dh))
            .setAuth(Protos.bytes(auth))
            .build();
    return thread.await((core, done) -> core.wakeThrough(subscription, done));
  }

  /** One certificate for each of up to {@code limit} users whose name holds the text. */
  public CompletableFuture<List<Certificate>> searchUsers(String text, int limit) {
    return thread.ask((core, result) -> core.colleagues().searchUsers(text, limit, result));
  }

  /** The users' unrevoked devices. */
  public CompletableFuture<List<Certificate>> devicesOf(Collection<UserId> users) {
    Set<UserId> asked = Set.copyOf(users);
    return thread.ask((core, result) -> core.colleagues().devicesOf(asked, result));
  }

  /** A small value that an application keeps with the device's history, under the same lock. */
  public CompletableFuture<Optional<byte[]>> note(String name) {
    return thread.call(core -> core.note(name));
  }

  public CompletableFuture<Void> putNote(String name, byte[] value) {
    byte[] copy = value.clone();
    return thread.perform(core -> core.putNote(name, copy));
  }

  /** Drops the connection and dials no more until {@link #resume}. Sends are queued meanwhile. */
  public synchronized void suspend() {
    if (!suspended) {
      suspended = true;
      thread.tell(DeviceCore::suspend);
    }
  }

  public synchronized void resume() {
    if (suspended) {
      suspended = false;
      thread.tell(DeviceCore::resume);
    }
  }

  /**
   * Pending sends stay in the store, and go on when the device is next opened. On the device's own
   * thread it cannot wait, and closes just after it returns.
   */
  @Override
  public void close() {
    if (closing.getAndSet(true)) {
      return;
    }
    NettyHost host = thread.host();
    // The wait also lets everything that was submitted before it reach the disk.
    CompletableFuture<Void> closed =
        thread
            .await(DeviceCore::whenReadyToClose)
            .completeOnTimeout(null, FAREWELL.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(_ -> null)
            .thenRunAsync(() -> host.step(thread.core()::close), host.loop())
            .handle(
                (_, _) -> {
                  release.run();
                  return null;
                });
    if (!host.loop().inEventLoop()) {
      closed.join();
    }
  }

  /** For code that is written against {@link DeviceCore}, as the page's logic is. */
  public CoreThread thread() {
    return thread;
  }
}
