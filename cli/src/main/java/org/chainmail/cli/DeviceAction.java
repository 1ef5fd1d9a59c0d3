package org.chainmail.cli;

import com.google.common.base.Joiner;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Patience;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.client.Trouble;
import org.chainmail.client.people.Absence;
import org.chainmail.cluster.Waiting;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that opens a device, does one thing and closes it. */
@SuppressWarnings("NullAway.Init") // The device is set before a command runs.
abstract class DeviceAction extends Action implements Caller {
  static final String CONVERSATION = "A conversation's id, the start of its id, or its title.";

  @Mixin HomeOption home;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for the relay. Default: 15.")
  Duration patience = Duration.ofSeconds(15);

  @Option(
      names = "--shared",
      paramLabel = "PAGE",
      description =
          "In place of --home, on a shared PC: sign in at the hospital's page for this one command.")
  @Nullable URI shared;

  private final Set<String> cautioned = ConcurrentHashMap.newKeySet();
  private Device device;

  /** Whether the send that was last reported has been given up. */
  private boolean toldOfUnknown;

  abstract int run(Device device) throws Exception;

  /** Before the device is opened, which may take a passphrase or a sign-in. */
  void checkUsage() {}

  boolean runsForLong() {
    return false;
  }

  /** Whether the command has work to do before anything in the outbox may leave. */
  boolean opensOffline() {
    return false;
  }

  @Override
  public final Integer call() throws Exception {
    requireMemoryFor(spec.commandLine().getParseResult().matchedOptionValue("--id", null));
    checkUsage();
    Preload.await();
    try (Device opened =
        shared == null
            ? home.open(opensOffline())
            : HospitalPage.at(shared).openAtSharedPc(this::tell)) {
      device = opened;
      if (runsForLong()) {
        queueErrors();
      }
      Set<String> told = ConcurrentHashMap.newKeySet();
      Consumer<Notice> once =
          notice -> {
            if (told.add(notice.id())) {
              show(notice);
            }
          };
      device.listen(
          new DeviceListener() {
            @Override
            public void onNotice(Notice notice) {
              once.accept(notice);
            }
          });
      device.notices().get().forEach(once);
      if (device.trouble().equals(Optional.of(Trouble.OUTDATED))) {
        tell("NOTICE: Chainmail must be updated. This device has only what it last received.");
      }
      return run(device);
    }
  }

  /** On the device's thread. */
  void show(Notice notice) {
    tell("NOTICE: " + notice.text() + " 'chainmail devices --dismiss' ends this notice.");
  }

  /** Whether the work ended in time. If it failed, so does this. */
  static boolean finishes(CompletableFuture<?> work, Duration limit)
      throws InterruptedException, ExecutionException {
    return Patience.finishes(work, limit);
  }

  @Override
  public final <T> T await(CompletableFuture<T> work)
      throws InterruptedException, ExecutionException {
    if (!finishes(work, patience)) {
      throw CommandFailure.noAnswer(
          lastingTrouble()
              .orElse(noAnswer() + " Check the network and the cluster, and try again."));
    }
    return work.get();
  }

  @Override
  public final String noAnswer() {
    return lastingTrouble()
        .orElse(
            "The relay did not answer within %d s%s."
                .formatted(patience.toSeconds(), whyOffline()));
  }

  @Override
  public final Optional<String> lastingTrouble() {
    return device
        .trouble()
        .filter(trouble -> trouble != Trouble.NO_CONNECTION)
        .map(trouble -> trouble.describe(device.connectionProblem()));
  }

  @Override
  public final boolean hasStopped() {
    return device.trouble().filter(Trouble::hasStopped).isPresent();
  }

  @Override
  public final UserId user() {
    return device.user();
  }

  @Override
  public final Duration patience() {
    return patience;
  }

  @Override
  public final boolean waitsUntil(BooleanSupplier condition) {
    return Waiting.until(patience, condition);
  }

  @Override
  public final boolean isUnheard() {
    return out().checkError();
  }

  @Override
  public final String explain(Throwable failure) {
    return FailureReporter.explain(failure);
  }

  final void tellPending() {
    if (toldOfUnknown) {
      tell(
          "This device cannot tell whether it was saved, and has stopped trying. Read the conversation, and write it anew if it is not there and still applies.");
      return;
    }
    if (lastingTrouble().isPresent()) {
      tell(
          noAnswer()
              + " With no receipt, it may or may not be saved. See 'chainmail outbox' before typing it again.");
      return;
    }
    tell(
        """
        No receipt within %d s%s. It may already be saved, so typing it again could post it twice.
        The device keeps trying whenever it runs. 'chainmail outbox' shows how it ended.\
        """
            .formatted(patience.toSeconds(), whyOffline()));
  }

  private String whyOffline() {
    return device.connectionProblem().map(why -> " (" + why + ")").orElse("");
  }

  @Override
  public final boolean catchesUp(Conversation conversation)
      throws InterruptedException, ExecutionException {
    CompletableFuture<Summary> caughtUp = conversation.catchUp();
    for (long head = headOf(conversation); !finishes(caughtUp, patience); ) {
      long before = head;
      head = headOf(conversation);
      if (head == before) {
        return false;
      }
    }
    return true;
  }

  static Optional<Summary> stored(Conversation conversation) {
    return Successors.stored(conversation);
  }

  /** For a command that only looks. */
  final Conversation find(Device device, String name)
      throws InterruptedException, ExecutionException {
    return new ConversationFinder(this, device).toLookAt(name);
  }

  /** For a command that writes to the conversation. */
  final Conversation findToWrite(Device device, String name)
      throws InterruptedException, ExecutionException {
    return new ConversationFinder(this, device).toWriteTo(name);
  }

