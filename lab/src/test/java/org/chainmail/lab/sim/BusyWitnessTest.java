package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.chainmail.client.Outcome;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.wire.witness.Answer;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dossier;
import org.junit.jupiter.api.Test;

/** The witnesses are far behind with reports. */
class BusyWitnessTest extends DisasterWard {
  private final Control removal = new Control.Members(List.of(nurse.user()), List.of());

  @Test
  void aRemovalIsRecordedThoughNoOtherReportIsTaken() {
    editBulletins(it -> IntStream.range(0, it.getPartitions()).forEach(it::addUnreachable));

    assertThat(outcomeOf(sister, removal)).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void anAnswerCountsHoweverLateItIs() {
    NavigableMap<Long, List<Answer>> byDueTime = new TreeMap<>();
    editBulletins(
        it -> {
          byDueTime
              .computeIfAbsent(world.millis() + 20_000, _ -> new ArrayList<>())
              .addAll(it.getAnswersList());
          it.clearAnswers();
          Iterables.consumingIterable(byDueTime.headMap(world.millis()).values())
              .forEach(it::addAllAnswers);
        });

    assertThat(outcomeOf(sister, removal)).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void theAnswerToARemovalHoldsNoEarlierOne() {
    Control addition =
        new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false)));
    List<Answer> answers = new ArrayList<>();
    editBulletins(it -> answers.addAll(it.getAnswersList()));

    for (Control change : List.of(removal, addition, removal, addition, removal)) {
      assertThat(outcomeOf(sister, change)).isInstanceOf(Outcome.Saved.class);
    }

    assertThat(answers)
        .flatMap(Answer::getDossiersList)
        .map(Dossier::getRemovalsCount)
        .containsExactly(1, 1, 1);
  }

  @Test
  void aQuietOpenConversationStaysConfirmedOnAShortAnswerEveryOtherRound() {
    send(sister, "obs at ten");
    doctor.run(it -> it.heads().watch(ward));
    List<Dossier> dossiers = new ArrayList<>();
    editBulletins(doctor, it -> dossiers.addAll(it.getDossiersList()));
    settle();
    assertThat(dossiers).isNotEmpty().noneMatch(Dossier::hasSeat);
    dossiers.clear();

    List<Boolean> confirmed = new ArrayList<>();
    for (int i = 0; i < 240; i++) {
      doctor.run(it -> confirmed.add(it.heads().confirmation(ward).isPresent()));
      world.runFor(Duration.ofMillis(250));
    }

    assertThat(confirmed).containsOnly(true);
    assertThat(dossiers).hasSizeBetween(5, 7);
  }

  private void editBulletins(Consumer<Bulletin.Builder> edit) {
    editBulletins(sister, edit);
  }

  private void editBulletins(SimulatedDevice device, Consumer<Bulletin.Builder> edit) {
    device.setLie(
        ServerRole.WITNESS,
        frame -> {
          try {
            Bulletin.Builder bulletin = Bulletin.parseFrom(frame).toBuilder();
            edit.accept(bulletin);
            return List.of(bulletin.build().toByteArray());
          } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
          }
        });
    settle();
  }
}
