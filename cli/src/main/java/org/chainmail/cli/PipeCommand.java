package org.chainmail.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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
import org.chainmail.client.Subscription;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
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

  /** Past this many unanswered sends, the input is read only as they settle. */
  private static final int WINDOW = 1024;

  private static final Duration AUDIENCE_LIFE = Duration.ofSeconds(10);

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  record Request(
      @Nullable String ref,
      @Nullable String op,
      @Nullable String conversation,
      @Nullable String role,
      @Nullable String text,
      @Nullable String id,
      boolean urgent,
      boolean strict,
      boolean feed,
      @Nullable Long reply,
      @Nullable Long correct,
      @Nullable String file,
      @Nullable Long expiry,
      @Nullable Long index,
      long from,
      @Nullable String title,
      @Nullable List<String> add,
      @Nullable List<String> remove,
      @Nullable Boolean admin) {}

  private final Map<ConversationId, Printed> shown = new ConcurrentHashMap<>();
  private final Map<ConversationId, Supplier<List<String>>> audiences = new ConcurrentHashMap<>();
  private final Map<String, UserId> roles = new HashMap<>();
  private final Map<ConversationId, Send> lastChanges = new HashMap<>();
  private final Semaphore window = new Semaphore(WINDOW);

  /** Newcomers may have nobody else to get their keys from. */
  private boolean hasSeated;

  /** In order, and off the device's thread, which must never wait for the program. */
  private final Executor answers = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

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
        });
    Lines lines = new Lines(System.in, LINE_BYTES);
    for (String line = lines.next(); line != null; line = lines.next()) {
      String ref = null;
      try {
        if (!line.isBlank()) {
          JsonNode tree = JSON.readTree(line);
          ref = tree.path("ref").asText(null);
          handle(device, required(JSON.treeToValue(tree, Request.class), "op"));
        }
      } catch (JsonProcessingException e) {
        emit(error(ref, notUnderstood(e)));
      } catch (IOException | ExecutionException | RuntimeException e) {
        emit(error(ref, FailureReporter.explain(e)));
      }
    }
    return window.tryAcquire(WINDOW, patience.toMillis(), TimeUnit.MILLISECONDS)
            && (!hasSeated || finishes(device.handOutKeys(), patience))
        ? Exit.DONE
        : Exit.PENDING;
  }

  @Override
  void show(Notice notice) {
    answers.execute(
        () ->
            emit(
                new JsonObject()
                    .put("event", "notice")
                    .put("kind", Wording.name(notice.kind()))
                    .put("text", notice.text())));
  }

  private void handle(Device device, Request request)
      throws IOException, InterruptedException, ExecutionException {
    switch (required(request.op, "op")) {
      case "send" ->
          answerOnceSettled(device, request, send(device, named(device, request), request));
      case "acknowledge" ->
          answerOnceSettled(
              device,
              request,
              Messages.acknowledge(device, messageIn(named(device, request), request)));
      case "found" -> answerOnceSettled(device, request, found(device, request));
      case "members" ->
          answerOnceSettled(device, request, changeMembers(newestPart(device, request), request));
      case "status" ->
          emit(
              StatusCommand.json(newestPart(device, request).summary().get())
                  .put("event", "status")
                  .put("ref", request.ref));
      case "save" -> {
        Messages.saveFile(
            device,
            messageIn(named(device, request), request),
            Path.of(required(request.file, "file")));
        emit(
            new JsonObject()
                .put("file", request.file)
                .put("event", "saved_file")
                .put("ref", request.ref));
      }
      case "follow" -> {
        Conversation conversation = named(device, request);
        Thread.startVirtualThread(() -> follow(device, conversation, request.from, request));
      }
      default ->
          throw new CommandFailure(
              "\"op\" is send, acknowledge, save, follow, found, members or status.");
    }
  }

  private Conversation named(Device device, Request request)
      throws InterruptedException, ExecutionException {
    if (request.role == null) {
      return device.conversation(
          ConversationId.parse(required(request.conversation, "conversation")));
    }
    if (request.conversation != null) {
      throw new CommandFailure("A request names a \"conversation\" or a \"role\", not both.");
    }
    if (!roles.containsKey(request.role)) {
      await(device.catchUp()); // Another of the user's devices may have written to it.
      Duty duty =
          new ConversationFinder(this, device)
              .roleNamed(request.role)
              .orElseThrow(() -> new CommandFailure("There is no on-call role of that name."));
      roles.put(request.role, duty.role());
    }
    return await(device.onCall().writeTo(roles.get(request.role)));
  }

  /** Up to date, and with the changes of members that were asked for before. */
  private Conversation newestPart(Device device, Request request)
      throws InterruptedException, ExecutionException {
    Conversation named = named(device, request);
    await(named.catchUp());
    Conversation newest = Successors.onFrom(device, named).getLast();
    Send earlier = lastChanges.remove(newest.id());
    if (earlier != null) {
      await(earlier.settled());
    }
    return newest;
  }

  private Send found(Device device, Request request)
      throws InterruptedException, ExecutionException {
    String title = required(request.title, "title");
    List<UserId> members = users(request.add);
    NewConversation wanted =
        Boolean.TRUE.equals(request.admin)
            ? NewConversation.ofAdmins(title, members)
            : NewConversation.of(title, members);
    SendId id = request.id == null ? SendId.random() : SendId.parse(request.id);
    if (device.outcome(id).get().orElse(null) instanceof Outcome.Saved earlier
        && earlier.index() > 0) {
      throw new CommandFailure("That id belongs to a message, so nothing was created.");
    }
    awaitConnection(device);
    return await(device.found(wanted, id));
  }

  private Send changeMembers(Conversation conversation, Request request)
      throws InterruptedException, ExecutionException {
    Send change =
        new MemberChange(users(request.remove), users(request.add), request.admin)
            .send(this, conversation);
    lastChanges.put(conversation.id(), change);
    hasSeated = true;
    return change;
  }

  private static List<UserId> users(@Nullable List<String> logins) {
    return logins == null
        ? List.of()
        : logins.stream().map(login -> UserId.typed(Strings.nullToEmpty(login))).toList();
  }

  private Send send(Device device, Conversation conversation, Request request)
      throws IOException, InterruptedException, ExecutionException {
    SendOptions options = SendOptions.DEFAULT.withStrict(request.strict);
    if (request.id != null) {
      options = options.withId(SendId.parse(request.id));
    }
    if (request.expiry != null) {
      options = options.withExpiry(Duration.ofSeconds(request.expiry));
    }
    options =
        request.feed
            ? options.asFeed()
            : shown(device, Successors.onFrom(device, conversation).getLast())
                .sight()
                .declareIn(options);
    Path file = request.file == null ? null : Path.of(request.file);
    return new Composition(
            required(request.text, "text"), request.urgent, request.reply, request.correct, file)
        .send(this, device, List.of(conversation), options);
  }

  private Message messageIn(Conversation conversation, Request request)
      throws InterruptedException, ExecutionException {
    return Messages.at(this, List.of(conversation), required(request.index, "index"));
  }

  private void answerOnceSettled(Device device, Request request, Send send)
      throws InterruptedException {
    window.acquire();
    var _ =
        send.settled()
            .thenAcceptAsync(outcome -> emit(answer(device, request, send, outcome)), answers)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    emit(error(request.ref, FailureReporter.explain(failure)));
                  }
                  window.release();
                },
                answers);
  }

  private JsonObject answer(Device device, Request request, Send send, Outcome outcome) {
    JsonObject answer = Wording.json(send.conversation().id(), send.id(), outcome);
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
      answer.put("unknown", device.colleagues().notOnStaff(users(request.add)).join());
    }
    return answer.put("event", "outcome").put("ref", request.ref);
  }

  /** A feed sends thousands a second, so the relay is asked only now and then. */
  private List<String> cautions(Conversation conversation) {
    return audiences
        .computeIfAbsent(
            conversation.id(),
            _ -> Suppliers.memoizeWithExpiration(() -> cautionsAbout(conversation), AUDIENCE_LIFE))
        .get();
  }

  private Printed shown(Device device, Conversation conversation) {
    return shown.computeIfAbsent(conversation.id(), _ -> new Printed(device, conversation));
  }

  private void follow(Device device, Conversation conversation, long from, Request request) {
    Printed given = shown(device, conversation);
    Playback playback = new Playback(this, conversation, given.reading());
    playback.startAt(Math.max(0, from));
    try (Subscription _ = device.listen(playback)) {
      conversation.catchUp().get();
      playback.follow(
          () ->
              given.printToProgram(
                  playback,
                  (item, annotations) -> {
                    if (item instanceof Message message) {
                      emit(
                          MessageLines.json(message, annotations)
                              .put("event", playback.wasLocked(message) ? "unlocked" : "message")
                              .put("ref", request.ref));
                    }
                  }),
          warning ->
              emit(
                  new JsonObject()
                      .put("event", "warning")
                      .put("ref", request.ref)
                      .put("text", warning)),
          successor -> {
            emit(
                new JsonObject()
                    .put("event", "restored")
                    .put("ref", request.ref)
                    .put("conversation", conversation.id())
                    .put("successor", successor));
            Thread.startVirtualThread(
                () -> follow(device, device.conversation(successor), 0, request));
            return true;
          });
      emit(error(request.ref, "TAMPER ALARM: the conversation is forked, and so frozen."));
    } catch (InterruptedException | ExecutionException | RuntimeException e) {
      emit(error(request.ref, FailureReporter.explain(e)));
    }
  }

  private static <T> T required(@Nullable T value, String field) {
    if (value == null) {
      throw new CommandFailure("The request lacks \"" + field + "\".");
    }
    return value;
  }

  /** The parser's own message quotes the input, which may be a patient's data. */
  private static String notUnderstood(JsonProcessingException failure) {
    return failure instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()
        ? "The field \"%s\" is unknown, or of the wrong type."
            .formatted(mapping.getPath().getFirst().getFieldName())
        : "A request is one JSON object on one line.";
  }

  private static JsonObject error(@Nullable String ref, String text) {
    return new JsonObject().put("event", "error").put("ref", ref).put("text", text);
  }

  private void emit(JsonObject line) {
    out().println(line);
    out().flush();
  }
}
