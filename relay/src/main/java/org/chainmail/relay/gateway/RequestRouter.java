package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.chainmail.consensus.Cluster;
import org.chainmail.frames.Failures;
import org.chainmail.frames.HeadDigests;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.relay.gateway.OpenOffers.Outlook;
import org.chainmail.relay.trace.TracePages;
import org.chainmail.wire.directory.DirectoryCopy;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Done;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.HeldHeads;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Sync;
import org.chainmail.wire.relay.Wrap;
import org.jspecify.annotations.Nullable;

/** Answers what this node can answer itself, and forwards the rest to the shards' leaders. */
final class RequestRouter {
  /** The true answer follows unasked, so the time is only for one that is lost. */
  private static final Failure STILL_WAITING =
      Failure.newBuilder().setReason(Failure.Reason.BUSY).setRetryAfterMs(15_000).build();

  /** Such a sync waits outside the turnstiles' budget. This describes 4,000 conversations. */
  private static final int MOST_RESUMED_BYTES = 4096;

  private final Cluster cluster;
  private final Screening screening;
  private final OverheardRevocations revocations;
  private final DirectoryState roster;
  private final OperatorRequests operators;
  private final IntFunction<ShardRoute> routes;
  private final Executor slowWork;
  private final Optional<FileTransfers> files;
  private final Counter turnedAway;

  RequestRouter(
      Cluster cluster,
      Screening screening,
      DirectoryCopy mirror,
      OverheardRevocations revocations,
      IntFunction<ShardRoute> routes,
      Executor slowWork,
      MeterRegistry meters,
      Optional<FileTransfers> files) {
    this.cluster = cluster;
    this.screening = screening;
    this.revocations = revocations;
    this.files = files;
    roster = mirror.directory();
    operators = new OperatorRequests(cluster, mirror, slowWork);
    this.slowWork = slowWork;
    this.routes = routes;
    turnedAway = meters.counter("chainmail.requests.turned.away");
  }

  /** On the session's event loop. */
  void handle(Session session, DeviceFrame frame) {
    boolean forOperators =
        frame.hasImportRuns() || frame.hasClusterCommand() || frame.hasTraceQuery();
    try {
      if (frame.hasPing()) {
        ping(session, frame);
      } else if (forOperators != (session.peer().role() == Role.OPERATOR)) {
        String role = forOperators ? "an operator's" : "a device's";
        fail(
            session,
            frame,
            Failures.of(Failure.Reason.FORBIDDEN, "this needs " + role + " certificate"));
      } else if (forOperators) {
        OperatorRequests.whyForbidden(frame, session.peer())
            .ifPresentOrElse(
                why -> fail(session, frame, Failures.of(Failure.Reason.FORBIDDEN, why)),
                () -> serve(session, frame));
      } else {
        serve(session, frame);
      }
    } catch (MalformedException e) {
      fail(session, frame, e);
    }
  }

  private static void ping(Session session, DeviceFrame frame) {
    Runnable pong =
        () -> answer(session, frame, RelayFrame.newBuilder().setDone(Done.getDefaultInstance()));
    if (frame.getPing().getBehindRequests()
        && session.loop().turnstiles().afterWaiting(session, pong)) {
      fail(session, frame, STILL_WAITING);
    } else {
      pong.run();
    }
  }

  private void serve(Session session, DeviceFrame frame) {
    switch (frame.getKindCase()) {
      case LOOKUP ->
          answer(
              session,
              frame,
              RelayFrame.newBuilder().setDirectory(revocations.lookup(frame.getLookup())));
      case SEARCH ->
          later(
              session,
              frame,
              CompletableFuture.supplyAsync(() -> roster.search(frame.getSearch()), slowWork),
              found -> answer(session, frame, RelayFrame.newBuilder().setDirectory(found)));
      case SYNC -> sync(session, frame);
      case PUT_CHUNK, GET_CHUNK -> moveChunk(session, frame, screening.shardOf(frame));
      case FETCH_KEYS -> {
        requireOwnSpareKey(session.peer(), frame.getFetchKeys().getSpareKey());
        forward(session, frame, screening.shardOf(frame));
      }
      case IMPORT_RUNS -> {
        cluster.onBulkLoad();
        later(
            session,
            frame,
            CompletableFuture.supplyAsync(() -> screening.shardOf(frame.getImportRuns()), slowWork),
            shard -> forward(session, frame, shard));
      }
      case CLUSTER_COMMAND ->
          later(
              session,
              frame,
              operators.run(frame.getClusterCommand(), session.peer()),
              reply ->
                  answer(
                      session,
                      frame,
                      RelayFrame.newBuilder().setClusterReply(Protos.bytes(reply))));
      case TRACE_QUERY ->
          later(
              session,
              frame,
              TracePages.answer(session.loop().trace(), frame.getTraceQuery(), slowWork),
              page ->
                  answer(
                      session,
                      frame,
                      RelayFrame.newBuilder().setClusterReply(page.toByteString())));
      default -> {
        int shard = screening.shardOf(frame);
        forward(session, withoutWrapsForTheRevoked(frame), shard);
      }
    }
  }

