package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateOrderTest {
  private static final UserId ADA = new UserId("ada");
  private static final UserId BEN = new UserId("ben");

  private interface Command {
    void giveTo(AuthorityClient authority) throws IOException;
  }

  @TempDir Path folder;
  @AutoClose Hospital hospital;

  @BeforeEach
  void start() throws Exception {
    hospital = new Hospital(folder);
    hospital.enrol("ada");
    hospital.enrol("ben");
  }

  @Test
  void aKeeperWhoseNamingWasGivenUpDoesNotReplaceALaterOne() throws Exception {
    overtake(
        it -> it.nameKeeper(Optional.of(ADA), false), it -> it.nameKeeper(Optional.of(BEN), false));

    assertThat(hospital.authority.directory().decrees().policy().orElseThrow().keeper())
        .contains(BEN);
  }

  @Test
  void aDismissalThatWasGivenUpDoesNotUndoALaterList() throws Exception {
    overtake(it -> it.revokeLeaver(ADA), it -> it.draft(List.of()).apply());

    assertThat(hospital.authority.directory().hasLeft(ADA)).isFalse();
  }

  private void overtake(Command abandoned, Command later) throws Exception {
    try (Cable cable = new Cable(hospital.address.getPort(), () -> false);
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<Boolean> outcome;
      try (AuthorityClient first =
          AuthorityClient.connect(hospital.operatorIdentity, List.of(cable.address()))) {
        cable.delay();
        outcome =
            thread.submit(
                () -> {
                  abandoned.giveTo(first);
                  return true;
                });
        cable.awaitDelayed();
      }
      assertThatThrownBy(outcome::get).hasCauseInstanceOf(IOException.class);
      later.giveTo(hospital.operator());
      cable.deliverLate();
    }
  }
}
