package org.chainmail.lab.sim.devices;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.View;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.Setup;
import org.chainmail.device.chain.WantedRoster;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.directory.RootPin;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.liar.LaterForm;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.servers.SimulatedAuthority;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.lab.sim.world.Program;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.TakeOver;
import org.jspecify.annotations.Nullable;

/** A real device core on a machine of its own, through all its restarts. */
public final class SimulatedDevice implements Program {
  private static final Duration OLDEST_REVOCATIONS = Duration.ofHours(24);

  private record Backup(JournalledStore store, int position, long atMillis) {}

  private final SimulatedServers site;
  private final World world;
  private final Machine machine;
  private final WrappingKey wrappingKey;
  private final Signer signer;
  private final SentWraps wraps;
  private final Recorder recorder = new Recorder(this);
  private final TwinReceipts twinReceipts = new TwinReceipts();
  private UnaryOperator<HostAndPort> route = UnaryOperator.identity();
  private final Map<ServerRole, Function<byte[], List<byte[]>>> lies =
      new EnumMap<>(ServerRole.class);
  private @Nullable SimulatedHost host;
  private @Nullable Backup backup;
  private Runnable onFounding = () -> {};
  private BiConsumer<String, ConversationId> runWatcher = (_, _) -> {};
  private Consumer<DeviceFrame> requestWatcher = _ -> {};
  private Trust trust;
  private boolean restoring;
  private boolean noticesRestores = true;
  private Level supported = Level.NEWEST;
  private UnaryOperator<byte[]> laterForms = UnaryOperator.identity();
  private String lastHeardFrom = "";
  private boolean liedToOnSpares;
  private long nanosPerEntryRead;
  private final List<Question> questions = new ArrayList<>();
  private final Watch watch = new Watch();
  private final Map<Integer, Question> questionsByNumber = new HashMap<>();

  /** Enrols it. It does not run yet. */
  public SimulatedDevice(SimulatedServers site, Machine machine, UserId user, SentWraps wraps) {
    WrappingKey key = new WrappingKey(site.world().dice().bytes(WrappingKey.BYTES));
    this(site, machine, site.authority().enrol(user.name(), key.publicKey()), key, wraps);
  }

  public SimulatedDevice(
      SimulatedServers site,
      Machine machine,
      Signer signer,
      WrappingKey wrappingKey,
      SentWraps wraps) {
    this.site = site;
    this.machine = machine;
    this.wraps = wraps;
    world = site.world();
    trust = site.authority().trust();
    this.wrappingKey = wrappingKey;
    this.signer = signer;
    wraps.onEnrolled(signer.certificate(), wrappingKey);
  }

  @Override
  public void start() {
    host = new SimulatedHost(this, machine.start(), storeAtStart());
    world.record(new Observation.Opened(world.millis(), name(), user().name()));
    var _ = host.core().listen(recorder);
    host.post(
        core -> {
          core.start();
          recorder.onStart(core);
          core.resume();
        });
  }

  private JournalledStore storeAtStart() {
    if (restoring && backup != null) {
      restoring = false;
      world.record(new Observation.Restored(world.millis(), name(), backup.atMillis));
      JournalledStore copy = backup.store.reopenedAt(backup.position);
      if (noticesRestores) {
        copy.markCopied();
      }
      recorder.rewind();
      backup = null;
      return copy;
    }
    return host == null ? new JournalledStore() : host.remains();
  }

  Setup setupWith(DeviceStore store) {
    trust = site.authority().trustOfADevice();
    return new Setup(
        signer,
        wrappingKey,
        trust,
        site.relay().addresses(),
        site.witnesses().stream().map(witness -> Network.addressOf(witness.name())).toList(),
        store,
        OLDEST_REVOCATIONS,
        null,
        supported);
  }

  /** As a step, soon. Nothing happens on a device that is down. */
  public void run(Consumer<DeviceCore> events) {
    if (host != null) {
      host.post(events);
    }
  }

  /** From inside a step. */
  public void afterStep(Runnable effect) {
    Objects.requireNonNull(host).core().afterCommit(effect);
  }

  /** From inside a step. */
  public void onceDurable(Runnable effect) {
    if (host != null) {
      host.onceDurable(effect);
    }
  }

  /** Looks into the store, which tells the device nothing. */
  public Optional<View> view(ConversationId conversation) {
    return Optional.ofNullable(host).map(it -> it.store().view(conversation));
  }

  /** From inside a step: replaces a note behind the device's back. */
  public void rewriteNote(String name, byte[] value) {
    Objects.requireNonNull(host).store().putNote(name, value);
  }

