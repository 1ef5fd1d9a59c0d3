package org.chainmail.wire.directory;

import com.google.common.base.Ascii;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.OperatorAct;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What operators have done at this node, kept in files until the authority has it. Thread-safe. */
final class UnreportedActs {
  private static final Logger LOG = LoggerFactory.getLogger(UnreportedActs.class);
  private static final String PREFIX = "act-";

  private record Kept(OperatorAct act, Path file) {}

  private final Path folder;
  private final Function<AuthorityRequest.Builder, CompletableFuture<AuthorityReply>> authority;
  private final Queue<Kept> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean reporting = new AtomicBoolean();

  UnreportedActs(
      Path folder, Function<AuthorityRequest.Builder, CompletableFuture<AuthorityReply>> authority)
      throws IOException {
    this.folder = folder;
    this.authority = authority;
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file :
          files.filter(it -> it.getFileName().toString().startsWith(PREFIX)).sorted().toList()) {
        try {
          waiting.add(new Kept(OperatorAct.parseFrom(Files.readAllBytes(file)), file));
        } catch (InvalidProtocolBufferException _) {
          LOG.error("{} is damaged, so the log of operators' acts will lack it", file);
        }
      }
    }
  }

  /** Stores it, for the next run to report unless this one says how it ended. */
  Consumer<Optional<String>> begin(OperatorAct act, String detailAfterACrash) {
    Path file = folder.resolve(PREFIX + act.getAtMs() + "-" + UUID.randomUUID());
    store(detailed(act, detailAfterACrash), file);
    return detail -> {
      if (detail.isEmpty()) {
        delete(file);
        return;
      }
      OperatorAct ended = detailed(act, detail.get());
      store(ended, file);
      waiting.add(new Kept(ended, file));
      report();
    };
  }

  private static OperatorAct detailed(OperatorAct act, String detail) {
    return act.toBuilder()
        .setDetail(Ascii.truncate(detail, ActChain.REPORTED_CHARS, "..."))
        .build();
  }

  private static void store(OperatorAct act, Path file) {
    try {
      PrivateFiles.write(file, act.toByteArray());
    } catch (IOException e) {
      LOG.error("A restart would forget that {} ordered {}", act.getOperator(), act.getAction(), e);
    }
  }

  /** Gives up at the first failure, until it is called again. */
  void report() {
    if (waiting.isEmpty() || reporting.getAndSet(true)) {
      return;
    }
    Kept next = waiting.peek();
    if (next == null) {
      reporting.set(false);
      return;
    }
    var _ =
        authority
            .apply(AuthorityRequest.newBuilder().setReportAct(next.act))
            .thenRun(() -> delete(waiting.remove().file))
            .whenComplete((_, _) -> reporting.set(false))
            .thenRun(this::report);
  }

  private static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException _) {
      // It is reported again after a restart, and recorded once.
    }
  }
}
