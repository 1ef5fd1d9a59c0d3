package org.chainmail.cli;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Unsent;
import org.chainmail.protocol.Limits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "send", description = "Send a message, and say whether it is saved.")
final class SendCommand extends DeviceAction {
  /** Lines in flight at once. Several runs' worth, so that the next run is always ready. */
  private static final int WINDOW = 1024;

  /**
   * The window is topped up this many lines at a time, since each top-up costs a sync of the disk.
   */
  private static final int REFILL = 512;

  @Parameters(index = "0", paramLabel = "CONV", description = CONVERSATION)
  String name;

  @Parameters(
      index = "1",
      paramLabel = "TEXT",
      description =
          "'-' sends each line of standard input. Put '--' before text that looks like an option.")
  String text;

  @Option(names = "--strict", description = "Refuse if anything has arrived since you last read.")
  boolean strict;

  @Option(
      names = "--expiry",
      paramLabel = "SECONDS",
      description = "When the device stops trying. Default: 120, or --wait if that is longer.")
  @Nullable Duration expiry;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "32 hex digits. Sending again under the same id never posts twice.")
  @Nullable String id;

  /** A send, or with none the end of the input. */
  private record InFlight(@Nullable Send send, long sentNanos) {}

  private long lastSaved = -1;

  @Override
  int run(Device device) throws Exception {
    if (text.matches("--?[a-zA-Z][\\w-]*(=.*)?")
        && !spec.commandLine().getParseResult().originalArgs().contains("--")) {
      throw misuse("Unknown option '%s'. To send it as text, put '--' before it.".formatted(text));
    }
    Conversation conversation = findToWrite(device, name);
    if (id != null) {
      refuseIfUsedForOtherText(device, conversation, SendId.parse(id));
    }
    ReadMark mark = new ReadMark(device, conversation);
    SendOptions options = options().withSeen(mark.seen());
    int status;
    if (!text.equals("-")) {
      status = reportWithin(patience, conversation.send(text, options));
    } else {
      Lines lines = new Lines(System.in, Limits.TEXT_BYTES);
      status =
          strict ? sendInTurn(conversation, lines, options) : sendAll(conversation, lines, options);
    }
    if (status == Exit.PENDING) {
      tellPending();
    }
    if (lastSaved >= 0) {
      checkCrossing(conversation, mark);
      tellOfAudience(conversation);
    }
    return conclude(conversation, status);
  }

  private int reportWithin(Duration limit, Send send) throws InterruptedException {
    Outcome outcome = send.await(limit);
    if (outcome instanceof Outcome.Saved saved) {
      lastSaved = saved.index();
    }
    return report(send, outcome);
  }

  /** The send is saved whatever comes of this, so a slow answer is no error. */
  private void checkCrossing(Conversation conversation, ReadMark mark) throws Exception {
    CompletableFuture<List<Item>> own = conversation.from(lastSaved, 1);
    for (Item item : finishes(own, patience) ? own.get() : List.<Item>of()) {
      if (item instanceof Message message && message.crossed()) {
        tell("It crossed messages that you had not read, and readers are told so. Read them now.");
      } else if (item instanceof Message) {
        mark.advanceTo(lastSaved);
      }
    }
  }

  /** The library would report the earlier send's outcome, as if this text had been saved. */
  private void refuseIfUsedForOtherText(Device device, Conversation conversation, SendId send)
      throws Exception {
    // The outbox first, because a send may leave it at any moment by being saved.
    List<Unsent> unsent = conversation.unsent().get();
    Optional<Outcome> earlier = device.outcome(send).get();
    Stream<Payload> sent =
        earlier.orElse(Outcome.PENDING) instanceof Outcome.Saved saved
            ? await(conversation.from(saved.index(), 1)).stream()
                .filter(item -> item.hash().equals(saved.hash()))
                .flatMap(item -> item instanceof Message m ? m.payload().stream() : Stream.empty())
            : unsent.stream().filter(one -> one.id().equals(send)).map(Unsent::payload);
    if (earlier.isPresent() && sent.noneMatch(Payload.ofText(text)::equals)) {
      throw new CommandFailure("That --id belongs to another message, so this one was not sent.");
    }
  }

  private SendOptions options() {
    if (expiry != null && expiry.isZero()) {
      throw misuse("--expiry must be more than 0");
    }
    if (id != null && text.equals("-")) {
      throw misuse("--id names one message, so it does not go with '-'");
    }
    Duration life =
        expiry != null ? expiry : Comparators.max(SendOptions.DEFAULT.expiry(), patience);
    SendOptions options = SendOptions.DEFAULT.withStrict(strict).withExpiry(life);
    return id == null ? options : options.withId(SendId.parse(id));
  }

  /** Each strict line must directly follow the one before, so the first miss ends the input. */
  private int sendInTurn(Conversation conversation, Lines lines, SendOptions first)
      throws IOException, InterruptedException {
    SendOptions options = first;
    for (String line = lines.next(); line != null; line = lines.next()) {
      int status = reportWithin(patience, conversation.send(line, options));
      if (status != Exit.DONE) {
        tell("Any further lines were not sent.");
        return status;
      }
      options = options.withSeen(lastSaved);
    }
    return Exit.DONE;
  }

  /**
   * One thread reads and sends while this one reports, so a slow feed hears of each line at once.
   */
  private int sendAll(Conversation conversation, Lines lines, SendOptions options)
      throws InterruptedException, ExecutionException {
    BlockingQueue<InFlight> window = new LinkedBlockingQueue<>();
    Semaphore room = new Semaphore(WINDOW);
    FutureTask<Boolean> feed =
        new FutureTask<>(
            () -> {
              try {
                for (String line = lines.next(); line != null; line = lines.next()) {
                  room.acquire();
                  window.put(new InFlight(conversation.send(line, options), System.nanoTime()));
                }
                return true;
              } finally {
                window.put(new InFlight(null, 0));
              }
            });
    Thread.ofPlatform().name("input").daemon().start(feed);
    int status = reportInOrder(window, room);
    feed.get();
    return status;
  }

  private int reportInOrder(BlockingQueue<InFlight> window, Semaphore room)
      throws InterruptedException {
    int worst = Exit.DONE;
    long reported = 0;
    long progressNanos = System.nanoTime();
    for (InFlight next = window.take(); next.send != null; next = window.take()) {
      // Patience runs from the last sign of life, and not afresh for each line of a stuck window.
      long waitedNanos = System.nanoTime() - Math.max(progressNanos, next.sentNanos);
      int status = reportWithin(patience.minusNanos(waitedNanos), next.send);
      if (status == Exit.DONE) {
        progressNanos = System.nanoTime();
      }
      worst = Math.max(worst, status);
      if (++reported % REFILL == 0) {
        room.release(REFILL);
      }
    }
    return worst;
  }
}
