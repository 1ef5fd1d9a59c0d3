package org.chainmail.lab.bench.worker;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.bench.preload.Cast;
import org.chainmail.lab.workload.Event;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Enrolment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** New devices that enrol during the run and read a conversation's recent messages. */
final class Joins {
  private static final Logger LOG = LoggerFactory.getLogger(Joins.class);
  private static final Duration INVITATION_LIFE = Duration.ofDays(1);
  private static final int KEY_POLL_MILLIS = 5;

  private record Result(int tookMicros, long bytes) {}

  private final WorkerContext stage;
  private final Fleet fleet;
  private final List<Event.Join> joins;
  private final Map<Event.Join, Invitation> invitations = new HashMap<>();
  private final Map<Event.Join, Result> results = new ConcurrentHashMap<>();

  Joins(WorkerContext stage, Fleet fleet) {
    this.stage = stage;
    this.fleet = fleet;
    this.joins = stage.script.own(Event.Join.class);
  }

  /** Gets each joiner an invitation, as its user would have before unpacking the device. */
  void invite(LocalCluster cluster) throws IOException {
    if (joins.isEmpty()) {
      return;
    }
    try (AuthorityClient authority = cluster.connectToAuthority()) {
      for (Event.Join join : joins) {
        Invitation invitation =
            authority.inviteOwner(
                stage.cast.name(join.user()), Cast.displayName(join.user()), INVITATION_LIFE);
        invitations.put(join, invitation);
      }
    }
  }

  void begin(Event.Join join) {
    Actor actor = fleet.actor(join.device());
    Invitation invitation = Objects.requireNonNull(invitations.get(join));
    SigningKey key = stage.cast.key(join.device());
    WrappingKey wrappingKey = stage.cast.wrappingKey(join.device());

    long headAtStart =
        stage
            .library
            .chain(join.conversation())
            .map(c -> c.newest().head().index())
            .orElse(Long.MAX_VALUE);
    var _ =
        Enrolment.redeem(
                invitation, key.publicKey(), wrappingKey.publicKey(), actor.loop, actor.link)
            .thenCompose(
                enrolled -> {
                  Signer signer = new Signer(enrolled.certificate(), key);
                  actor.open(
                      new Credentials(
                          signer,
                          wrappingKey,
                          enrolled.anchor(),
                          enrolled.relays(),
                          enrolled.witnesses()));
                  var _ = actor.connect();
                  return conversationOf(join, actor).catchUp();
                })
            .thenCompose(summary -> read(join, actor, summary, headAtStart))
            .exceptionally(
                failure -> {
                  LOG.warn("The join of device {} failed: {}", join.device(), failure.toString());
                  return null;
                });
  }

  /** Reads once the key has come, which another member's device has to grant first. */
  private CompletableFuture<Void> read(
      Event.Join join, Actor actor, Summary summary, long headAtStart) {
    if (summary.shown() < summary.head().index()) {
      return readLater(join, actor, headAtStart);
    }
    // Messages that came meanwhile are read too, so that none of those that are owed is left out.
    int count = join.recent() + (int) Math.max(0, summary.head().index() - headAtStart);
    int atLeast = Math.min(join.recent(), stage.run.population().history(join.conversation()));
    return conversationOf(join, actor)
        .last(count)
        .thenCompose(
            messages -> {
              if (messages.size() < atLeast || messages.stream().anyMatch(Joins::awaitsKey)) {
                return readLater(join, actor, headAtStart);
              }
              finish(join, actor, messages);
              return CompletableFuture.completedFuture(null);
            });
  }

  private CompletableFuture<Void> readLater(Event.Join join, Actor actor, long headAtStart) {
    CompletableFuture<Void> pause = new CompletableFuture<>();
    if (!stage.isOver(stage.clock.nowMicros())) {
      var _ =
          actor.loop.schedule(() -> pause.complete(null), KEY_POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
    return pause
        .thenCompose(_ -> conversationOf(join, actor).summary())
        .thenCompose(summary -> read(join, actor, summary, headAtStart));
  }

  private Conversation conversationOf(Event.Join join, Actor actor) {
    return actor.device.join().conversation(stage.library.id(join.conversation()));
  }

  private static boolean awaitsKey(Message message) {
    return message.legibility() == Message.Legibility.AWAITING_KEY;
  }

  private void finish(Event.Join join, Actor actor, List<Message> messages) {
    long now = stage.clock.nowMicros();
    messages.forEach(stage::checkContent);
    if (!IntStream.range(1, messages.size())
        .allMatch(i -> messages.get(i - 1).index() < messages.get(i).index())) {
      stage.findings.add(
          Violation.ORDER_DISAGREEMENTS, "joiner " + join.device() + " read out of order");
    }
    if (!stage.isOver(now)) {
      results.put(
          join, new Result(Latencies.between(join.atMicros(), now), actor.link.bytesDown()));
    }
  }

  boolean isFinished(Predicate<Seat> isOutForGood) {
    return measured().stream()
        .allMatch(join -> results.containsKey(join) || isOutForGood.test(seatOf(join)));
  }

  private static Seat seatOf(Event.Join join) {
    return new Seat(join.conversation(), join.user());
  }

  void writeTo(Figures figures, Memberships memberships, Tally.Builder tally) {
    for (Event.Join join : measured()) {
      Result result = results.get(join);
      if (result == null && memberships.wasOutSince(seatOf(join), join.atMicros())) {
        tally.setJoinersRemoved(tally.getJoinersRemoved() + 1);
        continue;
      }
      figures.get(Figures.JOIN).record(result == null ? Latencies.INFINITE : result.tookMicros);
      if (result != null) {
        figures.get(Figures.JOIN_BYTES).record(Latencies.between(0, result.bytes));
      }
    }
  }

  private List<Event.Join> measured() {
    return joins.stream().filter(join -> stage.run.workload().isMeasured(join.atMicros())).toList();
  }
}
