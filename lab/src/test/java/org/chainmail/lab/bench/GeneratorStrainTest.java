package org.chainmail.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class GeneratorStrainTest {
  private static List<String> warnings(int saturatedSeconds, double lateMs, double deliveryMs) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report
        .putArray("phases")
        .addObject()
        .put("name", "peak")
        .put("generator_saturated_s", saturatedSeconds)
        .put("generator_lateness_p99_ms", lateMs)
        .put("delivery_p99_ms", deliveryMs);
    return GeneratorStrain.warnings(report);
  }

  @Test
  void slowRelayIsNotBlamedOnAGeneratorThatKeptUp() {
    assertThat(warnings(1, 3, 20)).isEmpty();
    assertThat(warnings(0, 30, 12_000)).isEmpty();
  }

  @Test
  void fullThreadIsNamed() {
    assertThat(warnings(40, 3, 80))
        .containsExactly("in 'peak', one of its threads was full for 40 s");
  }

  @Test
  void latenessIsNamedEvenIfDeliveriesNeverCame() {
    assertThat(warnings(0, 20, 80)).containsExactly("in 'peak', it ran 20 ms late at p99");
    assertThat(warnings(0, 900, Double.POSITIVE_INFINITY)).hasSize(1);
  }
}
