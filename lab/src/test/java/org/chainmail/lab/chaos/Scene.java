package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.Waiting;
import org.chainmail.lab.chaos.devices.Order;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.checker.Stall;

/** One shard on three real nodes and one conversation, with the verbs that stories need. */
final class Scene implements AutoCloseable {
  /** Alone in its process, so that it can be cut off or crash while the others carry on. */
  static final String DOCTOR = "doctor0";

  static final String NURSE = "nurse-a1";

  /** Enough that some are likely to be on each node. */
  static final List<String> NURSES = List.of(NURSE, "nurse-b1", "nurse-c1", "nurse-d1");

  /** Several elections long. A slower machine makes the check weaker, never wrong. */
  private static final Duration LONG_ENOUGH_TO_GO_WRONG = Duration.ofSeconds(3);

  final Rig rig;
  private final String conversation;

  Scene(Path folder, Launch launch) throws IOException {
    this(folder, launch, List.of());
  }

  Scene(Path folder, Launch launch, List<String> moreDevices) throws IOException {
    rig = new Rig(folder, Shape.threeNodes(1), launch, Set.of());
    try {
      conversation = foundWard(moreDevices);
    } catch (IOException | RuntimeException e) {
      rig.close();
      throw e;
    }
  }

  private String foundWard(List<String> moreDevices) throws IOException {
    Ward ward = rig.ward();
    List<String> devices = new ArrayList<>(NURSES);
    devices.add(DOCTOR);
    devices.addAll(moreDevices);
    for (String device : devices) {
      ward.fleet().enrol(device, ward.user(device));
      ward.fleet().open(device);
    }
    CompletableFuture<String> id =
        ward.found(DOCTOR, "ward", devices.stream().map(ward::user).toList());
    ward.await("the ward to be founded", id::isDone);
    awaitShown(devices, saved(ward.send(DOCTOR, id.join(), 0)));
    rig.awaitSettled();
    return id.join();
  }

  /** Waits for the node that the cluster prefers, or leadership would move in mid-story. */
  Server leader() {
    Optional<Server> preferred = Optional.of(rig.nodes().getFirst());
    rig.ward().await("the first node to lead", () -> rig.operator().leaderOf(0).equals(preferred));
    return preferred.orElseThrow();
  }

  CompletableFuture<Observation.Saved> send(String device) {
    return send(device, 0);
  }

  CompletableFuture<Observation.Saved> send(String device, int length) {
    return rig.ward().send(device, conversation, length);
  }

  /** The doctor removes a device's user, and adds nobody new. */
  void remove(String device) {
    Ward ward = rig.ward();
    ward.fleet().tell(new Order.Replace(DOCTOR, conversation, ward.user(device), ward.user(NURSE)));
  }

  Observation.Saved saved(CompletableFuture<Observation.Saved> send) {
    rig.ward().await("a send to be saved", send::isDone);
    return send.join();
  }

  /** One at a time, so that each takes a place of its own in the replicated log. */
  void saveMany(String device, int count, int length) {
    IntStream.range(0, count)
        .forEach(
            _ ->
                send(device, length).orTimeout(Ward.PATIENCE.toSeconds(), TimeUnit.SECONDS).join());
  }

  /**
   * Has the doctor save messages, and then stops every device, so that none is left to show the
   * relay a receipt. The replicas' own rules must protect these indexes.
   */
  void saveInSecret(int count, int length) {
    rig.ward().fleet().crash(rig.ward().fleet().hostOf(NURSE));
    saveMany(DOCTOR, count, length);
    rig.ward().fleet().crash(rig.ward().fleet().hostOf(DOCTOR));
  }

  /** Starts the nurses if they are down, and returns once one has queued a send. */
  CompletableFuture<Observation.Saved> nurseSends() throws IOException {
    rig.ward().fleet().restart(rig.ward().fleet().hostOf(NURSE));
    CompletableFuture<Observation.Saved> send = send(NURSE);
    rig.ward()
        .await(
            "the send to be queued",
            () -> send.isDone() || !rig.ward().recording().ledger().pending().isEmpty());
    return send;
  }

  void awaitPending(int sends) {
    rig.ward()
        .await(
            sends + " sends to be queued",
            () -> rig.ward().recording().ledger().pending().size() == sends);
  }

  void fillLogPastSnapshots(String device) {
    saveMany(device, 40, Shape.SNAPSHOT_EVERY_BYTES / 8);
  }

  /** Whether the send stays unsaved. It returns early if not. */
  boolean staysPending(CompletableFuture<Observation.Saved> send) {
    return !Waiting.until(LONG_ENOUGH_TO_GO_WRONG, send::isDone);
  }

  void awaitShown(List<String> devices, Observation.Saved saved) {
    devices.forEach(device -> awaitShown(device, saved.index()));
  }

  Observation.Shown awaitShown(String device, long index) {
    Predicate<Observation.Shown> wanted =
        shown -> shown.device().equals(device) && shown.index() == index;
    rig.ward().await(device + " to show entry " + index, () -> shown().stream().anyMatch(wanted));
    return shown().stream().filter(wanted).findFirst().orElseThrow();
  }

  void awaitOffline(String device) {
    rig.ward()
        .await(device + " to give up its connection", () -> nodeOf(device).equals(Stall.OFFLINE));
  }

  private String nodeOf(String device) {
    return rig.ward()
        .recording()
        .ledger()
        .all(Observation.Connected.class)
        .filter(connected -> connected.device().equals(device))
        .map(Observation.Connected::node)
        .reduce(Stall.OFFLINE, (_, later) -> later);
  }

  List<Observation.Shown> shown() {
    return rig.ward().recording().ledger().all(Observation.Shown.class).toList();
  }

  void start(Server node) {
    rig.start(node);
    node.awaitListening(Ward.PATIENCE);
  }

  /** Copies a running node's disk, and gives the copy's place. */
  Path image(Server node) throws IOException {
    Path copy = rig.image().resolve(node.name());
    rig.copyDisk(node, copy);
    return copy;
  }

  void assertEveryPromiseKept() throws IOException, InterruptedException {
    Judgement judgement = rig.finish();
    assertThat(judgement.broken()).as(judgement.report()).isEmpty();
  }

  @Override
  public void close() throws IOException {
    rig.close();
  }
}
