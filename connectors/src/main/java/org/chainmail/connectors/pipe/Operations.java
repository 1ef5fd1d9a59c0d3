package org.chainmail.connectors.pipe;

import static org.chainmail.connectors.pipe.PipeRequest.required;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Patience;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Attachment;
import org.chainmail.connectors.operations.Alerting;
import org.chainmail.connectors.operations.BoardNotices;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.TypedPaths;

/**
 * What a program can ask of its device, whatever carries the requests. They come from one thread,
 * which no request holds up: messages and changes go straight to the device's queue, and the others
 * are served on threads of their own.
 */
public final class Operations {
  private final Caller action;
  private final Device device;
  private final Answers answers;
  private final PipeOrders orders;
  private final PipeAddresses addresses;
  private final PagerRequests pager;
  private final Executor inTurn;

  /** Duty and mutes wait only for the authority, like any other command's that they may race. */
  private final Executor ofAttention;

  private CompletableFuture<?> lastSave = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> lastOfAttention = CompletableFuture.completedFuture(null);

  /** Newcomers may have nobody else to get their keys from. */
  private boolean hasSeated;

  public Operations(Caller action, Device device, Answers answers) {
    this.action = action;
    this.device = device;
    this.answers = answers;
    inTurn = answers.order().newExecutor();
    ofAttention = answers.order().newExecutor();
    orders = new PipeOrders(device);
    addresses = new PipeAddresses(action, device);
    pager = new PagerRequests(action, device, addresses, answers);
  }

  /** One JSON object. This waits only while too many requests are unanswered. */
  public void take(String json) throws InterruptedException {
    try {
      take(PipeRequest.parse(json));
    } catch (RuntimeException e) {
      reject(json, action.explain(e));
    }
  }

  /** For a request that may be cut short or otherwise broken. */
  public void reject(String json, String why) {
    PipeRequest.tagAddressIn(json).ifPresent(orders::onFailedTag);
    answers.error(PipeRequest.refIn(json), Answers.Cause.BAD_REQUEST, why);
  }

  /** After the last request. False if something is still pending after the action's patience. */
  public boolean awaitOutcomes() throws InterruptedException, ExecutionException {
    return answers.awaitOutcomes()
        && (!hasSeated || Patience.finishes(device.handOutKeys(), action.patience()));
  }

  /** It throws if the request can never be right. Otherwise {@link Answers} answers it. */
  public void take(PipeRequest request) throws InterruptedException {
    Op op = Op.named(required(request.op(), "op"));
    if (op != Op.COUNT_NOTICE) {
      action.requireMemoryFor(request.id());
    }
    switch (op) {
      case SEND -> answers.onceSettled(request, orders.send(request, lastSave));
      case WITHDRAW -> answers.onceSettled(request, orders.withdraw(request));
      case TAG -> answers.onceSettled(request, orders.tag(request));
      case MEMBERS -> {
        hasSeated = true;
        answers.onceSettled(request, orders.changeMembers(request));
      }
      case TEAM_CALL -> {
        var _ = answers.serve(request, Thread::startVirtualThread, pager.callTeam(request));
      }
      case MUTE -> changeAttention(request, () -> pager.mute(request, true));
      case UNMUTE -> changeAttention(request, () -> pager.mute(request, false));
      case OFF_DUTY -> changeAttention(request, () -> pager.goOffDuty(request));
      case ON_DUTY -> changeAttention(request, () -> pager.comeOnDuty(request));
      case DUTY -> {
        CompletableFuture<?> changed = lastOfAttention;
        serve(request, () -> pager.showDuty(request, changed));
      }
      case ACKNOWLEDGE -> serve(request, () -> acknowledge(request));
      case ALERT -> answerAlert(request, device.alerts()::current);
      case TAKE -> answerAlert(request, device.alerts()::take);
      case GIVE_BACK -> answerAlert(request, device.alerts()::giveBack);
      case CALL_OFF -> answerAlert(request, device.alerts()::callOff);
      case REACHED -> serve(request, () -> pager.showReached(request));
      case POST_NOTICE -> serve(request, () -> pager.postNotice(request));
      case COUNT_NOTICE -> serve(request, () -> pager.countNotice(request));
      case FOUND -> serve(request, () -> answerOnceSettled(request, found(request)));
      case STATUS -> {
        CompletableFuture<List<SendId>> changes = addresses.pendingChanges(request);
        serve(request, () -> showStatus(request, changes.get()));
      }
      case SAVE -> lastSave = answers.serve(request, inTurn, () -> save(request));
      case FOLLOW -> serve(request, () -> follow(request));
      case LIST -> serve(request, () -> list(request));
    }
  }

