package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.chainmail.relay.Staff;
import org.chainmail.relay.contention.Contention;
import org.chainmail.relay.space.Budgets;
import org.chainmail.relay.space.DataDisk;
import org.chainmail.relay.store.Tuning;
import org.chainmail.relay.trace.Trace;
import org.chainmail.wire.directory.DirectoryState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnderstudyTest {
  @Test
  void aRehearsalLandsEntriesAndLeavesNoFileAndNoFigure(@TempDir Path data) throws IOException {
    Staff staff = new Staff();
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    try (ThreadScheduler scheduler = new ThreadScheduler();
        Understudy understudy =
            new Understudy(
                new ShardServices(
                    new OverloadTest.SlowLink(),
                    scheduler,
                    staff.node("n1"),
                    staff.trust(),
                    new DirectoryState(),
                    new Tuning(64 << 20),
                    new DataDisk(() -> Long.MAX_VALUE, 0),
                    new Budgets(1),
                    Contention.Policy.OFFERS,
                    meters,
                    Trace.unread(),
                    Throwable::printStackTrace,
                    Optional.empty()),
                data.resolve("rehearsal"))) {

      assertThat(understudy.rehearse(250)).isGreaterThan(2000);
    }

    assertThat(data).isEmptyDirectory();
    assertThat(meters.getMeters()).isEmpty();
  }
}
