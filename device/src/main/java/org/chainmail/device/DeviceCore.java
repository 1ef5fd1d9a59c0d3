package org.chainmail.device;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.client.Arrival;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.Subscription;
import org.chainmail.client.Summary;
import org.chainmail.client.Trouble;
import org.chainmail.client.content.Citation;
import org.chainmail.client.people.Chats;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.content.NameSearch;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.DeviceServices;
import org.chainmail.device.conversation.FirstFetch;
import org.chainmail.device.conversation.Founder;
import org.chainmail.device.conversation.HeadFindings;
import org.chainmail.device.conversation.Readiness;
import org.chainmail.device.conversation.Sequels;
import org.chainmail.device.conversation.Summaries;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.directory.AddressBook;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.ColleagueLookups;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.directory.NewDevices;
import org.chainmail.device.directory.RevocationWatch;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.KeptHeads;
import org.chainmail.device.history.Foreground;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.Host;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.keys.KeyWrapper;
import org.chainmail.device.link.AuthorityConnection;
import org.chainmail.device.link.CallerRequests;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.RelayNodes;
import org.chainmail.device.link.Requests;
import org.chainmail.device.restoring.HandBack;
import org.chainmail.device.restoring.Restoration;
import org.chainmail.device.sending.Founding;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.sending.RunWindow;
import org.chainmail.device.sending.SendingServices;
import org.chainmail.device.sending.Wakes;
import org.chainmail.device.sending.Warrants;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.device.syncing.ShardSync;
import org.chainmail.device.wards.Escalations;
import org.chainmail.device.wards.OnCallRoles;
import org.chainmail.device.wards.RecordSearch;
import org.chainmail.device.wards.WarrantSweep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.Protos;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * A device without I/O. Events and the time go in through {@link #step}. Writes to the store,
 * frames, timers and notices come out. Every other call, but for those that say so, belongs inside
 * a step.
 *
 * <p>A result that needs only the store is returned, and must not be shown before the step has
 * committed. A callback comes after that by itself. Bad input throws a {@code MalformedException}
 * before anything has changed.
 */
public final class DeviceCore {
  private static final long SHARED_STORE_POLL_MILLIS = 1000;
  private static final String APPLICATION_NOTES = "app/";

  private final Setup setup;
  private final Host host;
  private final DeviceStore store;
  private final Steps steps;
  private final Listeners listeners;
  private final RelayNodes nodes;
  private final RelayConnection relay;
  private final Requests requests;
  private final ShardSync sync;
  private final FirstFetch firstFetch;
  private final AuthorityClock clock;
  private final Revocations revocations;
  private final NewDevices newDevices;
  private final DirectoryLookups directory;
  private final KnownDecrees decrees;
  private final Sweep warrantSweep;
  private final RevocationWatch revocationWatch;
  private final ActiveConversations conversations;
  private final HeadFindings findings;
  private final Readiness readiness;
  private final DeviceServices services;
  private final Supplier<ColleagueLookups> colleagues;
  private final SpareKeys spareKeys;
  private @Nullable AuthorityConnection authority;
  private @Nullable Wakes wakes;
  private @Nullable HandBack handBack;
  private @Nullable Sweep handBackSweep;
  private @Nullable Escalations escalations;
  private @Nullable Restoration restoration;

  public DeviceCore(Setup setup, Host host) {
    this.setup = setup;
    this.host = host;
    store = setup.store();
    Certificate self = setup.signer().certificate();
    Events events = new Events();
    steps = new Steps(host, store, events);
    listeners = new Listeners(steps, store);
    conversations = new ActiveConversations(store, this::services);
    nodes = new RelayNodes(self.subject(), setup.relays(), store);
    relay = new RelayConnection(host, steps, nodes, events);
    requests = new Requests(steps, relay);
    sync = new ShardSync(steps, relay, requests, nodes, listeners::toldThrough);
    firstFetch = new FirstFetch(steps, store, relay, sync, conversations);
    readiness = new Readiness(listeners, relay, nodes, sync, firstFetch, conversations);
    clock = new AuthorityClock(steps, store, this::authority, this::onClockChecked);
    revocations = new Revocations(setup.trust(), store, clock::onSigned);
    newDevices =
        new NewDevices(self, store, steps, notice -> listeners.tell(it -> it.onNotice(notice)));
    decrees = new KnownDecrees(setup.trust(), steps, store, requests, revocations, this::onDecrees);
    directory =
        new DirectoryLookups(steps, requests, setup.trust(), revocations, newDevices, decrees);
    Warrants warrants = new Warrants(revocations, decrees, clock, nodes);
    warrantSweep =
        new Sweep(
            "swept/warrants", steps, store, 1, new WarrantSweep(warrants, conversations, steps));
    revocations.onLearned(this::sweep);
    revocationWatch =
        new RevocationWatch(
            steps, revocations, directory, clock, setup.oldestRevocations(), events);
    Verifier verifier =
        new Verifier(setup.trust(), steps, revocations, relay, requests, listeners, this::onFork);
    findings =
        new HeadFindings(
            store,
            chains ->
                new HeadChecks(
                    host, steps, setup.signer(), setup.trust(), setup.witnesses(), chains),
            conversations,
            firstFetch,
            listeners,
            revocations,
            verifier,
            callerRequests());
    RunWindow window =
        new RunWindow(id -> conversations.get(id).outboxInUse().ifPresent(Outbox::wake), steps);
    SendingServices sending =
        new SendingServices(
            steps,
            store,
            setup.signer(),
            listeners,
            relay,
            requests,
            window,
            directory,
            revocations,
            revocationWatch,
            clock,
            new KeyWrapper(steps, revocations, clock),
            this::wakeWhoIsCalled,
            warrants);
    spareKeys =
        new SpareKeys(
            setup.signer(),
            setup.trust(),
            store,
            steps,
            conversations,
            firstFetch,
            readiness,
            directory,
            newDevices,
            revocations,
            this::askInStep);
    ConversationState.Shared shared =
        new ConversationState.Shared(
            self,
            steps,
            store,
            relay,
            requests,
            listeners,
            () -> revocations.news(clock.nowMillis()),
            id -> decrees.notice(id).isPresent());
    Foreground foreground = new Foreground(steps, requests, conversations::reviewAll);
    services =
        new DeviceServices(
            setup.wrappingKey(),
            setup.verified(),
            steps,
            listeners,
            relay,
            verifier,
            sync,
            firstFetch,
            foreground,
            findings,
            () -> new Arrival(clock.now().hospitalMillis(), readiness.hasCaughtUp()),
            shared,
            sending,
            new Summaries(
                steps,
                relay,
                nodes,
                revocationWatch,
                findings.heads(),
                decrees,
                new Sequels(decrees, store),
                warrants),
            events);
    colleagues = Suppliers.memoize(this::newColleagues);
  }

  /**
   * Runs some events, and then whatever is due, as one transaction of the store. A listener or a
   * callback may start the next.
   *
   * @param nowMillis monotonic, and not negative
   * @param wallMillis Unix time by the device's clock
   */
  public void step(long nowMillis, long wallMillis, Runnable events) {
    steps.run(nowMillis, wallMillis, events);
  }

  /** For a step whose events take long. */
  public void setTime(long nowMillis, long wallMillis) {
    steps.setTime(nowMillis, wallMillis);
  }

  public void afterCommit(Runnable effect) {
    steps.afterCommit(effect);
  }

  /**
   * First of all. It takes up what the store shows to be unfinished, and dials at {@link #resume}.
   */
  public void start() {
    nodes.load();
    clock.load();
    revocations.load();
    decrees.load();
    findings.load();
    listeners.load(steps.wallMillis());
    if (listeners.toldThrough().isEmpty()) {
      firstFetch.begin();
    }
    newDevices.tell();
    directory.onRevocations();
    spareKeys.start();
    if (Wakes.areDue(store)) {
      wakes().resume();
    }
    boolean copied = store.claimIfCopied();
    for (ConversationId id : store.withPendingSends()) {
      Outbox outbox = conversations.review(id).outbox();
      outbox.adopt();
      if (copied) {
        outbox.stopInherited();
      }
    }
    if (Escalations.areWatched(store)) {
      escalations().review();
    }
    store.unfinished().forEach(id -> findings.watchIfProvisional(conversations.get(id).state));
    if (store.isShared()) {
      steps.task(this::pollSharedStore).in(SHARED_STORE_POLL_MILLIS);
    }
  }

  public void resume() {
    relay.connector().resume();
    heads().rounds().connect();
  }

  /** Drops the connections, and dials no more until {@link #resume}. */
  public void suspend() {
    relay.suspend("the device is suspended");
    heads().rounds().disconnect();
  }

  /**
   * Once other members have the keys that they need from this device, and the witness has its
   * heads.
   */
  public void whenReadyToClose(Callback<Done> result) {
    List<Consumer<Runnable>> errands =
        relay.isOnline()
            ? List.of(
                readiness::whenOthersAreServed,
                spareKeys::beforeClosing,
                wakes == null ? Runnable::run : wakes::beforeClosing)
            : List.of(readiness::whenOthersAreServed);
    Countdown.forEach(errands, Consumer::accept, () -> heads().flush(result));
  }

  /** The device ends, and closes its store, once this step has committed. */
  public void close() {
    findings.save();
    steps.firstAfterCommit(
        () -> {
          steps.end(new ChainmailException("the device is closed"));
          release("the device is closed");
        });
  }

  /** At any time, on any thread. */
  public Subscription listen(DeviceListener listener) {
    return listeners.add(listener);
  }

  /** At any time, on any thread. */
  public Signer signer() {
    return setup.signer();
  }

  /** Why the device has ended, if it has. At any time, on any thread. */
  public Optional<ChainmailException> ending() {
    return steps.ending();
  }

  /** Empty while online. At any time, on any thread. */
  public Optional<String> connectionProblem() {
    return relay.connector().problem();
  }

  /** Empty while online. At any time, on any thread. */
  public Optional<Trouble> trouble() {
    Optional<ChainmailException> ending = ending();
    if (ending.isPresent()) {
      boolean full =
          ending.get().getCause() instanceof StoreFailure failure
              && failure.kind() == StoreFailure.Kind.DISK_FULL;
      return Optional.of(full ? Trouble.DISK_FULL : Trouble.STOPPED);
    }
    return connectionProblem()
        .map(_ -> relay.connector().isRevoked() ? Trouble.REVOKED : Trouble.NO_CONNECTION);
  }

  public DeviceTime time() {
    return clock.now();
  }

  /** It holds no state, and may be kept from step to step. */
  public ConversationCore conversation(ConversationId id) {
    return new ConversationCore(id, this, conversations, services);
  }

  public List<Summary> conversations() {
    return conversations.summaries(store.conversations());
  }

  public List<ConversationId> conversationIds() {
    return store.lastChangedFirst();
  }

  /** How many more a new device knows of, and has yet to begin fetching. */
  public int unfetchedConversations() {
    return firstFetch.waiting();
  }

  public List<Summary> conversationsNamed(String name) {
    return conversations.summaries(NameSearch.find(store, name));
  }

  /** Once the device is connected and has verified all that the relay lists. */
  public void catchUp(Callback<Done> result) {
    readiness.whenCaughtUp(() -> steps.deferred(result).accept(Done.DONE));
  }

  void whenCaughtUp(Runnable then) {
    readiness.whenCaughtUp(() -> steps.task(then).in(0));
  }

  public SendId newSendId() {
    return SendId.random(steps.secrets());
  }

  public void found(NewConversation conversation, SendId send, SendWatcher watcher) {
    founder().found(conversation, send, watcher);
  }

  /**
   * It is queued once the device has been connected. The watcher then hears the conversation's id.
   */
  public void found(Founding founding, SendId send, SendWatcher watcher) {
    founder().found(founding, send, watcher);
  }

  /** The user's one chat with a colleague, which is started if there is none. */
  public void chatWith(UserId colleague, Callback<ConversationId> result) {
    UserId self = signer().certificate().subject();
    Optional<Summary> chat = Chats.current(self, colleague, conversations());
    SendWatcher saved = SendWatcher.untilSaved("no chat was opened", result);
    if (colleague.equals(self)) {
      steps.deferred(result).fail("a chat needs a colleague");
    } else if (chat.isEmpty()) {
      // In a chat of two, neither is in charge of the other.
      found(NewConversation.ofAdmins("", List.of(colleague)), newSendId(), saved);
    } else if (chat.get().members().containsKey(colleague)) {
      steps.deferred(result).accept(chat.get().id());
    } else {
      conversation(chat.get().id())
          .changeMembers(List.of(), List.of(new Control.Seat(colleague, true)), newSendId(), saved);
    }
  }

  public Optional<Outcome> outcome(SendId send) {
    return Optional.ofNullable(store.outgoing(send)).map(Outgoing::outcome);
  }

  public Audit audit() {
    return new Audit(setup.trust(), revocations.certificates()::contains);
  }

  /** At any time, on any thread. */
  public HeadChecks heads() {
    return findings.heads();
  }

  public ColleagueLookups colleagues() {
    colleagues.get().load();
    return colleagues.get();
  }

  /** At any time, on any thread. It is empty until {@link #colleagues} has been called. */
  public AddressBook addressBook() {
    return colleagues.get().book();
  }

  /** Whether the hospital's policy names this user as its records keeper. */
  public boolean keepsRecords() {
    return decrees
        .policy()
        .flatMap(RecordsPolicy::keeper)
        .equals(Optional.of(signer().certificate().subject()));
  }

  public OnCallRoles roles() {
    return new OnCallRoles(
        signer(),
        setup.trust(),
        steps,
        conversations,
        services.summaries().sequels(),
        founder(),
        decrees,
        directory,
        callerRequests(),
        this::askInStep);
  }

  /** For the records keeper. Each conversation that matches, in no order. */
  public void findRecords(
      String titleWords, Optional<UserId> person, Callback<List<Summary>> result) {
    new RecordSearch(conversations, steps, titleWords, person, steps.deferred(result)).advance();
  }

  public List<Notice> notices() {
    return Notices.in(store);
  }

  public void dismissNotice(String id) {
    Notices.dismiss(store, id);
  }

  /** This user's unrevoked devices, oldest first. */
  public void ownDevices(Callback<List<OwnDevice>> result) {
    askAuthority(
        AuthorityRequest.newBuilder().setPerson(signer().certificate().subject().name()),
        result.from(
            reply ->
                reply.getPeople().getPeople(0).getDevicesList().stream()
                    .map(OwnDevice::of)
                    .toList()));
  }

  public void revoke(Hash device, Callback<Done> result) {
    Revoke.Builder revoke =
        Revoke.newBuilder()
            .setSubject(signer().certificate().subject().name())
            .setCertificate(Protos.bytes(device));
    askAuthority(AuthorityRequest.newBuilder().setRevoke(revoke), result.from(_ -> Done.DONE));
  }

  /** At the address that the relay gives, so it waits for the device's first connection. */
  public void askAuthority(AuthorityRequest.Builder request, Callback<AuthorityReply> result) {
    askInStep(request, steps.deferred(result));
  }

  private void askInStep(AuthorityRequest.Builder request, Callback<AuthorityReply> result) {
    readiness.whenClusterKnown(() -> authority().ask(request, result));
  }

  public SpareKeys spareKeys() {
    return spareKeys;
  }

  /** For a sign-in at a shared PC, after {@link #start}. */
  public void startFrom(List<KeptHeads> heads) {
    findings.startFrom(heads);
  }

  /** Has an empty Web Push sent to these users' phones. An urgent message does so by itself. */
  public void wake(Collection<UserId> users) {
    wakes().add(users);
  }

  /** Where urgent messages wake this device: a Web Push endpoint, or nothing. */
  public void wakeThrough(String endpoint, Callback<Done> result) {
    askAuthority(
        AuthorityRequest.newBuilder().setPushEndpoint(endpoint), result.from(_ -> Done.DONE));
  }

  private void wakeWhoIsCalled(Access access, Payload saved) {
    UserId self = signer().certificate().subject();
    Runnable wake =
        () -> {
          List<UserId> called =
              Wakes.calledBy(saved, self, access, access.role().flatMap(decrees::duty)).stream()
                  .filter(user -> !user.equals(self))
                  .toList();
          if (!called.isEmpty()) {
            wake(called);
          }
        };
    // Only those on a rota are told of its handovers, so a sender asks who holds the role now.
    access.role().ifPresentOrElse(role -> directory.lookUp(Set.of(role), _ -> wake.run()), wake);
  }

  private Wakes wakes() {
    wakes = wakes == null ? new Wakes(steps, store, this::askInStep) : wakes;
    return wakes;
  }

  public Optional<byte[]> note(String name) {
    return Optional.ofNullable(store.note(APPLICATION_NOTES + name));
  }

  public void putNote(String name, byte[] value) {
    store.putNote(APPLICATION_NOTES + name, value);
  }

  CallerRequests callerRequests() {
    return new CallerRequests(steps, relay, requests);
  }

  private Founder founder() {
    return new Founder(
        signer().certificate(),
        steps,
        conversations,
        readiness,
        relay,
        nodes,
        directory,
        revocations,
        clock);
  }

  private DeviceServices services() {
    return services;
  }

  private AuthorityConnection authority() {
    authority = authority == null ? new AuthorityConnection(host, steps, nodes) : authority;
    return authority;
  }

  private ColleagueLookups newColleagues() {
    return new ColleagueLookups(
        signer().certificate().subject(),
        steps,
        store,
        directory,
        callerRequests(),
        () -> listeners.tell(DeviceListener::onPeopleChanged));
  }

  private void onFork(Evidence evidence) {
    findings.forked(evidence);
    heads().rounds().announce(evidence.conversation());
  }

  private void onDecrees() {
    conversations.reviewAll();
    listeners.tell(DeviceListener::onRolesChanged);
    sweep();
  }

  private void sweep() {
    if (readiness.hasCaughtUp() && revocations.isCurrent(clock.nowMillis())) {
      warrantSweep.review();
    }
    if (decrees.newestNoticeMillis() > 0) {
      handBackSweep =
          handBackSweep == null
              ? new Sweep("swept/restores", steps, store, HandBack.AT_ONCE, handBack())
              : handBackSweep;
      handBackSweep.review();
    }
  }

  private HandBack handBack() {
    handBack = handBack == null ? new HandBack(conversations, requests, decrees) : handBack;
    return handBack;
  }

  private Restoration restoration() {
    restoration =
        restoration == null
            ? new Restoration(conversations, steps, store, decrees, revocations, heads(), founder())
            : restoration;
    return restoration;
  }

  private Escalations escalations() {
    escalations =
        escalations == null
            ? new Escalations(conversations, steps, store, clock, this::escalate)
            : escalations;
    return escalations;
  }

  private void escalate(Message urgent) {
    conversation(urgent.conversation())
        .remark(Citation.of(Citation.Kind.ESCALATED, urgent), SendWatcher.NONE);
  }

  private void onClockChecked() {
    conversations.reviewAll();
    revocationWatch.onNews();
  }

  /** Another process may have settled this one's sends, or died and left its own. */
  private void pollSharedStore() {
    conversations.stream().forEach(each -> each.outboxInUse().ifPresent(Outbox::wake));
    store.changedElsewhere().forEach(id -> conversations.review(id).state.onChangedElsewhere());
    store.withPendingSends().forEach(id -> conversations.get(id).outbox().adoptIfStuck());
    steps.task(this::pollSharedStore).in(SHARED_STORE_POLL_MILLIS);
  }

  private void release(String why) {
    relay.connector().close(why);
    heads().rounds().close();
    if (authority != null) {
      authority.close();
    }
    store.close();
  }

  /** Passes each frame from the relay, and each change in the device's lot, to whom it concerns. */
  private final class Events
      implements Steps.Hooks,
          RelayConnection.Events,
          RevocationWatch.Events,
          ActiveConversation.Features {
    @Override
    public void onFrame(RelayFrame frame) {
      if (frame.getRequest() != 0 && requests.onReply(frame)) {
        return;
      }
      switch (frame.getKindCase()) {
        case DELIVERY -> {
          if (frame.getRequest() == 0) {
            named(frame.getDelivery().getConversation()).onPush(frame.getDelivery());
          }
        }
        case OFFER -> named(frame.getOffer().getConversation()).outbox().onOffer(frame.getOffer());
        case REJECTED ->
            named(frame.getRejected().getConversation()).outbox().onRejected(frame.getRejected());
        case HEADS -> onHeads(frame.getHeads(), frame.getRequest());
        case DIRECTORY -> {
          if (directory.certified(frame.getDirectory()).stream()
              .anyMatch(Certificate::isSpareKey)) {
            spareKeys.refresh();
          }
          decrees.learn(frame.getDirectory());
          revocationWatch.onPush(frame.getDirectory());
        }
        case RETRY -> onRetry(frame.getRetry().getShard());
        case RESYNC -> sync.onResync(frame.getResync().getShardsList());
        case WELCOME -> sync.onClusterChanged();
        case KEYS_WANTED ->
            named(frame.getKeysWanted().getConversation()).onWanted(frame.getKeysWanted());
        case KEYS_GRANTED -> named(frame.getKeysGranted().getConversation()).keys.fetchAgain();
        default -> {} // A late reply, or a push that a later release understands.
      }
    }

    private ActiveConversation named(ByteString id) {
      return conversations.get(Protos.conversation(id));
    }

    private void onHeads(Heads heads, int request) {
      for (ConversationHead head : heads.getHeadsList()) {
        ConversationId id = Protos.conversation(head.getConversation());
        firstFetch.inTurn(id, head.getAge(), () -> onListed(id, head));
      }
      sync.onHeads(heads, request);
      if (sync.isSynced(heads.getShard())) {
        inShard(heads.getShard())
            .forEach(
                each -> {
                  each.keys.onSynced();
                  each.review();
                });
      }
    }

    private void onListed(ConversationId id, ConversationHead head) {
      long stored = conversations.headIndex(id);
      long listed = Protos.index(head.getIndex());
      if (listed > listeners.toldThrough(id, stored)) {
        conversations.review(id).gap.hint(listed);
      } else if (listed < stored) {
        ActiveConversation ahead = conversations.get(id);
        ahead.state.showReceipt();
        ahead.gap.refresh(); // A push may have overtaken the listing, and a read will tell.
        handBack().onRelayBehind(id, listed);
      }
      if (head.getKeysWanted()) {
        conversations.get(id).keys.fetchAgain();
      }
    }

    private void onRetry(int shard) {
      requests.onRetry(shard);
      sync.onRetry(shard);
      inShard(shard).forEach(each -> each.outboxInUse().ifPresent(Outbox::repeat));
    }

    private Stream<ActiveConversation> inShard(int shard) {
      return conversations.stream().filter(each -> each.state.id().shard() == shard);
    }

    @Override
    public void onConnected() {
      requests.onConnected();
      directory.onConnected(signer().certificate().subject(), spareKeys::onListed);
      revocationWatch.onConnected();
      conversations.reviewAll();
      conversations.stream().forEach(each -> each.outboxInUse().ifPresent(Outbox::repeat));
      sync.onConnected();
      readiness.onConnected();
      readiness.whenCaughtUp(DeviceCore.this::sweep);
      listeners.tell(listener -> listener.onConnection(true));
    }

    @Override
    public void onDisconnected() {
      revocationWatch.onDisconnected();
      conversations.reviewAll();
      listeners.tell(listener -> listener.onConnection(false));
    }

    @Override
    public boolean isWaiting() {
      return !conversations.sending().isEmpty() || !requests.isIdle() || readiness.isWaiting();
    }

    @Override
    public void onUsable() {
      conversations.reviewAll();
    }

    @Override
    public void onWarningChanged() {
      store.conversations().forEach(id -> listeners.tell(listener -> listener.onChanged(id)));
    }

    @Override
    public Optional<KeyFinder.Borrowed> spareKey() {
      return spareKeys.opened();
    }

    @Override
    public void onMessageToRole(Message message) {
      escalations().watch(message);
    }

    @Override
    public ActiveConversation.Restorer restorer() {
      return restoration();
    }

    @Override
    public void beforeCommit() {
      relay.watch();
      steps.runQueued(); // It may have given the connection up.
      firstFetch.check();
      readiness.check();
      steps.runQueued(); // And whoever was waiting may have more to do.
      conversations.save();
    }

    @Override
    public void onFailure() {
      if (relay.isOnline()) {
        listeners.tell(listener -> listener.onConnection(false));
      }
      release(ending().map(ChainmailException::getMessage).orElseThrow());
      listeners.tell(DeviceListener::onStopped);
    }
  }
}