  private void follow(PipeRequest request) throws InterruptedException, ExecutionException {
    if (request.all()) {
      Thread.startVirtualThread(new FollowOfAll(action, device, answers, request)::run);
    } else {
      new PipeFollow(action, device, answers, orders, request).start(addresses);
    }
  }

  private void serve(PipeRequest request, Answers.Work work) throws InterruptedException {
    var _ = answers.serve(request, inTurn, work);
  }

  private void changeAttention(PipeRequest request, Answers.Work work) throws InterruptedException {
    lastOfAttention = answers.serve(request, ofAttention, work);
  }

  private void answerOnceSettled(PipeRequest request, Send send) {
    var _ = answers.answerOnceSettled(request, send);
  }

  private void acknowledge(PipeRequest request) throws InterruptedException, ExecutionException {
    Message message = messageIn(request);
    if (BoardNotices.isNotice(message)) {
      pager.acknowledge(request, message);
    } else {
      Conversation part = device.conversation(message.conversation());
      answerOnceSettled(request, Messages.acknowledge(device, part, message));
    }
  }

  /** It is begun in its turn, and holds up no other request while it awaits its receipt. */
  private void answerAlert(
      PipeRequest request, Function<Message, CompletableFuture<AlertState>> act)
      throws InterruptedException {
    CompletableFuture<Answers.Work> begun = new CompletableFuture<>();
    var _ =
        answers
            .serve(request, inTurn, () -> begun.complete(begin(request, act)))
            .whenComplete((_, _) -> begun.complete(() -> {}));
    var _ = answers.serve(request, Thread::startVirtualThread, () -> begun.get().run());
  }

  private Answers.Work begin(
      PipeRequest request, Function<Message, CompletableFuture<AlertState>> act)
      throws InterruptedException, ExecutionException {
    Message alert = messageIn(request);
    CompletableFuture<AlertState> work = act.apply(alert);
    return () -> {
      Optional<AlertState> outcome = Alerting.outcomeOf(action, work);
      answers.answer(request, "alert", Alerting.json(alert, outcome, device.user()));
      if (outcome.isEmpty()) {
        answers.alsoAwait(work::isDone);
        var _ =
            work.whenCompleteAsync(
                (state, failure) -> {
                  if (failure == null) {
                    answers.answer(request, "alert", Alerting.json(alert, state, device.user()));
                  } else {
                    answers.error(request.ref(), failure);
                  }
                },
                Thread::startVirtualThread);
      }
    };
  }

  private void save(PipeRequest request)
      throws IOException, InterruptedException, ExecutionException {
    Message message = messageIn(request);
    JsonObject saved = new JsonObject();
    if (request.file() != null) {
      Messages.saveFile(action, device, message, TypedPaths.parse(request.file()));
      saved.put("file", request.file());
    } else {
      Attachment file = Messages.standingFile(action, device, message);
      saved
          .put("file_name", file.name())
          .put("file_type", file.type())
          .put(
              "file_data",
              Base64.getEncoder().encodeToString(Messages.download(device, message, file)));
    }
    List<String> cautions = Messages.cautionsAbout(action, device, message);
    if (!cautions.isEmpty()) {
      saved.put("cautions", cautions);
    }
    answers.answer(request, "saved_file", saved);
  }

  private Message messageIn(PipeRequest request) throws InterruptedException, ExecutionException {
    return Messages.at(action, addresses.existing(request), required(request.index(), "index"));
  }

  private void list(PipeRequest request) throws InterruptedException, ExecutionException {
    boolean caughtUp = Patience.finishes(device.refresh(), action.patience());
    answers.answer(
        request,
        "list",
        new JsonObject()
            .put("caught_up", caughtUp)
            .put(
                "conversations",
                device.conversations().get().stream().map(Wording::json).toList()));
  }

  /** Up to date, and with the changes that were asked for before. */
  private void showStatus(PipeRequest request, List<SendId> changes)
      throws InterruptedException, ExecutionException {
    Conversation named = addresses.existing(request).getLast();
    action.await(named.catchUp());
    if (!action.waitsUntil(() -> changes.stream().noneMatch(this::isPending))) {
      throw CommandFailure.noAnswer(action.noAnswer() + " An earlier change is still pending.");
    }
    Conversation newest = Successors.onFrom(device, named).getLast();
    answers.answer(request, "status", Wording.json(newest.summary().get()));
  }

  private boolean isPending(SendId send) {
    return device.outcome(send).join().equals(Optional.of(Outcome.PENDING));
  }

  private Send found(PipeRequest request) throws InterruptedException, ExecutionException {
    String title = required(request.title(), "title");
    List<UserId> members = PipeRequest.users(request.add());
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
      action.awaitConnection(device);
    }
    return action.await(device.found(wanted, id));
  }
}
