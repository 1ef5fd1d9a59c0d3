package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LocalUsersTest {
  private final LocalUsers<String> users = new LocalUsers<>(-2);

  @Test
  void aUserKeepsOneNumberUntilTheirLastSessionEnds() {
    long ada = users.add("ada", "phone").orElseThrow();
    assertThat(users.add("ada", "laptop")).isEmpty();
    assertThat(users.sessionsOf(ada)).containsExactly("phone", "laptop");
    assertThat(users.remove("ada", "phone")).isFalse();
    assertThat(users.sessionsOf(ada)).containsExactly("laptop");
    assertThat(users.remove("ada", "laptop")).isTrue();
    assertThat(users.numbers()).isEmpty();
  }

  @Test
  void aPushForSomeoneWhoHasLeftDoesNotReachWhoeverCameNext() {
    long ada = users.add("ada", "ada's phone").orElseThrow();
    users.remove("ada", "ada's phone");
    long bob = users.add("bob", "bob's phone").orElseThrow();
    assertThat(users.sessionsOf(ada)).isEmpty();
    assertThat(users.sessionsOf(bob)).containsExactly("bob's phone");
  }
}
