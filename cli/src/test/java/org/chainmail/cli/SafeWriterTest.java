package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.StringWriter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.chainmail.connectors.text.JsonObject;
import org.junit.jupiter.api.Test;

class SafeWriterTest {
  @Test
  void terminalControlsAndDirectionOverridesAreShownAsEscapes() throws IOException {
    String hostile = "a\u001b[2J\r\b\t\u007f\u009b\u202egive\u2066\u2028\n";

    assertThat(written(hostile))
        .isEqualTo("a\\u001b[2J\\u000d\\u0008\\u0009\\u007f\\u009b\\u202egive\\u2066\\u2028\n");
  }

  @Test
  void otherUnicodeIsLeftAlone() throws IOException {
    String text = "5 µg naïve 李 مرحبا 👩\u200d⚕\ufe0f";

    assertThat(written(text)).isEqualTo(text);
  }

  @Property(seed = "1")
  void jsonStaysOnOneLineAndDecodesToTheExactText(@ForAll String text) throws IOException {
    String line = written(new JsonObject().put("text", text).toString());

    assertThat(line.chars()).noneMatch(Character::isISOControl);
    assertThat(new ObjectMapper().readTree(line).get("text").asText()).isEqualTo(text);
  }

  private static String written(String text) throws IOException {
    StringWriter terminal = new StringWriter();
    new SafeWriter(terminal).write(text);
    return terminal.toString();
  }
}
