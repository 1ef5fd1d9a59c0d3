package org.chainmail.device;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.Notice;
import org.chainmail.client.Summary;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Place;
import org.chainmail.client.people.Person;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.text.Legible;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.host.Callback;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;

/**
 * Tells the user once someone who took an alert of theirs in this shift can no longer read it. The
 * ward is not called again, since nothing shows whether the taker had dealt with it.
 */
final class AlertTakers {
  private static final String NOTE = "alert-takers";
  private static final int MOST = 1000;
  private static final int USERS_PER_LOOKUP = 50;

  /** Nothing announces a suspension. */
  private static final long AGAIN_MILLIS = 60_000;

  /** One that has been told of stays listed, so that a dismissed notice does not come back. */
  private record Taken(Place alert, UserId taker, boolean onCall, long sinceMillis, boolean told) {
    static Taken read(Decoder in) {
      return new Taken(
          new Place(ConversationId.read(in), in.u64()),
          UserId.read(in),
          in.u8() == 1,
          in.u64(),
          in.u8() == 1);
    }

    void write(Encoder out) {
      alert.part().write(out).u64(alert.index()).name(taker.name());
      out.u8(onCall ? 1 : 0).u64(sinceMillis).u8(told ? 1 : 0);
    }

    Taken asTold() {
      return new Taken(alert, taker, onCall, sinceMillis, true);
    }
  }

  private final DeviceParts parts;
  private final Task task;

  AlertTakers(DeviceParts parts) {
    this.parts = parts;
    task = parts.steps.task(this::lookUp);
  }

  static boolean areWatched(DeviceStore store) {
    return !stored(store).isEmpty();
  }

  void resume() {
    parts.readiness.whenCaughtUp(task::inNextStep);
  }

  void watch(Message own, AlertState.Taking taking) {
    Place alert = Place.of(own);
    List<Taken> all = new ArrayList<>(stored(parts.store));
    if (all.stream().noneMatch(it -> it.alert.equals(alert) && it.taker.equals(taking.user()))) {
      all.removeIf(it -> it.alert.equals(alert));
      all.add(new Taken(alert, taking.user(), taking.isOnCall(), own.newsSinceMillis(), false));
      save(all.subList(Math.max(0, all.size() - MOST), all.size()));
    }
    task.in(AGAIN_MILLIS);
  }

  private void lookUp() {
    long oldMillis = parts.clock.now().earliestMillis() - RecentMessages.SHIFT.toMillis();
    List<Taken> all = stored(parts.store);
    List<Taken> recent = all.stream().filter(it -> it.sinceMillis >= oldMillis).toList();
    if (recent.size() < all.size()) {
      save(recent);
    }
    List<UserId> takers =
        recent.stream().filter(it -> !it.told).map(Taken::taker).distinct().toList();
    if (!takers.isEmpty()) {
      task.in(AGAIN_MILLIS);
    }
    if (parts.readiness.isUpToDate()) {
      for (List<UserId> some : Lists.partition(takers, USERS_PER_LOOKUP)) {
        parts.loadedColleagues().lookUp(some, Callback.of(this::judgeSoon, _ -> {}));
      }
    }
  }

  private void judgeSoon(List<Person> takers) {
    parts.steps.task(() -> judge(takers)).inNextStep();
  }

  private void judge(List<Person> takers) {
    List<Taken> before = stored(parts.store);
    List<Taken> after = new ArrayList<>(before);
    for (Person taker : takers) {
      after.replaceAll(
          it -> !it.told && it.taker.equals(taker.user()) && isGone(taker, it) ? it.asTold() : it);
    }
    if (!after.equals(before)) {
      save(after);
    }
  }

  /** If so, and the alert is still theirs, the user has now been told. */
  private boolean isGone(Person taker, Taken taken) {
    Summary ward = new CallStatements(parts).newest(taken.alert.part());
    Optional<String> fate =
        switch (taker.reach()) {
          case SUSPENDED -> Optional.of("is suspended");
          case LEFT -> Optional.of("has left the hospital");
          case NO_DEVICE -> Optional.of("no longer has a device");
          case DEVICE ->
              Optional.of("is no longer a member there")
                  .filter(_ -> !taken.onCall && !ward.members().containsKey(taker.user()));
        };
    if (fate.isPresent() && isStillTheirs(taken)) {
      String text =
          "%s took your alert #%d in “%s”, and %s. Find out whether it was dealt with, or send a new alert."
              .formatted(
                  taker.distinctName(),
                  taken.alert.index(),
                  Legible.line(ward.title()),
                  fate.get());
      String id = "taker-" + taken.alert.part() + "-" + taken.alert.index() + "-" + taker.user();
      parts.listeners.notice(
          new Notice(id, Notice.Kind.TAKER_GONE, text, parts.steps.wallMillis()));
    }
    return fate.isPresent();
  }

  private boolean isStillTheirs(Taken taken) {
    return new ConversationHistory(taken.alert.part(), parts)
        .messageAt(taken.alert.index())
        .flatMap(new AlertAnswers(parts)::stateOf)
        .filter(it -> it.isWith(taken.taker))
        .isPresent();
  }

  private static List<Taken> stored(DeviceStore store) {
    return store.note(NOTE, in -> in.list(Taken::read)).orElse(List.of());
  }

  private void save(List<Taken> all) {
    parts.store.putNote(NOTE, new Encoder().list(all, Taken::write).toBytes());
  }
}
