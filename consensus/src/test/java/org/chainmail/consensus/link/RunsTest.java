package org.chainmail.consensus.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.chainmail.consensus.peer.Greeting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunsTest {
  @TempDir Path folder;

  @Test
  void aReplacedHostThatBootsBesideANodeWhichKnowsNoBetterFencesNobody() throws IOException {
    Runs peer = start("n1", "n1");
    Runs old = start("n2", "old");
    link("n1", peer, "n2", old);
    link("n4", start("n4", "n4"), "n2", old);
    old.relyOn(old.own());
    Runs replacement = start("n2", "new");
    replacement.onGreeted(peer.greeting());
    link("n1", peer, "n2", replacement);
    replacement.relyOn(replacement.own());

    Runs ignorant = start("n4", "n4");
    Runs rebooted = start("n2", "old");
    rebooted.onGreeted(peer.greeting());
    link("n4", ignorant, "n2", rebooted);
    assertThat(ignorant.newest("n2")).isGreaterThan(replacement.own());
    replacement.onGreeted(ignorant.greeting());
    link("n4", ignorant, "n1", peer);

    assertThat(replacement.isReplaced()).isFalse();
    assertThat(peer.newest("n2")).isEqualTo(replacement.own());
    assertThat(ignorant.newest("n2")).isEqualTo(replacement.own());
  }

  private Runs start(String node, String host) throws IOException {
    Runs runs =
        new Runs(
            node,
            Files.createDirectories(folder.resolve(host)),
            Runnable::run,
            failure -> {
              throw new AssertionError(failure);
            });
    runs.begin();
    return runs;
  }

  private static void link(String name, Runs one, String otherName, Runs other) {
    Greeting first = one.greeting();
    one.onLinked(otherName, other.greeting());
    other.onLinked(name, first);
  }
}
