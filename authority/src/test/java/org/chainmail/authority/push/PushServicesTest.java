package org.chainmail.authority.push;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These only judge text: nothing here is ever dialled. */
class PushServicesTest {
  private final PushServices services =
      new PushServices(
          List.of("https://push.example", "https://*.notify.example"), Optional.empty());

  @ParameterizedTest
  @ValueSource(strings = {"https://push.example/send/a:b", "https://w2.notify.example/w/?token=x"})
  void aListedServiceIsAllowed(String endpoint) {
    assertThat(services.allows(endpoint)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://push.example/a",
        "https://push.example:8443/a",
        "https://push.example.other.example/a",
        "https://push.example@other.example/a",
        "https://other.example@w2.notify.example/a",
        "https://other.example/.notify.example",
        "https://other.example#.notify.example",
        "https://other.example\\.notify.example/",
        "https://othernotify.example/a",
        "push.example",
        "https:///a"
      })
  void nothingElseIs(String endpoint) {
    assertThat(services.allows(endpoint)).isFalse();
  }
}
