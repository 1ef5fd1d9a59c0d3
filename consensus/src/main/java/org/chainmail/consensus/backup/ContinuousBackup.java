package org.chainmail.consensus.backup;

import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToIntFunction;
import org.chainmail.bucket.BucketUse;
import org.chainmail.bucket.OwnedBucket;
import org.chainmail.consensus.admin.BackupReport;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.replica.NodeServices;
import org.chainmail.consensus.replica.Replicas;
import org.chainmail.consensus.storage.ReplicaStore;

/** A node's part in the backup: the map, the directory, and each shard that it holds. */
public final class ContinuousBackup implements AutoCloseable {
  private static final long SNAPSHOT_BYTES_A_SECOND = 64L << 20;

  private final BackupPlan plan;
  private final NodeServices services;
  private final Replicas replicas;
  private final DirectoryShipper directory;
  private final RateLimiter pace = RateLimiter.create(SNAPSHOT_BYTES_A_SECOND);
  private final Map<Integer, ReplicaBackup> shards = new ConcurrentHashMap<>();
  private final OwnedBucket bucket;
  private final SharedSurvey survey;
  private final Chore surveying;
  private volatile boolean lacksSomething;
  private final Chore tending;
  private final Chore following;
  private final Chore sharing;
  private long sentMapVersion;
  private volatile long renewedInRun;
  private long renewAtNanos = System.nanoTime();

  public ContinuousBackup(BackupPlan plan, NodeServices services, Replicas replicas)
      throws IOException {
    bucket =
        new OwnedBucket(
            plan.bucket(),
            BucketUse.BACKUP,
            plan.hospital(),
            services.self(),
            plan.interval(),
            ThreadLocalRandom.current().nextLong());
    this.plan = plan.through(bucket);
    this.services = services;
    this.replicas = replicas;
    directory = new DirectoryShipper(bucket, plan.directory());
    survey = new SharedSurvey(this.plan);
    surveying = new Chore("backup-survey", plan.interval(), this::surveyWhatAllShare);
    tending =
        new Chore(
            "backup-bucket", plan.interval().dividedBy(OwnedBucket.TENDINGS_A_BEAT), this::tend);
    following = new Chore("backup-replicas", plan.interval().dividedBy(2), this::followReplicas);
    sharing = new Chore("backup-map", plan.interval().dividedBy(2), this::sendWhatAllShare);
  }

  public void start() {
    gauge(
        "lag.seconds",
        "The age of the oldest saved entry here that is not in the backup",
        BackupReport::getLagSeconds);
    gauge(
        "incomplete",
        "1 while a shard's backup lacks a snapshot or a stretch of log",
        report -> report.getIncomplete() ? 1 : 0);
    gauge(
        "failing",
        "1 while this node cannot write to the backup",
        report -> report.getProblem().isEmpty() ? 0 : 1);
    tending.start();
    surveying.start();
    following.start();
    sharing.start();
  }

  private void gauge(String name, String description, ToIntFunction<BackupReport> value) {
    Gauge.builder(
            "chainmail.backup." + name,
            () -> shards.values().stream().map(this::reportOf).mapToInt(value).max().orElse(0))
        .description(description)
        .register(services.meters());
  }

  /** Adds how far the backup reaches. Never blocks. */
  public Map<Integer, ReplicaReport> annotate(Map<Integer, ReplicaReport> reports) {
    Map<Integer, ReplicaReport> all = new HashMap<>(reports);
    shards.forEach(
        (shard, backup) ->
            all.computeIfPresent(
                shard, (_, report) -> report.toBuilder().setBackup(reportOf(backup)).build()));
    return all;
  }

  private BackupReport reportOf(ReplicaBackup backup) {
    BackupReport.Builder report = backup.report();
    if (surveys() && !report.getIncomplete()) {
      survey.flaw().ifPresent(report::setVerdict);
    }
    String own = report.getProblem().isEmpty() ? sharing.problem() : report.getProblem();
    return report.setProblem(bucket.problem().or(bucket::whyHung).orElse(own)).build();
  }

  /** The first of shard 0's replicas that backs it up, so that one node reads them back. */
  private boolean surveys() {
    return Optional.ofNullable(shards.get(0)).filter(ReplicaBackup::keepsSnapshots).isPresent();
  }

  private void surveyWhatAllShare() throws IOException {
    if (surveys() && bucket.mayAdd() && renewedInRun == bucket.run() && survey.step()) {
      lacksSomething = true;
    }
  }

  private void tend() throws IOException {
    bucket.tend(Colleagues.tenants(services), System.nanoTime());
    Optional<String> problem = bucket.problem();
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }
  }

  private void followReplicas() {
    for (int shard = 0; shard < Groups.shardCount(services.map().get()); shard++) {
      follow(shard);
    }
  }

  private void follow(int shard) {
    Optional<ReplicaStore> store = replicas.store(shard);
    Optional<ReplicaBackup> running = Optional.ofNullable(shards.get(shard));
    if (store.equals(running.map(ReplicaBackup::store))) {
      return;
    }
    running.ifPresent(old -> old.chores().forEach(Chore::stop));
    shards.remove(shard);
    if (store.isPresent()) {
      Colleagues colleagues = new Colleagues(services, bucket, shard);
      ReplicaBackup backup =
          new ReplicaBackup(plan, colleagues, store.get(), () -> replicas.committed(shard), pace);
      shards.put(shard, backup);
      backup.chores().forEach(Chore::start);
    }
  }

  private void sendWhatAllShare() throws IOException {
    if (shards.isEmpty() || !bucket.mayAdd()) {
      return;
    }
    long run = bucket.run();
    boolean renews = lacksSomething || run != renewedInRun || System.nanoTime() - renewAtNanos >= 0;
    long expiredBeforeMillis = renews ? plan.expiredBeforeMillis() : 0;
    Editions maps = Editions.ofMap(plan.bucket());
    ClusterMap map = services.map().get();
    if (renews || map.getVersion() != sentMapVersion) {
      maps.put(map.getVersion(), map);
      sentMapVersion = map.getVersion();
    }
    if (renews) {
      directory.renew(expiredBeforeMillis);
      var _ = maps.expire(expiredBeforeMillis);
      renewedInRun = run;
      lacksSomething = false;
      renewAtNanos = System.nanoTime() + plan.renewal().toNanos();
    } else {
      directory.sendIfChanged();
    }
  }

  @Override
  public void close() throws IOException {
    following.stop();
    following.awaitStopped();
    List<Chore> chores = new ArrayList<>(List.of(sharing, tending, surveying));
    shards.values().forEach(shard -> chores.addAll(shard.chores()));
    chores.forEach(Chore::stop);
    chores.forEach(Chore::awaitStopped);
    directory.close();
  }
}
