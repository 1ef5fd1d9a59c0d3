package org.chainmail.cli;

import static org.chainmail.cli.PipeRequest.required;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Patient;
import org.chainmail.cluster.Waiting;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.TypedPaths;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/**
 * A device for a program in any language, which starts this as its child. There is no port and no
 * token to guard, and it ends when its parent does.
 */
@Command(
    name = "pipe",
    description = "Take JSON requests on standard input, and answer on standard output.")
final class PipeCommand extends DeviceAction {
  /** Room for a message in which every byte is escaped. */
  private static final int LINE_BYTES = 8 * Limits.TEXT_BYTES;

  private static final Duration AUDIENCE_LIFE = Duration.ofSeconds(10);

  private static final Duration TROUBLE_INTERVAL = Duration.ofMillis(200);

  private record Serving(
      PipeAddresses addresses,
      PipeSights sights,
      LaterWords laterWords,
      LaterChanges laterChanges,
      UnsavedTags unsavedTags,
      LaterAttention duty,
      LaterAttention mutes) {}

  private final PipeOutput output = new PipeOutput(this);
  private final Map<ConversationId, Supplier<List<String>>> audiences = new ConcurrentHashMap<>();
  private final Map<ConversationId, Send> lastChanges = new HashMap<>();

  /** Newcomers may have nobody else to get their keys from. */
  private boolean hasSeated;

  /** Nothing settles before the listener is there. */
  @Override
  boolean opensOffline() {
    return true;
  }

  @Override
  boolean runsForLong() {
    return true;
  }

  @Override
  int run(Device device) throws Exception {
    device.listen(
        new DeviceListener() {
          @Override
          public void onMembershipChange(MembershipChange change) {
            audiences.remove(change.conversation());
          }

          @Override
          public void onRolesChanged() {
            audiences.clear();
          }

          @Override
          public void onSettled(ConversationId id, SendId send, Outcome outcome) {
            if (outcome instanceof Outcome.Saved) {
              var _ = device.conversation(id).explainOverruled(); // Even an earlier process's.
            }
          }
        });
    device.resume();
    CompletableFuture<Boolean> served = new CompletableFuture<>();
    Thread.ofPlatform().name("input").daemon().start(() -> serve(device, served));
    // Only a new process can open the device again, so this one must not stay up without it.
    CompletableFuture<Boolean> ended = served.exceptionally(_ -> false);
    while (!ended.isDone() && canGoOn()) {
      boolean _ = finishes(ended, TROUBLE_INTERVAL);
    }
    Optional<String> trouble = lastingTrouble();
    boolean leftPending = output.end(trouble.orElse(null));
    if (trouble.isPresent()) {
      throw new CommandFailure(trouble.get());
    }
    return served.getNow(false) && !leftPending ? Exit.DONE : Exit.PENDING;
  }

  private boolean canGoOn() {
    return lastingTrouble().isEmpty() && !out().checkError();
  }

