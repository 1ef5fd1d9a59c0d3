package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.messages;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Mark;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.wire.relay.DeviceFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SendingTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void loneSendIsOneFrameAndOneSignature() {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    cable.keepThisConnection();
    get(ann.catchUp());
    int before = cable.sent().size();

    Send send = ward.send("stop dose");
    Outcome.Saved saved = saved(send);

    assertThat(cable.sent().stream().skip(before).filter(frame -> !frame.hasPing()))
        .isNotEmpty()
        .allMatch(DeviceFrame::hasAppend);
    assertThat(send.signatures()).isEqualTo(1);
    assertThat(messages(ben, ward))
        .singleElement()
        .returns(saved.index(), Message::index)
        .returns(saved.hash(), Message::hash);
    assertThat(get(ben.conversation(ward.id()).summary()).title()).isEqualTo("Ward 7");
  }

  @Test
  void firstMessageTravelsWithTheFounding() {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Device ben = hospital.device("ben");
    get(ann.catchUp());
    cable.deafen();

    Send hello =
        get(ann.found(NewConversation.of("Chat", List.of(ben.user()))))
            .conversation()
            .send("hello");
    get(hello.queued());
    cable.mend();

    assertThat(saved(hello).index()).isEqualTo(1);
    assertThat(cable.sent().stream().filter(DeviceFrame::hasAppend))
        .allMatch(frame -> frame.getAppend().getEntriesCount() == 2);
    assertThat(texts(ben, hello.conversation())).containsExactly("hello");
  }

  @Test
  void racersReadOneTranscriptWithEachSendersOrderKept() {
    List<Device> staff =
        IntStream.range(0, 12).mapToObj(i -> hospital.device("nurse" + i)).toList();
    Conversation ward = found(staff.getFirst(), staff.subList(1, 12).toArray(Device[]::new));
    List<Send> sends = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      for (Device nurse : staff) {
        sends.add(nurse.conversation(ward.id()).send(String.valueOf(round)));
      }
    }
    sends.forEach(Hospital::saved);

    List<Message> transcript = messages(staff.getFirst(), ward);
    List<String> rounds = IntStream.range(0, 20).mapToObj(String::valueOf).toList();
    for (Device nurse : staff) {
      assertThat(messages(nurse, ward)).isEqualTo(transcript);
      assertThat(
              transcript.stream()
                  .filter(m -> m.author().equals(nurse.user()))
                  .map(m -> m.text().orElseThrow()))
          .isEqualTo(rounds);
    }
  }

  @Test
  void transcriptIsTheSameLivePagedAndOnANewDeviceWhateverTheClocks() {
    Clock slow = Clock.offset(Clock.systemUTC(), Duration.ofHours(-2));
    Clock fast = Clock.offset(Clock.systemUTC(), Duration.ofHours(2));
    Device ann = hospital.open(Device.with(hospital.enrol("ann"), new MemoryStore()).clock(slow));
    Device ben = hospital.open(Device.with(hospital.enrol("ben"), new MemoryStore()).clock(fast));
    Conversation ward = found(ann, ben);
    eventually(() -> get(ben.time()).errorMillis() > 0); // Only the authority can tell it so.
    Queue<Message> live = new ConcurrentLinkedQueue<>();
    ward.follow(0, live::add);
    for (int i = 0; i < 10; i++) {
      saved((i % 2 == 0 ? ben : ann).conversation(ward.id()).send("message " + i));
    }
    eventually(() -> live.size() == 10);

    List<Item> paged = new ArrayList<>();
    for (long before = Long.MAX_VALUE; before > 1; before = paged.getFirst().index()) {
      paged.addAll(0, get(ward.before(before, 2)));
    }
    Device tablet = hospital.device("ben");
    eventually(() -> messages(tablet, ward).size() == 10);
    assertThat(paged).containsExactlyElementsOf(live);
    assertThat(messages(tablet, ward)).containsExactlyElementsOf(live);
  }

  @Test
  void messageWrittenWithoutSightOfAnotherIsMarkedAsCrossed() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    ben.suspend();
    eventually(() -> !ben.isOnline());
    long stop = saved(ward.send("stop dose")).index();
    Send give = ben.conversation(ward.id()).send("give dose");
    get(give.queued());
    ben.resume();
    saved(give);
    saved(ben.conversation(ward.id()).send("sorry, stopping"));

    for (Device reader : List.of(ann, ben)) {
      List<Message> messages = messages(reader, ward);
      assertThat(messages).extracting(Message::crossed).containsExactly(false, true, false);
      assertThat(get(reader.conversation(ward.id()).crossedBy(messages.get(1))))
          .containsExactly(stop);
    }
  }

  @Test
  void crossingIsFoundBehindALongStreakOfOneDevice() {
    Device ann = hospital.device("ann");
    Device lab = hospital.device("lab");
    Conversation ward = found(ann, lab);
    Conversation feed = lab.conversation(ward.id());
    saved(feed.send("first"));
    long stop = saved(ward.send("stop the feed")).index();
    get(feed.catchUp());
    IntStream.range(0, 200).forEach(_ -> feed.send("result"));
    feed.send("without sight", SendOptions.DEFAULT.withSeen(stop - 1));
    long last = saved(feed.send("with sight", SendOptions.DEFAULT.withSeen(stop))).index();
    get(ward.catchUp());

    assertThat(get(ward.from(last - 1, 1)))
        .singleElement()
        .matches(item -> ((Message) item).crossed());
    assertThat(get(ward.last(1))).singleElement().returns(false, Message::crossed);
  }

  @Test
  void strictSendThatLostItsPlaceIsRefusedAndCanBeSentAgain() {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    long appends = cable.appends();
    cable.drop(DeviceFrame::hasAppend);
    Send give = ward.send("give dose", SendOptions.STRICT);
    eventually(() -> cable.appends() > appends);
    saved(ben.conversation(ward.id()).send("stop dose"));

    assertThat(get(give.settled())).isEqualTo(refused(Refusal.POSITION_TAKEN));
    assertThat(give.signatures()).isEqualTo(1);
    cable.mend();
    assertThat(saved(ward.send("understood", SendOptions.STRICT)).index()).isEqualTo(2);
    assertThat(texts(ben, ward)).containsExactly("stop dose", "understood");
  }

  @Test
  void sendThatHasLeftIsRefusedOnlyOnceItsVoidLands() throws InterruptedException {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Conversation ward = found(ann);
    long appends = cable.appends();
    cable.drop(DeviceFrame::hasAppend);
    Send give = ward.send("give dose");
    eventually(() -> cable.appends() > appends);
    give.cancel();
    Send stop = ward.send("stop dose");

    eventually(() -> get(ward.unsent()).getFirst().stopping());
    assertThat(give.await(Duration.ZERO)).isEqualTo(Outcome.PENDING);
    cable.mend();
    assertThat(get(give.settled())).isEqualTo(refused(Refusal.CANCELLED));
    assertThat(saved(stop).index()).isEqualTo(2);
    assertThat(texts(ann, ward)).containsExactly("stop dose");
  }

  @Test
  void cancelThatLosesToTheCommitSaysSaved() {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    cable.deafen();
    Send give = ward.send("give dose");
    eventually(() -> !texts(ben, ward).isEmpty());
    give.cancel();
    eventually(() -> get(ward.unsent()).getFirst().stopping());
    cable.mend();

    assertThat(saved(give).index()).isEqualTo(1);
    saved(ward.send("next"));
    assertThat(texts(ben, ward)).containsExactly("give dose", "next");
  }

  @Test
  void sendThatNeverLeftExpiresOfflineAndIsKeptUntilDismissed() {
    Device ann = hospital.device("ann");
    Conversation ward = found(ann);
    ann.suspend();
    Send late = ward.send("give dose", SendOptions.DEFAULT.withExpiry(Duration.ofMillis(50)));

    assertThat(get(late.settled())).isEqualTo(refused(Refusal.EXPIRED));
    assertThat(get(ward.unsent()))
        .singleElement()
        .returns(Payload.ofText("give dose"), Unsent::payload);
    ward.dismiss(late.id());
    assertThat(get(ward.unsent())).isEmpty();
    ann.resume();
    assertThat(texts(ann, ward)).isEmpty();
  }

  @Test
  void sendingUnderOneIdPostsOnce() {
    Device ann = hospital.device("ann");
    Conversation ward = found(ann);
    SendOptions once = SendOptions.DEFAULT.withId(SendId.random());
    Send first = ward.send("result", once);
    Send second = ward.send("result", once);

    assertThat(saved(second)).isEqualTo(saved(first)).isEqualTo(saved(ward.send("result", once)));
    assertThat(texts(ann, ward)).containsExactly("result");
  }

  @Test
  void feedTravelsInRunsAndInOrder() {
    Cable cable = new Cable(hospital);
    Device lab = hospital.device("lab", cable);
    Device ben = hospital.device("ben");
    Conversation results = found(lab, ben);
    List<String> lines = IntStream.range(0, 1500).mapToObj(i -> "result " + i).toList();
    lines.stream().map(results::send).toList().forEach(Hospital::saved);

    assertThat(texts(ben, results)).isEqualTo(lines);
    assertThat(messages(ben, results)).noneMatch(Message::crossed);
    assertThat(cable.sent())
        .anyMatch(frame -> frame.getAppend().getEntriesCount() == Limits.RUN_ENTRIES);
  }

  @Test
  void anyTextUpToTheLimitComesBackUnchanged() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    List<String> texts =
        new ArrayList<>(List.of("", "\0\033[2J\r\n", "5 µg 👩🏽‍⚕️ " + (char) 0x202e + "نعم"));
    texts.addAll(Collections.nCopies(10, "x".repeat(Limits.TEXT_BYTES)));
    texts.stream().map(ward::send).toList().forEach(Hospital::saved);

    assertThat(texts(ben, ward)).isEqualTo(texts);
    assertThatThrownBy(() -> ward.send("x".repeat(Limits.TEXT_BYTES + 1)))
        .hasMessageContaining("over the limit of 131072");
  }

  @Test
  void mistakesAreRefusedWithTheirReason() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Device eve = hospital.device("eve");
    Conversation ward = get(ann.create("Ward 7", List.of(ben.user())));

    assertThat(get(eve.conversation(ward.id()).send("hi").settled()))
        .isEqualTo(refused(Refusal.NOT_A_MEMBER));
    assertThatThrownBy(() -> get(eve.conversation(ward.id()).catchUp()))
        .hasMessageContaining("not a member");
    assertThat(get(eve.conversations())).isEmpty();
    assertThat(get(ben.conversation(ward.id()).add(eve.user()).settled()))
        .isEqualTo(refused(Refusal.NOT_AN_ADMIN));
    Send typo = ward.add(hospital.user("nobody"));
    assertThatThrownBy(() -> get(ann.create("Typo", List.of(hospital.user("nobody")))))
        .hasMessageContaining("no enrolled device");
    assertThat(get(typo.settled())).isEqualTo(refused(Refusal.UNKNOWN_USER));
    assertThat(get(ann.conversations())).extracting(Summary::id).containsExactly(ward.id());
  }

  @Test
  void anAttachmentIsCitedHoweverItsMessageIsSent() {
    Conversation ward = found(hospital.device("ann"));
    byte[] bytes = {1, 2, 3};
    Attachment photo = get(Attachment.upload(ward, "wound.png", "image/png", bytes));
    long index =
        saved(ward.send(Content.of("").with(photo).toPayload(), SendOptions.DEFAULT)).index();
    assertThat(get(photo.download(ward))).isEqualTo(bytes);

    saved(ward.eraseBefore(index + 1)); // The relay erases only the chunks that it saw cited.
    eventually(
        () -> get(photo.download(ward).handle((_, e) -> String.valueOf(e))).contains("NOT_FOUND"));
  }

  @Test
  void chunksMarksAndTheDirectoryAnswer() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    Conversation bens = ben.conversation(ward.id());
    byte[] chunk = {1, 2, 3};

    assertThat(get(bens.getChunk(get(ward.putChunk(chunk))))).isEqualTo(chunk);
    assertThatThrownBy(() -> get(bens.getChunk(Hash.ZERO))).hasMessageContaining("NOT_FOUND");
    get(ward.putMark(new byte[256]));
    assertThat(get(bens.marks()))
        .singleElement()
        .returns(ann.user(), Mark::user)
        .returns(new byte[256], Mark::bytes);
    assertThat(get(ann.searchUsers(ben.user().name(), 5))).contains(ben.certificate());
    assertThat(get(ann.devicesOf(List.of(ben.user())))).containsExactly(ben.certificate());
  }
}
