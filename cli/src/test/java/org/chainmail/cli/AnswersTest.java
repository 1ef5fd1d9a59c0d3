package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.connectors.pipe.Answers;
import org.chainmail.connectors.pipe.Order;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswersTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPipeIsNotDoneWhileACallOrANoticeIsPending(boolean ended) {
    PipeCommand pipe = new PipeCommand();
    pipe.patience = Duration.ofMillis(50);
    Answers answers = new Answers(pipe, null, Order.AS_GIVEN, _ -> {});
    answers.alsoAwait(() -> ended);

    assertThat(answers.awaitOutcomes()).isEqualTo(ended);
  }
}
