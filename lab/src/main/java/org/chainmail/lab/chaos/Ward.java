package org.chainmail.lab.chaos;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Waiting;
import org.chainmail.lab.chaos.devices.Auditor;
import org.chainmail.lab.chaos.devices.CrashableDevices;
import org.chainmail.lab.chaos.devices.Order;
import org.chainmail.lab.chaos.devices.Recording;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.EventIndex;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.checker.Promise;
import org.chainmail.protocol.ConversationId;

/** The devices' side of a run against any cluster: who they are, their record, and how it ends. */
final class Ward implements AutoCloseable {
  static final String RECORD_FILE = "record.jsonl";

  /** How long a healthy system may take over anything, however loaded the machine. */
  static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final Duration READ_BACK_INTERVAL = Duration.ofMillis(700);

  private final String userSuffix = "-" + Long.toString(Recording.now(), Character.MAX_RADIX);
  private final Recording recording;
  private final CrashableDevices fleet;
  private final Auditor auditor;

  private final Map<String, CompletableFuture<String>> idOfTitle = new ConcurrentHashMap<>();
  private final Set<ConversationId> receipted = ConcurrentHashMap.newKeySet();
  private final Map<String, CompletableFuture<Observation.Saved>> awaited =
      new ConcurrentHashMap<>();

  /** Starts past any number that a workload gives. */
  private final AtomicLong nextSendNumber = new AtomicLong(1L << Integer.SIZE);

  /** See {@link CrashableDevices} for the hosts, and how they reach relays. */
  Ward(
      Path folder,
      LocalCluster cluster,
      Map<String, Launch> hosts,
      Function<String, Map<String, Order.Open.Relay>> relaysOfHost)
      throws IOException {

    recording = new Recording(Files.createDirectories(folder).resolve(RECORD_FILE));
    recording.listen(this::onEvent);
    auditor = new Auditor(cluster, user("auditor"), recording);
    fleet =
        new CrashableDevices(folder.resolve("devices"), cluster, hosts, relaysOfHost, recording);
  }

  Recording recording() {
    return recording;
  }

  CrashableDevices fleet() {
    return fleet;
  }

  /** Makes a name unique to this run, so that one cluster can serve many runs. */
  String user(String name) {
    return name + userSuffix;
  }

  /** Gives the conversation's id once it is saved. The auditor belongs to every conversation. */
  CompletableFuture<String> found(String device, String title, List<String> users) {
    List<String> members = new ArrayList<>(users);
    members.add(user("auditor"));
    fleet.tell(new Order.Found(device, title, members));
    return idOf(title);
  }

  /** Sends one message apart from any workload. The result completes if it is ever saved. */
  CompletableFuture<Observation.Saved> send(String device, String conversation, int length) {
    long number = nextSendNumber.getAndIncrement();
    CompletableFuture<Observation.Saved> saved = new CompletableFuture<>();
    awaited.put(Texts.name(number), saved);
    fleet.tell(new Order.Send(device, conversation, number, length, Order.Manner.PLAIN));
    return saved;
  }

  void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(PATIENCE, condition)) {
      throw new ClusterException("Waited %d s for %s.".formatted(PATIENCE.toSeconds(), what));
    }
  }

  /**
   * Call once all faults have healed. First everything must arrive with no further traffic, and
   * then every conversation must take one more message.
   */
  void settle() throws InterruptedException {
    fleet.devices().forEach(fleet::open);
    if (awaitQuiet()) {
      sendClosingMessages();
      awaitQuiet();
    }
  }

  /** Stops the devices, and completes the record with what the relay holds after that. */
  void takeFinalReads() {
    fleet.close();
    if (Waiting.until(PATIENCE, this::audit)) {
      recording.add(new Observation.Ended(Recording.now()));
    }
  }

  Judgement judge() {
    return Judgement.of(recording.ledger());
  }

  @Override
  public void close() throws IOException {
    try (recording;
        auditor) {
      fleet.close();
    }
  }

  private void onEvent(Observation event) {
    if (event instanceof Observation.Heard heard) {
      receipted.add(ConversationId.parse(heard.id()));
    } else if (event instanceof Observation.Founded founded) {
      idOf(founded.title()).complete(founded.id());
    } else if (event instanceof Observation.Saved saved) {
      Optional.ofNullable(awaited.remove(saved.send())).ifPresent(waiter -> waiter.complete(saved));
    }
  }

  private boolean awaitQuiet() throws InterruptedException {
    long startNanos = System.nanoTime();
    // The last round begins after the deadline, so the record never ends on stale reads.
    boolean late;
    do {
      late = System.nanoTime() - startNanos > PATIENCE.toNanos();
      readBack();
      Thread.sleep(READ_BACK_INTERVAL);
      // Asked before the audit, which then reads all that will ever land.
      boolean idle = isIdle();
      if (audit() && isSettled()) {
        if (idle) {
          return true;
        } else if (late) {
          recording.trouble("devices", "did not all say that they have nothing left to send");
        }
      }
    } while (!late);
    return false;
  }

  /** Whether every device has said, since the last order to any, that it has nothing to decide. */
  private boolean isIdle() {
    Collection<Observation.Undecided> answers = recording.ledger().undecided();
    long orders = fleet.orders(); // Read second, as what precedes an answer may cause an order.
    return answers.stream().filter(a -> a.orders() == orders && a.ids().isEmpty()).count()
        == fleet.devices().size();
  }

  private boolean isSettled() {
    List<Observation> ifEndedNow = recording.events();
    ifEndedNow.add(new Observation.Ended(Recording.now()));
    return Promise.SETTLES.violations(new EventIndex(ifEndedNow)).isEmpty();
  }

  private boolean audit() {
    return auditor.readOn(Sets.union(receipted, Set.copyOf(conversations())).immutableCopy());
  }

  private void readBack() {
    EventIndex ledger = recording.ledger();
    ListMultimap<String, Observation.Sending> pending =
        Multimaps.index(ledger.pending(), Observation.Sending::device);
    ListMultimap<String, Observation.Changing> changes =
        Multimaps.index(
            ledger.all(Observation.Changing.class).iterator(), Observation.Changing::device);
    for (String device : fleet.devices()) {
      List<String> sends = pending.get(device).stream().map(Observation.Sending::send).toList();
      List<String> ids = changes.get(device).stream().map(Observation.Changing::id).toList();
      fleet.tell(new Order.ReadBack(device, sends, ids, fleet.orders()));
    }
  }

  private void sendClosingMessages() {
    Map<String, String> anyMemberDevice = new HashMap<>();
    recording.ledger().finalViews().forEach(v -> anyMemberDevice.put(v.conversation(), v.device()));
    List<CompletableFuture<Observation.Saved>> saves = new ArrayList<>();
    for (ConversationId id : conversations()) {
      String device = anyMemberDevice.get(Texts.prefix(id));
      if (device != null) {
        saves.add(send(device, id.toString(), 0));
      }
    }
    if (!Waiting.until(PATIENCE, () -> saves.stream().allMatch(CompletableFuture::isDone))) {
      recording.trouble("cluster", "did not save a message in every conversation after healing");
    }
  }

  private List<ConversationId> conversations() {
    return idOfTitle.values().stream()
        .filter(CompletableFuture::isDone)
        .map(id -> ConversationId.parse(id.join()))
        .toList();
  }

  private CompletableFuture<String> idOf(String title) {
    return idOfTitle.computeIfAbsent(title, _ -> new CompletableFuture<>());
  }
}
