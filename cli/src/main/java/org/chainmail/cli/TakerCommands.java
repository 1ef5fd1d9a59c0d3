package org.chainmail.cli;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Alerts;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Content;
import org.chainmail.connectors.operations.Alerting;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Messages;
import picocli.CommandLine.Command;

/** The commands that answer an alert. */
final class TakerCommands {
  private TakerCommands() {}

  abstract static class OnAlert extends MessageCommands.OnMessage {
    abstract CompletableFuture<AlertState> act(Alerts alerts, Message alert);

    /** Whether the user got what they asked for. */
    abstract boolean isDone(AlertState state);

    abstract String describe(AlertState state);

    abstract String whilePending();

    @Override
    final int run(Device device) throws Exception {
      Conversation conversation = findToWrite(device, name);
      Message alert =
          messageIn(device, conversation, it -> it.content().flatMap(Content::alert).isPresent());
      Optional<AlertState> outcome = Alerting.outcomeOf(this, act(device.alerts(), alert));
      print(
          outcome.map(this::describe).orElse(whilePending()),
          Alerting.json(alert, outcome, user()));
      if (outcome.isEmpty() || outcome.get().stage() == AlertState.Stage.UNDECIDED) {
        lastingTrouble().ifPresent(this::tell);
        return conclude(conversation, Exit.PENDING);
      }
      if (alert.author().equals(user())) {
        AlertCommand.awaitTellingRoles(device, patience);
      }
      Messages.cautionsAbout(this, device, alert).forEach(this::tell);
      return conclude(conversation, isDone(outcome.get()) ? Exit.DONE : Exit.REFUSED);
    }
  }

  @Command(name = "take", description = "Take an alert, unless someone else has it.")
  static final class Take extends OnAlert {
    @Override
    CompletableFuture<AlertState> act(Alerts alerts, Message alert) {
      return alerts.take(alert);
    }

    @Override
    boolean isDone(AlertState state) {
      return state.isWith(user());
    }

    @Override
    String describe(AlertState state) {
      if (state.stage() == AlertState.Stage.REPLACED) {
        return "NOT yours: it has been corrected or withdrawn. Read it again.";
      }
      return isDone(state) ? "It is yours." : "NOT yours: " + state.describe() + ".";
    }

    @Override
    String whilePending() {
      return "NOT yours yet: there is no receipt. Your take may still be saved, so repeat this to find out.";
    }
  }

  @Command(
      name = "give-back",
      description = "Give an alert back, so that it calls the others again.")
  static final class GiveBack extends OnAlert {
    @Override
    CompletableFuture<AlertState> act(Alerts alerts, Message alert) {
      return alerts.giveBack(alert);
    }

    @Override
    boolean isDone(AlertState state) {
      return !state.isWith(user());
    }

    @Override
    String describe(AlertState state) {
      return "The alert: " + state.describe() + ".";
    }

    @Override
    String whilePending() {
      return "It is STILL yours: there is no receipt, and nobody else is being called. Repeat this, or phone.";
    }
  }

  @Command(name = "call-off", description = "End an alert of yours, having reached someone.")
  static final class CallOff extends OnAlert {
    @Override
    CompletableFuture<AlertState> act(Alerts alerts, Message alert) {
      return alerts.callOff(alert);
    }

    @Override
    boolean isDone(AlertState state) {
      return state.stage() == AlertState.Stage.CALLED_OFF;
    }

    @Override
    String describe(AlertState state) {
      return "The alert: " + state.describe() + ".";
    }

    @Override
    String whilePending() {
      return "It is still calling: there is no receipt. Repeat this.";
    }
  }
}
