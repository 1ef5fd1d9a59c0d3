package org.chainmail.client.host;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.Subscription;
import org.chainmail.client.Summary;
import org.chainmail.client.Trouble;
import org.chainmail.client.crypto.Entropy;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.heads.Heads;
import org.chainmail.client.people.Colleagues;
import org.chainmail.client.people.OnCall;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.sending.Founding;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;

/** A device that runs in this process. Applications get one from {@link DeviceBuilder}. */
public final class LocalDevice implements Device {
  /** How long closing waits for keys that others need, and for the witness to take new heads. */
  private static final Duration FAREWELL = Duration.ofSeconds(2);

  private final CoreThread thread;
  private final Runnable release;
  private final AtomicBoolean closing = new AtomicBoolean();
  private boolean suspended = true;

  /** {@code release} frees what was made for this device alone, once it has closed. */
  public LocalDevice(CoreThread thread, Runnable release) {
    this.thread = thread;
    this.release = release;
    thread.tell(DeviceCore::start);
  }

  /** For the library's own classes. */
  public static CoreThread threadOf(Device device) {
    return ((LocalDevice) device).thread;
  }

  @Override
  public Certificate certificate() {
    return thread.core().signer().certificate();
  }

  @Override
  public boolean isOnline() {
    return connectionProblem().isEmpty();
  }

  @Override
  public Optional<Trouble> trouble() {
    return thread.core().trouble();
  }

  @Override
  public Optional<String> connectionProblem() {
    return thread.core().connectionProblem();
  }

  @Override
  public CompletableFuture<DeviceTime> time() {
    return thread.call(DeviceCore::time);
  }

  @Override
  public Conversation conversation(ConversationId id) {
    return new LocalConversation(thread, id);
  }

  @Override
  public CompletableFuture<List<Summary>> conversations() {
    return thread.call(DeviceCore::conversations);
  }

  @Override
  public CompletableFuture<List<ConversationId>> conversationIds() {
    return thread.call(DeviceCore::conversationIds);
  }

  @Override
  public CompletableFuture<List<Summary>> conversationsNamed(String name) {
    return thread.call(core -> core.conversationsNamed(name));
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return thread.await(DeviceCore::catchUp);
  }

  @Override
  public CompletableFuture<Conversation> chatWith(UserId colleague) {
    return thread.ask((core, result) -> core.chatWith(colleague, result.from(this::conversation)));
  }

  @Override
  public CompletableFuture<Send> found(NewConversation conversation) {
    Founding founding = Founding.of(conversation, certificate(), Entropy.SOURCE);
    return Ticket.whenQueued(thread, (core, ticket) -> core.found(founding, ticket.id(), ticket));
  }

  @Override
  public CompletableFuture<Optional<Outcome>> outcome(SendId send) {
    return thread.call(core -> core.outcome(send));
  }

  @Override
  public Subscription listen(DeviceListener listener) {
    return thread.core().listen(listener);
  }

  @Override
  public CompletableFuture<Audit> audit() {
    return thread.call(DeviceCore::audit);
  }

  @Override
  public Heads heads() {
    return new Heads(thread);
  }

  @Override
  public OnCall onCall() {
    return new LocalOnCall(thread);
  }

  @Override
  public CompletableFuture<List<Summary>> findRecords(String titleWords, Optional<UserId> person) {
    return thread.ask((core, result) -> core.findRecords(titleWords, person, result));
  }

  @Override
  public Colleagues colleagues() {
    return new LocalColleagues(thread);
  }

  @Override
  public CompletableFuture<List<Notice>> notices() {
    return thread.call(DeviceCore::notices);
  }

  @Override
  public CompletableFuture<Void> dismissNotice(String id) {
    return thread.perform(core -> core.dismissNotice(id));
  }

  @Override
  public CompletableFuture<List<OwnDevice>> ownDevices() {
    return thread.ask(DeviceCore::ownDevices);
  }

  @Override
  public CompletableFuture<Void> revoke(Hash device) {
    return thread.await((core, done) -> core.revoke(device, done));
  }

  @Override
  public CompletableFuture<SpareKeys.Added> addSpareKey(
      SpareKey key, String label, String invitation) {
    return thread.ask((core, result) -> core.spareKeys().add(key, label, invitation, result));
  }

  @Override
  public CompletableFuture<Void> recover(SpareKey key) {
    return thread.await((core, done) -> core.spareKeys().recover(key, done));
  }

  @Override
  public CompletableFuture<Void> wakeThrough(String endpoint) {
    return thread.await((core, done) -> core.wakeThrough(endpoint, done));
  }

  @Override
  public CompletableFuture<List<Certificate>> searchUsers(String text, int limit) {
    return thread.ask((core, result) -> core.colleagues().searchUsers(text, limit, result));
  }

  @Override
  public CompletableFuture<List<Certificate>> devicesOf(Collection<UserId> users) {
    Set<UserId> asked = Set.copyOf(users);
    return thread.ask((core, result) -> core.colleagues().devicesOf(asked, result));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> note(String name) {
    return thread.call(core -> core.note(name));
  }

  @Override
  public CompletableFuture<Void> putNote(String name, byte[] value) {
    byte[] copy = value.clone();
    return thread.perform(core -> core.putNote(name, copy));
  }

  @Override
  public synchronized void suspend() {
    if (!suspended) {
      suspended = true;
      thread.tell(DeviceCore::suspend);
    }
  }

  @Override
  public synchronized void resume() {
    if (suspended) {
      suspended = false;
      thread.tell(DeviceCore::resume);
    }
  }

  /** On the device's own thread it cannot wait, and closes just after it returns. */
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
}
