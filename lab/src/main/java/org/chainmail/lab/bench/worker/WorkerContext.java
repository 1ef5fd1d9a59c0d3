package org.chainmail.lab.bench.worker;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.content.Content;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.bench.preload.Cast;
import org.chainmail.lab.bench.preload.Library;
import org.chainmail.lab.bench.preload.Stamp;
import org.jspecify.annotations.Nullable;

/** What all of a worker's devices report to. */
final class WorkerContext {
  final RunPlan run;
  final Script script;
  final Cast cast;
  final Library library;
  final RunClock clock;
  final SendLog sends;
  final Landings landings;
  final OpenedEpochs epochs;
  final Cohorts cohorts;
  final Detours detours;
  final SharedFrames frames = new SharedFrames();
  final TraceLog traces = new TraceLog();
  final Findings findings = new Findings();

  final LongAdder readingFailures = new LongAdder();
  final LongAdder hostileOffers = new LongAdder();
  final CompletableFuture<Throwable> crashed = new CompletableFuture<>();
  private volatile long stopMicros = Attendance.FOREVER;

  WorkerContext(RunPlan run, Script script, Cast cast, Library library, RunClock clock) {
    this.run = run;
    this.script = script;
    this.cast = cast;
    this.library = library;
    this.clock = clock;
    this.sends = new SendLog(run.workload(), script);
    this.cohorts = Cohorts.of(run);
    this.detours = new Detours(run.assignment());
    this.landings = new Landings(script.changes(), cast, library, findings);
    this.epochs = new OpenedEpochs(script, library);
  }

  /** A bug in the generator or the library, after which no figure would mean anything. */
  @Nullable Void crash(Throwable bug) {
    crashed.complete(bug);
    return null;
  }

  /** Nothing that happens later counts. */
  void stop() {
    stopMicros = Math.min(clock.nowMicros(), run.deadlineMicros());
  }

  long stopMicros() {
    return stopMicros;
  }

  /** Once over it stays so, even when the clock starts again for another run. */
  boolean isOver(long nowMicros) {
    return stopMicros != Attendance.FOREVER || nowMicros > run.deadlineMicros();
  }

  /** Null unless the message holds exactly the bytes that its id says were sent. */
  @Nullable Stamp checkContent(Message message) {
    Letter letter = message.letter().orElse(null);
    Stamp stamp = letter == null ? null : Stamp.read(letter.id());
    if (letter == null || stamp == null || !holds(stamp, letter.payload())) {
      findings.add(
          Violation.WRONG_CONTENT,
          describe(message) + " is " + message.legibility() + " but not as sent");
      return null;
    }
    if (stamp.source() == Stamp.Source.HISTORY && stamp.historyIndex() != message.index()) {
      findings.add(
          Violation.ORDER_DISAGREEMENTS,
          describe(message) + " was loaded at " + stamp.historyIndex());
    }
    return stamp;
  }

  private static boolean holds(Stamp stamp, Payload payload) {
    return stamp.source() == Stamp.Source.READER
        ? Content.in(payload).filter(Content::isAcknowledgement).isPresent()
        : stamp.matches(payload);
  }

  private static String describe(Message message) {
    return "entry " + message.index() + " of " + message.conversation();
  }
}
