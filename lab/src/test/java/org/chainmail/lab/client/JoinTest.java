package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.messages;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;
import static org.chainmail.lab.client.Hospital.withoutWitness;

import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class JoinTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  /** Messages with a new epoch after every 500. */
  private List<String> fill(Conversation ward, int messages) {
    List<String> texts = IntStream.range(0, messages).mapToObj(i -> "message " + i).toList();
    List<Send> sends = new ArrayList<>();
    for (String text : texts) {
      sends.add(ward.send(text));
      if (sends.size() % 500 == 0) {
        sends.add(ward.remove(hospital.user("nobody")));
      }
    }
    sends.forEach(Hospital::saved);
    return texts;
  }

  @Test
  void newDeviceJoinsAtACheckpointScrollsBackAndSendsOnceConfirmed(@TempDir Path home) {
    Device founder = hospital.device("founder");
    Device writer = hospital.device("writer");
    hospital.enrol("ben");
    Conversation ward = found(founder);
    saved(ward.changeMembers(List.of(), List.of(new Control.Seat(writer.user(), true))));
    saved(ward.leave());
    List<String> history = fill(writer.conversation(ward.id()), 3130);
    saved(writer.conversation(ward.id()).add(hospital.user("ben")));

    DeviceFolder.create(home, hospital.enrol("ben"));
    Device tablet = hospital.open(Device.at(home));
    Conversation joined = tablet.conversation(ward.id());
    eventually(() -> get(joined.catchUp()).title().equals("Ward 7"));
    Summary summary = get(joined.summary());
    assertThat(summary.oldest()).isGreaterThan(1024);
    assertThat(summary.status().checkpointSigners()).containsExactly(writer.user());
    assertThat(get(joined.last(100)))
        .extracting(m -> m.text().orElseThrow())
        .isEqualTo(history.subList(3030, 3130));

    saved(joined.send("hello"));
    tablet.close();
    Device reopened = hospital.open(Device.at(home));
    assertThat(messages(reopened, ward))
        .hasSize(3131)
        .zipSatisfy(messages(writer, ward), JoinTest::assertSame);
  }

  /** Whether a device had a message at once is its own knowledge. */
  private static void assertSame(Message fetched, Message written) {
    for (RecordComponent part : Message.class.getRecordComponents()) {
      if (!part.getName().equals("cameAtOnce")) {
        assertThat(fetched)
            .satisfies(
                it ->
                    assertThat(part.getAccessor().invoke(it))
                        .as(part.getName())
                        .isEqualTo(part.getAccessor().invoke(written)));
      }
    }
  }

  @Test
  void aFounderWhoseReceiptWasLostFindsItsSendsFarBackInTheChain() {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Device ben = hospital.device("ben");
    get(ann.catchUp());
    cable.rewrite(
        frame -> {
          if (frame.hasAppend()) {
            cable.deafen();
          }
          return frame;
        });
    Send founding = get(ann.found(NewConversation.ofAdmins("Ward 7", List.of(ben.user()))));
    Send dose =
        founding
            .conversation()
            .send("give dose", SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)));
    Conversation ward = ben.conversation(founding.conversation().id());
    eventually(() -> get(ben.conversationIds()).contains(ward.id()));
    ann.suspend();
    get(ward.catchUp());
    fill(ward, 2200);

    cable.rewrite(frame -> frame);
    cable.mend();
    ann.resume();

    assertThat(saved(founding).index()).isZero();
    saved(dose);
    assertThat(texts(ben, ward)).containsOnlyOnce("give dose");
  }

  @Test
  void withoutAWitnessAJoinerSendsNothingUntilAColleagueOrItsOwnDeviceConfirms() {
    Device ann = hospital.device("ann");
    hospital.enrol("ben");
    Conversation chat = get(ann.create("Chat", List.of(hospital.user("ben"))));
    fill(chat, 2100);

    Device bens = hospital.open(withoutWitness(hospital.enrol("ben")), new MemoryStore());
    Conversation joined = bens.conversation(chat.id());
    eventually(() -> get(joined.catchUp()).title().equals("Chat"));
    Send held = joined.send("hello");
    assertThat(get(joined.catchUp()).status().waitingFor())
        .containsExactly(Status.Wait.CONFIRMATION);
    assertThat(held.signatures()).isZero();
    get(bens.heads().paste(get(ann.heads().code(chat.id()))));
    saved(held);

    bens.close();
    Device anns = hospital.open(withoutWitness(hospital.enrol("ann")), new MemoryStore());
    saved(anns.conversation(chat.id()).send("from my other device"));
    assertThat(get(anns.conversation(chat.id()).summary()).status().checkpointSigners())
        .isNotEmpty();
  }

  @Test
  void conversationThatNeverArrivesDoesNotKeepTheOthersBack() {
    Device ann = hospital.device("ann");
    ConversationId stuck = found(ann).id();
    ConversationId other = found(ann).id();
    Cable cable = new Cable(hospital);
    cable.drop(frame -> frame.getRead().getConversation().equals(Protos.bytes(stuck)));
    Device tablet =
        hospital.open(
            Device.with(withoutWitness(hospital.enrol("ann")), new MemoryStore())
                .route(cable)
                .suspended());

    var opening = tablet.conversation(stuck).catchUp();
    tablet.resume();

    eventually(
        () ->
            get(tablet.conversations()).stream()
                .anyMatch(summary -> summary.id().equals(other) && summary.head().index() == 0));
    assertThat(opening).isNotDone();
  }
}
