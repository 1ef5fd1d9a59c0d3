package org.chainmail.lab.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void onlyTheNamedAssertionMayFail() {
    assertThatThrownBy(() -> judge(() -> assertThat(1).as("the dose").isZero()))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> judge(() -> assertThat(1).as("the set-up").isZero()))
        .isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> judge(() -> assertThat(Integer.parseInt("the dose")).isZero()))
        .isInstanceOf(NumberFormatException.class);
  }

  @Test
  void aPassIsAFailure() {
    assertThatThrownBy(() -> judge(() -> {})).hasMessageContaining("passes now");
  }

  private static void judge(Runnable test) throws Throwable {
    ExpectedFailure.judge(
        () -> {
          test.run();
          return null;
        },
        Marks.class.getDeclaredMethod("always").getAnnotation(KnownIssue.class));
  }

  interface Marks {
    @KnownIssue(failsAt = "the dose")
    void always();
  }
}
