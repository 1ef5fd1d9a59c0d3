package org.chainmail.cli;

import static org.chainmail.cli.PipeRequest.required;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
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
import org.chainmail.cluster.Waiting;
import org.chainmail.device.TeamCalls;
import org.chainmail.protocol.UserId;

/** Serves a pipe's requests about reaching people, and about being left in peace. */
record PagerRequests(
    DeviceAction action,
    Device device,
    PipeAddresses addresses,
    PipeOutput output,
    LaterWords laterWords) {
  private static final Duration LONGEST_WATCH = Duration.ofHours(1);

  void mute(PipeRequest request, boolean muted, PipeInput.Line line, LaterAttention later)
      throws InterruptedException, ExecutionException {
    Conversation conversation = addresses.existing(request).getLast();
    action.await(conversation.catchUp());
    boolean isSoAlready = conversation.isMuted().get() == muted;
    later.change(
        action, line, /* silences= */ muted, isSoAlready, () -> conversation.setMuted(muted));
    answer(request, "muted", AttentionCommands.json(conversation.id(), muted));
  }

  void goOffDuty(PipeRequest request, PipeInput.Line line, LaterAttention later)
      throws IOException, InterruptedException, ExecutionException {
    Instant until = AttentionCommands.timeIn(required(request.until(), "until"));
    Optional<UserId> cover = Optional.ofNullable(request.cover()).map(UserId::typed);
    later.change(
        action,
        line,
        /* silences= */ true,
        /* isSoAlready= */ false,
        () -> device.goOffDuty(until, cover));
    answer(request, "duty", AttentionCommands.json(device.user(), device.absence().get()));
  }

  void comeOnDuty(PipeRequest request, PipeInput.Line line, LaterAttention later)
      throws InterruptedException, ExecutionException {
    boolean isSoAlready = device.absence().get().isEmpty();
    later.change(action, line, /* silences= */ false, isSoAlready, device::comeOnDuty);
    answer(request, "duty", AttentionCommands.json(device.user(), Optional.empty()));
  }

  void showDuty(PipeRequest request) throws InterruptedException, ExecutionException {
    UserId user = UserId.typed(required(request.user(), "user"));
    answer(
        request,
        "duty",
        AttentionCommands.json(user, AttentionCommands.absenceOf(action, device, user)));
  }

  void showReached(PipeRequest request) throws InterruptedException, ExecutionException {
    Message urgent =
        Messages.at(action, addresses.existing(request), required(request.index(), "index"));
    List<Reached> all = Messages.reached(action, device, urgent);
    answer(
        request, "reached", new JsonObject().put("people", Lists.transform(all, Messages::json)));
  }

  /**
   * Holds up later requests until every role's call is saved, so that the pipe does not end first.
   */
  void callTeam(PipeRequest request, RequestTime came)
      throws InterruptedException, ExecutionException {
    Content words = Content.of(required(request.text(), "text"));
    SendId id =
        TeamCallCommand.start(
            action, device, request.id(), required(request.roles(), "roles"), words, came);
    Thread.startVirtualThread(
        () -> {
          try {
            TeamCallCommand.watch(
                device,
                id,
                LONGEST_WATCH,
                leg -> answer(request, "team", TeamCallCommand.json(leg)));
          } catch (InterruptedException | ExecutionException | RuntimeException e) {
            output.error(request.ref(), FailureReporter.explain(e));
          }
        });
    BooleanSupplier isSent =
        () ->
            device.onCall().teamCall(id).join().stream()
                .flatMap(it -> it.legs().stream())
                .allMatch(leg -> leg.call().isPresent() || leg.failure().isPresent());
    output.alsoAwait(isSent);
    boolean _ = Waiting.until(action.patience, isSent);
    List<TeamCall.Leg> legs = device.onCall().teamCall(id).get().orElseThrow().legs();
    legs.forEach(it -> laterWords.onEarlier(TeamCalls.sendOf(id, it.role())));
    answer(
        request,
        "team_called",
        new JsonObject().put("id", id).put("roles", Lists.transform(legs, TeamCallCommand::json)));
  }

  void postNotice(PipeRequest request) throws InterruptedException, ExecutionException {
    String audience = required(request.audience(), "audience");
    NoticeCommands.Posted posted =
        NoticeCommands.post(
            action, device, audience, request.id(), required(request.text(), "text"));
    output.alsoAwait(
        () ->
            posted.sends().stream()
                .noneMatch(
                    it -> device.outcome(it).join().orElse(null) instanceof Outcome.Pending));
    posted.sends().forEach(laterWords::onEarlier);
    answer(request, "posted", posted.json());
  }

  void countNotice(PipeRequest request) throws InterruptedException, ExecutionException {
    String audience = required(request.audience(), "audience");
    answer(
        request,
        "count",
        NoticeCommands.json(NoticeCommands.count(action, device, audience, request.id())));
  }

  void acknowledge(PipeRequest request, Message notice)
      throws InterruptedException, ExecutionException {
    action.await(device.boards().acknowledge(notice));
    answer(request, "acknowledged", new JsonObject());
  }

  private void answer(PipeRequest request, String event, JsonObject fields) {
    output.emit(fields.put("event", event).put("ref", request.ref()));
  }
}
