package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.chainmail.device.DeviceCore;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Messages that land long after what their authors had seen, as all do once devices lag. */
class LateMessagesTest {
  private static final int LATE_WRITERS = 20;

  /** If the cost grew with the lag, a ward that fell behind would fall further behind. */
  @Test
  void aReaderGoesThroughWhatTheyMissedOnceForAllOfThem() {
    int missed = 400;

    assertThat(entriesReadForLateMessages(missed) - entriesReadForLateMessages(20))
        .isLessThan(2L * missed);
  }

  private static long entriesReadForLateMessages(int missed) {
    BusyWard ward = new BusyWard(1, 2 + LATE_WRITERS, 0, _ -> BusyWard.away(2));
    SimulatedDevice reader = ward.admins.get(1);
    List<SimulatedDevice> late = ward.admins.subList(2, ward.admins.size());
    for (SimulatedDevice writer : late) {
      writer.run(DeviceCore::suspend);
      ward.send(writer);
    }
    chatter(ward, missed);

    long before = reader.entriesRead();
    for (SimulatedDevice writer : late) {
      writer.run(DeviceCore::resume);
      ward.pass(1000);
    }

    assertThat(ward.unsaved()).isZero();
    assertThat(ward.viewOf(reader).shown()).isEqualTo(missed + LATE_WRITERS);
    return reader.entriesRead() - before;
  }

  /** The second time, the reader remembers who wrote other entries in the same slots. */
  @ParameterizedTest
  @CsvSource({"14", "15", "16", "17", "1000"})
  void theirAuthorsLaterWordsAreFoundBehindManyOfOthers(int between) {
    BusyWard ward = new BusyWard(1, 2, 0, _ -> BusyWard.away(2));
    SimulatedDevice reader = ward.admins.getFirst();
    SimulatedDevice desk = ward.admins.getLast();
    SimulatedDevice phone = ward.start(desk.user().name(), BusyWard.away(2));
    ward.pass(5000);

    for (int time = 0; time < 2; time++) {
      phone.run(DeviceCore::suspend);
      ward.send(phone);
      ward.pass(1000);
      ward.send(desk);
      ward.pass(1000);
      long laterWords = ward.viewOf(desk).head().index();
      chatter(ward, between);
      phone.run(DeviceCore::resume);
      ward.pass(5000);

      List<OptionalLong> marks = new ArrayList<>();
      reader.run(
          it ->
              it.conversation(ward.id)
                  .history()
                  .messageAt(laterWords + between + 1)
                  .ifPresent(late -> marks.add(late.overtakenBy())));
      ward.pass(100);
      assertThat(marks).containsExactly(OptionalLong.of(laterWords));
    }
  }

  private static void chatter(BusyWard ward, int messages) {
    for (int i = 0; i < messages; i++) {
      ward.send(ward.admins.getFirst());
    }
    ward.pass(5000);
  }
}
