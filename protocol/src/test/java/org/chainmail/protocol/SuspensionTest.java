package org.chainmail.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SuspensionTest {
  @Test
  void theLatestWordStandsInAnyOrderAndThroughAnyClock() {
    Random random = new Random(7);
    SigningKey key = SigningKey.generate(Ed25519.portable());
    UserId ada = new UserId("ada");
    List<Revocation> items = new ArrayList<>();
    Suspension last = Suspension.NEVER;
    for (int i = 0; i < 100; i++) {
      boolean byOperator = random.nextBoolean();
      boolean byProvider = random.nextBoolean();
      last = last.next(byOperator, byProvider, random.nextInt(1000));
      items.add(last.of(ada, key));
      Collections.shuffle(items, random);

      Suspension stands =
          items.stream()
              .map(it -> new Suspension(it.serial()))
              .reduce(Suspension.NEVER, Suspension::orLater);
      assertThat(List.of(stands.isByOperator(), stands.isByProvider()))
          .containsExactly(byOperator, byProvider);
    }
    assertThat(items)
        .allMatch(it -> Suspension.isIn(it) && Suspension.keyOf(it).equals(Suspension.keyOf(ada)))
        .noneMatch(it -> it.isDeparture() || it.isSupersession());
    assertThat(Suspension.keyOf(ada)).isNotEqualTo(Suspension.keyOf(new UserId("ben")));
  }
}
