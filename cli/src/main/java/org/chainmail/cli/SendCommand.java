package org.chainmail.cli;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Requests;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.Sight;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Given;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "send", description = "Send a message, and say whether it is saved.")
class SendCommand extends DeviceAction {
  /** Lines in flight at once. Several runs' worth, so that the next run is always ready. */
  private static final int WINDOW = 1024;

  /**
   * The window is topped up this many lines at a time, since each top-up costs a sync of the disk.
   */
  private static final int REFILL = 512;

  private static final Duration BRIEFLY = Duration.ofSeconds(2);
  private static final Duration PATIENCE_WITH_AUTHORITY = Duration.ofSeconds(8);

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

  @Option(names = "--urgent", description = "Ask every member to acknowledge it.")
  boolean urgent;

  @Option(names = "--file", paramLabel = "FILE", description = "Attach a file of up to 25 MB.")
  @Nullable Path file;

  @Option(names = "--reply", paramLabel = "INDEX", description = "Reply to that message.")
  @Nullable Long reply;

  @Option(names = "--correct", paramLabel = "INDEX", description = "Replace that message of yours.")
  @Nullable Long correct;

  @Option(
      names = "--mention",
      paramLabel = "USER",
      split = ",",
      description = "Members whom it gets through to even if they have muted it.")
  List<UserId> mentions = new ArrayList<>();

  @Mixin PatientOptions about = new PatientOptions();

  @Option(names = "--this-part", description = LaterNumbers.THIS_PART)
  boolean thisPart;

  @Option(
      names = "--feed",
      description = "For a program that never reads: readers see that, and nothing is crossed.")
  boolean feed;

  /** A send, or with none the end of the input. */
  private record InFlight(@Nullable Send send, long sentNanos) {}

  private @Nullable LaterNumbers laterNumbers;
  private long lastSaved = -1;
  private @Nullable ConversationId lastSavedIn;

  @Override
  boolean runsForLong() {
    return text.equals("-");
  }

  @Override
  int run(Device device) throws Exception {
    if (text.matches("--?[a-zA-Z][\\w-]*(=.*)?")
        && !spec.commandLine().getParseResult().originalArgs().contains("--")) {
      throw misuse("Unknown option '%s'. To send it as text, put '--' before it.".formatted(text));
    }
    SendOptions chosen = options();
    Requests requests = device.requests();
    InputLines lines =
        text.equals("-")
            ? new InputLines(new Lines(System.in, Limits.TEXT_BYTES), requests, name)
            : null;
    SendId place = lines == null ? requests.keepPlace(name) : null;
    // It may catch up before it is queued, and must not go by a title that the user has not seen.
    boolean goesByTitle =
        !text.equals("-") && !feed && correct == null && about.patient().isEmpty();
    List<Summary> stored =
        goesByTitle ? new ConversationFinder(this, device).storedUnder(name) : List.of();
    Conversation named = findNamed(device);
    Conversation conversation =
        aboutItsPatientIn(stored, Successors.onFrom(device, named).getLast());
    SendOptions options = feed ? chosen.asFeed() : sightIn(device, conversation).declareIn(chosen);
    if (!feed && correct == null && reply == null && about.patient().isEmpty()) {
      ConversationId newest = conversation.id();
      Optional<Condition> known =
          device
              .thread()
              .call(core -> new Given(core).knownPatient(newest, Optional.empty()))
              .get();
      conversation = known.map(conversation::requiring).orElse(conversation);
    }
    laterNumbers = new LaterNumbers(this, device, name, named);
    int status;
    if (lines == null) {
      Optional<Path> path = Optional.ofNullable(file);
      Deed say =
          Messages.say(
              words(), about.patient(), urgent, reply, correct, path.map(Messages::nameOf));
      Request request = Messages.request(partCited(device, named), say, options, conversation);
      FileSource source =
          path.map(it -> requests.fileAt(it, CompletableFuture.completedFuture(null)))
              .orElse(FileSource.NONE);
      status =
          reportWithin(patience, requests.submit(request, Objects.requireNonNull(place), source));
    } else {
      // The input may go on for hours, and nobody should write into the void for that long.
      tellCautionsEarly(conversation);
      status =
          strict
              ? sendInTurn(device, conversation, lines, options)
              : sendAll(device, conversation, lines, options);
    }
    if (status == Exit.PENDING) {
      tellPending();
    }
    if (status == Exit.REFUSED && id != null) {
      tell("That id stays refused. If the message still applies, send it under a new one.");
    }
    conversation = Successors.onFrom(device, conversation).getLast();
    new Reminders(this, device, conversation).tellAuthor();
    if (lastSavedIn != null) {
      checkCrossing(conversation);
      tellOfAudience(conversation);
      if (urgent || correct != null) {
        checkCalling(device);
      }
    }
    return conclude(conversation, status);
  }

