package org.chainmail.client.engine;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Subscription;
import org.chainmail.client.Summary;
import org.chainmail.client.Trouble;
import org.chainmail.client.crypto.Entropy;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.heads.Heads;
import org.chainmail.client.people.Colleagues;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.wire.directory.OwnAccount;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/** A device that runs in this process. Applications get one from {@link DeviceBuilder}. */
public final class LocalDevice implements Device {
  /** How long closing waits for keys that others need, and for the witness to take new heads. */
  private static final Duration FAREWELL = Duration.ofSeconds(2);

  private static final String APPLICATION_NOTES = "app/";

  private final Engine engine;
  private final Steps steps;
  private final Supplier<Colleagues> colleagues = Suppliers.memoize(this::newColleagues);
  private final AtomicBoolean closing = new AtomicBoolean();
  private volatile boolean suspended = true;

  public LocalDevice(Setup setup, @Nullable DeviceListener listener) {
    engine = new Engine(setup);
    steps = engine.steps;
    if (listener != null) {
      engine.listeners.add(listener);
    }
    steps.submit(engine::start);
  }

  @Override
  public Certificate certificate() {
    return engine.signer.certificate();
  }

  @Override
  public boolean isOnline() {
    return connectionProblem().isEmpty();
  }

  @Override
  public Optional<Trouble> trouble() {
    Optional<ChainmailException> ending = steps.ending();
    if (ending.isPresent()) {
      boolean full =
          ending.get().getCause() instanceof StoreFailure failure
              && failure.kind() == StoreFailure.Kind.DISK_FULL;
      return Optional.of(full ? Trouble.DISK_FULL : Trouble.STOPPED);
    }
    return connectionProblem()
        .map(_ -> engine.uplink.isRevoked() ? Trouble.REVOKED : Trouble.NO_CONNECTION);
  }

  @Override
  public Optional<String> connectionProblem() {
    return engine.uplink.problem();
  }

  @Override
  public CompletableFuture<DeviceTime> time() {
    return steps.call(engine.time::now);
  }

  @Override
  public Conversation conversation(ConversationId id) {
    return new Handle(this, engine, id);
  }

  @Override
  public CompletableFuture<List<Summary>> conversations() {
    return steps.call(() -> summaries(engine.store.conversations()));
  }

  @Override
  public CompletableFuture<List<ConversationId>> conversationIds() {
    return steps.call(engine.store::lastChangedFirst);
  }

  @Override
  public CompletableFuture<List<Summary>> conversationsNamed(String name) {
    return steps.call(() -> summaries(NameSearch.find(engine.store, name)));
  }

  private List<Summary> summaries(Collection<ConversationId> ids) {
    return ids.stream().map(engine::room).filter(Room::exists).map(Summaries::of).toList();
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return steps.promise(engine::whenCaughtUp);
  }

  @Override
  public CompletableFuture<Send> found(NewConversation conversation) {
    Map<UserId, Control.Seat> seats = new LinkedHashMap<>();
    seats.put(user(), new Control.Seat(user(), true));
    conversation.members().forEach(seat -> seats.putIfAbsent(seat.user(), seat));
    EpochKey key = EpochKey.generate(Entropy.SOURCE);
    byte[] sealed =
        Sealing.sealEpoch(
            key,
            new Sealing.EpochSecrets(Optional.of(engine.device()), conversation.title(), List.of()),
            Entropy.SOURCE);
    Control.Found draft =
        new Control.Found(
            List.copyOf(seats.values()), key.commitment(), sealed, conversation.predecessor());
    Seats.requireValid(draft);
    return steps.promise(
        result ->
            engine.whenReadyToFound(
                () -> {
                  OptionalInt slot = engine.nodes.pickSlot();
                  if (slot.isEmpty()) {
                    steps.fail(
                        result,
                        "the relay takes no new conversations until its operator adds shards");
                    return;
                  }
                  Control.Found founding =
                      draft.with(engine.revocations.ofNewAdmins(draft.members(), Access.NONE));
                  Room room =
                      engine.room(ConversationId.foundedBy(slot.getAsInt(), founding.encode()));
                  room.put(
                      room.view()
                          .with(
                              Keyring.of(
                                  conversation.title(),
                                  key,
                                  new Keyring.Opener(user(), engine.device(), 0),
                                  engine.wallMillis())));
                  Ticket ticket = new Ticket(SendId.random(), conversation(room.id));
                  steps.track(List.of(ticket.queued(), ticket.settled()));
                  room.outbox.enqueue(
                      ticket, new Outgoing.Change(founding), SendOptions.DEFAULT.expiry());
                  steps.complete(result, ticket);
                }));
  }

