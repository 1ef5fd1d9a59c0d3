package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.heads.Exports;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.junit.jupiter.api.Test;

class ExportTest extends Story {
  @Test
  void aJoinersExportHoldsTheWholeHistoryAndIsReadableOnlyWithItsKeys() throws IOException {
    saved(in(alice).remove(new UserId("nobody"))); // Starts a new epoch.
    fillPastTwoCheckpoints(alice);
    long head = say(alice, "stop dose").index();
    Device tablet = hospital.device("bob");
    awaitTexts(tablet, "stop dose");

    assertThat(auditedTexts(tablet, true, head)).startsWith("good morning").endsWith("stop dose");
    assertThat(auditedTexts(tablet, false, head)).isEmpty();
  }

  private List<String> auditedTexts(Device device, boolean withKeys, long head) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Exports.write(device, ward, withKeys, file);
    List<String> texts = new ArrayList<>();
    Audit.Finding finding =
        new Audit(hospital.node().trust(), _ -> false)
            .check(
                new ByteArrayInputStream(file.toByteArray()),
                (export, _, entry) ->
                    Optional.ofNullable(export.keysByEpoch().get(entry.header().epoch()))
                        .flatMap(key -> MessageBody.open(new EpochKey(key), entry))
                        .flatMap(letter -> letter.payload().text())
                        .ifPresent(texts::add));
    assertThat(((Audit.SoundExport) finding).state().head().index()).isEqualTo(head);
    return texts;
  }
}
