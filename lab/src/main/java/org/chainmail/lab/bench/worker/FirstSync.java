package org.chainmail.lab.bench.worker;

import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.protocol.ConversationId;

/** What a device does between its first catch-up and time 0, so that none of it is timed. */
final class FirstSync {
  private static final int POLL_MILLIS = 250;
  private static final int SPARE_POLL_MILLIS = 100;
  private static final int SPARE_POLLS = 30;

  /** Sooner than a check gives up by itself, which would look like an answer. */
  private static final int ASK_AGAIN_SECONDS = 4;

  private final WorkerContext stage;
  private final Actor actor;
  private final Device device;
  private final int user;
  private volatile String awaited = "its first catch-up";

  FirstSync(WorkerContext stage, Actor actor) {
    this.stage = stage;
    this.actor = actor;
    device = actor.device.join();
    user = stage.run.population().owner(actor.number);
  }

  /** For when it does not finish. */
  String describe() {
    return "Device %d waits for %s (%s)."
        .formatted(
            actor.number, awaited, device.thread().core().connectionProblem().orElse("online"));
  }

  /** {@code onListed} runs once the witness has answered. */
  CompletableFuture<?> finish(Runnable onListed) {
    awaited = "the witness's answer";
    OptionalInt first = stage.library.conversationsOf(user).findFirst();
    CompletableFuture<Void> listed =
        first.isPresent()
            ? awaitListing(stage.library.id(first.getAsInt()))
            : CompletableFuture.completedFuture(null);
    CompletableFuture<Void> settled =
        CompletableFuture.allOf(listed.thenRun(onListed), dialSpare(SPARE_POLLS));
    return stage.run.isFullDevice(actor.number)
        ? settled.thenCompose(_ -> awaitKeys()).thenCompose(_ -> listAll())
        : settled;
  }

  /** One that takes longer must not hold up the rest, so the {@link Fleet} comes back to it. */
  private CompletableFuture<Void> dialSpare(int polls) {
    return actor
        .hurrySpare()
        .thenCompose(
            more ->
                more && polls > 0
                    ? pause(SPARE_POLL_MILLIS).thenCompose(_ -> dialSpare(polls - 1))
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> pause(int millis) {
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, actor.loop));
  }

  /** The witness answers only once it has listed the user's conversations. */
  private CompletableFuture<Void> awaitListing(ConversationId any) {
    return device
        .heads()
        .check(any)
        .thenRun(() -> {})
        .orTimeout(ASK_AGAIN_SECONDS, TimeUnit.SECONDS)
        .exceptionallyCompose(
            failure ->
                failure instanceof TimeoutException
                    ? awaitListing(any)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A full device began empty, and must come to hold what the others are given. */
  private CompletableFuture<Void> awaitKeys() {
    return device
        .conversations()
        .thenCompose(
            all -> {
              long missing = stage.library.conversationsOf(user).count() - all.size();
              List<Summary> unready = all.stream().filter(each -> !isReady(each)).toList();
              if (missing <= 0 && unready.isEmpty()) {
                awaited = "its list of conversations";
                return CompletableFuture.completedFuture(null);
              }
              awaited =
                  "%d missing conversations and %d unready ones%s"
                      .formatted(
                          missing,
                          unready.size(),
                          unready.isEmpty()
                              ? ""
                              : ", such as "
                                  + unready.getFirst().id()
                                  + ": "
                                  + unready.getFirst().status());
              return pause(POLL_MILLIS).thenCompose(_ -> awaitKeys());
            });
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