  /** The result is whether all that was asked for has ended in time. */
  private void serve(Device device, CompletableFuture<Boolean> result) {
    try {
      PipeAddresses addresses = new PipeAddresses(this, device);
      PipeSights sights = new PipeSights(device, addresses);
      PipeInput input = PipeInput.reading(new Lines(System.in, LINE_BYTES), sights);
      LaterWords laterWords = new LaterWords(device, patience, input::holdsUpOthers);
      Serving serving =
          new Serving(
              addresses,
              sights,
              laterWords,
              new LaterChanges(device),
              new UnsavedTags(device),
              LaterAttention.ofDuty(device),
              LaterAttention.ofMutes(device));
      boolean open = true;
      while (open && canGoOn()) {
        open = serveNext(device, serving, input);
      }
      result.complete(
          output.awaitOutcomes(patience)
              && (!hasSeated || finishes(device.handOutKeys(), patience)));
    } catch (IOException | InterruptedException | ExecutionException | RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
  }

  /** False at the end of the input. */
  private boolean serveNext(Device device, Serving serving, PipeInput input)
      throws IOException, InterruptedException {
    PipeInput.Line next;
    try {
      next = input.next();
    } catch (Lines.BadLine bad) {
      serving.unsavedTags.onError(bad.start());
      output.error(PipeRequest.refIn(bad.start()), bad.getMessage());
      return true;
    }
    String line = next.text();
    try {
      if (line != null && !line.isBlank()) {
        handle(device, serving, PipeRequest.parse(line), next);
      }
    } catch (IOException | ExecutionException | RuntimeException e) {
      serving.unsavedTags.onError(Strings.nullToEmpty(line));
      output.error(PipeRequest.refIn(Strings.nullToEmpty(line)), FailureReporter.explain(e));
    }
    serving.sights.onServed(next.then());
    return line != null;
  }

  @Override
  void show(Notice notice) {
    output.emitSoon(
        new JsonObject()
            .put("event", "notice")
            .put("kind", Wording.name(notice.kind()))
            .put("text", notice.text()));
  }

  private void handle(Device device, Serving serving, PipeRequest request, PipeInput.Line line)
      throws IOException, InterruptedException, ExecutionException {
    PipeAddresses addresses = serving.addresses;
    PagerRequests pager = new PagerRequests(this, device, addresses, output, serving.laterWords);
    if (!Objects.equals(request.op(), "count_notice")) {
      requireMemoryFor(request.id());
    }
    switch (required(request.op(), "op")) {
      case "send" -> answerOnceSettled(device, request, send(device, serving, request, line));
      case "acknowledge" -> {
        Message message = messageIn(addresses.existing(request), request);
        Conversation part = device.conversation(message.conversation());
        if (NoticeCommands.isNotice(message)) {
          pager.acknowledge(request, message);
        } else {
          answerOnceSettled(device, request, Messages.acknowledge(device, part, message));
        }
      }
      case "withdraw" -> {
        boolean wasHeldUp = line.came().hasWaited();
        Message own = messageIn(addresses.existing(request), request);
        List<Conversation> holder = List.of(device.conversation(own.conversation()));
        PipeSights.Known known =
            serving.sights.of(holder, request, line.then(), line.came(), wasHeldUp);
        SendOptions options =
            SendOptions.DEFAULT.withId(Messages.idOf(request.id())).withAge(line.came().age());
        answerOnceSettled(
            device,
            request,
            Messages.withdraw(device, known.part(), own, known.sight().declareIn(options)));
      }
      case "tag" -> answerOnceSettled(device, request, tag(device, serving, request, line));
      case "reached" -> pager.showReached(request);
      case "team_call" -> pager.callTeam(request, line.came());
      case "post_notice" -> pager.postNotice(request);
      case "count_notice" -> pager.countNotice(request);
      case "mute" -> pager.mute(request, true, line, serving.mutes);
      case "unmute" -> pager.mute(request, false, line, serving.mutes);
      case "off_duty" -> pager.goOffDuty(request, line, serving.duty);
      case "on_duty" -> pager.comeOnDuty(request, line, serving.duty);
      case "duty" -> pager.showDuty(request);
      case "found" -> answerOnceSettled(device, request, found(device, request));
      case "members" ->
          answerOnceSettled(device, request, changeMembers(device, serving, request, line));
      case "status" ->
          output.emit(
              StatusCommand.json(newestPart(device, addresses.existing(request)).summary().get())
                  .put("event", "status")
                  .put("ref", request.ref()));
      case "save" -> {
        Message message = messageIn(addresses.existing(request), request);
        Messages.saveFile(
            this, device, message, TypedPaths.parse(required(request.file(), "file")));
        JsonObject saved = new JsonObject().put("file", request.file());
        List<String> cautions = Messages.cautionsAbout(this, device, message);
        if (!cautions.isEmpty()) {
          saved.put("cautions", cautions);
        }
        output.emit(saved.put("event", "saved_file").put("ref", request.ref()));
      }
      case "follow" ->
          new PipeFollow(this, device, output, serving.sights::shown, request).start(addresses);
      case "list" -> list(device, request);
      default ->
          throw new CommandFailure(
              "\"op\" is send, acknowledge, save, follow, list, found, members, status, withdraw, tag, reached, team_call, post_notice, count_notice, mute, unmute, off_duty, on_duty or duty.");
    }
  }

  private void list(Device device, PipeRequest request)
      throws InterruptedException, ExecutionException {
    boolean caughtUp = finishes(device.refresh(), patience);
    output.emit(
        new JsonObject()
            .put("event", "list")
            .put("ref", request.ref())
            .put("caught_up", caughtUp)
            .put(
                "conversations",
                device.conversations().get().stream().map(StatusCommand::json).toList()));
  }

  /** Up to date, and with the changes of members that were asked for before. */
  private Conversation newestPart(Device device, List<Conversation> parts)
      throws InterruptedException, ExecutionException {
    Conversation named = parts.getLast();
    await(named.catchUp());
    Conversation newest = Successors.onFrom(device, named).getLast();
    Send earlier = lastChanges.remove(newest.id());
    if (earlier != null) {
      awaitInForce(earlier);
    }
    if (!Waiting.until(patience, () -> !hasPendingChange(device, newest))) {
      throw stillPending();
    }
    // That change may have founded the successor.
    return Successors.onFrom(device, newest).getLast();
  }

  /** An earlier run may have left one. */
  private static boolean hasPendingChange(Device device, Conversation conversation) {
    return conversation.unsentChanges().join().stream()
        .anyMatch(
            change -> device.outcome(change.id()).join().equals(Optional.of(Outcome.PENDING)));
  }

  private CommandFailure stillPending() {
    return new CommandFailure(noAnswer() + " An earlier change is still pending.");
  }

  /** It may then wait for the witness before it settles, which must hold up no other request. */
  private void awaitInForce(Send change) throws InterruptedException, ExecutionException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    // One that failed has had its own error.
    CompletableFuture<Boolean> ended = change.settled().handle((_, _) -> true);
    while (!finishes(ended, TROUBLE_INTERVAL) && !isSaved(change)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw stillPending();
      }
    }
  }

  private Send found(Device device, PipeRequest request)
      throws InterruptedException, ExecutionException {
    String title = required(request.title(), "title");
    List<UserId> members = users(request.add());
    NewConversation wanted =
        Boolean.TRUE.equals(request.admin())
            ? NewConversation.ofAdmins(title, members)
            : NewConversation.of(title, members);
    SendId id = Messages.idOf(request.id());
    Optional<Outcome> known = device.outcome(id).get();
    if (known.orElse(null) instanceof Outcome.Saved earlier && earlier.index() > 0) {
      throw new CommandFailure("That id belongs to a message, so nothing was created.");
    }
    if (known.isEmpty()) {
      awaitConnection(device);
    }
    return await(device.found(wanted, id));
  }

  private Send changeMembers(
      Device device, Serving serving, PipeRequest request, PipeInput.Line line)
      throws InterruptedException, ExecutionException {
    Conversation conversation = newestPart(device, serving.addresses.existing(request));
    MemberChange wanted =
        new MemberChange(users(request.remove()), users(request.add()), request.admin());
    if (laterChanges(device, serving, request, line).stream()
        .anyMatch(it -> wanted.undoes(it, device.user()))) {
      throw new CommandFailure(
          "This would undo a change of members that was made while it waited. Nothing was done.");
    }
    Send change =
        wanted.send(
            this, device, conversation, Optional.ofNullable(request.id()).map(SendId::parse));
    serving.laterChanges.onQueued(change);
    lastChanges.put(conversation.id(), change);
    hasSeated = true;
    return change;
  }

  private Send tag(Device device, Serving serving, PipeRequest request, PipeInput.Line line)
      throws InterruptedException, ExecutionException {
    Conversation newest = newestPart(device, serving.addresses.existing(request));
    serving.sights.requireNoTagSince(newest, line.then(), line.came());
    Optional<Patient> wanted = request.about();
    SendId id = Messages.idOf(request.id());
    serving.unsavedTags.onTagging(newest, wanted, id);
    Send change = newest.tag(wanted, id);
    serving.sights.onTagged(newest, wanted);
    return change;
  }

  /** A repeat changes nothing, and the first may have come just before it. */
  private List<RosterStep> laterChanges(
      Device device, Serving serving, PipeRequest request, PipeInput.Line line)
      throws InterruptedException, ExecutionException {
    return PipeAddresses.isRepeat(device, request)
        ? List.of()
        : serving.laterChanges.since(line.then().start(), this);
  }

  private static List<UserId> users(@Nullable List<String> logins) {
    return logins == null
        ? List.of()
        : logins.stream().map(login -> UserId.typed(Strings.nullToEmpty(login))).toList();
  }

  private Send send(Device device, Serving serving, PipeRequest request, PipeInput.Line line)
      throws IOException, InterruptedException, ExecutionException {
    boolean wasHeldUp = line.came().hasWaited();
    List<Conversation> parts = serving.addresses.toSend(request);
    SendOptions options = SendOptions.DEFAULT.withStrict(request.strict());
    if (request.id() != null) {
      options = options.withId(SendId.parse(request.id()));
    }
    if (request.expiry() != null) {
      try {
        options = options.withExpiry(Duration.ofSeconds(request.expiry()));
      } catch (IllegalArgumentException _) {
        throw new CommandFailure("\"expiry\" is from 1 second to a year.");
      }
    }
    if (request.feed() && (request.seen() != null || request.strict())) {
      throw new CommandFailure(
          "A \"feed\" reads nothing, so it is not \"strict\" and has no \"seen\".");
    }
    Conversation newest;
    if (request.feed() || PipeAddresses.isRepeat(device, request)) { // The first's sight stands.
      newest = Successors.onFrom(device, parts.getLast()).getLast();
      options = options.asFeed();
    } else {
      PipeSights.Known known =
          serving.sights.of(parts, request, line.then(), line.came(), wasHeldUp);
      newest = known.part();
      options = known.sight().declareIn(options);
    }
    if (PipeSights.goesByTitle(request)) {
      newest = serving.unsavedTags.guarding(newest);
    }
    Path file = request.file() == null ? null : TypedPaths.parse(request.file());
    return new Composition(
            required(request.text(), "text"),
            request.urgent(),
            request.reply(),
            request.correct(),
            file,
            users(request.mention()),
            request.about())
        .send(this, device, parts, newest, options, line.came(), serving.laterWords);
  }

  private Message messageIn(List<Conversation> parts, PipeRequest request)
      throws InterruptedException, ExecutionException {
    return Messages.at(this, parts, required(request.index(), "index"));
  }

  private void answerOnceSettled(Device device, PipeRequest request, Send send)
      throws InterruptedException {
    output.answerOnceSettled(
        request.ref(),
        send,
        (outcome, answer) -> addDetails(device, request, send, outcome, answer));
  }

  private void addDetails(
      Device device, PipeRequest request, Send send, Outcome outcome, JsonObject answer) {
    for (Overruled went : send.conversation().explainOverruled().join()) {
      if (went.id().equals(send.id())) {
        answer.put("despite", Wording.name(went.stop()));
      }
    }
    List<String> cautions = cautions(send.conversation());
    if (!cautions.isEmpty()) {
      answer.put("cautions", cautions);
    }
    if (MemberChange.namedAStranger(outcome)) {
      answer.put("unknown", device.colleagues().notOnStaff(users(request.add())).join());
    }
  }

  /** A feed sends thousands a second, so the relay is asked only now and then. */
  private List<String> cautions(Conversation conversation) {
    return audiences
        .computeIfAbsent(
            conversation.id(),
            _ -> Suppliers.memoizeWithExpiration(() -> cautionsAbout(conversation), AUDIENCE_LIFE))
        .get();
  }
}
