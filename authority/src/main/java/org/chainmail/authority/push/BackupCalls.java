package org.chainmail.authority.push;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.directory.Decrees;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wakes a role's holder, and its backup when the call has gone unanswered, so that no member's
 * device need be running. Each open call is a file, and outlasts a restart. Thread-safe.
 */
final class BackupCalls {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCalls.class);
  private static final int OPEN_PER_USER = 100;

  /** While all are called at first, an overdue call waits for a handover that names a backup. */
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(5);

  private static final Duration SHIFT = Duration.ofHours(12);

  private record Call(UserId role, Hash message) {
    Encoder encode() {
      return new Encoder().name(role.name()).hash(message);
    }
  }

  private record Open(Call call, UserId caller, long dueMillis) {
    static Open read(Decoder in) {
      return new Open(new Call(UserId.read(in), in.hash()), UserId.read(in), in.u64());
    }

    byte[] encode() {
      return call.encode().name(caller.name()).u64(dueMillis).toBytes();
    }
  }

  private final Path folder;
  private final Decrees decrees;
  private final ScheduledExecutorService timer;
  private final BiConsumer<UserId, List<UserId>> wake;
  private final Map<Call, UserId> callers = new HashMap<>();

  /** An answer can overtake its call, and a call can be repeated after its answer. */
  private final Cache<Call, Boolean> ended =
      Caffeine.newBuilder().maximumSize(100_000).expireAfterWrite(Duration.ofHours(1)).build();

  /** {@code wake} is given who asks, and whom to wake. */
  BackupCalls(
      Path folder,
      Decrees decrees,
      ScheduledExecutorService timer,
      BiConsumer<UserId, List<UserId>> wake) {
    this.folder = folder;
    this.decrees = decrees;
    this.timer = timer;
    this.wake = wake;
  }

  synchronized void resume() throws IOException {
    for (Path file : HashNamedFiles.in(folder)) {
      schedule(Decoder.whole(Files.readAllBytes(file), file.toString(), Open::read));
    }
  }

  /** Only its caller, or someone on the rota, can end a call. */
  synchronized void take(UserId asker, Wake.Call told) throws IOException {
    Call call = new Call(new UserId(told.getRole()), Protos.hash(told.getMessage()));
    Duty duty = dutyOf(call).orElse(null);
    if (duty == null || told.getStage() == Wake.Call.Stage.OPENED) {
      open(asker, call.role, call.message);
      return;
    }
    if (told.getStage() == Wake.Call.Stage.PASSED_ON) {
      wake.accept(asker, duty.nextCalled());
    }
    if (duty.lists(asker) || asker.equals(callers.get(call))) {
      end(call);
    }
  }

  synchronized void open(UserId caller, UserId role, Hash message) throws IOException {
    Call call = new Call(role, message);
    Duty duty = dutyOf(call).orElse(null);
    if (duty == null || ended.getIfPresent(call) != null) {
      return;
    }
    wake.accept(caller, duty.firstCalled());
    if (!callers.containsKey(call)
        && Collections.frequency(callers.values(), caller) < OPEN_PER_USER) {
      long dueMillis = System.currentTimeMillis() + 1000L * duty.rota().patienceSeconds();
      Open open = new Open(call, caller, dueMillis);
      PrivateFiles.write(fileOf(call), open.encode());
      schedule(open);
    }
  }

  /** Ends those of a caller's open calls that go by one of these names, whatever their roles. */
  synchronized void withdraw(UserId caller, Set<Hash> names) throws IOException {
    for (Call call : List.copyOf(callers.keySet())) {
      if (names.contains(call.message) && caller.equals(callers.get(call))) {
        end(call);
      }
    }
  }

  private Optional<Duty> dutyOf(Call call) {
    return decrees.rota(call.role).map(rota -> new Duty(rota, decrees.newestHandover(call.role)));
  }

  private void schedule(Open open) {
    callers.put(open.call, open.caller);
    review(open, open.dueMillis - System.currentTimeMillis());
  }

  private void review(Open open, long inMillis) {
    var _ = timer.schedule(() -> onDue(open), inMillis, TimeUnit.MILLISECONDS);
  }

  private synchronized void onDue(Open open) {
    if (!callers.containsKey(open.call)) {
      return;
    }
    List<UserId> next = dutyOf(open.call).map(Duty::nextCalled).orElse(List.of());
    if (next.isEmpty() && System.currentTimeMillis() - open.dueMillis < SHIFT.toMillis()) {
      review(open, LOOK_AGAIN.toMillis());
      return;
    }
    wake.accept(open.caller, next);
    try {
      end(open.call);
    } catch (IOException e) {
      LOG.warn("The backup of {} will be woken again after a restart", open.call.role, e);
    }
  }

  private void end(Call call) throws IOException {
    callers.remove(call);
    ended.put(call, true);
    Files.deleteIfExists(fileOf(call));
  }

  private Path fileOf(Call call) {
    return folder.resolve(Hash.digest(call.encode().toBytes()).toString());
  }
}
