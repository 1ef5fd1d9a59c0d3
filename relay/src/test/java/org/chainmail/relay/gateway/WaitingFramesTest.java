package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingFramesTest {
  private static final ByteString MEBIBYTE = ByteString.copyFrom(new byte[1 << 20]);

  private final WaitingFrames<Integer> waiting = new WaitingFrames<>();
  private final List<Integer> written = new ArrayList<>();

  @Test
  void frameForManyRecipientsCountsOnce() {
    IntStream.range(0, 1000).forEach(recipient -> waiting.add(recipient, MEBIBYTE, true));
    assertThat(drain()).isTrue();
    assertThat(written).isEqualTo(IntStream.range(0, 1000).boxed().toList());
  }

  @Test
  void overflowIsReportedOnce() {
    IntStream.range(0, 70)
        .forEach(i -> waiting.add(i, ByteString.copyFrom(new byte[1 << 20]), true));
    assertThat(drain()).isFalse();
    assertThat(written).isEqualTo(IntStream.range(0, 64).boxed().toList());

    waiting.add(70, ByteString.copyFrom(new byte[1 << 20]), false);
    assertThat(drain()).isTrue();
    assertThat(written).endsWith(63, 70);
  }

  private boolean drain() {
    return waiting.drainTo((recipient, _, _) -> written.add(recipient));
  }
}
