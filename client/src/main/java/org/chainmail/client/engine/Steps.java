package org.chainmail.client.engine;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoreFailure;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a device's work on its thread, in steps. A step is one transaction of the store, and nothing
 * that it sends or reports leaves until that has committed. Work that arrives together shares a
 * step, and so one sync of the disk.
 */
@SuppressWarnings("UndefinedEquals") // Promises are told apart by identity.
final class Steps {
  private static final Logger LOG = LoggerFactory.getLogger(Steps.class);
  private static final int TASKS_PER_STEP = 512;

  interface Hooks {
    void beforeCommit();

    void afterCommit();

    /** The store failed or an invariant broke, so the device must stop. */
    void onFailure();
  }

  private record Task(Runnable work, List<CompletableFuture<?>> promises) {}

  private final EventLoop loop;
  private final DeviceStore store;
  private final Hooks hooks;
  private final Queue<Task> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean draining = new AtomicBoolean();
  private final Queue<Runnable> effects = new ArrayDeque<>(4);
  private final Set<CompletableFuture<?>> promised =
      Collections.newSetFromMap(new IdentityHashMap<>(4));
  private boolean inStep;
  private boolean inEffects;
  private volatile @Nullable ChainmailException ended;

  Steps(EventLoop loop, DeviceStore store, Hooks hooks) {
    this.loop = loop;
    this.store = store;
    this.hooks = hooks;
  }

  /** Monotonic, for deadlines. */
  static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  EventLoop loop() {
    return loop;
  }

  boolean hasEnded() {
    return ended != null;
  }

  /** Why the device has ended, if it has. From any thread. */
  Optional<ChainmailException> ending() {
    return Optional.ofNullable(ended);
  }

  /** From any thread. */
  void submit(Runnable work) {
    submit(work, List.of());
  }

  /** The promises fail if the device ends before {@link #complete} is called for them. */
  void submit(Runnable work, List<CompletableFuture<?>> promises) {
    inbox.add(new Task(work, promises));
    if (ended != null) {
      failInbox(ended);
    } else {
      scheduleDrain();
    }
  }

  /** From any thread: work that is given a future to {@link #complete}, at once or later. */
  <T> CompletableFuture<T> promise(Consumer<CompletableFuture<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    submit(() -> work.accept(result), List.of(result));
    return result;
  }

  <T> CompletableFuture<T> call(Supplier<T> work) {
    return promise(result -> complete(result, work.get()));
  }

  CompletableFuture<Void> perform(Runnable work) {
    return promise(
        done -> {
          work.run();
          complete(done, null);
        });
  }

  /** As for the promises of {@link #submit}. */
  void track(List<CompletableFuture<?>> promises) {
    promised.addAll(promises);
  }

  <T> void complete(CompletableFuture<T> promise, @Nullable T value) {
    afterCommit(
        () -> {
          promised.remove(promise);
          promise.complete(value);
        });
  }

  void fail(CompletableFuture<?> promise, String why) {
    afterCommit(
        () -> {
          promised.remove(promise);
          promise.completeExceptionally(new ChainmailException(why));
        });
  }

  void afterCommit(Runnable effect) {
    effects.add(effect);
  }

  /** On the device's thread: as a step, or as part of the one under way. */
  void run(Runnable work) {
    if (ended != null) {
      return;
    }
    if (inStep) {
      work.run();
      return;
    }
    inStep = true;
    try {
      store.begin();
      work.run();
      hooks.beforeCommit();
      store.commit();
      hooks.afterCommit();
    } catch (RuntimeException | Error e) {
      // A disk's trouble is no bug, and its trace would bury the reason.
      LOG.error("The device has stopped: {}", e.getMessage(), e instanceof StoreFailure ? null : e);
      effects.clear();
      end(new ChainmailException("the device has stopped: " + e.getMessage(), e));
      hooks.onFailure();
    } finally {
      inStep = false;
    }
    runEffects();
  }

  /** On the device's thread. Nothing runs after this. */
  void end(ChainmailException why) {
    ended = why;
    List.copyOf(promised).forEach(promise -> promise.completeExceptionally(why));
    promised.clear();
    failInbox(why);
  }

  private void scheduleDrain() {
    if (draining.compareAndSet(false, true)) {
      try {
        loop.execute(this::drain);
      } catch (RejectedExecutionException e) {
        draining.set(false);
        failInbox(new ChainmailException("the device's thread has stopped", e));
      }
    }
  }

  private void drain() {
    run(
        () -> {
          Task task;
          for (int left = TASKS_PER_STEP; left > 0 && (task = inbox.poll()) != null; left--) {
            track(task.promises);
            task.work.run();
          }
        });
    draining.set(false);
    if (ended == null && !inbox.isEmpty()) {
      scheduleDrain();
    }
  }

  private void runEffects() {
    if (inEffects) {
      return; // An effect started this step, and the loop around it keeps the order.
    }
    inEffects = true;
    for (Runnable effect = effects.poll(); effect != null; effect = effects.poll()) {
      try {
        effect.run();
      } catch (RuntimeException e) {
        LOG.error("A listener failed", e);
      }
    }
    inEffects = false;
  }

  private void failInbox(ChainmailException why) {
    for (Task task = inbox.poll(); task != null; task = inbox.poll()) {
      task.promises.forEach(promise -> promise.completeExceptionally(why));
    }
  }
}
