package org.chainmail.relay.shard;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.relay.peer.Follow;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Probe;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node that only follows a busy shard lead a scratch one for a few seconds, once. Java would
 * otherwise load and compile the leader's code just as an election's backlog arrives. The scratch
 * shard has its own store and key, and no node has its gateway's name, so nothing of it leaves.
 */
public final class Understudy implements Replica, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Understudy.class);
  private static final String NO_GATEWAY = "";

  /** With less to do, a cold leader keeps up. */
  private static final int BUSY_RUNS_A_SECOND = 500;

  /** Enough for the better compiler to take up what is done for each run. */
  private static final int SCENES = 2000;

  /** A node that has led through this many needs no rehearsal. */
  private static final int PRACTISED_ENTRIES = 20_000;

  private static final Duration PAUSE = Duration.ofMillis(1);
  private static final int PATIENCE_SECONDS = 30;

  private final ShardServices services;
  private final Path folder;
  private final Scheduler.Worker applier;
  private final AtomicLong position = new AtomicLong();
  private @Nullable Thread thread;
  private volatile @Nullable ShardMachine scratch;
  private volatile boolean closed;

  /** Whatever is in the folder is deleted. */
  public Understudy(ShardServices services, Path folder) {
    this.services = services;
    this.folder = folder;
    applier = services.scheduler().newWorker("understudy-apply");
  }

  public void start(Shards real) {
    thread = Thread.ofPlatform().daemon().name("understudy").start(() -> rehearseOnceBusy(real));
  }

  private void rehearseOnceBusy(Shards real) {
    try {
      clear();
      for (long before = 0; !closed && real.runsCopied() - before < BUSY_RUNS_A_SECOND; ) {
        before = real.runsCopied();
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      }
      if (!closed && !real.leadsAny() && entriesLed(services) < PRACTISED_ENTRIES) {
        LOG.info("Rehearsed leading a shard, with {} made-up entries", rehearse(SCENES));
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not rehearse leading a shard, so a takeover will be slower", e);
    }
  }

  /** Gives the number of entries that landed. */
  long rehearse(int scenes) throws IOException {
    MadeUpWards wards = new MadeUpWards();
    ShardServices own = services.forRehearsal(wards.node());
    try (Shards shards = new Shards(own);
        Shard shard =
            (Shard) shards.open(0, Files.createDirectories(folder).resolve("store"), this)) {
      scratch = shard;
      shard.onLeaderStart(1);
      shards.onPresence(NO_GATEWAY, wards.presence());
      for (int scene = 0; scene < scenes && !closed; scene++) {
        if (Integer.bitCount(scene) <= 1) {
          long cursor = Math.max(0, position.get() - 10);
          shards.onFollow(NO_GATEWAY, 0, Follow.newBuilder().setAfter(cursor).build());
        }
        for (PeerMessage request : wards.nextScene()) {
          shards.onForwarded(
              NO_GATEWAY, 0, PeerMessage.parseFrom(request.toByteArray()).getForwarded());
        }
        shards.onProbe(NO_GATEWAY, 0, Probe.getDefaultInstance());
        shard.served().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
        LockSupport.parkNanos(PAUSE.toNanos());
      }
      shard.onLeaderStop();
      stopApplying();
    } finally {
      stopApplying();
      applier.close();
      clear();
    }
    return entriesLed(own);
  }

  private static long entriesLed(ShardServices of) {
    return (long) of.meters().counter("chainmail.entries.saved").count();
  }

  private synchronized void stopApplying() {
    scratch = null;
  }

  private synchronized void apply(byte[] command) {
    ShardMachine shard = scratch;
    try {
      if (shard != null) {
        shard.apply(position.incrementAndGet(), ByteBuffer.wrap(command));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void clear() throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @Override
  public CompletableFuture<Void> propose(long term, byte[] command) {
    return CompletableFuture.runAsync(() -> apply(command), task -> applier.schedule(task, 0));
  }

  @Override
  public CompletableFuture<Void> readBarrier() {
    return CompletableFuture.allOf();
  }

  @Override
  public boolean mayHaveLostData() {
    return false;
  }

  @Override
  public void reportDamage(Throwable cause) {
    closed = true;
  }

  @Override
  public void close() {
    closed = true;
    if (thread != null) {
      LockSupport.unpark(thread);
      Uninterruptibles.joinUninterruptibly(thread);
    }
    applier.close();
  }
}
