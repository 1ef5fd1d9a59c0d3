package org.chainmail.connectors.operations;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Patience;
import org.chainmail.client.Spans;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Pages;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Reading;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;

/**
 * Goes through a conversation from an index on, as it grows. As a listener it only wakes the
 * printing thread: the device's own must never wait for a terminal.
 */
public final class Playback implements DeviceListener {
  private static final Duration WAKE_INTERVAL = Duration.ofSeconds(1);

  private static final int FAILURES_BEFORE_WARNING = 5;

  private final Caller action;
  private final Device device;
  private final Conversation conversation;
  private final Reading reading;
  private final boolean following;
  private final Semaphore changes = new Semaphore(0);

  /** Printed without their text. */
  private final NavigableSet<Long> locked = new TreeSet<>();

  private Consumer<String> warn;
  private int keysAtLastLook = -1;
  private long start;
  private long next;

  /** Printed, and not yet given in a mark, since a read failed half way. */
  private long unmarked;

  public Playback(
      Caller action, Device device, Conversation conversation, Reading reading, boolean following) {
    this.device = device;
    this.following = following;
    this.action = action;
    this.warn = action::tell;
    this.conversation = conversation;
    this.reading = reading;
  }

  public void startAt(long index) {
    start = index;
    next = index;
    unmarked = index;
  }

  /**
   * Gives the printer what is new, and says what it was able to read. What came before the start
   * was set aside by choice.
   */
  public ReadMark printNew(BiConsumer<Item, Annotations> printer)
      throws InterruptedException, ExecutionException {
    ReadMark unlocked = persist(() -> printUnlocked(printer));
    return unlocked.plus(persist(() -> printUnprinted(printer)));
  }

  private interface Read {
    ReadMark run() throws InterruptedException, ExecutionException;
  }

  /** A follow outlasts any outage, so it asks again for what the relay has yet to supply. */
  private ReadMark persist(Read read) throws InterruptedException, ExecutionException {
    for (int failures = 1; ; failures++) {
      try {
        return read.run();
      } catch (ExecutionException | CompletionException | ChainmailException e) {
        Throwable cause = Throwables.getRootCause(e);
        if (!following
            || action.lastingTrouble().isPresent()
            || !(cause instanceof ChainmailException || cause instanceof TimeoutException)) {
          throw e;
        }
        if (failures == FAILURES_BEFORE_WARNING) {
          warn.accept("Still trying, because " + cause.getMessage());
        }
        Thread.sleep(WAKE_INTERVAL);
      }
    }
  }

  /** Whether the printer was given this message before, without its text. */
  public boolean wasLocked(Item item) {
    return locked.contains(item.index());
  }

  private ReadMark printUnlocked(BiConsumer<Item, Annotations> printer)
      throws InterruptedException, ExecutionException {
    int keys = locked.isEmpty() ? keysAtLastLook : conversation.keys().get().size();
    if (keys == keysAtLastLook) {
      return ReadMark.NONE;
    }
    Annotations annotations =
        reading.annotationsSince(locked.first(), conversation.summary().join());
    List<Spans.Span> unlocked = new ArrayList<>();
    for (Message message : Pages.eachMessage(conversation, locked.first(), locked.last())) {
      if (wasLocked(message) && !isLocked(message)) {
        printer.accept(message, annotations);
        locked.remove(message.index());
        unlocked.add(new Spans.Span(message.index(), message.index()));
      }
    }
    keysAtLastLook = keys;
    return new ReadMark(Spans.of(unlocked), 0);
  }

  public static boolean isLocked(Message message) {
    return message.legibility() == Message.Legibility.AWAITING_KEY;
  }

  private ReadMark printUnprinted(BiConsumer<Item, Annotations> printer)
      throws InterruptedException, ExecutionException {
    Summary summary = conversation.summary().join();
    if (next <= summary.shown()) {
      printThrough(summary, printer);
    }
    Spans unread =
        Spans.of(locked.tailSet(unmarked).stream().map(it -> new Spans.Span(it, it)).toList());
    Spans printed = Spans.of(unmarked, next - 1).minus(unread);
    unmarked = next;
    return new ReadMark(printed, Math.min(start, summary.shown() + 1));
  }

