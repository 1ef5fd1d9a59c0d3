package org.chainmail.lab.bench.worker;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.chainmail.frames.Protos;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.bench.preload.RelayCaller;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Read;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Sync;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;

/**
 * Asks the relay after the run, as each sender, whether it still has what it saved: every
 * conversation must reach the sender's last index, and one message is read back and hashed.
 */
final class RelayAudit {
  private static final int USERS_AT_ONCE = 96;
  private static final int ATTEMPTS = 3;
  private static final Duration REPLY_LIMIT = Duration.ofSeconds(10);
  private static final Duration TOTAL_LIMIT = Duration.ofMinutes(2);

  private final WorkerContext stage;
  private final WebSocketClient client;
  private final List<HostAndPort> nodes;

  /** Asked last, since a frozen node would cost every user a whole timeout. */
  private final Set<HostAndPort> silent = ConcurrentHashMap.newKeySet();

  private final AtomicLong audited = new AtomicLong();
  private final long deadlineNanos = System.nanoTime() + TOTAL_LIMIT.toNanos();

  RelayAudit(WorkerContext stage, WebSocketClient client, List<HostAndPort> nodes) {
    this.stage = stage;
    this.client = client;
    this.nodes = nodes;
  }

  /** Returns how many saved messages the relay answered for. */
  long run() {
    try (ExecutorService threads = Executors.newFixedThreadPool(USERS_AT_ONCE)) {
      stage.sends.saved().stream()
          .collect(Collectors.groupingBy(SendLog.Saved::user))
          .forEach((user, saved) -> threads.execute(() -> audit(user, saved)));
    }
    return audited.get();
  }

  private void audit(int user, List<SendLog.Saved> saved) {
    Signer signer = stage.cast.signer(stage.run.population().firstDevice(user));
    int answers = 0;
    for (int attempt = 0;
        attempt < ATTEMPTS + nodes.size() && System.nanoTime() - deadlineNanos < 0;
        attempt++) {
      List<HostAndPort> inTurn = new ArrayList<>(nodes);
      Collections.rotate(inTurn, -(user + attempt));
      HostAndPort node =
          inTurn.stream().filter(it -> !silent.contains(it)).findFirst().orElse(inTurn.getFirst());
      try {
        List<SendLog.Saved> missing = ask(node, signer, saved);
        silent.remove(node);
        if (missing.isEmpty() || ++answers == ATTEMPTS) {
          audited.addAndGet(saved.size());
          missing.forEach(
              lost ->
                  stage.findings.add(
                      Violation.LOST,
                      "the relay lacks entry "
                          + Place.index(lost.place())
                          + " of "
                          + lost.conversation()));
          return;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1)); // A replica may lag.
      } catch (CompletionException e) {
        // That node is down or busy. Silence shows no loss, and is reported as not audited.
        silent.add(node);
      }
    }
  }

  private List<SendLog.Saved> ask(HostAndPort node, Signer signer, List<SendLog.Saved> saved) {
    Map<ConversationId, Long> heads = new HashMap<>();
    Set<Integer> shards = new HashSet<>();
    CompletableFuture<Void> listed = new CompletableFuture<>();
    Consumer<RelayFrame> listener =
        frame -> {
          if (frame.hasHeads() && !listed.isDone()) {
            frame
                .getHeads()
                .getHeadsList()
                .forEach(
                    head ->
                        heads.put(Protos.conversation(head.getConversation()), head.getIndex()));
            shards.add(frame.getHeads().getShard());
            if (shards.size() == stage.run.assignment().getShards()) {
              listed.complete(null);
            }
          }
        };
    try (RelayCaller relay =
        RelayCaller.connect(client, node, signer, Route.DIRECT, listener).join()) {
      relay.tell(DeviceFrame.newBuilder().setSync(Sync.getDefaultInstance()));
      await(listed);
      SendLog.Saved last = saved.getLast();
      boolean lastIsThere = readsBack(relay, last);
      return saved.stream()
          .filter(
              one ->
                  heads.getOrDefault(one.conversation(), -1L) < Place.index(one.place())
                      || (!lastIsThere && one.equals(last)))
          .toList();
    }
  }

  private static boolean readsBack(RelayCaller relay, SendLog.Saved saved) {
    ConversationId id = saved.conversation();
    Read.Builder read =
        Read.newBuilder()
            .setConversation(Protos.bytes(id))
            .setIndex(Place.index(saved.place()))
            .setLimit(1);
    RelayFrame reply = await(relay.call(DeviceFrame.newBuilder().setRead(read)));
    if (reply.hasFailure() && reply.getFailure().getReason() != Failure.Reason.NOT_FOUND) {
      throw new CompletionException(new IOException(reply.getFailure().getDetail()));
    }
    Delivery delivery = reply.getDelivery();
    if (delivery.getEntriesCount() == 0) {
      return false;
    }
    Entry entry = Protos.entries(id, delivery.getEntriesList()).getFirst();
    Head head = entry.headAfter(Protos.headBefore(delivery.getIndex(), delivery.getPrevious()));
    return Place.of(head.index(), head.hash()) == saved.place();
  }

  private static <T> T await(CompletableFuture<T> reply) {
    return reply.orTimeout(REPLY_LIMIT.toSeconds(), TimeUnit.SECONDS).join();
  }
}