  Content words() {
    return Content.of(text).mentioning(mentions);
  }

  /** Where the last message was saved, if any was. */
  final Optional<Place> saved() {
    return Optional.ofNullable(lastSavedIn).map(part -> new Place(part, lastSaved));
  }

  /** The one in which the index of a reply or a correction counts. */
  private ConversationId partCited(Device device, Conversation named)
      throws InterruptedException, ExecutionException {
    Long cited = correct != null ? correct : reply;
    if (cited == null || isRepeat(device)) {
      return named.id();
    }
    if (!thisPart) {
      Objects.requireNonNull(laterNumbers)
          .refuseIfEither(cited, it -> correct == null || it.author().equals(device.user()));
    }
    return Messages.at(this, ConversationFinder.partsNamed(device, name, named), cited)
        .conversation();
  }

  /** What was not printed here may have been read on another device, or in an earlier sign-in. */
  private Sight sightIn(Device device, Conversation conversation)
      throws InterruptedException, ExecutionException {
    Printed printed = new Printed(device, conversation);
    Sight here = printed.sight();
    boolean hasReadAll =
        here.skipped().isEmpty()
            && stored(conversation).filter(it -> it.shown() <= here.through()).isPresent();
    if (hasReadAll && !strict && shared == null) {
      return here;
    }
    CompletableFuture<Boolean> takenIn =
        conversation
            .catchUp()
            .thenApplyAsync(_ -> printed.reading().marks().takeIn())
            .exceptionally(_ -> false);
    boolean _ = finishes(takenIn, shared == null ? Comparators.min(patience, BRIEFLY) : patience);
    return printed.sight();
  }

  private static Conversation aboutItsPatientIn(List<Summary> stored, Conversation conversation) {
    return stored.stream()
        .filter(it -> it.id().equals(conversation.id()))
        .flatMap(it -> Patient.inTitle(it.title()).stream())
        .findAny()
        .map(it -> conversation.requiring(new Condition.About(Optional.of(it))))
        .orElse(conversation);
  }

  private Conversation findNamed(Device device) throws Exception {
    boolean afresh = reply == null && correct == null;
    ConversationFinder finder = new ConversationFinder(this, device);
    if (isRepeat(device)) {
      return finder.toRepeatIn(name, afresh);
    }
    return afresh ? finder.toSendAfreshTo(name, urgent) : finder.toWriteTo(name);
  }

  private boolean isRepeat(Device device) {
    return id != null && device.outcome(SendId.parse(id)).join().isPresent();
  }

  private void tellCautionsEarly(Conversation conversation) {
    var _ = conversation.catchUp().thenRunAsync(() -> tellCautions(conversation));
  }

  private int reportWithin(Duration limit, Send send) throws InterruptedException {
    Outcome outcome = send.await(limit);
    if (outcome instanceof Outcome.Saved saved) {
      lastSaved = saved.index();
      ConversationId part = saved.receipt().conversation();
      if (!part.equals(lastSavedIn)) {
        Objects.requireNonNull(laterNumbers).onSavedIn(part);
      }
      lastSavedIn = part;
    }
    return report(send, outcome);
  }