  /** From inside a step: changes a stored view behind the device's back. */
  public void rewrite(ConversationId conversation, UnaryOperator<View> change) {
    Objects.requireNonNull(host).store().put(change.apply(view(conversation).orElseThrow()));
  }

  /** Looks into the store, which tells the device nothing. */
  public List<View> views() {
    return Objects.requireNonNull(host).store().conversations().stream()
        .flatMap(id -> view(id).stream())
        .toList();
  }

  /** Looks into the store, which tells the device nothing. */
  public Set<UserId> intrudersIn(ConversationId id) {
    return view(id)
        .map(it -> WantedRoster.in(it, Objects.requireNonNull(host).store()).intruders())
        .orElse(Set.of());
  }

  /** Looks into the store, which tells the device nothing. */
  public List<Outgoing> pendingIn(ConversationId id) {
    return Objects.requireNonNull(host).store().pending(id, Integer.MAX_VALUE);
  }

  boolean lacksBodyOf(Message message) {
    long index = message.index();
    return Objects.requireNonNull(host)
        .store()
        .entries(message.conversation(), index, index)
        .getFirst()
        .entry()
        .isErased();
  }

  List<Summary> summaries() {
    SimulatedHost running = Objects.requireNonNull(host);
    List<Summary> all = new ArrayList<>();
    running.step(() -> all.addAll(running.core().conversations()));
    return all;
  }

  /** Copies its folder, unless it is in the middle of a write. */
  public void backUp() {
    if (host != null && host.isSynced()) {
      backup = new Backup(host.store(), host.store().position(), world.millis());
    }
  }

  /** Its next start is from the last copy, if there is one. */
  public void restoreAtNextStart() {
    restoring = backup != null;
  }

  /** As when its whole disk is rolled back, so that its folder does not look like a copy. */
  public void overlookRestores() {
    noticesRestores = false;
  }

  public void revoke() {

    site.authority().revoke(certificate());
    world.record(new Observation.Revoked(world.millis(), name()));
  }

  public boolean isRevoked() {
    return authority().isRevoked(certificate());
  }

  /** Looks into the store, which tells the device nothing. */
  public Set<Hash> knownRevocations() {
    return Revocations.certificatesIn(Objects.requireNonNull(host).store());
  }

  /** Inside a step: makes a pending send one whose body no other copy of the store can tell. */
  public void changeSecretOf(SendId id) {
    DeviceStore store = Objects.requireNonNull(host).store();
    store.put(
        Objects.requireNonNull(store.outgoing(id)).stamped(new Outgoing.Stamp(0, 0, Hash.ZERO)));
  }

  public Optional<RootKey> pinnedRoot() {
    return RootPin.in(Objects.requireNonNull(host).store());
  }

  /** How many requests, other than pings, it has ever sent to the relay. */
  public int requests() {
    return questions.size();
  }

  /** How many entries it has read from its store since it last started. */
  public long entriesRead() {
    return Objects.requireNonNull(host).store().entriesRead();
  }

  /** From now on a step takes this much longer for each entry that it reads from the store. */
  public void readSlowly(Duration perEntry) {
    nanosPerEntryRead = perEntry.toNanos();
  }

  long nanosPerEntryRead() {
    return nanosPerEntryRead;
  }

  /** It is given each frame that leaves for the relay from now on. */
  public void watchRequests(Consumer<DeviceFrame> watcher) {
    requestWatcher = watcher;
  }

  /** Those after the first so many. */
  public List<Question> questionsSince(int requests) {
    return List.copyOf(questions.subList(requests, questions.size()));
  }

  /** The conversation of the last request that had this number. */
  public Optional<ConversationId> askedAbout(int request) {
    return Optional.ofNullable(questionsByNumber.get(request)).flatMap(Question::conversation);
  }

  /** Runs once, as the next founding leaves it. */
  public void onNextFounding(Runnable mishap) {
    onFounding = mishap;
  }

  /** It is told the node and the conversation of each run that leaves from now on. */
  public void watchRuns(BiConsumer<String, ConversationId> watcher) {
    runWatcher = watcher;
  }

