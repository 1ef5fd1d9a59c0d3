package org.chainmail.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Status;
import org.chainmail.client.content.Annotations;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.FollowersWarnings;
import org.chainmail.connectors.operations.Playback;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.text.MessageLines;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "read", description = "Catch up, and print a conversation's verified messages.")
final class ReadCommand extends DeviceAction {
  private static final int COUNTED_AT_ONCE = 100;

  /** Long enough for a colleague's device that is online to grant a key. */
  private static final Duration SHARING_INTERVAL = Duration.ofSeconds(5);

  @Parameters(paramLabel = "CONV", description = CONVERSATION)
  String name;

  @Option(names = "--last", paramLabel = "N", description = "Only the newest N messages.")
  @Nullable Integer last;

  @Option(names = "--from", paramLabel = "INDEX", description = "Only from this index on.")
  @Nullable Long from;

  @Option(names = "--follow", description = "Go on printing messages as they arrive.")
  boolean follow;

  private final AtomicBoolean unshared = new AtomicBoolean();
  private volatile boolean printedMessage;

  private @Nullable LaterNumbers laterNumbers;

  @Override
  boolean runsForLong() {
    return follow;
  }

  @Override
  int run(Device device) throws Exception {
    if ((last != null && last < 0) || (from != null && from < 0)) {
      throw misuse("--last and --from cannot be negative");
    }
    if (last != null && from != null) {
      throw misuse("Give --last or --from, not both");
    }
    Conversation conversation = find(device, name);
    // A fork freezes it before anything is shown.
    boolean caughtUp = device.heads().checkWard(conversation.id(), patience).get();
    laterNumbers = new LaterNumbers(this, device, name, conversation);
    if (from != null) {
      // In the oldest part, a position from a later one repeats messages but skips none.
      List<Conversation> parts = ConversationFinder.partsNamed(device, name, conversation);
      if (parts.size() > 1) {
        tell(
            "Numbers start again after a restore, so --from counts in the oldest part. Give the id of a part to count there.");
      }
      return read(device, parts.getFirst(), caughtUp, from);
    }
    // After a restore the history lies in several conversations, which are shown as one.
    conversation = Successors.onFrom(device, conversation).getLast();
    long start = 0;
    int left = Objects.requireNonNullElse(last, Integer.MAX_VALUE);
    for (Optional<Conversation> part = Optional.of(conversation);
        part.isPresent();
        part = left > 0 ? Successors.before(device, conversation) : Optional.empty()) {
      conversation = part.get();
      if (last != null && stored(conversation).isPresent()) {
        start = startOfLast(conversation, left);
        left -= start > 0 ? left : Item.messagesIn(await(conversation.from(0, left))).size();
      }
    }
    if (follow) {
      followPartsBefore(device, conversation);
    }
    Optional<String> gap = left > 0 ? Successors.gapBefore(device, conversation) : Optional.empty();
    gap.ifPresent(this::tell);
    return Math.max(
        gap.isPresent() ? Exit.PENDING : Exit.DONE, read(device, conversation, caughtUp, start));
  }

  /** {@code --last} leaves out what they hold now, but not what is handed back to them. */
  private void followPartsBefore(Device device, Conversation first) throws Exception {
    Conversation old = Successors.before(device, first).orElse(null);
    if (old != null) {
      Printed shown = new Printed(device, old);
      Playback playback = new Playback(this, device, old, shown.reading(), true);
      device.listen(playback);
      playback.startAt(old.summary().get().shown() + 1);
      followLateEntries(old, playback, shown);
      followPartsBefore(device, old);
    }
  }