  @Override
  public CompletableFuture<Optional<Outcome>> outcome(SendId send) {
    return steps.call(
        () -> Optional.ofNullable(engine.store.outgoing(send)).map(Outgoing::outcome));
  }

  @Override
  public Subscription listen(DeviceListener listener) {
    return engine.listeners.add(listener);
  }

  @Override
  public CompletableFuture<Audit> audit() {
    return steps.call(() -> new Audit(engine.trust, engine.revocations.certificates()::contains));
  }

  @Override
  public Heads heads() {
    return engine.exchange.heads;
  }

  @Override
  public Colleagues colleagues() {
    return colleagues.get();
  }

  private Colleagues newColleagues() {
    LocalColleagues made =
        new LocalColleagues(
            user(),
            engine.people,
            engine.store,
            this::askDirectory,
            Steps::nowMillis,
            () -> engine.listeners.tell(DeviceListener::onPeopleChanged));
    steps.submit(made::load);
    return made;
  }

  private <T> CompletableFuture<T> askDirectory(
      DeviceFrame.Builder request, Function<Directory, T> read) {
    return Errands.run(
        engine,
        Requests.NO_SLOT,
        request,
        RelayFrame.KindCase.DIRECTORY,
        reply -> {
          try {
            return Optional.of(read.apply(reply.getDirectory()));
          } catch (MalformedException e) {
            return Optional.empty();
          }
        });
  }

  @Override
  public CompletableFuture<List<Notice>> notices() {
    return steps.call(() -> Notices.in(engine.store));
  }

  @Override
  public CompletableFuture<Void> dismissNotice(String id) {
    return steps.perform(() -> Notices.dismiss(engine.store, id));
  }

  @Override
  public CompletableFuture<List<OwnDevice>> ownDevices() {
    return account()
        .thenCompose(OwnAccount::devices)
        .thenApply(all -> all.stream().map(OwnDevice::of).toList());
  }

  @Override
  public CompletableFuture<Void> revoke(Hash device) {
    return account().thenCompose(account -> account.revoke(device));
  }

  private CompletableFuture<OwnAccount> account() {
    Setup setup = engine.setup;
    return steps.promise(
        result ->
            engine.whenClusterKnown(
                () ->
                    steps.complete(
                        result,
                        new OwnAccount(
                            engine.signer,
                            setup.credentials().anchor(),
                            engine.nodes.authority(),
                            steps.loop(),
                            setup.route()))));
  }

  @Override
  public CompletableFuture<List<Certificate>> searchUsers(String text, int limit) {
    return askDirectory(People.search(text, limit), engine.people::certified);
  }

  @Override
  public CompletableFuture<List<Certificate>> devicesOf(Collection<UserId> users) {
    Set<UserId> asked = Set.copyOf(users);
    return steps.promise(
        result ->
            Errands.limit(
                engine,
                result,
                engine.people.lookUp(asked, found -> Errands.settle(engine, result, found))));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> note(String name) {
    return steps.call(() -> Optional.ofNullable(engine.store.note(APPLICATION_NOTES + name)));
  }

  @Override
  public CompletableFuture<Void> putNote(String name, byte[] value) {
    byte[] copy = value.clone();
    return steps.perform(() -> engine.store.putNote(APPLICATION_NOTES + name, copy));
  }

  @Override
  public synchronized void suspend() {
    if (!suspended) {
      suspended = true;
      steps.submit(
          () -> {
            engine.uplink.suspend("the device is suspended");
            steps.afterCommit(engine.exchange::suspend);
          });
    }
  }

  @Override
  public synchronized void resume() {
    if (suspended) {
      suspended = false;
      steps.submit(
          () -> {
            engine.uplink.resume();
            engine.exchange.resume();
          });
    }
  }

  /** On the device's own thread it cannot wait, and closes just after it returns. */
  @Override
  public void close() {
    if (closing.getAndSet(true)) {
      return;
    }
    // The first promise also lets everything that was submitted before it reach the disk.
    CompletableFuture<Void> closed =
        steps
            .<Void>promise(engine::whenOthersAreServed)
            .thenCompose(
                _ -> suspended ? CompletableFuture.<Void>completedFuture(null) : heads().flush())
            .completeOnTimeout(null, FAREWELL.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(_ -> null)
            .thenRunAsync(engine::close, steps.loop())
            .handle(
                (_, _) -> {
                  engine.setup.release().run();
                  return null;
                });
    if (!steps.loop().inEventLoop()) {
      closed.join();
    }
  }
}
