package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.wire.Settings;
import org.chainmail.wire.directory.ListedWitness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessListTest {
  @TempDir Path folder;

  @Test
  void aZoneIsOptionalAndAddressesAloneStillDo() throws IOException {
    HostAndPort a = HostAndPort.fromParts("a", 1);
    HostAndPort b = HostAndPort.fromParts("b", 1);

    assertThat(read("{name='w2', address='a:1', zone='north'}, {name='w1', address='b:1'}"))
        .containsExactly(new ListedWitness("w2", a, "north"), new ListedWitness("w1", b, ""));
    assertThat(read("'a:1', 'b:1'")).isEqualTo(ListedWitness.unnamed(List.of(a, b)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{name='w1', address='a:1'}, 'b:1' | every item in { braces }",
        "{name='w1', address='a:1'}, {name='w1', address='b:1'} | repeats the name or the address",
        "{name='w1', address='a:1'}, {name='w2', address='a:1'} | repeats the name or the address",
        "{name='', address='a:1'} | the name that the witness was certified under",
        "{name='w1'} | is missing",
        "{name='w1', address='a:1', site='north'} | site"
      })
  void aMistakeIsNamed(String items, String named) {
    assertThatThrownBy(() -> read(items))
        .isInstanceOf(Settings.Mistake.class)
        .hasMessageContaining(named);
  }

  private List<ListedWitness> read(String items) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("authority.toml"),
            "port = 1\nrelays = 'r:1'\nwitnesses = [" + items + "]");
    return AuthorityConfig.of(AuthorityConfig.settings(file)).witnesses();
  }
}
