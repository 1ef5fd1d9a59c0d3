package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.directory.ActChain;
import org.junit.jupiter.api.Test;

class ActsCommandsTest extends OperatorTest {
  @Test
  void everyLogGoesOnFromTheEmptyOneAndSaysOnlyWhatChanged() throws IOException {
    operate(Exit.DONE, "invite", "ann", "--name=Ann Abel");
    String list = staffList("user,name,staff no", "ann,Ann Zorn,1", "eli,Eli,2");
    operate(
        Exit.DONE,
        "sync",
        list,
        "--apply",
        "--renamed",
        "--returning",
        "--renumbered",
        "--out",
        path("sent.csv"));

    assertThat(operate(Exit.DONE, "log"))
        .contains("ann, renamed")
        .containsOnlyOnce("renamed")
        .doesNotContain("returning", "renumbered");
    assertThat(check(Exit.DONE, export(), ActChain.EMPTY.hash().toString())).startsWith("Sound");
  }

  @Test
  void anExportIsSoundOnlyIfWholeAndUnchanged() throws IOException {
    operate(Exit.DONE, "invite", "zoe");
    String earlier = new ObjectMapper().readTree(export().getLast()).get("hash").asText();
    operate(Exit.DONE, "revoke", "zoe", "--leaver");
    List<String> lines = export();

    assertThat(check(Exit.DONE, lines, earlier)).startsWith("Sound");
    assertThat(check(Exit.ALARM, lines, Hash.digest(new byte[1]).toString()))
        .contains("does not go on from");
    assertThat(check(Exit.ALARM, Lists.transform(lines, it -> it.replace("zoe", "zed")), earlier))
        .contains("is not as it was exported");
    assertThat(check(Exit.ALARM, List.of(), earlier)).contains("cut short");
    for (int i = 0; i < lines.size(); i++) {
      List<String> changed = new ArrayList<>(lines);
      changed.set(i, "{");
      check(Exit.ALARM, changed, earlier);
      changed.remove(i);
      check(Exit.ALARM, changed, earlier);
    }
    List<String> redated =
        Lists.transform(lines, it -> it.replace("\"as_of\":\"2", "\"as_of\":\"3"));
    assertThat(check(Exit.ALARM, redated, earlier)).contains("did not sign");
  }

  private List<String> export() {
    return operate(Exit.DONE, "log", "--json").lines().toList();
  }

  private String check(int status, List<String> lines, String earlier) throws IOException {
    Files.write(root.resolve("anchor"), authority.anchor().encode());
    Files.write(root.resolve("acts.jsonl"), lines);
    return run(
        status,
        "authority",
        "check-log",
        path("acts.jsonl"),
        "--anchor",
        path("anchor"),
        "--extends",
        earlier);
  }
}
