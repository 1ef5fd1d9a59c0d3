package org.chainmail.witness;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.chainmail.frames.Protos;
import org.chainmail.frames.keeping.KeeperFrames;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.witness.KeeperAnswer;
import org.chainmail.wire.witness.KeptRecord;
import org.chainmail.wire.witness.Lodgements;

/**
 * Serves the nodes' fences and swaps, and answers each once it is synced. Those that arrive
 * together share a sync. For one thread.
 */
final class Keeper {
  private final KeptShards shards = new KeptShards();
  private final KeeperJournal journal;
  private final Executor afterReads;
  private final Counter stored;
  private final Consumer<RuntimeException> onFailure;
  private List<ByteString> unwritten = new ArrayList<>();
  private Map<Connection, Lodgements.Builder> unanswered = new LinkedHashMap<>();

  /** {@code afterReads} runs a task on the same thread, once it has read what has arrived. */
  Keeper(
      Path folder,
      JointWords.Overlap overlap,
      Executor afterReads,
      Ticker ticker,
      Counter stored,
      Consumer<RuntimeException> onFailure)
      throws IOException {
    this.afterReads = afterReads;
    this.stored = stored;
    this.onFailure = onFailure;
    journal = new KeeperJournal(folder, overlap, afterReads, ticker, this::everything);
    journal.load().forEach(frame -> shards.apply(KeeperFrames.decode(frame)));
  }

  private List<ByteString> everything() {
    return shards.asRequests().stream().map(it -> Protos.bytes(KeeperFrames.encode(it))).toList();
  }

  /** Sends that frame, and then all that it keeps. */
  void tell(Connection node, Lodgements.Builder first) {
    List<KeptRecord> records = shards.records();
    node.write(first.setRecordsFollow(records.size()).build());
    records.forEach(record -> node.write(Lodgements.newBuilder().setRecord(record).build()));
    node.flush();
  }

  void onRequest(Connection node, ByteString frame) {
    KeeperAnswer answer = shards.apply(KeeperFrames.decode(frame));
    if (answer.getDone()) {
      unwritten.add(frame);
    }
    if (unanswered.isEmpty()) {
      afterReads.execute(this::writeAndAnswer);
    }
    unanswered.computeIfAbsent(node, _ -> Lodgements.newBuilder()).addAnswers(answer);
  }

  /** For any thread. Call regularly. */
  void tidySoon() {
    if (journal.isUntidy()) {
      afterReads.execute(this::writeAndAnswer);
    }
  }

  void close() throws IOException {
    journal.close();
  }

  private void writeAndAnswer() {
    if (journal.isBusy() || (unanswered.isEmpty() && !journal.isUntidy())) {
      return;
    }
    List<ByteString> frames = unwritten;
    Map<Connection, Lodgements.Builder> answers = unanswered;
    unwritten = new ArrayList<>();
    unanswered = new LinkedHashMap<>();
    journal.append(
        frames,
        () -> {
          answers.forEach(this::answer);
          if (!unanswered.isEmpty()) {
            afterReads.execute(this::writeAndAnswer);
          }
        },
        failure ->
            onFailure.accept(new IllegalStateException("a word could not be synced", failure)));
  }

  /** One with a record goes by itself, so that no frame is too large. */
  private void answer(Connection node, Lodgements.Builder answers) {
    stored.increment(answers.getAnswersCount());
    if (answers.getAnswersList().stream().noneMatch(KeeperAnswer::hasRecord)) {
      node.send(List.of(answers.build().toByteString()));
      return;
    }
    answers
        .getAnswersList()
        .forEach(it -> node.write(Lodgements.newBuilder().addAnswers(it).build()));
    node.flush();
  }
}
