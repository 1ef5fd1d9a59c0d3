package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;

import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What is called saved has the file that the program gave. */
class GivenFilesTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void aFileThatWasUploadedToAnotherConversationIsRefused() {
    Device ann = hospital.device("ann");
    Content result = withFile(found(ann), "4.1");

    assertThat(get(result.sendTo(found(ann), SendOptions.DEFAULT).settled()))
        .isEqualTo(refused(Refusal.FILE_GONE));
  }

  @Test
  void aProgramMayReuseItsBufferAtOnce() {
    Conversation ward = found(hospital.device("ann"));
    byte[] buffer = Payload.utf8("4.1");
    OutgoingFile file = new OutgoingFile("k.txt", "text/plain", buffer);
    buffer[0] = '9';

    assertThat(get(get(ward.upload(file)).download(ward))).isEqualTo(Payload.utf8("4.1"));
  }

  @Test
  void anotherFileOfTheSameNameAndSizeIsNoRepeat() {
    Conversation ward = found(hospital.device("ann"));
    SendOptions once = SendOptions.DEFAULT.withId(SendId.random());
    long index = saved(withFile(ward, "4.1").sendTo(ward, once)).index();

    assertThat(saved(withFile(ward, "4.1").sendTo(ward, once)).index()).isEqualTo(index);
    assertThatThrownBy(() -> withFile(ward, "6.9").sendTo(ward, once).settled().join())
        .hasMessageContaining("belongs to another");
  }

  private static Content withFile(Conversation ward, String value) {
    return Content.of("potassium")
        .with(get(Attachment.upload(ward, "k.txt", "text/plain", Payload.utf8(value))));
  }
}
