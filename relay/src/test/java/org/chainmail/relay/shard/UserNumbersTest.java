package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UserNumbersTest {
  private final UserNumbers numbers = new UserNumbers();

  @Test
  void eachNameKeepsTheNumberThatItWasGiven() {
    Map<String, Integer> expected = new HashMap<>();
    Random random = new Random(1);
    while (expected.size() < 70_000) {
      String name = "n".repeat(random.nextInt(3) * 25) + random.nextInt(40_000);
      numbers.prefetch(new int[] {name.hashCode()});
      assertThat(numbers.find(name)).isEqualTo(expected.getOrDefault(name, UserNumbers.NONE));
      expected.putIfAbsent(name, expected.size());
      assertThat(numbers.findOrAdd(name)).isEqualTo(expected.get(name));
    }
    assertThat(numbers.count()).isEqualTo(expected.size());
    expected.forEach((name, number) -> assertThat(numbers.nameOf(number)).isEqualTo(name));
  }

  @Test
  void namesWithOneHashAreToldApart() {
    assertThat("an".hashCode()).isEqualTo("c0".hashCode());
    int first = numbers.findOrAdd("an");

    assertThat(numbers.find("c0")).isEqualTo(UserNumbers.NONE);
    assertThat(numbers.findOrAdd("c0")).isNotEqualTo(first);
    assertThat(numbers.find("an")).isEqualTo(first);
  }
}