  @Override
  public final void requireMemoryFor(@Nullable String id) {
    if (id != null && shared != null) {
      throw new CommandFailure(
          Exit.USAGE, "A shared PC forgets an --id when the command ends, so it could post twice.");
    }
  }

  /** A sign-in at a shared PC ends with its command, so nothing there can stay pending. */
  @Override
  public final Outcome asLeft(Send send, Outcome outcome) {
    if (shared == null || !outcome.equals(Outcome.PENDING)) {
      return outcome;
    }
    send.cancel();
    return Outcome.UNKNOWN;
  }

  /** Reports an outcome, and gives the exit status for it. */
  final int report(Send send, Outcome reached) {
    Outcome outcome = asLeft(send, reached);
    JsonObject line = Wording.json(send, outcome);
    print(Wording.of(outcome), line);
    toldOfUnknown = outcome.equals(Outcome.UNKNOWN);
    return Exit.of(outcome);
  }

  /** Warns of anything wrong with the conversation. An alarm outranks the given exit status. */
  final int conclude(Conversation conversation, int exitStatus) {
    Optional<Summary> summary = stored(conversation);
    summary.ifPresent(known -> Wording.warnings(known).forEach(this::tell));
    return summary.isPresent() && summary.get().status().state().accuses()
        ? Exit.ALARM
        : exitStatus;
  }

  /** Says who will not get what is written there. What was saved is saved whatever this finds. */
  final void tellOfAudience(Conversation conversation) {
    stored(conversation)
        .flatMap(Summary::duty)
        .ifPresent(duty -> tell("Now " + Wording.of(duty) + "."));
    tellCautions(conversation);
  }

  /** If that is why a founding or a change was refused. */
  final void tellWhoIsNotOnStaff(List<UserId> users, Outcome outcome)
      throws InterruptedException, ExecutionException {
    if (Wording.namedAStranger(outcome)) {
      tell(
          "These users are not on the staff, and have no enrolled device: %s. Check the names, or invite them first."
              .formatted(Joiner.on(", ").join(await(device.colleagues().notOnStaff(users)))));
    }
  }

  /** Each is said once. */
  final void tellCautions(Conversation conversation) {
    cautionsAbout(conversation).stream().filter(cautioned::add).forEach(this::tell);
  }

  @Override
  public final List<String> cautionsAbout(Conversation conversation) {
    Summary known = stored(conversation).filter(_ -> device.isOnline()).orElse(null);
    if (known == null) {
      return List.of();
    }
    CompletableFuture<List<Absence>> away =
        known
            .partner()
            .or(() -> known.duty().flatMap(Duty::holder))
            .map(it -> device.colleagues().offDuty(List.of(it)))
            .orElse(CompletableFuture.completedFuture(List.of()));
    return device
        .colleagues()
        .audience(known)
        .thenCombine(
            away,
            (audience, off) ->
                Stream.concat(
                        audience.cautions().stream(),
                        off.stream().map(it -> it.describe(Wording::time)))
                    .toList())
        .exceptionally(_ -> List.of())
        .completeOnTimeout(List.of(), patience.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** As {@link #conclude}, for a command whose output is wrong if messages are missing. */
  final int concludeShowing(Conversation conversation, int exitStatus) {
    int standing = stored(conversation).map(known -> Exit.of(known.status())).orElse(Exit.DONE);
    return conclude(conversation, Math.max(exitStatus, standing));
  }

  /** Warns of whatever is wrong with these parts of a ward, and gives the worst exit status. */
  final int concludeShowing(List<Conversation> parts, int exitStatus) {
    for (Conversation part : parts) {
      exitStatus = Math.max(exitStatus, concludeShowing(part, exitStatus));
    }
    return exitStatus;
  }

  /** Waits for one change to a conversation, and reports it. */
  final int settle(Send change) throws InterruptedException {
    int status = report(change, change.await(patience));
    if (status == Exit.PENDING && isSaved(change)) {
      tell(
          "It is in force, but no witness has recorded it, so a restore from a backup could undo it. Members' devices pass it on once they reach a witness.");
    } else if (status == Exit.PENDING) {
      tellPending();
    }
    tellOfAudience(change.conversation());
    return conclude(change.conversation(), status);
  }

  final boolean isSaved(Send change) {
    return device.outcome(change.id()).exceptionally(_ -> Optional.empty()).join().orElse(null)
        instanceof Outcome.Saved;
  }

  /** A founder picks a shard for good, so it first hears which shards are open today. */
  @Override
  public final void awaitConnection(Device device) {
    awaitConnectionOr(device, "Nothing was created.");
  }

  @Override
  public final void awaitConnectionOr(Device device, String consequence) {
    if (!Waiting.until(patience, device::isOnline)) {
      throw CommandFailure.noAnswer(noAnswer() + " " + consequence);
    }
  }

  /** Prints only the id, so that a script can capture it. */
  final int reportFounding(Send founding, Outcome reached) {
    Outcome outcome = asLeft(founding, reached);
    ConversationId id = founding.conversation().id();
    if (json || !(outcome instanceof Outcome.Refused)) {
      print(id, Wording.json(id, founding.id(), outcome));
    }
    switch (outcome) {
      case Outcome.Saved _ -> tellOfAudience(founding.conversation());
      case Outcome.Pending(boolean unknown) -> {
        toldOfUnknown = unknown;
        tellPending();
      }
      case Outcome.Refused(Refusal reason) ->
          tell("Nothing was created, because " + reason.explanation() + ".");
    }
    return Exit.of(outcome);
  }

  private static long headOf(Conversation conversation) {
    return stored(conversation).map(summary -> summary.head().index()).orElse(-1L);
  }
}
