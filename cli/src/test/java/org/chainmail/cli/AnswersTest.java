package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswersTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPipeIsNotDoneWhileACallOrANoticeIsPending(boolean ended) {
    Answers answers = new Answers(new PipeCommand(), null, _ -> {});
    answers.alsoAwait(() -> ended);

    assertThat(answers.awaitOutcomes(Duration.ofMillis(50))).isEqualTo(ended);
  }
}
