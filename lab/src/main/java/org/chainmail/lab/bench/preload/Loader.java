package org.chainmail.lab.bench.preload;

import com.google.common.net.HostAndPort;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.workload.Population;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Import;
import org.chainmail.wire.transport.WebSocketClient;

/**
 * Signs this worker's share of the conversations and their histories, and imports them as the
 * operator, with their wraps. The relay checks each entry as it would a device's.
 */
public final class Loader {
  /** Small enough that the sequential part of an import holds up its shard only briefly. */
  private static final int FRAME_BYTES = 256 * 1024;

  private static final int ENTRY_OVERHEAD_BYTES = 400;

  /** Frames that are being signed, by other threads, while the chain is derived further. */
  private static final int SIGNING_AHEAD = 8;

  /** Of all workers together. A leader refuses much more, and refused frames wait for seconds. */
  private static final long BYTES_UNDER_WAY_A_SHARD = 12 << 20;

  private static final int MOST_FRAMES_A_PIPE = 4;

  private final int threads;
  private final Genesis genesis;
  private final FirstWraps wraps;
  private final Supplier<ImportPipe> pipes;
  private final int[] conversations;
  private final long total;
  private final LongAdder loaded = new LongAdder();
  private final AtomicInteger taken = new AtomicInteger();

  /** In the common pool they would wait for the {@link Library}, and the relay would idle. */
  private final Executor signers = Executors.newVirtualThreadPerTaskExecutor();

  public Loader(
      RunPlan run,
      Cast cast,
      Genesis genesis,
      WebSocketClient client,
      List<HostAndPort> nodes,
      Signer operator,
      int threads) {
    this.threads = threads;
    long frames = BYTES_UNDER_WAY_A_SHARD * run.assignment().getShards() / FRAME_BYTES;
    int window =
        Math.clamp(frames / run.assignment().getWorkers() / threads, 1, MOST_FRAMES_A_PIPE);
    this.genesis = genesis;
    this.wraps = new FirstWraps(run, cast, genesis);
    this.pipes = () -> new ImportPipe(client, nodes, operator, window, loaded::add);
    Population population = run.population();
    // A founder's worker has its key at hand. Long histories take longest, so they start first.
    conversations =
        IntStream.range(0, population.conversations())
            .parallel()
            .filter(number -> run.isHere(population.members(number)[0]))
            .boxed()
            .sorted(Comparator.comparingInt(number -> -population.history(number)))
            .mapToInt(number -> number)
            .toArray();
    total = Arrays.stream(conversations).mapToLong(genesis::entries).sum();
  }

  public long totalEntries() {
    return total;
  }

  public long loadedEntries() {
    return loaded.sum();
  }

  public CompletableFuture<Void> load() {
    Executor own = task -> Thread.ofPlatform().name("loader").daemon().start(task);
    CompletableFuture<Void> all = new CompletableFuture<>();
    AtomicInteger running = new AtomicInteger(threads);
    for (int i = 0; i < threads; i++) {
      var _ =
          CompletableFuture.runAsync(this::loadUntilDone, own)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      all.completeExceptionally(failure);
                    } else if (running.decrementAndGet() == 0) {
                      all.complete(null);
                    }
                  });
    }
    return all;
  }

  private void loadUntilDone() {
    try (ImportPipe pipe = pipes.get()) {
      Packer packer = new Packer(pipe);
      for (int i = taken.getAndIncrement(); i < conversations.length; i = taken.getAndIncrement()) {
        genesis.derive(conversations[i], packer);
      }
      packer.finish();
    }
  }

  private Import sign(List<Genesis.Step> steps) {
    List<Append.Builder> runs = new ArrayList<>();
    for (Genesis.Step step : steps) {
      if (runs.isEmpty() || step.previous().index() < 0) {
        runs.add(
            Append.newBuilder()
                .setConversation(Protos.bytes(step.state().conversation()))
                .setIndex(step.previous().index() + 1)
                .setPrevious(Protos.bytes(step.previous().hash())));
      }
      runs.getLast()
          .addEntries(Protos.bytes(genesis.signed(step).encode()))
          .addAllWraps(wraps.with(step));
    }
    Import.Builder frame = Import.newBuilder();
    runs.forEach(frame::addRuns);
    return frame.build();
  }

  private static final class Batch {
    final List<Genesis.Step> steps = new ArrayList<>();
    int bytes;
  }

  /** Gathers entries into one frame for each shard. */
  private final class Packer implements Consumer<Genesis.Step> {
    private final ImportPipe pipe;
    private final Map<Integer, Batch> byShard = new HashMap<>();
    private final ArrayDeque<CompletableFuture<Import>> signing = new ArrayDeque<>();

    Packer(ImportPipe pipe) {
      this.pipe = pipe;
    }

    @Override
    public void accept(Genesis.Step step) {
      int shard = step.state().conversation().shard();
      Batch batch = byShard.computeIfAbsent(shard, _ -> new Batch());
      batch.steps.add(step);
      batch.bytes += ENTRY_OVERHEAD_BYTES + step.entry().bodyBytes() + wraps.bytesWith(step);
      if (batch.bytes >= FRAME_BYTES) {
        byShard.remove(shard);
        submit(batch);
      }
    }

    void finish() {
      byShard.values().forEach(this::submit);
      signing.forEach(frame -> pipe.send(frame.join()));
      pipe.drain();
    }

    private void submit(Batch batch) {
      signing.add(CompletableFuture.supplyAsync(() -> sign(batch.steps), signers));
      if (signing.size() > SIGNING_AHEAD) {
        pipe.send(signing.removeFirst().join());
      }
    }
  }
}
