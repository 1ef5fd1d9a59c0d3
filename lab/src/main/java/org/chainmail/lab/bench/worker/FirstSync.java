package org.chainmail.lab.bench.worker;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;

/** What a device does between its first catch-up and time 0, so that none of it is timed. */
final class FirstSync {
  private static final int POLL_MILLIS = 250;

  private final Stage stage;
  private final Actor actor;
  private final Device device;
  private final int user;

  FirstSync(Stage stage, Actor actor) {
    this.stage = stage;
    this.actor = actor;
    device = actor.device.join();
    user = stage.run.population().owner(actor.number);
  }

  CompletableFuture<?> finish() {
    // The witness answers only once it has listed the user's conversations.
    CompletableFuture<?> listed =
        stage
            .library
            .conversationsOf(user)
            .limit(1)
            .<CompletableFuture<?>>mapToObj(first -> device.heads().check(stage.library.id(first)))
            .findFirst()
            .orElseGet(() -> CompletableFuture.completedFuture(null));
    return stage.run.isFullDevice(actor.number)
        ? listed.thenCompose(_ -> awaitKeys()).thenCompose(_ -> listAll())
        : listed;
  }

  /** A full device began empty, and must come to hold what the others are given. */
  private CompletableFuture<Void> awaitKeys() {
    Executor later =
        CompletableFuture.delayedExecutor(POLL_MILLIS, TimeUnit.MILLISECONDS, actor.loop);
    return device
        .conversations()
        .thenCompose(
            all ->
                all.size() >= stage.library.conversationsOf(user).count()
                        && all.stream().allMatch(FirstSync::isReady)
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.runAsync(() -> {}, later).thenCompose(_ -> awaitKeys()));
  }

  private CompletableFuture<Void> listAll() {
    ConversationList list = actor.openList();
    return CompletableFuture.allOf(
        stage
            .library
            .conversationsOf(user)
            .mapToObj(conversation -> list.update(stage.library.id(conversation)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static boolean isReady(Summary summary) {
    return summary.shown() == summary.head().index()
        && !summary.title().isEmpty()
        && summary.status().waitingFor().isEmpty();
  }
}
