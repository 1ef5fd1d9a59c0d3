package org.chainmail.cli;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Place;
import org.chainmail.cluster.Waiting;
import org.chainmail.connectors.operations.Alerting;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "alert",
    description = "Send an urgent message that one person takes, and show who.")
final class AlertCommand extends SendCommand {
  private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

  @Option(
      names = "--then",
      paramLabel = "ROLE",
      description = "The on-call role that is called too if nobody takes it in time.")
  @Nullable String role;

  @Option(
      names = "--after",
      paramLabel = "SECONDS",
      description = "How long the ward has, and then the role. Default: 300.")
  @Nullable Duration after;

  @Option(
      names = "--watch",
      paramLabel = "SECONDS",
      description = "How long to wait for a taker. Default: until you must phone.")
  @Nullable Duration watch;

  @Override
  boolean runsForLong() {
    return true;
  }

  @Override
  void checkUsage() {
    super.checkUsage();
    if (text.equals("-")) {
      throw misuse("An alert is one message, so it is not read from '-'.");
    }
    try {
      var _ = Alerting.terms(after, role);
    } catch (MalformedException e) {
      throw misuse("Nothing was sent, because " + e.getMessage() + ".");
    }
  }

  @Override
  Content words() {
    return super.words().asAlert(Alerting.terms(after, role));
  }

  @Override
  int run(Device device) throws Exception {
    urgent = true;
    int status = super.run(device);
    if (status != Exit.DONE || saved().isEmpty()) {
      return status;
    }
    Place place = saved().orElseThrow();
    Message alert = Messages.at(this, List.of(device.conversation(place.part())), place.index());
    if (device.alerts().stateOf(alert).get().isEmpty()) {
      tell("It went to a role as an urgent message, which the first acknowledgement settles.");
      return Exit.DONE;
    }
    return follow(device, alert);
  }

  private int follow(Device device, Message alert) throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    String told = "";
    while (true) {
      AlertState state = device.alerts().stateOf(alert).get().orElseThrow();
      if (!state.describe().equals(told)) {
        told = state.describe();
        print("#%d: %s.".formatted(alert.index(), told), Alerting.json(alert, state, user()));
      }
      if (state.stage() == AlertState.Stage.PHONE) {
        tell(
            "PHONE. Nobody is known to have taken it. It keeps calling until 'chainmail call-off'.");
        return Exit.PENDING;
      }
      if (!state.isOpen() && state.stage() != AlertState.Stage.UNDECIDED) {
        awaitTellingRoles(device, patience);
        return Exit.DONE;
      }
      if (lastingTrouble().isPresent()) {
        throw new CommandFailure(noAnswer());
      }
      if (watch != null && System.nanoTime() - startNanos >= watch.toNanos()) {
        if (role != null) {
          tell(
              "Its words reach the role only while one of your devices runs. Otherwise the role is told to phone you.");
        }
        return watch.isZero() ? Exit.DONE : Exit.PENDING;
      }
      Thread.sleep(LOOK_AGAIN);
    }
  }

  /** Those on call may still have to be told. */
  static void awaitTellingRoles(Device device, Duration patience) {
    boolean _ =
        Waiting.until(
            patience, () -> !device.thread().call(it -> it.alerts().isTellingRoles()).join());
  }
}