  void onLeaving(Append run, String node) {
    if (run.getIndex() == 0) {
      onFounding.run();
      onFounding = () -> {};
    }
    ConversationId id = Protos.conversation(run.getConversation());
    runWatcher.accept(node, id);
    // A change does not name its send, but a run's changes are always the first in the outbox.
    Iterator<SendId> changes =
        Objects.requireNonNull(host).store().pending(id, run.getEntriesCount()).stream()
            .takeWhile(first -> !(first.intent() instanceof Outgoing.Post))
            .map(Outgoing::id)
            .iterator();
    for (Entry entry : Protos.entries(id, run.getEntriesList())) {
      Optional<SendId> send =
          switch (entry.header().kind()) {
            case MESSAGE -> Optional.ofNullable(MessageBody.sendId(entry));
            case EPOCH, REVOKE, VOID -> Optional.empty();
            default -> changes.hasNext() ? Optional.of(changes.next()) : Optional.empty();
          };
      send.flatMap(Texts::nameOf).ifPresent(name -> recorder.onLeft(name, id));
    }
  }

  void onRequest(DeviceFrame frame, Set<Hash> knownRevocations) {
    if (!frame.hasPing()) {
      questions.add(Question.in(frame, watch.isRenewedBy(frame, world.millis())));
    }
    if (!frame.hasPing() && frame.getRequest() != 0) {
      questionsByNumber.put(frame.getRequest(), questions.getLast());
    }
    requestWatcher.accept(frame);
    wraps.onSent(frame, world.millis(), knownRevocations);
  }

  SimulatedAuthority authority() {
    return site.authority();
  }

  /** Whichever node it dials, it reaches the one that this gives. */
  public void reroute(UnaryOperator<HostAndPort> newRoute) {
    route = newRoute;
    cutFrom(ServerRole.RELAY);
  }

  /** From now on it gets these in place of each frame that such a server sends. */
  public void setLie(ServerRole liar, Function<byte[], List<byte[]>> lie) {
    lies.put(liar, lie);
  }

  /** Otherwise a lie sees one stream of frames, that of the node that serves the device. */
  public void lieOnSparesToo() {
    liedToOnSpares = true;
  }

  boolean isLiedToOnSpares() {
    return liedToOnSpares;
  }

  /** Until {@link #update}, it alone is in a hospital that has moved on to the next level. */
  public void outgrow(LaterForm form) {
    Level next = new Level(supported.number() + 1);
    // Signed afresh, since it is not in the directory, and so would not outlast a succession.
    laterForms = frame -> form.in(Lie.parse(frame), authority().sign(next)).toByteArray();
  }

  /** From its next start, it is of a release that reads up to this level. */
  public void install(Level level) {
    supported = level;
  }

  public void update() {
    install(new Level(supported.number() + 1));
    laterForms = UnaryOperator.identity();
  }

  public void cutFrom(ServerRole server) {
    withEachSocket(socket -> socket.cutIfTo(server));
  }

  /** Its spare says that it takes over, though that node has no such plan . */
  public void feignTakeOver() {
    TakeOver order = TakeOver.getDefaultInstance();
    withEachSocket(
        socket -> socket.hearIfSpare(RelayFrame.newBuilder().setTakeOver(order).build()));
  }

  private void withEachSocket(Consumer<DeviceSocket<?>> action) {
    SimulatedHost running = host;
    if (running != null) {
      running.thread().execute(() -> List.copyOf(running.sockets()).forEach(action));
    }
  }

  /** As a real connection does before it opens. */
  void followAnySuccession() {
    authority().trust().keys().legacy().ifPresent(trust.keys()::adopt);
  }

  HostAndPort route(HostAndPort address) {
    return route.apply(address);
  }

  List<byte[]> asTold(ServerRole sender, String server, byte[] frame) {
    lastHeardFrom = server;
    if (sender == ServerRole.RELAY) {
      twinReceipts.onFrame(server, frame);
    }
    byte[] recast = sender == ServerRole.RELAY ? laterForms.apply(frame) : frame;
    return Arrays.equals(recast, frame)
        ? lies.getOrDefault(sender, List::of).apply(frame)
        : List.of(recast);
  }

  /** The server that sent the newest frame. */
  public String lastHeardFrom() {
    return lastHeardFrom;
  }

  TwinReceipts twinReceipts() {
    return twinReceipts;
  }

  public Recorder recorder() {
    return recorder;
  }

  /** For whoever steals or modifies it. */
  public Signer signer() {
    return signer;
  }

  public boolean isSignIn() {
    return certificate().signIn().isPresent();
  }

  public Certificate certificate() {
    return signer.certificate();
  }

  public UserId user() {
    return certificate().subject();
  }

  @Override
  public Machine machine() {
    return machine;
  }

  /** Zero for another kind of server, whose certificate a device does not look at. */
  Hash witnessCertificateOn(String host) {
    return site.witnesses().stream()
        .filter(witness -> witness.name().equals(host))
        .map(witness -> witness.certificate().id())
        .findAny()
        .orElse(Hash.ZERO);
  }

  Network network() {
    return site.network();
  }
}
