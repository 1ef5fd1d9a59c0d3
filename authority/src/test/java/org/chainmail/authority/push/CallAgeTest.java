package org.chainmail.authority.push;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.notes.MemoryNotebook;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.Decrees;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call lasts one shift, whatever is done to the wall clock. */
class CallAgeTest implements Summoner.Means {
  private static final UserId ANN = new UserId("ann");
  private static final UserId BOB = new UserId("bob");

  private final MemoryNotebook notebook = new MemoryNotebook();
  private Instant wall = Instant.parse("2027-01-09T08:00:00Z");
  private long steadyMillis;

  @ParameterizedTest
  @ValueSource(ints = {0, 11, -11, 13, -13})
  void aCallEndsAfterAShiftThoughTheClockIsSetAndTheAuthorityRestarts(int hours)
      throws IOException {
    Summoner summoner = startWithCalls(3 * CallClock.REDATED_AT_ONCE);
    wall = wall.plus(Duration.ofHours(hours));
    run(summoner, Duration.ofHours(2));

    summoner = start();

    run(summoner, Duration.ofMinutes(590));
    assertThat(summoner.calling(BOB).getOpenCount()).isEqualTo(3 * CallClock.REDATED_AT_ONCE);
    run(summoner, Duration.ofMinutes(20));
    assertThat(summoner.calling(BOB).getOpenList()).isEmpty();
  }

  @Test
  void aCallThatIsDatedAheadOfTheClockAtAStartLastsOneShiftMore() throws IOException {
    var _ = startWithCalls(1);
    wall = Instant.EPOCH;

    Summoner summoner = start();

    run(summoner, Duration.ofMinutes(710));
    assertThat(summoner.calling(BOB).getOpenList()).hasSize(1);
    run(summoner, Duration.ofMinutes(20));
    assertThat(summoner.calling(BOB).getOpenList()).isEmpty();
  }

  private Summoner startWithCalls(int count) throws IOException {
    Summoner summoner = start();
    for (int i = 0; i < count; i++) {
      Hash send = Hash.digest(new Encoder().u64(i).toBytes());
      summoner.repeatUnsettled(ANN, send, List.of(BOB), Optional.empty());
    }
    return summoner;
  }

  private Summoner start() throws IOException {
    steadyMillis = 0;
    return new Summoner(
        PagingConfig.DEFAULT, notebook, new Decrees(), this, () -> wall, () -> steadyMillis);
  }

  private void run(Summoner summoner, Duration time) throws IOException {
    for (int minute = 0; minute < time.toMinutes(); minute++) {
      wall = wall.plusSeconds(60);
      steadyMillis += 60_000;
      summoner.review();
    }
  }

  @Override
  public void wake(UserId caller, List<UserId> users) {}

  @Override
  public void wakeOnCall(List<UserId> users) {}

  @Override
  public void wakeAgain(UserId caller, List<UserId> users) {}

  @Override
  public List<UserId> sparedAmong(List<UserId> called) {
    return List.of();
  }

  @Override
  public boolean canWake(UserId user) {
    return true;
  }

  @Override
  public void page(UserId caller, UserId user, Hash id) {}
}
