package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chunk holds up all that is behind it, and only a part of it comes each second. */
class SlowLinkTest {
  private static final Duration TICK = Duration.ofMillis(100);

  private final TestWard ward = new TestWard(1);
  private final TestDevice phone = ward.enrol("nurse");
  private final ConversationId id = ward.found(phone);

  @ParameterizedTest
  @ValueSource(ints = {2, 8, 100})
  void aFileArrivesAndOnlyItsFirstChunkCanCostAConnection(int secondsPerChunk) {
    Duration slow = Duration.ofSeconds(secondsPerChunk);
    assertThat(fetch(slow)).isTrue();
    int dials = phone.host.dialled.size();

    assertThat(fetch(slow)).isTrue();
    assertThat(phone.host.dialled).hasSize(dials);
  }

  private boolean fetch(Duration transfer) {
    List<Boolean> result = new ArrayList<>();
    List<RelayFrame> onItsWay = new ArrayList<>();
    phone.onTheWay =
        frame -> {
          onItsWay.add(frame);
          return Optional.empty();
        };
    phone.step(
        () ->
            phone
                .core
                .conversation(id)
                .chunks()
                .get(
                    Hash.digest(ScriptedRelay.CHUNK),
                    Callback.of(_ -> result.add(true), _ -> result.add(false))));
    TestHost.Dialled connection = phone.connection;
    long sinceMillis = ward.nowMillis();
    while (result.isEmpty()) {
      ward.pass(TICK);
      if (!connection.equals(phone.connection)) {
        connection = phone.connection;
        sinceMillis = ward.nowMillis();
      } else if (ward.nowMillis() - sinceMillis >= transfer.toMillis()) {
        phone.inbox.addAll(onItsWay);
        onItsWay.clear();
        ward.settle();
      } else if (ward.nowMillis() > sinceMillis && (ward.nowMillis() - sinceMillis) % 1000 == 0) {
        phone.step(connection.events::onPartOfFrame);
      }
    }
    return result.getFirst();
  }
}
