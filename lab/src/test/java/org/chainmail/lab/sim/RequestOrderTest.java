package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Patient;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.TeamCalls;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A device's requests of every kind take effect in the order given, or are refused. */
class RequestOrderTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("request.seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughOutagesRestartsAndAColleaguesChanges(long seed) {
    new Shift(seed).run(/* troubled= */ true);
  }

  @Test
  void withNoTroubleEveryOneIsSaved() {
    Shift shift = new Shift(0);
    shift.run(/* troubled= */ false);

    assertThat(shift.given).allMatch(it -> it.outcome instanceof Outcome.Saved);
    assertThat(shift.given.stream().map(it -> it.kind)).containsAll(EnumSet.allOf(Kind.class));
  }

  private enum Kind {
    SAY,
    FILE,
    REPLY,
    CORRECT,
    WITHDRAW,
    TAG,
    ADD,
    REMOVE,
    BY_TITLE,
    TO_ROLE,
    TEAM_CALL,
    TO_COLLEAGUE,
    JAVA_SEND,
    JAVA_RENAME
  }

  private static final class Given implements SendWatcher {
    final SimulatedDevice device;
    final int number;
    final Kind kind;
    final SendId id;
    final long atMillis;
    final Optional<Patient> meant;
    boolean isQueued;
    boolean hasFailed;
    @Nullable Outcome outcome;

    Given(
        SimulatedDevice device,
        int number,
        Kind kind,
        SendId id,
        long atMillis,
        Optional<Patient> meant) {
      this.device = device;
      this.number = number;
      this.kind = kind;
      this.id = id;
      this.atMillis = atMillis;
      this.meant = meant;
    }

    String words() {
      return "request " + number;
    }

    @Override
    public void onWaiting(Optional<ConversationId> conversation) {
      device.onceDurable(() -> isQueued = true);
    }

    @Override
    public void onQueued(ConversationId conversation) {
      device.onceDurable(() -> isQueued = true);
    }

    @Override
    public void onFailed(ChainmailException why) {
      device.onceDurable(() -> hasFailed = true);
    }

    @Override
    public String toString() {
      return number + " " + kind + " " + (hasFailed ? "failed" : outcome);
    }
  }

  private static final class Shift extends DisasterWard {
    private static final UserId ROLE = new UserId("@cardiology");
    private static final Address CARDIOLOGY = new Address.Role(ROLE.name(), Optional.empty());
    private static final int REQUESTS = 80;

    /** A colleague's change that comes this soon after a request may count as the earlier one. */
    private static final long RACE_MILLIS = 5000;

    final List<Given> given = new ArrayList<>();
    private final Map<SendId, Long> rivalTags = new HashMap<>();
    private final Map<SendId, Long> rivalRemovals = new HashMap<>();
    private final SplittableRandom random;
    private final UserId porter;
    private final long order;
    private final long mistake;
    private boolean isPorterIn;
    private int life;

    Shift(long seed) {
      random = new SplittableRandom(seed);
      porter = enrol("porter").user();
      site.authority().listRole(ROLE, List.of(nurse.user()), 300);
      post(doctor, Content.of("5000 units"));
      post(doctor, Content.of("wrong ward"));
      order = held(doctor, "5000 units").index();
      mistake = held(doctor, "wrong ward").index();
    }

    void run(boolean troubled) {
      List<Kind> kinds = List.of(Kind.values());
      for (int number = 0; number < REQUESTS; number++) {
        if (troubled && random.nextInt(5) == 0) {
          makeTrouble();
        }
        give(number, kinds.get(random.nextInt(kinds.size())));
        world.runFor(Duration.ofMillis(random.nextBoolean() ? 1 : random.nextInt(1500)));
      }
      world.runFor(Duration.ofMinutes(6));
      given.forEach(it -> it.outcome = now(doctor, core -> core.outcome(it.id)).orElse(null));
      checkEnds();
      checkOrder();
      checkMessages();
      checkChanges();
    }

    private void makeTrouble() {
      switch (random.nextInt(6)) {
        case 0 -> {
          life++;
          doctor.machine().cutPower();
          doctor.start();
        }
        case 1 -> after(random.nextInt(20_000), doctor.machine().unplug());
        case 2 -> after(random.nextInt(6) == 0 ? 130_000 : 9000, doctor.machine().unplug());
        case 3 -> relay.nodes().forEach(it -> after(4000, it.machine().unplug()));
        case 4 ->
            sister.run(
                core -> {
                  SendId id = core.newSendId();
                  rivalTags.put(id, world.millis());
                  Patient other = new Patient("Rival", "R" + rivalTags.size());
                  core.conversation(ward).tag(Optional.of(other), id, SendWatcher.NONE);
                });
        default ->
            sister.run(
                core -> {
                  SendId id = core.newSendId();
                  rivalRemovals.put(id, world.millis());
                  core.conversation(ward)
                      .changeMembers(List.of(porter), List.of(), id, SendWatcher.NONE);
                });
      }
    }

    private void after(long millis, Runnable then) {
      world.after(Duration.ofMillis(millis), then);
    }

    /** As a command that is slow, and that ends with its process. */
    private void later(Consumer<DeviceCore> then) {
      int asked = life;
      after(
          random.nextInt(8000),
          () -> {
            if (life == asked) {
              doctor.run(then);
            }
          });
    }

    private void give(int number, Kind wanted) {
      Kind kind = wanted == Kind.ADD || wanted == Kind.REMOVE ? nextChangeOfPorter() : wanted;
      doctor.run(
          core -> {
            SendId id = core.newSendId();
            Given request =
                new Given(
                    doctor,
                    number,
                    kind,
                    kind == Kind.TEAM_CALL ? TeamCalls.sendOf(id, ROLE) : id,
                    world.millis(),
                    Patient.inTitle(core.conversation(ward).titleAsMeant()));
            given.add(request);
            give(core, request, id);
          });
    }

    private Kind nextChangeOfPorter() {
      isPorterIn = !isPorterIn;
      return isPorterIn ? Kind.ADD : Kind.REMOVE;
    }

    private void give(DeviceCore core, Given it, SendId id) {
      SendOptions options = SendOptions.DEFAULT.withId(id);
      Address here = new Address.Part(ward);
      Content words = Content.of(it.words());
      Optional<Long> none = Optional.empty();
      Deed say = new Deed.Say(words, none, none, Optional.empty());
      Consumer<Deed> ask = deed -> core.requests().submit(new Request(here, deed, options), it);
      switch (it.kind) {
        case SAY -> ask.accept(say);
        case REPLY -> ask.accept(new Deed.Say(words, Optional.of(order), none, Optional.empty()));
        case CORRECT -> ask.accept(new Deed.Say(words, none, Optional.of(order), Optional.empty()));
        case WITHDRAW -> ask.accept(new Deed.Withdraw(mistake));
        case TAG -> ask.accept(new Deed.Tag(Optional.of(new Patient("Own", "H" + it.number))));
        case ADD -> ask.accept(new Deed.Members(List.of(), List.of(porter), Optional.empty()));
        case REMOVE -> ask.accept(new Deed.Members(List.of(porter), List.of(), Optional.empty()));
        case FILE -> {
          OutgoingFile chart = new OutgoingFile("chart", "text/plain", new byte[300_000]);
          FileSource slow = (_, read) -> later(_ -> read.accept(Optional.of(chart)));
          Deed attach = new Deed.Say(words, none, none, Optional.of("chart"));
          core.requests().submit(new Request(here, attach, options), Optional.empty(), slow, it);
        }
        case BY_TITLE -> {
          SendId place = core.newSendId();
          core.requests().keepPlace(place, ward.toString().substring(0, 12));
          Request found =
              new Request(
                  here,
                  new Deed.Say(
                      words.about(new Patient("Named", "N")), none, none, Optional.empty()),
                  options);
          later(now -> now.requests().submit(found, Optional.of(place), FileSource.NONE, it));
        }
        case TO_ROLE -> core.requests().submit(new Request(CARDIOLOGY, say, options), it);
        case TEAM_CALL -> core.teamCalls().start(id, Map.of(ROLE, ROLE.name()), words);
        case TO_COLLEAGUE ->
            core.requests()
                .submit(new Request(new Address.Colleague(nurse.user()), say, options), it);
        case JAVA_SEND -> core.conversation(ward).send(Payload.ofText(it.words()), options, it);
        case JAVA_RENAME -> core.conversation(ward).rename("Ward " + it.number, id, it);
      }
    }

    /** Whoever was told that a request is queued learns how it ended. */
    private void checkEnds() {
      List<String> notices =
          now(doctor, core -> core.notices().stream().map(it -> it.id()).toList());
      for (Given it : given) {
        assertThat(it.outcome).as("%s", it).isNotEqualTo(Outcome.PENDING);
        if (it.hasFailed) {
          assertThat(it.outcome).as("%s", it).isNull();
        } else if (it.isQueued && it.outcome == null) {
          assertThat(notices).as("%s", it).contains("call-" + it.id);
        }
      }
    }

    private void checkOrder() {
      Map<ConversationId, Long> last = new HashMap<>();
      for (Given it : given) {
        if (it.outcome instanceof Outcome.Saved saved) {
          Long before = last.put(saved.receipt().conversation(), saved.index());
          assertThat(saved.index())
              .as("%s among %s", it, given)
              .isGreaterThan(Objects.requireNonNullElse(before, 0L));
        }
      }
    }

    /** As a colleague reads them: each once if it was saved, and under the patient it was for. */
    private void checkMessages() {
      Set<Kind> silent = Set.of(Kind.WITHDRAW, Kind.TAG, Kind.ADD, Kind.REMOVE, Kind.JAVA_RENAME);
      Set<Kind> byTitle = Set.of(Kind.SAY, Kind.FILE, Kind.JAVA_SEND);
      List<Message> read =
          now(nurse, DeviceCore::conversationIds).stream()
              .flatMap(id -> messagesOn(nurse, id).stream())
              .toList();
      for (Given it : given) {
        List<Message> found = read.stream().filter(m -> words(m).equals(it.words())).toList();
        boolean isSaid = it.outcome instanceof Outcome.Saved && !silent.contains(it.kind);
        assertThat(found).as("%s", it).hasSize(isSaid ? 1 : 0);
        if (isSaid && byTitle.contains(it.kind)) {
          assertThat(found.getFirst().content().flatMap(Content::patient))
              .as("%s", it)
              .isEqualTo(it.meant);
        }
      }
      String lastCorrection =
          given.stream()
              .filter(it -> it.kind == Kind.CORRECT && it.outcome instanceof Outcome.Saved)
              .map(Given::words)
              .reduce("5000 units", (_, later) -> later);
      Message first = held(nurse, "5000 units");
      assertThat(words(from(first, nurse).successorOf(first).orElse(first)))
          .isEqualTo(lastCorrection);
    }

    /** None lands on top of a colleague's that was made while it waited. */
    private void checkChanges() {
      for (Given it : given) {
        if (it.outcome instanceof Outcome.Saved own
            && (it.kind == Kind.TAG || it.kind == Kind.ADD)) {
          (it.kind == Kind.TAG ? rivalTags : rivalRemovals)
              .forEach(
                  (id, atMillis) -> {
                    if (atMillis > it.atMillis + RACE_MILLIS
                        && now(sister, core -> core.outcome(id)).orElse(null)
                            instanceof Outcome.Saved rival) {
                      assertThat(own.index()).as("%s", it).isLessThan(rival.index());
                    }
                  });
        }
      }
    }
  }
}
