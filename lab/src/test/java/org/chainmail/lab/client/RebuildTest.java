package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Optional;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.Notice;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.UnsentChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RebuildTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void aDeviceWhoseStoreWasCutShortGoesOnAndPostsNothingTwice(@TempDir Path home)
      throws IOException {
    DeviceFolder.create(home, hospital.enrol("ann"));
    Device ben = hospital.device("ben");
    Device ann = hospital.open(Device.at(home));
    Conversation ward = found(ann, ben);
    SendOptions once = SendOptions.DEFAULT.withId(SendId.random());
    long index = saved(ward.send("give dose", once)).index();
    ann.suspend();
    Send unsent = ward.send("written offline");
    Send removal = ward.remove(ben.user());
    get(ann.putNote("fills the last pages", new byte[100_000]));
    ann.close();
    try (RandomAccessFile file = new RandomAccessFile(home.resolve("device.db").toFile(), "rw")) {
      file.setLength(file.length() - 40_960);
    }

    Device rebuilt = hospital.open(Device.at(home));
    Conversation again = rebuilt.conversation(ward.id());

    assertThat(get(rebuilt.notices()))
        .extracting(Notice::text)
        .singleElement()
        .asString()
        .contains("Unsent messages found: 1.", "removals: 1.");
    assertThat(get(again.unsentChanges()))
        .extracting(UnsentChange::id)
        .containsExactly(removal.id());
    eventually(
        () -> get(rebuilt.outcome(unsent.id())).equals(Optional.of(refused(Refusal.SUPERSEDED))));
    assertThat(saved(again.send("give dose", once)).index()).isEqualTo(index);
    saved(again.send("stop dose"));
    assertThat(texts(ben, ward)).containsExactly("give dose", "stop dose");
    assertThat(texts(rebuilt, ward)).containsExactly("give dose", "stop dose");
  }
}