  /** The position moves past an item only once that is printed, so a failure skips nothing. */
  private void printThrough(Summary summary, BiConsumer<Item, Annotations> printer)
      throws InterruptedException, ExecutionException {
    // This also fetches whatever the device lacks from there on.
    List<Item> page = await(conversation.page(next, summary.shown()));
    Annotations annotations = reading.annotationsSince(next, summary);
    while (next <= summary.shown()) {
      long end =
          Math.min(page.isEmpty() ? Long.MAX_VALUE - 1 : page.getLast().index(), summary.shown())
              + 1;
      CompletableFuture<List<Item>> coming = // Read while this page is printed.
          end <= summary.shown()
              ? conversation.page(end, summary.shown())
              : CompletableFuture.completedFuture(List.of());
      for (Item item : page) {
        if (item.index() < end) {
          printer.accept(item, annotations);
          next = item.index() + 1;
          if (item instanceof Message message && isLocked(message)) {
            locked.add(message.index());
            keysAtLastLook = -1;
          }
        }
      }
      next = end;
      if (action.isUnheard()) {
        throw new CommandFailure("The output was closed or is full, so reading stopped.");
      }
      page = await(coming);
    }
  }

  private List<Item> await(CompletableFuture<List<Item>> page)
      throws InterruptedException, ExecutionException {
    while (following && action.lastingTrouble().isEmpty()) {
      if (Patience.finishes(page, WAKE_INTERVAL)) {
        return page.get();
      }
    }
    return action.await(page);
  }

  public interface Step {
    void run() throws InterruptedException, ExecutionException;
  }

  /**
   * Takes a step after each change, and gives each new warning, until the conversation forks. After
   * a restore, {@code onSuccessor} is told once where it goes on. The rest can still be handed
   * back, so this one is followed further unless that returns false.
   */
  public void follow(Step step, Consumer<String> warn, Predicate<ConversationId> onSuccessor)
      throws InterruptedException, ExecutionException {
    this.warn = warn;
    boolean wasMember = true;
    FollowersWarnings warnings = new FollowersWarnings(Ticker.systemTicker());
    boolean ledOn = false;
    int disowning = conversation.summary().join().disowning();
    while (true) {
      if (action.lastingTrouble().isPresent()) {
        throw new CommandFailure(action.noAnswer());
      }
      Summary summary = conversation.summary().join();
      if (summary.disowning() != disowning) {
        disowning = summary.disowning();
        disownedSincePrinted().ifPresent(warn);
      }
      Status status = summary.status();
      if (status.state() == Status.State.FORKED) {
        return;
      }
      warnings.toGive(Wording.warnings(summary)).forEach(warn);
      step.run();
      // Where it has gone on, the successor's members count.
      boolean isMember =
          summary.members().containsKey(action.user()) || summary.successor().isPresent();
      if (wasMember && !isMember) {
        warn.accept("You are not a member, so nothing more will come unless you are added again.");
      }
      wasMember = isMember;
      Optional<ConversationId> successor =
          ledOn || summary.successor().isEmpty() ? Optional.empty() : nextPart();
      if (successor.isPresent() && !onSuccessor.test(successor.get())) {
        return;
      }
      ledOn |= successor.isPresent();
      if (warnings.holdsOneBack()) {
        var _ = awaitChange(WAKE_INTERVAL);
      } else {
        changes.acquire();
        changes.drainPermits();
      }
    }
  }

  /** Empty until all of this part has been printed. */
  public Optional<ConversationId> nextPart() {
    return Successors.after(device, conversation.id(), next - 1);
  }

  /** Word of a revocation can come after the messages that it disowns. */
  private Optional<String> disownedSincePrinted() {
    return Optional.of(
            Spans.ofEach(
                Streams.stream(
                        Pages.eachMessage(
                            conversation, Math.max(start, next - Limits.BASE_REACH), next - 1))
                    .filter(Message::disowned)
                    .toList()))
        .filter(disowned -> !disowned.isEmpty())
        .map(disowned -> disowned + ": " + Message.DISOWNED + ".");
  }

  /** False if nothing changed in time. */
  public boolean awaitChange(Duration patience) throws InterruptedException {
    boolean changed = changes.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS);
    changes.drainPermits();
    return changed;
  }

  @Override
  public void onChanged(ConversationId changed) {
    if (changed.equals(conversation.id())) {
      changes.release();
    }
  }

  @Override
  public void onMessage(Message message) {
    onChanged(message.conversation());
  }

  @Override
  public void onConnection(boolean online) {
    changes.release();
  }

  @Override
  public void onStopped() {
    changes.release();
  }
}
