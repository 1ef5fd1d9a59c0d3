package org.chainmail.relay.gateway;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.frames.Failures;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.relay.peer.ChunkPlace;
import org.chainmail.relay.peer.FileAnswer;
import org.chainmail.relay.peer.FileRequest;
import org.chainmail.relay.peer.Forwarded;
import org.chainmail.relay.shard.Scheduler;
import org.chainmail.relay.timing.Timings;
import org.chainmail.wire.relay.Chunk;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Done;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;

/**
 * Carries chunks between devices and the bucket. The leader only says whether, and under what name,
 * so no file's bytes share a link or a log with messages. Whatever is lost here, the device
 * repeats. Thread-safe.
 */
final class FileTransfers {
  /** At most 128 MiB. */
  private static final int MOST_OPEN = 512;

  private static final int MOST_OPEN_A_USER = 32;
  private static final long LEADER_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After this, a device that asks again is told that the bucket is at fault. */
  private static final long BUCKET_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private record Asked(long session, int request) {}

  private static final class Transfer {
    final Session session;
    final DeviceFrame frame;
    final Runnable forwardWhole;
    final long ticket;
    volatile OptionalLong inBucketSinceNanos = OptionalLong.empty();

    Transfer(Session session, DeviceFrame frame, Runnable forwardWhole, long ticket) {
      this.session = session;
      this.frame = frame;
      this.forwardWhole = forwardWhole;
      this.ticket = ticket;
    }

    Asked asked() {
      return new Asked(session.id(), frame.getRequest());
    }
  }

  private final FileBucket bucket;
  private final Scheduler scheduler;
  private final FilePace pace;
  private final Timer waits;
  private final AtomicLong tickets;
  private final Map<Asked, Transfer> open = new ConcurrentHashMap<>();
  private final Multiset<UserId> openByUser = ConcurrentHashMultiset.create();
  private final Map<Long, Transfer> awaitingLeader = new ConcurrentHashMap<>();

  FileTransfers(FileBucket bucket, Scheduler scheduler, MeterRegistry meters) {

    this.bucket = bucket;
    this.scheduler = scheduler;
    pace = new FilePace(scheduler.nanoTime());
    waits = Timings.queueWait(meters, "files");
    // An answer to this node's last run must not put one chunk in the place of another.
    tickets = new AtomicLong(scheduler.random().nextLong());
  }

  Optional<String> problem() {
    return bucket.problem();
  }

  /**
   * On the session's event loop.
   *
   * @param forwardWhole for a leader that has no bucket
   */
  void start(Session session, DeviceFrame frame, ShardRoute shard, Runnable forwardWhole) {
    long ticket = tickets.incrementAndGet();
    Transfer transfer = new Transfer(session, frame, forwardWhole, ticket);
    Transfer earlier = open.get(transfer.asked());
    if (earlier != null && !giveUp(earlier.ticket)) {
      if (isStuck(earlier)) {
        session.send(Failures.answer(frame, Failures.ofFileStore()));
      }
    } else if (openByUser.count(session.peer().subject()) >= MOST_OPEN_A_USER) {
      turnAway(transfer, 0);
    } else if (open.size() >= MOST_OPEN || pace.isFull(scheduler.nanoTime())) {
      turnAway(transfer, pace.turnAway(scheduler.nanoTime()));
    } else {
      admit(transfer, shard);
    }
  }

  private void turnAway(Transfer transfer, long absenceNanos) {
    Failure busy =
        Failures.forNow(Failure.Reason.BUSY, "too many files are on their way").toBuilder()
            .setRetryAfterMs((int) TimeUnit.NANOSECONDS.toMillis(absenceNanos))
            .build();
    boolean isBucketsFault = open.values().stream().anyMatch(this::isStuck);
    transfer.session.send(
        Failures.answer(transfer.frame, isBucketsFault ? Failures.ofFileStore() : busy));
  }

  private void admit(Transfer transfer, ShardRoute shard) {
    Session session = transfer.session;
    GatewayLoop loop = session.loop();
    long ticket = transfer.ticket; // The timer must not keep the chunk's bytes.
    open.put(transfer.asked(), transfer);
    openByUser.add(session.peer().subject());
    awaitingLeader.put(ticket, transfer);
    loop.after(LEADER_PATIENCE_NANOS, () -> giveUp(ticket));
    session.noteAsked(shard.number());

    long messageDelayNanos =
        Math.max(loop.turnstiles().queueingNanos(), loop.turnstiles().shortage().holdNanos());
    long waitNanos = pace.takeTurn(messageDelayNanos, scheduler.nanoTime());
    waits.record(waitNanos, TimeUnit.NANOSECONDS);
    Runnable ask = () -> scheduler.spawn(() -> askLeader(transfer, shard));
    if (waitNanos == 0) {
      ask.run();
    } else {
      loop.after(waitNanos, ask);
    }
  }

