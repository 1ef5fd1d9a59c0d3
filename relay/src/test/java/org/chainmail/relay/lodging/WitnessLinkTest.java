package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.List;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.witness.KeptRecord;
import org.chainmail.wire.witness.Lodgements;
import org.chainmail.wire.witness.PingSpan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessLinkTest implements WitnessLink.Listener {
  private final WitnessLink link = new WitnessLink("w1:7000", this);
  private boolean excused;

  /** The witness read nothing for 6 s. A node that was put back has run for less of that. */
  @ParameterizedTest
  @CsvSource({"60, 0, 3, true", "30, 0, 3, false", "1, 60, 3, false", "60, 0, 2, false"})
  void aSilenceIsExcusedOnlyIfTheNodeRanAllThroughIt(
      int ticksDuring, int ticksAfter, int lastPing, boolean expected) throws IOException {
    Connection.over(new EmbeddedChannel(), link::open);
    hear(Lodgements.newBuilder().setAcknowledges(true));
    tick(50, false);
    tick(1, true);
    link.onPong();

    tick(ticksDuring, true);
    link.onPong();
    tick(1 + ticksAfter, true);
    hear(
        Lodgements.newBuilder()
            .setSpan(PingSpan.newBuilder().setLastPing(lastPing).setMillis(6_000)));

    assertThat(excused).isEqualTo(expected);
  }

  private void tick(int times, boolean pings) {
    for (int i = 0; i < times; i++) {
      link.onTick(pings);
    }
  }

  private void hear(Lodgements.Builder said) throws IOException {
    link.onFrame(Unpooled.wrappedBuffer(said.build().toByteArray()));
  }

  @Override
  public void onExcused(WitnessLink ignored) {
    excused = true;
  }

  @Override
  public void onTold(List<ByteString> lodgements) {}

  @Override
  public void onTold(WitnessLink ignored, KeptRecord record) {}

  @Override
  public void onInterrupted(WitnessLink ignored) {}

  @Override
  public void onKept() {}

  @Override
  public void onPong(WitnessLink ignored) {}

  @Override
  public void onChange(WitnessLink ignored) {}
}
