package org.chainmail.device;

import com.google.common.base.Suppliers;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.chainmail.client.Arrival;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.content.Place;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.RecentAuthors;
import org.chainmail.device.chain.RecentDates;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.chain.WardParts;
import org.chainmail.device.content.ReadMarkKeeper;
import org.chainmail.device.content.SealedMarks;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.DeviceServices;
import org.chainmail.device.conversation.FirstFetch;
import org.chainmail.device.conversation.Founder;
import org.chainmail.device.conversation.HeadFindings;
import org.chainmail.device.conversation.Readiness;
import org.chainmail.device.conversation.SoleConversations;
import org.chainmail.device.conversation.Summaries;
import org.chainmail.device.directory.ArchiveLookups;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.ColleagueLookups;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.KeptBindings;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.directory.LevelWatch;
import org.chainmail.device.directory.LostRevocations;
import org.chainmail.device.directory.NewDevices;
import org.chainmail.device.directory.RevocationWatch;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.directory.RootPin;
import org.chainmail.device.directory.ServiceAccounts;
import org.chainmail.device.directory.SuccessionWatch;
import org.chainmail.device.heads.FollowedRoles;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.KnownWitnesses;
import org.chainmail.device.history.Foreground;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Host;
import org.chainmail.device.keys.KeyWrapper;
import org.chainmail.device.link.CallerRequests;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.link.RelayNodes;
import org.chainmail.device.link.Requests;
import org.chainmail.device.sending.CopiedStore;
import org.chainmail.device.sending.NotedTitles;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.sending.RunWindow;
import org.chainmail.device.sending.SendingServices;
import org.chainmail.device.sending.Warrants;
import org.chainmail.device.spare.RetiredKeyNotice;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.device.syncing.ShardSync;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;

/**
 * Makes, starts and releases the parts that a device has one of. Each is handed only what it needs.
 */
final class DeviceParts {
  final Setup setup;
  final DeviceStore store;
  final Steps steps;
  final Listeners listeners;
  final RelayNodes nodes;
  final RelayConnection relay;
  final Requests requests;
  final ShardSync sync;
  final FirstFetch firstFetch;
  final AuthorityClock clock;
  final Revocations revocations;
  private final Supplier<ArchiveLookups> archiveLookups;
  final LevelWatch levels;
  final SuccessionWatch succession;
  final NewDevices newDevices;
  final DirectoryLookups directory;
  final KnownDecrees decrees;
  final ServiceAccounts serviceAccounts;
  final RevocationWatch revocationWatch;
  final ActiveConversations conversations;
  final HeadFindings findings;
  final Readiness readiness;
  final DeviceServices services;
  final Supplier<ColleagueLookups> colleagues;
  final SpareKeys spareKeys;
  final CallerRequests callerRequests;
  final BackgroundWork background;
  final WardParts wardParts;
  final RequestQueue queue;
  final Attention attention = new Attention(this);
  final Unwoken unwoken = new Unwoken(this);
  final Supplier<ErasureLimits> erasureLimits = Suppliers.memoize(() -> new ErasureLimits(this));
  final Supplier<EventFeed> events = Suppliers.memoize(() -> new EventFeed(this));
  final PatientSearches patientSearches = new PatientSearches();
  final Set<Place> prefetching = new HashSet<>(0);
  private final AuthorityQuestions authority;

