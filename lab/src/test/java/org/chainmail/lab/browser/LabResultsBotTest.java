package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.cluster.JavaCommand;
import org.chainmail.cluster.Launch;
import org.chainmail.examples.LabResultsBot;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

class LabResultsBotTest extends HospitalTest {
  private static final String RESULTS =
      """
      A1001|Bed 4|sodium 139 mmol/L|normal
      A1002|Bed 9|potassium 6.4 mmol/L|critical
      A1001|Bed 4|sodium 129 mmol/L|LL
      A1001|Bed 4|sodium 139 mmol/L|normal
      """;

  @Test
  void feedingTheSameResultsTwicePostsThemOnce() throws Exception {
    Clinician nurse = enrol("Yara Costa");
    Clinician bot = enrol("lab-results", "Lab results");
    Conversation ward = nurse.device().conversation(nurse.found("Ward 11", bot));
    bot.close();

    assertThat(run(bot.home(), ward.id()))
        .containsExactly(
            "A1001 saved as #1", "A1002 saved as #2", "A1001 saved as #3", "A1001 saved as #4");
    assertThat(run(bot.home(), ward.id(), "UTF-16"))
        .containsExactly(
            "A1001 saved as #1", "A1002 saved as #2", "A1001 saved as #3", "A1001 saved as #4");

    ward.catchUp().join();
    assertThat(ward.last(10).join().stream().flatMap(message -> Content.in(message).stream()))
        .containsExactly(
            Content.of("Bed 4: sodium 139 mmol/L"),
            Content.of("Bed 9: potassium 6.4 mmol/L").asUrgent(),
            Content.of("Bed 4: sodium 129 mmol/L (LL)").asUrgent(),
            Content.of("Bed 4: sodium 139 mmol/L"));
  }

  @Test
  void aFlaggedResultThatTheLastReleasePostedWithoutItsFlagCountsAsSaved() throws Exception {
    Clinician nurse = enrol("Ines Duarte");
    Clinician bot = enrol("old-results", "Old results");
    ConversationId ward = nurse.found("Ward 12", bot);
    String cause = ward + "A1001|Bed 4|sodium 129 mmol/L|LL";
    SendId id = SendId.startOf(Hash.digest(cause.getBytes(StandardCharsets.UTF_8)).bytes());
    Conversation asBot = bot.device().conversation(ward);
    asBot.catchUp().join();
    assertThat(
            Content.of("Bed 4: sodium 129 mmol/L")
                .sendTo(asBot, SendOptions.DEFAULT.asFeed().withId(id))
                .await(Duration.ofMinutes(1)))
        .isInstanceOf(Outcome.Saved.class);
    bot.close();

    assertThat(run(bot.home(), ward))
        .containsExactly(
            "A1001 saved as #2", "A1002 saved as #3", "A1001 saved as #1", "A1001 saved as #4");
  }

  private List<String> run(Path home, ConversationId ward, String... encoding) throws Exception {
    List<String> command =
        new ArrayList<>(JavaCommand.of(LabResultsBot.class.getName(), Launch.DEFAULT));
    command.addAll(List.of(home.toString(), ward.toString()));
    command.addAll(List.of(encoding));
    Charset saved = encoding.length == 0 ? StandardCharsets.UTF_8 : Charset.forName(encoding[0]);
    Path input = Files.writeString(dir.resolve("results"), RESULTS, saved);
    Process bot =
        new ProcessBuilder(command)
            .redirectInput(input.toFile())
            .redirectError(dir.resolve("errors").toFile())
            .start();
    List<String> output = bot.inputReader(StandardCharsets.UTF_8).lines().toList();
    assertThat(bot.waitFor()).as(Files.readString(dir.resolve("errors"))).isZero();
    return output;
  }
}
