package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Exports;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.protocol.evidence.Audit;
import org.junit.jupiter.api.Test;

/** A dose from before a restore is corrected after it. Nobody lies. */
class ExportAfterRestoreTest extends RestoreStory {
  @Test
  void anExportOfTheOldPartShowsThatTheDoseWasWithdrawn() throws IOException {
    long index = say(alice, "10 mg").index();
    Message dose = Item.messagesIn(get(in(alice).from(index, 1))).getFirst();
    announceRestore(alice, bob);
    saved(Content.of("5 mg").correcting(dose).sendTo(in(alice), SendOptions.DEFAULT));

    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Exports.write(alice, ward, true, file);
    List<String> texts = new ArrayList<>();
    get(alice.audit())
        .check(
            new ByteArrayInputStream(file.toByteArray()),
            (_, entry, disclosure) ->
                MessageBody.open(disclosure, entry)
                    .flatMap(letter -> Content.in(letter.payload()))
                    .ifPresent(content -> texts.add(content.text())));

    assertThat(texts).contains("10 mg");
    assertThat(texts).as("what the auditor reads").contains("5 mg");
    byte[] whole = file.toByteArray();
    Audit audit = get(alice.audit());
    for (int length = 0; length < whole.length; length++) {
      assertThat(audit.check(new ByteArrayInputStream(whole, 0, length)))
          .as("its first %d bytes", length)
          .isInstanceOf(Audit.Invalid.class);
    }
  }
}
