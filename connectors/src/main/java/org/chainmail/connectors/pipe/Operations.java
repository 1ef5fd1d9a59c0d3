package org.chainmail.connectors.pipe;

import static org.chainmail.connectors.pipe.PipeRequest.required;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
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
  private final Executor inTurn = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

  /** Duty and mutes wait only for the authority, like any other command's that they may race. */
  private final Executor ofAttention =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

  private CompletableFuture<?> lastSave = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> lastOfAttention = CompletableFuture.completedFuture(null);

  /** Newcomers may have nobody else to get their keys from. */
  private boolean hasSeated;

  public Operations(Caller action, Device device, Answers answers) {
    this.action = action;
    this.device = device;
    this.answers = answers;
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
    answers.error(PipeRequest.refIn(json), why);
  }

  /** After the last request. False if something is still pending after the action's patience. */
  public boolean awaitOutcomes() throws InterruptedException, ExecutionException {
    return answers.awaitOutcomes()
        && (!hasSeated || Patience.finishes(device.handOutKeys(), action.patience()));
  }

  private void take(PipeRequest request) throws InterruptedException {
    if (!Objects.equals(request.op(), "count_notice")) {
      action.requireMemoryFor(request.id());
    }
    switch (required(request.op(), "op")) {
      case "send" -> answers.onceSettled(request, orders.send(request, lastSave));
      case "withdraw" -> answers.onceSettled(request, orders.withdraw(request));
      case "tag" -> answers.onceSettled(request, orders.tag(request));
      case "members" -> {
        hasSeated = true;
        answers.onceSettled(request, orders.changeMembers(request));
      }
      case "team_call" -> {
        var _ = answers.serve(request, Thread::startVirtualThread, pager.callTeam(request));
      }
      case "mute" -> changeAttention(request, () -> pager.mute(request, true));
      case "unmute" -> changeAttention(request, () -> pager.mute(request, false));
      case "off_duty" -> changeAttention(request, () -> pager.goOffDuty(request));
      case "on_duty" -> changeAttention(request, () -> pager.comeOnDuty(request));
      case "duty" -> {
        CompletableFuture<?> changed = lastOfAttention;
        serve(request, () -> pager.showDuty(request, changed));
      }
      case "acknowledge" -> serve(request, () -> acknowledge(request));
      case "alert" -> answerAlert(request, device.alerts()::current);
      case "take" -> answerAlert(request, device.alerts()::take);
      case "give_back" -> answerAlert(request, device.alerts()::giveBack);
      case "call_off" -> answerAlert(request, device.alerts()::callOff);
      case "reached" -> serve(request, () -> pager.showReached(request));
      case "post_notice" -> serve(request, () -> pager.postNotice(request));
      case "count_notice" -> serve(request, () -> pager.countNotice(request));
      case "found" -> serve(request, () -> answerOnceSettled(request, found(request)));
      case "status" -> {
        CompletableFuture<List<SendId>> changes = addresses.pendingChanges(request);
        serve(request, () -> showStatus(request, changes.get()));
      }
      case "save" -> lastSave = answers.serve(request, inTurn, () -> save(request));
      case "follow" ->
          serve(
              request,
              () -> new PipeFollow(action, device, answers, orders, request).start(addresses));
      case "list" -> serve(request, () -> list(request));
      default ->
          throw new CommandFailure(
              "\"op\" is send, acknowledge, alert, take, give_back, call_off, save, follow, list, found, members, status, withdraw, tag, reached, team_call, post_notice, count_notice, mute, unmute, off_duty, on_duty or duty.");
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
                    answers.error(request.ref(), action.explain(failure));
                  }
                },
                Thread::startVirtualThread);
      }
    };
  }

  private void save(PipeRequest request)
      throws IOException, InterruptedException, ExecutionException {
    Message message = messageIn(request);
    Messages.saveFile(action, device, message, TypedPaths.parse(required(request.file(), "file")));
    JsonObject saved = new JsonObject().put("file", request.file());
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
      throw new CommandFailure(action.noAnswer() + " An earlier change is still pending.");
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
