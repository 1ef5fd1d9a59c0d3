package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Resumed;
import org.junit.jupiter.api.Test;

class ResumptionsTest {
  private final Resumptions<Long> resumptions = new Resumptions<>(7, 0);
  private long now;

  @Test
  void aLoneSyncLeavesAtOnceAndACrowdBehindItTakesFewRequests() {
    add(0);
    assertThat(resumptions.waitNanos(now)).hasValue(0);
    Resume request = resumptions.next(now);
    LongStream.range(1, 10_000).forEach(this::add);
    assertThat(resumptions.waitNanos(now)).isEmpty();

    int requests = 1;
    for (answerAll(request); resumptions.waitNanos(now).isPresent(); requests++) {
      answerAll(next());
    }

    assertThat(requests).isEqualTo(6);
  }

  @Test
  void everySyncIsAnsweredOnceThroughLostLeadersAndPartialAnswers() {
    SplittableRandom random = new SplittableRandom(1);
    List<Long> resumed = new ArrayList<>();
    List<Long> unknown = new ArrayList<>();
    for (long added = 0; added < 2000 || resumptions.waitNanos(now).isPresent(); ) {
      for (int left = random.nextInt(1, 20); left > 0 && added < 2000; left--) {
        add(added++);
      }
      Resume request = next();
      Resumed.Builder answer = Resumed.newBuilder().setTicket(request.getTicket());
      answer.setAnswered(random.nextInt(request.getDevicesCount() + 1));
      for (int place = 0; place < answer.getAnswered(); place++) {
        if (request.getDevices(place).getSession() % 3 == 0) {
          answer.addUnknown(place);
        }
      }
      if (random.nextInt(4) == 0) {
        resumptions.askAgain();
        assertThat(resumptions.onAnswer(answer.build(), now)).isEmpty();
      } else {
        var answered = resumptions.onAnswer(answer.build(), now).orElseThrow();
        resumed.addAll(answered.resumed());
        unknown.addAll(answered.unknown());
      }
    }

    assertThat(resumed)
        .isEqualTo(LongStream.range(0, 2000).filter(n -> n % 3 > 0).boxed().toList());
    assertThat(unknown).isEqualTo(LongStream.range(0, 667).map(n -> 3 * n).boxed().toList());
  }

  @Test
  void aRepeatTakesThePlaceOfWhatALostLeaderHadAndAClosedSessionLeavesNothing() {
    add(1);
    next();
    resumptions.add(Resume.Device.newBuilder().setSession(1).setMark(9).build(), 1L);
    add(2);
    resumptions.remove(2);

    resumptions.askAgain();

    assertThat(next().getDevicesList()).extracting(Resume.Device::getMark).containsExactly(9L);
  }

  private void add(long session) {
    resumptions.add(Resume.Device.newBuilder().setSession(session).build(), session);
  }

  private Resume next() {
    now += resumptions.waitNanos(now).orElseThrow();
    return resumptions.next(now);
  }

  private void answerAll(Resume request) {
    Resumed.Builder answer = Resumed.newBuilder().setTicket(request.getTicket());
    answer.setAnswered(request.getDevicesCount());
    assertThat(resumptions.onAnswer(answer.build(), now)).isPresent();
  }
}
