package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.Test;

class AuditCommandTest {
  @Test
  void aDoseThatWasCorrectedAfterARestoreIsMarked() {
    String sample = "../conformance/samples/restored";
    StringWriter printed = new StringWriter();
    PrintWriter out = new PrintWriter(printed, true);

    int status =
        Main.run(
            out, out, "audit", sample + ".export", "--anchor=" + sample + ".anchor", "--messages");

    assertThat(status).isEqualTo(Exit.DONE);
    assertThat(printed.toString())
        .containsSubsequence(
            "ada (CORRECTED: #1 of part", "10 mg", "--- Part", "5 mg", "SOUND", "SOUND");
  }
}