  private int read(Device device, Conversation conversation, boolean caughtUp, long start)
      throws Exception {
    Printed shown = new Printed(device, conversation);
    Playback playback = new Playback(this, device, conversation, shown.reading(), follow);
    device.listen(playback);
    if (stored(conversation).isEmpty()) {
      throw new CommandFailure(noAnswer() + " This device has nothing of that conversation yet.");
    }
    boolean hasKeys = awaitKeys(conversation, playback);

    if (!json && Successors.partsOf(device, conversation).size() > 1) {
      out().println("--- Part " + conversation.id() + ": give this id with a number below ---");
      Objects.requireNonNull(laterNumbers).onShown(conversation.id());
    }
    playback.startAt(start);
    printNew(playback, shown);
    boolean wasShownWhole = start == 0 && caughtUp && hasKeys;
    if (printedMessage || wasShownWhole) {
      new ConversationFinder(this, device).onRead(conversation);
    }
    if (!caughtUp) {
      tell(noAnswer() + " These are the messages on this device, and there may be newer ones.");
    } else if (!json) {
      unshared.set(true); // Even with nothing to tell, other devices may have.
      share(device, shown);
    }
    new Reminders(this, device, conversation).tellReader(shown.reading());
    Optional<ConversationId> successor = conversation.summary().join().successor();
    boolean isWhole = successor.isEmpty() || playback.nextPart().isPresent();
    if (successor.isPresent() && (isWhole || !follow)) {
      if (!isWhole) {
        tell("The last entries of this part cannot be shown yet. Read it again.");
      }
      int status = concludeShowing(conversation, caughtUp && isWhole ? Exit.DONE : Exit.PENDING);
      if (follow) {
        followLateEntries(conversation, playback, shown);
      }
      return Math.max(status, readOn(device, successor.get()));
    }
    return follow
        ? follow(device, conversation, playback, shown)
        : concludeShowing(conversation, caughtUp && hasKeys ? Exit.DONE : Exit.PENDING);
  }

  private static boolean awaitKeys(Conversation conversation, Playback playback)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + FollowersWarnings.KEY_PATIENCE.toNanos();
    while (conversation.summary().join().status().waitingFor().contains(Status.Wait.KEY)) {
      if (!playback.awaitChange(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        return false;
      }
    }
    return true;
  }

  private long startOfLast(Conversation conversation, int count) throws Exception {
    long start = conversation.summary().join().shown() + 1;
    for (int left = count; left > 0 && start > 0; ) {
      List<Item> page = await(conversation.before(start, Math.min(left, COUNTED_AT_ONCE)));
      start = page.isEmpty() ? 0 : page.getFirst().index();
      left -= Item.messagesIn(page).size(); // A page is short if the relay went away meanwhile.
    }
    return start;
  }

  private void printNew(Playback playback, Printed shown)
      throws InterruptedException, ExecutionException {
    BiConsumer<Item, Annotations> printer =
        (item, annotations) -> {
          if (playback.wasLocked(item)) {
            tell(
                "The key has come for message "
                    + item.index()
                    + ", so it is printed again, out of order.");
          }
          print(item, annotations);
        };
    if (json) {
      shown.printToProgram(playback, printer);
    } else if (shown.printToUser(playback, printer)) {
      unshared.set(true);
    }
  }

  private void print(Item item, Annotations annotations) {
    printedMessage |= item instanceof Message;
    if (!json) {
      out().println(MessageLines.line(item, annotations));
    } else if (item instanceof Message message) {
      out().println(MessageLines.json(message, annotations));
    }
  }

  /** Tells the user's other devices and the members what was read, if the relay takes it. */
  private void share(Device device, Printed shown) {
    if (device.isOnline() && unshared.getAndSet(false)) {
      try {
        shown.reading().marks().share();
      } catch (CompletionException _) {
        unshared.set(true);
      }
    }
  }

  /** Ends only when the conversation is frozen, since nothing can follow that. */
  private int follow(Device device, Conversation conversation, Playback playback, Printed shown)
      throws Exception {
    Thread.startVirtualThread(
        () -> {
          while (true) {
            Uninterruptibles.sleepUninterruptibly(SHARING_INTERVAL);
            share(device, shown);
          }
        });
    playback.follow(() -> printNew(playback, shown), this::tell, _ -> false);
    Optional<ConversationId> successor = conversation.summary().join().successor();
    if (successor.isEmpty()) {
      return conclude(conversation, Exit.ALARM);
    }
    followLateEntries(conversation, playback, shown);
    return readOn(device, successor.get());
  }

  /** What a restore lost can be handed back at any time after the ward has gone on. */
  private void followLateEntries(Conversation old, Playback playback, Printed shown) {
    Thread.startVirtualThread(
        () -> {
          try {
            playback.follow(() -> printNew(playback, shown), this::tell, _ -> true);
          } catch (InterruptedException | ExecutionException | RuntimeException e) {
            tell(
                "Part %s is no longer followed: %s"
                    .formatted(old.id(), FailureReporter.explain(e)));
          }
        });
  }

  private int readOn(Device device, ConversationId successor) throws Exception {
    Conversation next = device.conversation(successor);
    return read(device, next, catchesUp(next), 0);
  }
}
