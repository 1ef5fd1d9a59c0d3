package org.chainmail.client.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.wire.relay.Delivery;
import org.junit.jupiter.api.Test;

class SharedChecksTest {
  private static final Delivery DELIVERY =
      Delivery.newBuilder().setConversation(ByteString.copyFromUtf8("ward")).setIndex(7).build();

  private final SharedChecks shared = new SharedChecks();
  private final List<String> ran = new ArrayList<>();
  private final List<CompletableFuture<Void>> waits = new ArrayList<>();

  private void secondDeviceArrives() {
    waits.add(shared.runUnlessBegun(DELIVERY, () -> ran.add("second")));
    assertThat(waits.getFirst()).isNotDone();
  }

  @Test
  void secondDeviceIsToldWhenTheFirstHasFinished() {
    assertThat(shared.runUnlessBegun(DELIVERY, this::secondDeviceArrives)).isNull();

    assertThat(ran).isEmpty();
    assertThat(waits.getFirst()).isCompleted();
  }

  @Test
  void deviceThatFailsLeavesNobodyWaiting() {
    Runnable failing =
        () -> {
          secondDeviceArrives();
          throw new IllegalStateException("the store failed");
        };
    assertThatThrownBy(() -> shared.runUnlessBegun(DELIVERY, failing))
        .hasMessage("the store failed");

    assertThat(waits.getFirst()).isCompleted();
    assertThat(shared.runUnlessBegun(DELIVERY, () -> ran.add("third"))).isNull();
    assertThat(ran).containsExactly("third");
  }
}
