package org.chainmail.web;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Type-checks the host's JavaScript in strict mode. */
class HostTypesTest {
  @ParameterizedTest
  @ValueSource(strings = {"tsconfig.json", "tsconfig.others.json"})
  void itTypeChecks(String project) throws Exception {
    Process check =
        new ProcessBuilder("node_modules/.bin/tsc", "--project", project)
            .redirectErrorStream(true)
            .start();

    assertThat(check.getInputStream()).hasContent("");
    assertThat(check.waitFor()).isZero();
  }
}
