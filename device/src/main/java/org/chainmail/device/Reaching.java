package org.chainmail.device;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.content.Acknowledgements;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.CallState;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.people.Person;
import org.chainmail.client.people.PhoneTest;
import org.chainmail.client.people.Reached;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.host.Callback;
import org.chainmail.device.sending.Wakes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.OffDuty;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.SummonsReport;
import org.chainmail.wire.authority.TestCall;

/** Finds out how far urgent messages have got, under the rules of {@link DeviceCore}. */
public final class Reaching {
  /** Time for a device that is online to say that it has a message. */
  private static final long GRACE_MILLIS = 10_000;

  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private final DeviceParts parts;

  Reaching(DeviceParts parts) {
    this.parts = parts;
  }

  /**
   * For each person whom it calls or who has answered. Only its author hears of pushes and pages.
   */
  public void of(Message urgent, Callback<List<Reached>> result) {
    of(urgent, annotationsOf(urgent).callOf(urgent), result);
  }

  /** The same, for a caller that has read the call's state already. */
  public void of(Message urgent, CallState call, Callback<List<Reached>> result) {
    List<UserId> free = call.named().stream().filter(it -> !call.bound().contains(it)).toList();
    if (call.alert().isEmpty() || free.isEmpty()) {
      of(urgent, call.answers(), result);
      return;
    }
    parts.attention.absences(
        free,
        result.after(
            away -> {
              Set<UserId> off = new HashSet<>(Lists.transform(away, it -> it.person().user()));
              sparing(
                  OffDuty.sparedAmong(free, off::contains, this::isGone),
                  urgent,
                  call.answers(),
                  result);
            }));
  }

  private boolean isGone(UserId user) {
    Person.Reach reach = parts.loadedColleagues().of(List.of(user)).getFirst().reach();
    return reach == Person.Reach.LEFT || reach == Person.Reach.SUSPENDED;
  }

  private void sparing(
      List<UserId> offDuty,
      Message alert,
      Acknowledgements answers,
      Callback<List<Reached>> result) {
    List<UserId> called = new ArrayList<>(answers.outstanding());
    called.removeAll(offDuty);
    List<Reached> spared =
        offDuty.stream().map(it -> new Reached(it, Reached.Stage.OFF_DUTY, false, false)).toList();
    of(
        alert,
        new Acknowledgements(answers.given(), called, List.of()),
        result.from(all -> Stream.concat(all.stream(), spared.stream()).toList()));
  }

  void of(Message urgent, Acknowledgements answers, Callback<List<Reached>> result) {
    parts
        .readMarks(urgent.conversation())
        .fetchAll(result.after(marks -> withMarks(urgent, answers, marks, result)));
  }

  /** Whether the authority has taken all of this device's saved calls, once it has been tried. */
  public void areCallsTaken(Callback<Boolean> result) {
    Wakes wakes = parts.background.wakes();
    wakes.beforeClosing(() -> result.accept(!wakes.hasUntakenCalls()));
  }

  /** Starts a test call to the user's phones, or asks after the last. */
  public void testPhone(boolean starts, Callback<PhoneTest> result) {
    parts.askAuthority(
        AuthorityRequest.newBuilder().setTestCall(starts),
        result.from(
            reply -> {
              TestCall call = reply.getTestCall();
              return new PhoneTest(
                  call.getPhones(),
                  call.getTaken(),
                  call.getFailed(),
                  call.getAsker(),
                  call.getLost());
            }));
  }

  private void withMarks(
      Message urgent,
      Acknowledgements answers,
      Map<UserId, ReadMark> marks,
      Callback<List<Reached>> result) {
    if (answers.outstanding().isEmpty()
        || !urgent.author().equals(parts.user())
        || Math.abs(parts.clock.now().hospitalMillis() - urgent.newsSinceMillis()) < GRACE_MILLIS) {
      SummonsReport unasked =
          SummonsReport.newBuilder()
              .addAllWoken(Lists.transform(answers.outstanding(), UserId::name))
              .build();
      result.accept(reached(urgent, answers, marks, Optional.of(unasked)));
      return;
    }
    Consumer<Optional<SummonsReport>> once =
        parts.steps.within(
            PATIENCE,
            Optional.empty(),
            report -> result.accept(reached(urgent, answers, marks, report)));
    parts.askAuthority(
        AuthorityRequest.newBuilder().setSummonsOf(Protos.bytes(urgent.hash())),
        Callback.of(
            reply -> {
              restateIfUncalled(urgent, answers, reply.getSummonsReport());
              once.accept(Optional.of(reply.getSummonsReport()));
            },
            _ -> once.accept(Optional.empty())));
  }

  private void restateIfUncalled(Message urgent, Acknowledgements answers, SummonsReport report) {
    Set<String> called = new HashSet<>(report.getWokenList());
    called.addAll(report.getUnwokenList());
    if (!called.containsAll(Lists.transform(answers.outstanding(), UserId::name))) {
      parts.background.openCalls().watch(urgent, /* pressing= */ true);
    }
  }

  /** Only the authority's word makes someone count as being called. */
  private static List<Reached> reached(
      Message urgent,
      Acknowledgements answers,
      Map<UserId, ReadMark> marks,
      Optional<SummonsReport> report) {
    List<Reached> all = new ArrayList<>();
    Set<String> woken =
        new HashSet<>(report.orElse(SummonsReport.getDefaultInstance()).getWokenList());
    Set<String> paged =
        new HashSet<>(report.orElse(SummonsReport.getDefaultInstance()).getPagedList());
    for (UserId user : answers.outstanding()) {
      Reached.Stage stage =
          stageOf(urgent, marks.getOrDefault(user, ReadMark.NONE), woken.contains(user.name()));
      all.add(
          new Reached(
              user,
              stage,
              paged.contains(user.name()),
              report.isEmpty() && stage == Reached.Stage.NOT_WOKEN));
    }
    answers
        .given()
        .forEach(it -> all.add(new Reached(it.author(), Reached.Stage.ACKNOWLEDGED, false, false)));
    all.sort(Comparator.comparing(Reached::stage));
    return all;
  }

  private static Reached.Stage stageOf(Message urgent, ReadMark mark, boolean woken) {
    if (mark.seen().contains(urgent.index())) {
      return Reached.Stage.READ;
    }
    if (mark.received() > urgent.index()) {
      return Reached.Stage.DEVICE;
    }
    return woken ? Reached.Stage.CALLING : Reached.Stage.NOT_WOKEN;
  }

  void endNeedlessCalls() {
    new CallsOnUser(parts).review();
  }

  Annotations annotationsOf(Message message) {
    ConversationHistory part = new ConversationHistory(message.conversation(), parts);
    return new ConversationReading(parts.user(), part)
        .annotationsSince(message.index(), part.summary());
  }
}
