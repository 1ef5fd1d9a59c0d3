package org.chainmail.lab.bench.preload;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Import;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.jspecify.annotations.Nullable;

/**
 * Feeds imports to the relay in order, several at a time. Importing is idempotent, so after any
 * trouble those that are not known to be saved are simply sent again. For one thread.
 */
final class ImportPipe implements AutoCloseable {
  /** Hundreds of workers keep a relay busy for long, and none of that is timed. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final int REPLY_SECONDS = 30;
  private static final int LONGEST_PAUSE_MILLIS = 5000;
  private static final Set<Failure.Reason> PASSING =
      Set.of(Failure.Reason.UNAVAILABLE, Failure.Reason.BUSY);

  private record Flight(Import frame, CompletableFuture<RelayFrame> reply) {
    boolean isSaved() {
      return reply.state() == Future.State.SUCCESS && reply.resultNow().hasDone();
    }
  }

  private final WebSocketClient client;
  private final List<HostAndPort> nodes;
  private final Signer operator;
  private final int window;
  private final LongConsumer loaded;
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private CompletableFuture<RelayCaller> relay;

  /** {@code loaded} is told how many entries each saved import held. */
  ImportPipe(
      WebSocketClient client,
      List<HostAndPort> nodes,
      Signer operator,
      int window,
      LongConsumer loaded) {
    this.window = window;
    this.client = client;
    this.nodes = nodes;
    this.operator = operator;
    this.loaded = loaded;
    this.relay = dial();
  }

  void send(Import frame) {
    if (flights.size() == window) {
      awaitOldest();
    }
    flights.add(launch(frame));
  }

  void drain() {
    while (!flights.isEmpty()) {
      awaitOldest();
    }
  }

  @Override
  public void close() {
    var _ = relay.thenAccept(RelayCaller::close);
  }

  private Flight launch(Import frame) {
    try {
      return new Flight(frame, relay.join().call(DeviceFrame.newBuilder().setImportRuns(frame)));
    } catch (CompletionException e) {
      return new Flight(frame, CompletableFuture.failedFuture(e));
    }
  }

  private void awaitOldest() {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (int pause = 250; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      String trouble = troubleWith(flights.getFirst());
      if (trouble == null) {
        break;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new BenchException("the relay did not take an import: " + trouble);
      }
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(ThreadLocalRandom.current().nextInt(pause / 2, pause)));
      close();
      relay = dial();
      for (int left = flights.size(); left > 0; left--) {
        Flight earlier = flights.removeFirst();
        flights.add(earlier.isSaved() ? earlier : launch(earlier.frame));
      }
    }
    List<Append> runs = flights.removeFirst().frame.getRunsList();
    loaded.accept(runs.stream().mapToLong(Append::getEntriesCount).sum());
  }

  private static @Nullable String troubleWith(Flight flight) {
    RelayFrame reply;
    try {
      reply = flight.reply.orTimeout(REPLY_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      return String.valueOf(e.getCause());
    }
    if (reply.hasDone()) {
      return null;
    }
    String trouble = reply.getFailure().getReason() + " " + reply.getFailure().getDetail();
    if (!PASSING.contains(reply.getFailure().getReason())) {
      throw new BenchException("the relay refused an import: " + trouble);
    }
    return trouble;
  }

  private CompletableFuture<RelayCaller> dial() {
    HostAndPort node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    return RelayCaller.connect(client, node, operator, Route.DIRECT, _ -> {});
  }
}