  DeviceParts(DeviceCore device, Setup setup, Host host) {
    this.setup = setup;
    store = setup.store();
    Certificate self = setup.signer().certificate();
    Dispatcher events = new Dispatcher(this);
    TrustNews news = new TrustNews(this);
    steps = new Steps(host, store, events);
    queue = new RequestQueue(device, this);
    listeners = new Listeners(steps, store);
    conversations = new ActiveConversations(store, this::services);
    nodes = new RelayNodes(self.subject(), setup.relays(), store);
    relay = new RelayConnection(host, steps, nodes, events);
    requests = new Requests(steps, relay);
    callerRequests = new CallerRequests(steps, relay, requests);
    sync = new ShardSync(steps, relay, requests, nodes, listeners::toldThrough);
    firstFetch = new FirstFetch(steps, store, relay, sync, conversations);
    readiness = new Readiness(steps, listeners, relay, nodes, sync, firstFetch, conversations);
    authority = new AuthorityQuestions(host, steps, nodes, readiness);
    clock = new AuthorityClock(steps, store, authority::connection, news::onClockChecked);
    revocations = new Revocations(setup.trust(), store, clock);
    Runnable halt = () -> steps.task(news::onOutdated).soon();
    levels = new LevelWatch(setup.supported(), setup.trust(), store, revocations, halt);
    succession = new SuccessionWatch(setup.trust().keys(), store, news::onSuccession);
    newDevices = new NewDevices(self, store, steps, listeners);
    decrees = new KnownDecrees(setup.trust(), steps, store, requests, revocations, news::onDecrees);
    serviceAccounts = new ServiceAccounts(setup.trust(), steps, store, news::onServices);
    directory =
        new DirectoryLookups(
            steps, requests, setup.trust(), revocations, newDevices, decrees, serviceAccounts);
    Supplier<LostRevocations> lostRevocations =
        Suppliers.memoize(() -> new LostRevocations(steps, decrees, this::askAuthority));
    wardParts = new WardParts(decrees, store);
    Warrants warrants = new Warrants(revocations, decrees, clock, nodes, directory);
    background = new BackgroundWork(this, warrants);
    revocations.onLearned(new RootPin(revocations, store, setup.trust().keys())::onLearned);
    revocations.onLearned(background::sweep);
    archiveLookups =
        Suppliers.memoize(
            () -> new ArchiveLookups(steps, requests, revocations, news::onArchivedRevocations));
    revocations.onLacking(positions -> archiveLookups.get().want(positions));
    revocations.onLearned(new VoidedMarks(this)::onRevocations);
    revocations.onLost(lost -> lostRevocations.get().onLost(lost));
    decrees.onLost(() -> lostRevocations.get().onDecreesLost());
    nodes.onBoundAt(new KeptBindings(steps, store, this::askAuthority)::onBoundAt);
    revocationWatch =
        new RevocationWatch(
            steps,
            revocations,
            directory,
            this::askAuthority,
            clock,
            setup.oldestRevocations(),
            events);
    Verifier verifier =
        new Verifier(setup.trust(), steps, revocations, relay, requests, listeners, news::onFork);
    findings =
        new HeadFindings(
            store,
            chains ->
                new HeadChecks(
                    host,
                    steps,
                    setup.signer(),
                    setup.trust(),
                    new KnownWitnesses(setup.witnesses(), steps, store, this::askAuthority),
                    chains),
            conversations,
            firstFetch,
            listeners,
            revocations,
            verifier,
            callerRequests);
    findings.heads().rounds().followRoles(new FollowedRoles(steps, decrees, this::askAuthority));
    RunWindow window =
        new RunWindow(id -> conversations.get(id).outboxInUse().ifPresent(Outbox::wake), steps);
    SendingServices sending =
        new SendingServices(
            setup.signer(),
            window,
            directory,
            revocations,
            revocationWatch,
            clock,
            new KeyWrapper(steps, revocations, clock, decrees),
            background,
            warrants,
            () -> new ConditionJudge(this));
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
            decrees,
            this::askAuthority,
            new RetiredKeyNotice(user(), steps, store, listeners, directory, revocations));
    ConversationState.Shared shared =
        new ConversationState.Shared(
            self,
            steps,
            store,
            new RecentAuthors(store),
            new RecentDates(),
            relay,
            requests,
            listeners,
            levels,
            () -> revocations.news(clock.nowMillis()),
            wardParts,
            findings.heads().rounds().pledges()::add);
    Foreground foreground = new Foreground(steps, requests, conversations::reviewAll);
    services =
        new DeviceServices(
            setup.wrappingKey(),
            setup.verified(),
            verifier,
            sync,
            firstFetch,
            foreground,
            findings,
            () -> new Arrival(clock.now().hospitalMillis(), readiness.isListening()),
            shared,
            sending,
            new Summaries(
                steps,
                relay,
                nodes,
                revocationWatch,
                findings.heads(),
                decrees,
                wardParts,
                warrants),
            background);
    colleagues =
        Suppliers.memoize(
            () ->
                new ColleagueLookups(
                    user(),
                    steps,
                    store,
                    directory,
                    callerRequests,
                    () -> listeners.tell(DeviceListener::onPeopleChanged)));
  }

  void start() {
    succession.load();
    nodes.load();
    clock.load();
    revocations.load();
    levels.load();
    decrees.load();
    findings.load();
    listeners.load(steps.wallMillis());
    if (listeners.toldThrough().isEmpty()) {
      firstFetch.begin();
    }
    listeners.tellNotices();
    directory.onRevocations();
    spareKeys.start();

    NotedTitles.moveIntoSends(store);
    NotedTitles.bindToPatients(store, id -> conversations.get(id).state);
    OtherProcesses others = new OtherProcesses(steps, store, conversations, decrees, queue);
    others.adoptSendsLeft();
    if (CopiedStore.isBehind(store)) {
      readiness.whenCaughtUp(() -> CopiedStore.setBehind(false, store));
    }
    background.start();
    store.unfinished().forEach(id -> findings.watchIfProvisional(conversations.get(id).state));
    listeners.held.load().forEach(conversations::review);
    others.watch();
  }

  UserId user() {
    return setup.signer().certificate().subject();
  }

  ColleagueLookups loadedColleagues() {
    colleagues.get().load();
    return colleagues.get();
  }

  ReadMarkKeeper readMarks(ConversationId id) {
    Supplier<ConversationState> state = () -> conversations.get(id).state;
    return new ReadMarkKeeper(
        store,
        new SealedMarks(id, state, setup.signer(), steps, services.verifier(), callerRequests));
  }

  private DeviceServices services() {
    return services;
  }

  void askAuthority(AuthorityRequest.Builder request, Callback<AuthorityReply> result) {
    authority.ask(request, result);
  }

  SoleConversations soleConversations() {
    return new SoleConversations(steps, store, conversations, readiness, founder());
  }

  Founder founder() {
    return new Founder(
        setup.signer().certificate(),
        steps,
        conversations,
        readiness,
        relay,
        nodes,
        directory,
        revocations,
        archiveLookups.get(),
        clock);
  }

  void suspend(String why) {
    relay.suspend(why);
    findings.heads().rounds().disconnect();
  }

  void release(String why) {
    relay.connector().close(why);
    findings.heads().rounds().close();
    authority.close();
    store.close();
  }
}
