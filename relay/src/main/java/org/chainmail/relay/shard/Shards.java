package org.chainmail.relay.shard;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.DiskSpace;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.Forwarded;
import org.chainmail.relay.peer.NotLeading;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Salvaged;
import org.chainmail.relay.trace.Step;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.witness.LastHeads;

/** The replicas on this node, and what gateways ask of them. Thread-safe. */
public final class Shards implements ShardMachine.Factory, AutoCloseable {
  private static final Duration TIDY_EVERY = Duration.ofSeconds(5);

  /** For the replicas' streams together, and again for their frames. */
  private static final long RECENT_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final Map<Integer, Shard> shards = new ConcurrentHashMap<>();
  private final Whereabouts whereabouts = new Whereabouts();
  private final ShardServices services;
  private final List<Scheduler.Worker> upkeep;

  /** Serves the gateways that are behind, so a crowd of those takes one core at most. */
  private final Scheduler.Worker catcher;

  public Shards(ShardServices services) {
    this.services = services;
    catcher = services.scheduler().newWorker("catch-up");
    // A worker for each job, so that none waits for another: a rewrite can take hours.
    upkeep =
        Lists.newArrayList(
            catcher,
            repeat("upkeep", Shard::tidy, TIDY_EVERY),
            repeat("digests", Shard::learnDigests, DigestLearner.STEP_EVERY),
            repeat("store-sync", Shard::sync, Duration.ofMillis(250)),
            repeat("rewriter", Shard::rewriteFiles, TIDY_EVERY),
            repeat("disk-space", Shard::reportDiskSpace, Duration.ofSeconds(1)));
    if (services.files().isPresent()) {
      upkeep.add(repeat("objects", Shard::tendObjects, ObjectKeeper.STEP_EVERY));
    }
  }

  private Scheduler.Worker repeat(String name, Consumer<Shard> job, Duration every) {
    Scheduler.Worker worker = services.scheduler().newWorker(name);
    repeat(worker, job, every);
    return worker;
  }

  private void repeat(Scheduler.Worker worker, Consumer<Shard> job, Duration every) {
    worker.schedule(
        () -> {
          shards.values().forEach(job);
          repeat(worker, job, every);
        },
        every.toNanos());
  }

  @Override
  public ShardMachine open(int number, Path folder, Replica replica) throws IOException {
    Shard shard =
        new Shard(
            number,
            folder,
            replica,
            services,
            whereabouts,
            this::recentBytes,
            catcher,
            s -> shards.remove(number, s));
    shards.put(number, shard);
    return shard;
  }

  private long recentBytes() {
    return RECENT_BYTES / Math.max(1, shards.size());
  }

  /** Before the node joins the cluster. */
  public void wakePhonesThrough(Happenings waking) {
    whereabouts.waking = waking;
  }

  public void onForwarded(String gateway, int number, Forwarded request) {
    Shard shard = shards.get(number);
    if (shard == null) {
      disclaim(gateway, number);
      return;
    }
    Certificate device = Certificate.decode(request.getCertificate().toByteArray());
    DeviceFrame frame = request.getFrame();
    services.trace().stamp(Step.REACHED_LEADER, frame.getAppend().getEntriesList());
    if (frame.getAppend().getQuiet()) {
      whereabouts.waking.onQuiet(frame.getAppend());
    }

    Caller caller =
        new Caller(
            shard.outlet(),
            gateway,
            request.getSession(),
            device,
            frame.getRequest(),
            request.getUnchecked(),
            request.hasFile() ? request.getFile() : null);
    if (!shard.serve(caller, frame)) {
      disclaim(gateway, number);
    }
  }

  public void onProbe(String gateway, int number, Probe probe) {
    Shard shard = shards.get(number);
    if (shard != null) {
      shard.onProbe(gateway, probe);
    }
  }

  public void onFollow(String gateway, int number, Follow request) {
    Shard shard = shards.get(number);
    if (shard == null || !shard.follow(gateway, request)) {
      disclaim(gateway, number);
    }
  }

  public void onResume(String gateway, int number, Resume request) {
    Shard shard = shards.get(number);
    if (shard == null || !shard.resume(gateway, request)) {
      disclaim(gateway, number);
    }
  }

  public void onDiskSpace(String node, int number, DiskSpace disk) {
    Shard shard = shards.get(number);
    if (shard != null) {
      shard.onDiskSpace(node, disk);
    }
  }

  public void onSalvaged(String node, int number, Salvaged salvaged) {
    Shard shard = shards.get(number);
    if (shard != null) {
      shard.takeBack(node, salvaged);
    }
  }

  public void onSalvageTaken(int number, long salvaged) {
    Shard shard = shards.get(number);
    if (shard != null) {
      shard.salvage().onTaken(salvaged);
    }
  }

  /** What a full sync would list, for checking the answers that come from memory. */
  @VisibleForTesting
  public List<ConversationHead> storedHeads(int number, UserId user) {
    return Objects.requireNonNull(shards.get(number)).storedHeads(user);
  }

  boolean leadsAny() {
    return shards.values().stream().anyMatch(Shard::leads);
  }

  /** How many runs the replicas here have applied as followers. */
  long runsCopied() {
    return shards.values().stream().mapToLong(Shard::runsCopied).sum();
  }

  public long floorBytes() {
    return services.disk().floorBytes();
  }

  /** The heads of the conversations on this node in which a revoked device has written. Slow. */
  public List<LastHeads.Item> headsFor(Revocation revocation) {
    List<LastHeads.Item> heads = new ArrayList<>();
    shards.values().forEach(shard -> shard.addHeadsFor(revocation, heads));
    return heads;
  }

  public void onPresence(String gateway, Presence presence) {
    whereabouts.update(gateway, presence);
    whereabouts.waking.onWatches(gateway, presence.getWatchesList());
  }

  public void onLinkDown(String gateway) {
    shards.values().forEach(shard -> shard.unfollow(gateway));
    whereabouts.forget(gateway);
    whereabouts.waking.onLinkDown(gateway);
  }

  private void disclaim(String gateway, int number) {
    PeerMessage.Builder message = PeerMessage.newBuilder().setNotLeading(NotLeading.newBuilder());
    services.cluster().send(gateway, message.setShard(number).build().toByteArray());
  }

  @Override
  public void close() {
    upkeep.forEach(Scheduler.Worker::close);
  }
}
