package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.wire.authority.OperatorAct;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedActTest {
  @Test
  void aCommandThatItsNodeNeverSawTheEndOfIsLoggedAtTheNextStart(@TempDir Path folder)
      throws IOException {
    try (Hospital hospital = new Hospital(folder)) {
      Identity node = hospital.operator().newIdentity(Role.RELAY, "n1");
      Certificate olga = hospital.operatorIdentity.certificate();
      DirectoryMirror crashed = hospital.mirror(node, _ -> {});
      crashed.beginAct(olga, "cluster", "not confirmed: refused").accept(Optional.empty());
      var _ = crashed.beginAct(olga, "cluster", "not confirmed: drain");
      crashed.close();

      hospital
          .mirror(node, _ -> {})
          .beginAct(olga, "cluster", "not confirmed: grow")
          .accept(Optional.of("grow"));

      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () ->
                  assertThat(hospital.operator().acts().getActsList())
                      .filteredOn(it -> it.getAction().equals("cluster"))
                      .map(OperatorAct::getDetail)
                      .containsExactly("not confirmed: drain", "grow"));
    }
  }
}
