package org.chainmail.authority.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.chainmail.wire.Settings;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** These only judge text: nothing here is ever dialled. */
class PushServicesTest {
  private final PushServices services =
      new PushServices(
          List.of("https://push.example", "https://*.notify.example"), Optional.empty());

  @ParameterizedTest
  @ValueSource(strings = {"https://push.example/send/a:b", "https://w2.notify.example/w/?token=x"})
  void aListedServiceIsAllowed(String endpoint) {
    assertThat(services.matching(endpoint)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://fcm.googleapis.com/fcm/send/a",
        "https://jmt17.google.com/fcm/send/a",
        "https://fcm.google.com/preprod/wp/a"
      })
  void everyChannelOfChromeIsAllowedByDefault(String endpoint) {
    assertThat(PushServices.DEFAULT.matching(endpoint)).isPresent();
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
    assertThat(services.matching(endpoint)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "https://chat.intranet.example.com/, https://example.com",
    "https://chat.larkspur.nhs.uk/, https://larkspur.nhs.uk",
    "https://chat.larkspur.local/, https://example.org",
    "https://chat.home.arpa/, https://example.org",
    "https://chat/, https://example.org",
    "https://[::1]/, https://example.org",
    "http://localhost:7421/, https://example.org"
  })
  void theContactIsAlwaysUnderAPublicDomain(URI page, String contact) {
    assertThat(services.contactFor(Optional.of(page))).isEqualTo(contact);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"it@example.org", "mailto:it@larkspur.internal", "mailto: <it@example.org>"})
  void aContactThatAppleWouldRefuseIsAMistake(String contact, @TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("a.toml"), "contact = '" + contact + "'");

    assertThatThrownBy(() -> PushServices.of(Settings.load(file, "contact")))
        .hasMessageContaining("public domain");
  }
}
