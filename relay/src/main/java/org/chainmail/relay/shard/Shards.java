package org.chainmail.relay.shard;

import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.Replica;
import org.chainmail.consensus.ShardMachine;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Signer;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.peer.DiskSpace;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.Forwarded;
import org.chainmail.relay.peer.NotLeading;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.peer.Probe;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.Tuning;
import org.chainmail.wire.directory.Roster;
import org.chainmail.wire.relay.DeviceFrame;

/** The replicas on this node, and what gateways ask of them. Thread-safe. */
public final class Shards implements ShardMachine.Factory, AutoCloseable {
  private static final int READERS = 4;
  private static final int QUEUED_READS = 16_384;
  private static final long TIDY_EVERY_SECONDS = 5;

  private final Map<Integer, Shard> shards = new ConcurrentHashMap<>();
  private final Whereabouts whereabouts = new Whereabouts();
  private final ExecutorService readers =
      new ThreadPoolExecutor(
          READERS,
          READERS,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(QUEUED_READS),
          Thread.ofPlatform().daemon().name("reader-", 0).factory());

  /** A thread for each job, so that none waits for another: a rewrite can take hours. */
  private final ScheduledExecutorService upkeep =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().daemon().name("upkeep-", 0).factory());

  private final Services services;

  public Shards(
      Cluster cluster,
      Signer signer,
      Roster directory,
      Tuning tuning,
      DataDisk disk,
      Budgets budgets,
      Contention.Policy policy,
      MeterRegistry meters,
      Consumer<Throwable> onFatal) {
    services =
        new Services(
            cluster,
            signer,
            directory,
            tuning,
            disk,
            budgets,
            policy,
            whereabouts,
            readers,
            meters,
            onFatal);
    repeat(Shard::tidy, TIDY_EVERY_SECONDS);
    repeat(Shard::rewriteFiles, TIDY_EVERY_SECONDS);
    repeat(Shard::reportDiskSpace, 1);
  }

  private void repeat(Consumer<Shard> job, long everySeconds) {
    var _ =
        upkeep.scheduleWithFixedDelay(
            () -> shards.values().forEach(job), everySeconds, everySeconds, TimeUnit.SECONDS);
  }

  @Override
  public ShardMachine open(int number, Path folder, Replica replica) throws IOException {
    Shard shard = new Shard(number, folder, replica, services, s -> shards.remove(number, s));
    shards.put(number, shard);
    return shard;
  }

  public void onForwarded(String gateway, int number, Forwarded request) {
    Certificate device = Certificate.decode(request.getCertificate().toByteArray());
    DeviceFrame frame = request.getFrame();
    Caller caller =
        new Caller(services.cluster(), gateway, request.getSession(), device, frame.getRequest());
    Shard shard = shards.get(number);
    if (shard == null || !shard.serve(caller, frame)) {
      disclaim(gateway, number);
    }
  }

  public void onProbe(String gateway, int number, Probe probe) {
    byte[] echo = PeerMessage.newBuilder().setShard(number).setEcho(probe).build().toByteArray();
    Shard shard = shards.get(number);
    if (shard != null) {
      shard.afterServing(probe.getTraffic(), () -> services.cluster().send(gateway, echo));
    }
  }

  public void onFollow(String gateway, int number, Follow request) {
    Shard shard = shards.get(number);
    if (shard == null || !shard.follow(gateway, request)) {
      disclaim(gateway, number);
    }
  }

  public void onDiskSpace(String node, int number, DiskSpace disk) {
    Shard shard = shards.get(number);
    if (shard != null) {
      shard.onDiskSpace(node, disk);
    }
  }

  public void onPresence(String gateway, Presence presence) {
    whereabouts.update(gateway, presence);
  }

  public void onLinkDown(String gateway) {
    shards.values().forEach(shard -> shard.unfollow(gateway));
    whereabouts.forget(gateway);
  }

  private void disclaim(String gateway, int number) {
    PeerMessage.Builder message = PeerMessage.newBuilder().setNotLeading(NotLeading.newBuilder());
    services.cluster().send(gateway, message.setShard(number).build().toByteArray());
  }

  @Override
  public void close() {
    upkeep.shutdownNow();
    readers.shutdownNow();
  }
}
