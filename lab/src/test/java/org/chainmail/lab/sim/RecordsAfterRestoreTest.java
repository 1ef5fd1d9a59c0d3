package org.chainmail.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.NewConversation;
import org.chainmail.client.content.Content;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.evidence.Audit;
import org.junit.jupiter.api.Test;

/** What is made of a restored ward's newest part holds the earlier ones too. */
class RecordsAfterRestoreTest extends DisasterWard {
  @Test
  void anExportOfTheWardStartsAtItsFirstPart() throws IOException {
    post(sister, Content.of("give 10 mg"));
    restoreAndGoOn();
    restoreAndGoOn();
    ConversationId newest = newestOn(nurse);

    byte[] file = whole(nurse, it -> it.conversation(newest).history().exportWard(true));

    Audit.Finding found =
        new Audit(site.authority().trust(), _ -> false).check(new ByteArrayInputStream(file));
    assertThat(((Audit.SoundExport) found).parts())
        .extracting(part -> part.state().conversation())
        .hasSize(3)
        .isEqualTo(partsOn(nurse));
  }

  @Test
  void theTranscriptOfAChatNamesTheColleague() {
    NewConversation plan = NewConversation.of("", List.of(doctor.user()));
    sister.run(it -> it.found(plan, it.newSendId(), noted()));
    settle();
    ConversationId chat =
        sister.recorder().heardOf().stream().filter(it -> !it.equals(ward)).findAny().orElseThrow();

    byte[] text = whole(sister, it -> it.conversation(chat).history().transcript(_ -> "then"));

    assertThat(new String(text, UTF_8)).startsWith("Chat with doctor");
  }

  @Test
  void aKeeperWhoIsNamedLaterHasTheWithdrawnWords() {
    post(sister, Content.of("give 10 mg"));
    post(sister, Content.withdrawing(held(sister, "give 10 mg")));
    restoreAndGoOn();
    SimulatedDevice keeper = enrol("records");
    site.authority().nameKeeper(Optional.of(keeper.user()), false);
    world.runFor(Duration.ofMinutes(2));
    ConversationId newest = newestOn(sister);

    byte[] text = whole(keeper, it -> it.conversation(newest).history().transcript(_ -> "then"));

    assertThat(new String(text, UTF_8)).contains("give 10 mg", "WITHDRAWN");
  }
}