  private boolean isStuck(Transfer transfer) {
    return transfer.inBucketSinceNanos.stream()
        .anyMatch(since -> scheduler.nanoTime() - since > BUCKET_PATIENCE_NANOS);
  }

  /** Gives false if the leader has answered. */
  private boolean giveUp(long ticket) {
    Transfer transfer = awaitingLeader.remove(ticket);
    if (transfer != null) {
      end(transfer);
    }
    return transfer != null;
  }

  private void askLeader(Transfer transfer, ShardRoute shard) {
    DeviceFrame.Builder frame = transfer.frame.toBuilder();
    FileRequest.Builder request = FileRequest.newBuilder().setTicket(transfer.ticket);
    if (frame.hasPutChunk()) {
      ByteString data = frame.getPutChunk().getData();
      if (!bucket.isInUse()) {
        if (giveUp(transfer.ticket)) {
          transfer.session.loop().execute(transfer.forwardWhole);
        }
        return;
      }
      if (!bucket.mayTake(data.size())) {
        fail(transfer, Failures.ofFileStore());
        return;
      }
      MessageDigest sha256 = Hash.newSha256();
      sha256.update(data.asReadOnlyByteBuffer());
      request.setDigest(Protos.bytes(sha256.digest())).setBytes(data.size());
      frame.getPutChunkBuilder().clearData();
    }
    Forwarded forwarded =
        Forwarded.newBuilder()
            .setSession(transfer.session.id())
            .setCertificate(Protos.bytes(transfer.session.peer().encode()))
            .setFrame(frame)
            .setFile(request)
            .build();
    if (!shard.forward(forwarded, false)) {
      fail(transfer, Failures.forNow(Failure.Reason.UNAVAILABLE, "the shard has no leader"));
    }
  }

  private void fail(Transfer transfer, Failure why) {
    if (giveUp(transfer.ticket)) {
      answer(transfer, Failures.answer(transfer.frame, why));
    }
  }

  /** Never blocks. */
  void onAnswer(FileAnswer answer) {
    Transfer transfer = awaitingLeader.remove(answer.getTicket());
    if (transfer == null) {
      return;
    }
    if (answer.hasPlace()) {
      transfer.inBucketSinceNanos = OptionalLong.of(scheduler.nanoTime());
      scheduler.spawn(() -> answer(transfer, carry(transfer, answer.getPlace())));
      return;
    }
    end(transfer);
    if (answer.hasFrame()) {
      answer(transfer, answer.getFrame());
    } else {
      transfer.session.loop().execute(transfer.forwardWhole);
    }
  }

  private RelayFrame carry(Transfer transfer, ChunkPlace place) {
    DeviceFrame frame = transfer.frame;
    RelayFrame.Builder answer = RelayFrame.newBuilder().setRequest(frame.getRequest());
    try {
      if (frame.hasPutChunk()) {

        bucket.put(
            place.getKey(),
            frame.getPutChunk().getData().toByteArray(),
            place.getSavedBeforeList());
        return answer.setDone(Done.getDefaultInstance()).build();
      }
      Optional<byte[]> chunk =
          bucket.get(
              place.getKey(), Protos.hash(frame.getGetChunk().getDigest()), place.getExpected());

      return chunk
          .map(data -> answer.setChunk(Chunk.newBuilder().setData(Protos.bytes(data))))
          .orElseGet(
              () -> answer.setFailure(Failures.of(Failure.Reason.NOT_FOUND, "no such chunk")))
          .build();
    } catch (IOException _) {
      return answer.setFailure(Failures.ofFileStore()).build();
    } finally {
      end(transfer);
    }
  }

  private void end(Transfer transfer) {
    open.remove(transfer.asked(), transfer);
    openByUser.remove(transfer.session.peer().subject());
  }

  private static void answer(Transfer transfer, RelayFrame frame) {
    transfer.session.loop().execute(() -> transfer.session.send(frame));
  }
}
