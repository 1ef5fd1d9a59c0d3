package org.chainmail.consensus.link;

import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.chainmail.consensus.peer.Greeting;
import org.chainmail.consensus.peer.KnownRuns;
import org.chainmail.consensus.storage.DamageException;
import org.chainmail.consensus.storage.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one name to one process. Each run of a node has a number above its earlier ones, and a node
 * that has heard of a run deals with no earlier one. A replica votes only once the others have
 * answered it, so by then a process that it replaced can be part of no majority.
 *
 * <p>Thread-safe.
 */
public final class Runs {
  /** The low bits are random, so that two processes never share a number. */
  private static final int RANDOM_BITS = 16;

  private static final SecureRandom random = new SecureRandom();
  private static final Logger log = LoggerFactory.getLogger(Runs.class);

  private final String self;
  private final Path file;
  private final Executor saver;
  private final Consumer<Throwable> onFailure;
  private volatile KnownRuns known = KnownRuns.getDefaultInstance();
  private volatile KnownRuns saved = KnownRuns.getDefaultInstance();
  private long own;
  private boolean reliedOn;

  public Runs(String self, Path data, Executor workers, Consumer<Throwable> onFailure) {
    this.self = self;
    this.file = data.resolve("runs");
    this.saver = MoreExecutors.newSequentialExecutor(workers);
    this.onFailure = onFailure;
  }

  /** Before any link is made. */
  public synchronized void begin() throws IOException {
    try {
      if (Files.exists(file)) {
        known = Disk.read(file, KnownRuns.parser());
      }
    } catch (DamageException e) {
      log.error(
          "Relying on the other nodes to say which processes were replaced: {}", e.getMessage());
    }
    renumber();
  }

  /** The clock is only a first guess. A peer that knows of a higher number says so. */
  private void renumber() {
    long above = Math.max(System.currentTimeMillis(), (newest(self) >>> RANDOM_BITS) + 1);
    own = above << RANDOM_BITS | random.nextInt(1 << RANDOM_BITS);
    note(self, own, own);
  }

  /** Whether a restart would forget none of it. */
  public boolean isSaved() {
    return saved.equals(known);
  }

  /** Waits for the file to be written. */
  public void close() {
    CompletableFuture.runAsync(() -> {}, saver).join();
  }

  /**
   * Called before a replica acts on answers that were given to a run. From then on the process
   * cannot take a new number, since its replicas might have missed what another did in its name.
   */
  synchronized boolean relyOn(long run) {
    if (run == own && !reliedOn) {
      reliedOn = true;
      known = known.toBuilder().setLastReliedOn(own).build();
      saver.execute(this::save);
    }
    return run == own;
  }

  synchronized long own() {
    return own;
  }

  synchronized Greeting greeting() {
    return Greeting.newBuilder().setRun(own).setKnown(known).build();
  }

  /** Whether a later process has taken this one's name. */
  synchronized boolean isReplaced() {
    return newest(self) > own;
  }

  /** Whether a new process has started on a folder that another has since taken the place of. */
  boolean isFromSupersededFolder(String node, Greeting greeting) {
    long last = greeting.getKnown().getLastReliedOn();
    return greeting.getRun() > newest(node) && last != 0 && last < newest(node);
  }

  long newest(String node) {
    return known.getNewestOrDefault(node, 0);
  }

  /** Takes note of what a peer knows of this node, whether or not their link is kept. */
  synchronized void onGreeted(Greeting greeting) {
    onHearsay(self, greeting.getKnown());
    if (isReplaced() && !reliedOn) {
      renumber();
    }
  }

  synchronized void onLinked(String peer, Greeting greeting) {
    long last = greeting.getKnown().getLastReliedOn();
    if (greeting.getRun() > newest(peer)) {
      note(peer, greeting.getRun(), last == 0 ? greeting.getRun() : Math.max(last, newest(peer)));
    }
    greeting.getKnown().getNewestMap().keySet().stream()
        .filter(node -> !node.equals(peer))
        .forEach(node -> onHearsay(node, greeting.getKnown()));
  }

  /**
   * A node that was off while a host was replaced may let that host in when both boot. Such a run
   * does not follow the replacement's, so it counts for nothing among those who know of that one,
   * and the node that let it in takes it back, unless a replica of its own has been confirmed.
   */
  private void onHearsay(String node, KnownRuns told) {
    long run = told.getNewestOrDefault(node, 0);
    long follows = told.getFollowsOrDefault(node, run);
    long newest = newest(node);
    long newestFollows = known.getFollowsOrDefault(node, newest);
    boolean mayRenumber = node.equals(self) && !reliedOn;
    if (run > newest
        ? follows >= newest || mayRenumber
        : run == newest ? follows > newestFollows : run > newestFollows && !reliedOn) {
      note(node, run, follows);
    }
  }

  private void note(String node, long run, long follows) {
    known = known.toBuilder().putNewest(node, run).putFollows(node, follows).build();
    saver.execute(this::save);
  }

  private void save() {
    KnownRuns saving = known;
    try {
      if (!saving.equals(saved)) {
        Disk.write(file, saving);
        saved = saving;
      }
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }
}
