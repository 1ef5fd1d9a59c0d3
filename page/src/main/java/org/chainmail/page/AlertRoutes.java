package org.chainmail.page;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.text.Legible;
import org.chainmail.device.AlertAnswers;
import org.chainmail.device.ConversationCore;
import org.chainmail.protocol.UserId;

/** Alerts, which one person takes, and the test of whether a call would be heard. */
record AlertRoutes(Session session) {
  void addTo(Routes routes) {
    routes.post("take", this::take);
    routes.post("give-back", this::giveBack);
    routes.add("POST test-phone", this::testPhone);
  }

  /** The answer says only that it is on its way. The alert's row will say who has it. */
  private void take(ConversationCore part, Call call) {
    Citing.withStored(
        part,
        call.request().json().number("index"),
        call,
        alert -> session.device().alerts().offerToTake(alert, call.untilQueued(call::done)));
  }

  private void giveBack(ConversationCore part, Call call) {
    AlertAnswers alerts = session.device().alerts();
    Citing.withStored(
        part,
        call.request().json().number("index"),
        call,
        alert -> {
          Optional<String> objection =
              alerts.stateOf(alert).flatMap(it -> alerts.objectionToGivingBack(alert, it));
          if (objection.isPresent()) {
            throw Problem.badRequest("Nothing was done, because " + objection.get() + ".");
          }
          alerts.postGivingBack(alert, call.untilQueued(call::done));
        });
  }

  private void testPhone(Call call) {
    session.requireOnline();
    session
        .device()
        .reaching()
        .testPhone(
            call.request().json().flag("starts"),
            call.then(
                test ->
                    call.answer(
                        new Shown.PhoneTest(
                            test.describe(),
                            test.isOver(),
                            test.hasPassed(),
                            test.includesThisDevice()))));
  }

  static Alert termsIn(Fields asked) {
    Alert terms = Alert.USUAL.after(Duration.ofSeconds(asked.number("seconds")));
    return asked.optionalText("role").map(terms::then).orElse(terms);
  }

  static Shown.AlertTerms view(Alert terms) {
    return new Shown.AlertTerms(
        terms.patience().toSeconds(), terms.role().map(Legible::line).orElse(null));
  }

  static Shown.Alert view(AlertState state, List<UserId> bound, People people, UserId me) {
    Optional<AlertState.Taking> taking = state.taking();
    return new Shown.Alert(
        view(state.terms()),
        Shown.word(state.stage()),
        taking.map(it -> people.of(it.user())).orElse(null),
        taking.filter(AlertState.Taking::isOnCall).isPresent(),
        taking.map(it -> it.remark().atMillis()).orElse(0L),
        state.taker().isPresent() && taking.orElseThrow().mayBeUndoneBy(me),
        state.givenBack().map(it -> people.of(it.sender())).orElse(null),
        state.copy().isPresent(),
        state.roleFailed(),
        state.passOnAtMillis(),
        state.phoneAtMillis(),
        people.of(bound));
  }
}