  /** The send is saved whatever comes of this, so a slow answer is no error. */
  private void checkCrossing(Conversation conversation) throws Exception {
    CompletableFuture<List<Item>> own = conversation.from(lastSaved, 1);
    for (Item item : finishes(own, patience) ? own.get() : List.<Item>of()) {
      if (item instanceof Message message && message.crossed()) {
        tell("It crossed messages that you had not read, and readers are told so. Read them now.");
      }
    }
  }

  /** Nothing tries again once this program has ended. */
  private void checkCalling(Device device) throws InterruptedException, ExecutionException {
    CompletableFuture<Boolean> taken = device.areCallsTaken();
    if (!finishes(taken, PATIENCE_WITH_AUTHORITY) || !taken.get()) {
      tell(
          "Nobody is known to be woken or paged for your urgent message, so phone. The authority"
              + " has not taken the call, and is asked again only while this device runs.");
    }
  }

  private SendOptions options() {
    if (expiry != null && expiry.isZero()) {
      throw misuse("--expiry must be more than 0");
    }
    if (text.equals("-") && (id != null || file != null || reply != null || correct != null)) {
      throw misuse(
          "--id, --file, --reply and --correct are for one message, so they do not go with '-'");
    }
    if (text.equals("-") && (!mentions.isEmpty() || about.patient().isPresent())) {
      throw misuse("--mention and --patient are for one message, so they do not go with '-'");
    }
    requireMemoryFor(id);
    if (feed && strict) {
      throw misuse("--strict depends on what was read, so it does not go with --feed");
    }
    Duration life =
        expiry != null ? expiry : Comparators.max(SendOptions.DEFAULT.expiry(), patience);
    SendOptions options = SendOptions.DEFAULT.withStrict(strict).withExpiry(life);
    return id == null ? options : options.withId(SendId.parse(id));
  }

  private Send send(Device device, InputLines.Line line, Conversation to, SendOptions options) {
    Content text = Content.of(Objects.requireNonNull(line.text()));
    Content words = urgent ? text.asUrgent() : text;
    if (line.place() == null) {
      return words.sendTo(to, options);
    }
    Deed say = Messages.say(words, Optional.empty(), urgent, null, null, Optional.empty());
    return device
        .requests()
        .submit(Messages.request(to.id(), say, options, to), line.place(), FileSource.NONE);
  }

  /** Each strict line must directly follow the one before, so the first miss ends the input. */
  private int sendInTurn(Device device, Conversation start, InputLines lines, SendOptions first)
      throws IOException, InterruptedException {
    Conversation conversation = start;
    SendOptions options = first;
    for (var line = lines.next(); line.text() != null; line = lines.next()) {
      int status = reportWithin(patience, send(device, line, conversation, options));
      if (status != Exit.DONE) {
        tell("Any further lines were not sent.");
        return status;
      }
      conversation = device.conversation(Objects.requireNonNull(lastSavedIn));
      options = options.withSeen(lastSaved);
    }
    return Exit.DONE;
  }

  /**
   * One thread reads and sends while this one reports, so a slow feed hears of each line at once.
   */
  private int sendAll(
      Device device, Conversation conversation, InputLines lines, SendOptions options)
      throws InterruptedException, ExecutionException {
    BlockingQueue<InFlight> window = new LinkedBlockingQueue<>();
    Semaphore room = new Semaphore(WINDOW);
    FutureTask<Boolean> input =
        new FutureTask<>(
            () -> {
              try {
                for (var line = lines.next(); line.text() != null; line = lines.next()) {
                  room.acquire();
                  window.put(
                      new InFlight(send(device, line, conversation, options), System.nanoTime()));
                }
                return true;
              } finally {
                window.put(new InFlight(null, 0));
              }
            });
    Thread.ofPlatform().name("input").daemon().start(input);
    int status = reportInOrder(window, room);
    input.get();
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