  /**
   * A replica cannot tell a new wrap for a retired spare key from an old one that it applies late.
   */
  private DeviceFrame withoutWrapsForTheRevoked(DeviceFrame frame) {
    List<Wrap> wraps =
        frame.hasGrant() ? frame.getGrant().getWrapsList() : frame.getAppend().getWrapsList();
    if (wraps.isEmpty()) {
      return frame;
    }
    List<Wrap> allowed =
        wraps.stream().filter(wrap -> !roster.isRevoked(Protos.hash(wrap.getDevice()))).toList();
    DeviceFrame.Builder kept = frame.toBuilder();
    if (frame.hasGrant()) {
      kept.getGrantBuilder().clearWraps().addAllWraps(allowed);
    } else {
      kept.getAppendBuilder().clearWraps().addAllWraps(allowed);
    }
    return kept.build();
  }

  private void moveChunk(Session session, DeviceFrame frame, int shard) {
    Runnable whole = () -> forward(session, frame, shard);
    if (files.isPresent() && shard < cluster.shardCount()) {
      files.get().start(session, frame, routes.apply(shard), whole);
    } else {
      whole.run();
    }
  }

  /** Whoever has stolen a key must not get its wraps through some other member's device. */
  private void requireOwnSpareKey(Certificate device, ByteString id) {
    if (!id.isEmpty()
        && roster.spareKeys(device.subject()).stream()
            .noneMatch(own -> own.id().equals(Protos.hash(id)))) {
      throw new MalformedException("that is not one of this user's spare keys");
    }
  }

  private void sync(Session session, DeviceFrame frame) {
    Sync sync = frame.getSync();
    MalformedException.requireAtMost(
        sync.getFrom().size(), Hash.BYTES, "the size of a page's start");
    int[] shards = shardsOf(sync).toArray();
    Map<Integer, HeldHeads> held = new HashMap<>();
    for (HeldHeads heads : sync.getHeldList()) {
      MalformedException.requireAtMost(
          heads.getDigestsCount(), HeadDigests.MOST_RANGES, "the number of digests");
      held.put(heads.getShard(), heads);
    }
    session.charge(shards.length, 0);
    IntConsumer askInFull =
        shard -> {
          Sync.Builder part = sync.toBuilder().clearShards().clearHeld();
          Optional.ofNullable(held.get(shard)).ifPresent(part::addHeld);
          forward(session, frame.toBuilder().setSync(part).build(), shard);
        };
    boolean mayResume = mayResume(frame);
    OpenSync open = new OpenSync(session, frame.getRequest(), shards.length, askInFull);
    for (int shard : shards) {
      if (mayResume && shard >= 0 && shard < cluster.shardCount()) {
        HeldHeads heads = held.getOrDefault(shard, HeldHeads.getDefaultInstance());
        routes.apply(shard).resume(open, HeadDigests.whole(heads.getDigestsList()));
      } else {
        open.onUnknown(shard);
      }
    }
  }

  /** A device that holds nothing needs a listing in any case. */
  private boolean mayResume(DeviceFrame frame) {
    Sync sync = frame.getSync();
    return sync.getHeldCount() > 0
        && sync.getFrom().isEmpty()
        && frame.getSerializedSize() <= MOST_RESUMED_BYTES
        && roster.level().isAtLeast(Level.FOUR);
  }

  private IntStream shardsOf(Sync sync) {
    MalformedException.requireAtMost(
        sync.getShardsCount(), Cluster.MAX_SHARDS, "the number of shards");
    return sync.getShardsCount() == 0
        ? IntStream.range(0, cluster.shardCount())
        : sync.getShardsList().stream().mapToInt(Integer::intValue).distinct();
  }

  private void forward(Session session, DeviceFrame frame, int shard) {
    if (shard < 0 || shard >= cluster.shardCount()) {
      fail(session, frame, Failures.of(Failure.Reason.NOT_FOUND, "there is no shard " + shard));
      return;
    }
    Outlook outlook = frame.hasAppend() ? session.offers().onRun(frame.getAppend()) : Outlook.CLEAR;
    if (outlook == Outlook.OVERTAKEN) {
      return;
    }
    session.loop().trace().onArrived(frame.getAppend(), session.peer().subject());
    Forwarding request =
        new Forwarding(
            session, frame, routes.apply(shard), screening, outlook, session.loop().nanoTime());
    Turnstile<Session> turnstile = session.loop().turnstiles().of(shard, request.traffic());
    // Others may be waiting behind the answer to an offer, and its deadline is short.
    if (outlook.isAnswer()) {
      turnstile.pass(request);
    } else if (!turnstile.enter(session, request)) {
      turnedAway.increment();
      request.fail(Failures.forNow(Failure.Reason.BUSY, "too many requests wait at this node"));
    }
  }

  private static <T> void later(
      Session session, DeviceFrame frame, CompletableFuture<T> work, Consumer<T> then) {
    session.afterInOrder(
        work,
        (result, thrown) -> {
          if (thrown == null) {
            then.accept(result);
          } else {
            fail(session, frame, thrown instanceof CompletionException e ? e.getCause() : thrown);
          }
        });
  }

  private static void answer(Session session, DeviceFrame frame, RelayFrame.Builder answer) {
    session.send(answer.setRequest(frame.getRequest()).build());
  }

  private static void fail(Session session, DeviceFrame frame, @Nullable Throwable cause) {
    fail(
        session,
        frame,
        cause instanceof MalformedException e
            ? Failures.of(Failure.Reason.MALFORMED, String.valueOf(e.getMessage()))
            : Failures.forNow(Failure.Reason.UNAVAILABLE, String.valueOf(cause)));
  }

  private static void fail(Session session, DeviceFrame frame, Failure failure) {
    session.send(Failures.answer(frame, failure));
  }
}
