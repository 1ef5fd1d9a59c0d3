package org.chainmail.cli;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Status;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "read", description = "Catch up, and print a conversation's verified messages.")
final class ReadCommand extends DeviceAction {
  private static final int PAGE = 1000;

  /** Long enough for a colleague's device that is online to grant a key. */
  private static final Duration KEY_PATIENCE = Duration.ofSeconds(3);

  @Parameters(paramLabel = "CONV", description = CONVERSATION)
  String name;

  @Option(names = "--last", paramLabel = "N", description = "Only the newest N messages.")
  @Nullable Integer last;

  @Option(names = "--follow", description = "Go on printing messages as they arrive.")
  boolean follow;

  private final Semaphore changes = new Semaphore(0);
  private long next;
  private boolean printedMessage;

  @Override
  int run(Device device) throws Exception {
    if (last != null && last < 0) {
      throw misuse("--last cannot be negative");
    }
    Conversation conversation = find(device, name);
    device.listen(new Changes(conversation.id()));
    boolean caughtUp = catchesUp(conversation);
    if (stored(conversation).isEmpty()) {
      throw new CommandFailure(noAnswer() + " This device has nothing of that conversation yet.");
    }
    boolean hasKeys = awaitKeys(conversation);
    device.heads().check(conversation.id()).get(); // A fork freezes it before anything is shown.
    ReadMark mark = new ReadMark(device, conversation);
    next = last == null ? 0 : startOfLast(conversation, last);
    printNew(conversation, mark);
    if (printedMessage) {
      new Names(this, device).onRead(conversation);
    }
    if (!caughtUp) {
      tell(noAnswer() + " These are the messages on this device, and there may be newer ones.");
    }
    return follow
        ? follow(conversation, mark)
        : concludeShowing(conversation, caughtUp && hasKeys ? Exit.DONE : Exit.PENDING);
  }

  private boolean awaitKeys(Conversation conversation) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + KEY_PATIENCE.toNanos();
    while (conversation.summary().join().status().waitingFor().contains(Status.Wait.KEY)) {
      if (!changes.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        return false;
      }
    }
    return true;
  }

  private long startOfLast(Conversation conversation, int count) throws Exception {
    long start = conversation.summary().join().shown() + 1;
    for (int left = count; left > 0 && start > 0; left -= PAGE) {
      List<Item> page = await(conversation.before(start, Math.min(left, PAGE)));
      start = page.isEmpty() ? 0 : page.getFirst().index();
    }
    return start;
  }

  private void printNew(Conversation conversation, ReadMark mark) throws Exception {
    long shown = conversation.summary().join().shown();
    CompletableFuture<List<Item>> coming = null;
    while (next <= shown) {
      List<Item> page = await(coming == null ? conversation.from(next, PAGE) : coming);
      next = page.isEmpty() ? shown + 1 : page.getLast().index() + 1;
      coming = next <= shown ? conversation.from(next, PAGE) : null; // Read while this is printed.
      for (Item item : page) {
        printedMessage |= item instanceof Message;
        if (!json) {
          out().println(MessageLines.line(item));
        } else if (item instanceof Message message) {
          out().println(MessageLines.json(message));
        }
      }
      if (out().checkError()) {
        throw new CommandFailure("The output was closed or is full, so reading stopped.");
      }
    }
    mark.advanceTo(next - 1);
  }

  /** Ends only when the conversation is frozen, since nothing can follow that. */
  private int follow(Conversation conversation, ReadMark mark) throws Exception {
    List<String> warned = List.of();
    while (true) {
      Status status = conversation.summary().join().status();
      if (status.state() == Status.State.FORKED) {
        return conclude(conversation, Exit.ALARM);
      }
      List<String> warnings = Wording.warnings(status);
      if (!warnings.equals(warned)) {
        warnings.forEach(this::tell);
        warned = warnings;
      }
      printNew(conversation, mark);
      changes.acquire();
      changes.drainPermits();
    }
  }

  /** Only wakes the printing thread: the device's own must never wait for a terminal. */
  private final class Changes implements DeviceListener {
    private final ConversationId watched;

    Changes(ConversationId watched) {
      this.watched = watched;
    }

    @Override
    public void onChanged(ConversationId conversation) {
      if (conversation.equals(watched)) {
        changes.release();
      }
    }

    @Override
    public void onMessage(Message message) {
      onChanged(message.conversation());
    }
  }
}
