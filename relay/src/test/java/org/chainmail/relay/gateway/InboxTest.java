package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxTest {
  private final Inbox<String> inbox = new Inbox<>();

  @Test
  void onlyTheFirstMessageWakesTheLoop() {
    assertThat(inbox.add("stop", 10, 5)).isTrue();
    assertThat(inbox.add("give", 10, 6)).isFalse();
    assertThat(inbox.take()).isEqualTo(new Inbox.Taken<>(List.of("stop", "give"), true, 5));
    assertThat(inbox.add("next", 10, 7)).isTrue();
  }

  @Test
  void whatDoesNotFitIsDroppedAndTheLoopIsToldOnce() {
    List<String> sent = IntStream.range(0, 70).mapToObj(String::valueOf).toList();
    sent.forEach(message -> inbox.add(message, 1 << 20, 1));
    assertThat(inbox.take()).isEqualTo(new Inbox.Taken<>(sent.subList(0, 64), false, 1));

    inbox.add("next", 1, 3);
    assertThat(inbox.take()).isEqualTo(new Inbox.Taken<>(List.of("next"), true, 3));
  }
}
