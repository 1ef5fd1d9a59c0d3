package org.chainmail.connectors.pipe;

import static org.chainmail.connectors.pipe.PipeRequest.required;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.people.Reached;
import org.chainmail.client.people.TeamCall;
import org.chainmail.connectors.operations.Attention;
import org.chainmail.connectors.operations.BoardNotices;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.operations.TeamCalling;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.UserId;

/** Serves a pipe's requests about reaching people, and about being left in peace. */
record PagerRequests(Caller action, Device device, PipeAddresses addresses, Answers answers) {
  private static final Duration LONGEST_WATCH = Duration.ofHours(1);

  void mute(PipeRequest request, boolean muted) throws InterruptedException, ExecutionException {
    Conversation conversation = addresses.existing(request).getLast();
    if (Successors.stored(conversation).isEmpty()) {
      action.await(conversation.catchUp());
    }
    action.await(conversation.setMuted(muted));
    answers.answer(request, "muted", Attention.json(conversation.id(), muted));
  }

  void goOffDuty(PipeRequest request) throws IOException, InterruptedException, ExecutionException {
    Instant until = Attention.timeIn(required(request.until(), "until"));
    Optional<UserId> cover = Optional.ofNullable(request.cover()).map(UserId::typed);
    action.await(device.goOffDuty(until, cover));
    answers.answer(request, "duty", Attention.json(device.user(), device.absence().get()));
  }

  void comeOnDuty(PipeRequest request) throws InterruptedException, ExecutionException {
    action.await(device.comeOnDuty());
    answers.answer(request, "duty", Attention.json(device.user(), Optional.empty()));
  }

  /** {@code changed} completes once the changes that were asked for before have ended. */
  void showDuty(PipeRequest request, CompletableFuture<?> changed)
      throws InterruptedException, ExecutionException {
    UserId user = UserId.typed(required(request.user(), "user"));
    changed.get();
    answers.answer(
        request, "duty", Attention.json(user, Attention.absenceOf(action, device, user)));
  }

  void showReached(PipeRequest request) throws InterruptedException, ExecutionException {
    Message urgent =
        Messages.at(action, addresses.existing(request), required(request.index(), "index"));
    List<Reached> all = Messages.reached(action, device, urgent);
    answers.answer(
        request, "reached", new JsonObject().put("people", Lists.transform(all, Messages::json)));
  }

  /** Keeps the call's places, and gives the work that looks its roles up. */
  Answers.Work callTeam(PipeRequest request) {
    Content words = Content.of(required(request.text(), "text"));
    List<String> roles = required(request.roles(), "roles");
    List<SendId> places = TeamCalling.keepPlaces(device, roles);
    return () ->
        awaitSent(request, TeamCalling.start(action, device, request.id(), roles, words, places));
  }

  private void watch(PipeRequest request, SendId id) {
    Thread.startVirtualThread(
        () -> {
          try {
            TeamCalling.watch(
                device,
                id,
                LONGEST_WATCH,
                leg -> answers.answer(request, "team", TeamCalling.json(leg)));
          } catch (InterruptedException | ExecutionException | RuntimeException e) {
            answers.error(request.ref(), e);
          }
        });
  }

  private void awaitSent(PipeRequest request, SendId id)
      throws InterruptedException, ExecutionException {
    if (answers.order() == Order.AS_GIVEN) {
      watch(request, id);
    }
    BooleanSupplier isSent =
        () ->
            device.onCall().teamCall(id).join().stream()
                .flatMap(it -> it.legs().stream())
                .allMatch(leg -> leg.call().isPresent() || leg.failure().isPresent());
    answers.alsoAwait(isSent);
    boolean _ = action.waitsUntil(isSent);
    List<TeamCall.Leg> legs = device.onCall().teamCall(id).get().orElseThrow().legs();
    answers.answer(
        request,
        "team_called",
        new JsonObject().put("id", id).put("roles", Lists.transform(legs, TeamCalling::json)));
  }

  void postNotice(PipeRequest request) throws InterruptedException, ExecutionException {
    String audience = required(request.audience(), "audience");
    BoardNotices.Posted posted =
        BoardNotices.post(action, device, audience, request.id(), required(request.text(), "text"));
    answers.alsoAwait(
        () ->
            posted.sends().stream()
                .noneMatch(
                    it -> device.outcome(it).join().orElse(null) instanceof Outcome.Pending));
    answers.answer(request, "posted", posted.json());
  }

  void countNotice(PipeRequest request) throws InterruptedException, ExecutionException {
    String audience = required(request.audience(), "audience");
    answers.answer(
        request,
        "count",
        BoardNotices.json(BoardNotices.count(action, device, audience, request.id())));
  }

  void acknowledge(PipeRequest request, Message notice)
      throws InterruptedException, ExecutionException {
    action.await(device.boards().acknowledge(notice));
    answers.answer(request, "acknowledged", new JsonObject());
  }
}
