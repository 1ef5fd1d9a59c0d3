package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BacklogTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void deviceThatIsBehindDoesNotRepeatWhatItHasYetToHearOf() {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Conversation ward = found(ann, hospital.device("ben"));
    cable.keepThisConnection();
    long appendsBefore = cable.appends();
    long soundingsBefore = soundings(cable);

    cable.deafen();
    Send send = ward.send("stop dose");
    eventually(() -> soundings(cable) >= soundingsBefore + 2);
    assertThat(cable.appends()).isEqualTo(appendsBefore + 1);

    cable.mend();
    assertThat(saved(send).index()).isOne();
  }

  @Test
  void backlogInMoreConversationsThanAShardTakesAtOnceAllLandsInOrder() {
    Device feed = hospital.device("feed");
    List<Conversation> chats =
        IntStream.range(0, 1200)
            .mapToObj(i -> feed.found(NewConversation.of("Results " + i, List.of())))
            .toList()
            .stream()
            .map(founding -> get(founding).conversation())
            .toList();
    feed.suspend();
    List<Send> sends =
        chats.stream()
            .flatMap(chat -> List.of(chat.send("first"), chat.send("second")).stream())
            .toList();
    feed.resume();

    sends.forEach(Hospital::saved);
    assertThat(chats).allMatch(chat -> texts(feed, chat).equals(List.of("first", "second")));
  }

  private static long soundings(Cable cable) {
    return cable.sent().stream().filter(Cable::isSounding).count();
  }
}
