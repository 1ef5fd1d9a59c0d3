package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RelinkTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void aLoserThatSeesItsRivalsEntryNeedsNoOffer() {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    saved(ben.conversation(ward.id()).send("hello"));
    eventually(() -> texts(ann, ward).size() == 1);
    cable.keepThisConnection();
    long before = cable.appends();

    cable.deafen();
    // A sounding that was answered would have it repeat its first try, and then wait for an offer.
    cable.drop(
        frame ->
            Cable.isSounding(frame) || (frame.hasAppend() && !frame.getAppend().getUnprompted()));
    Send give = ward.send("give dose");
    eventually(() -> cable.appends() > before);
    saved(ben.conversation(ward.id()).send("stop dose"));
    cable.hearAgain();

    assertThat(saved(give).index()).isEqualTo(3);
    assertThat(give.signatures()).isEqualTo(2);
    assertThat(texts(ann, ward)).containsExactly("hello", "stop dose", "give dose");
  }
}
