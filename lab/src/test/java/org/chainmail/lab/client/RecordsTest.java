package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Extracted;
import org.chainmail.client.Message;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Reading;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.Extent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RecordsTest {
  @RegisterExtension final Hospital hospital = new Hospital(RecordsTest.class);

  private Device ann;
  private Device ben;
  private Device keeper;

  @BeforeEach
  void enrol() {
    hospital.order(authority -> authority.nameKeeper(Optional.empty(), false));
    ann = hospital.device("ann");
    ben = hospital.device("ben");
    keeper = hospital.device("keeper");
  }

  @Test
  void aKeeperIsSeatedWhereThePolicyCoversAndAHoldStopsErasure() {
    Conversation ward = get(ann.create("Ward 7", List.of(ben.user())));
    Conversation chat = get(ann.chatWith(ben.user()));
    saved(Content.of("stop dose").asUrgent().sendTo(ward, SendOptions.DEFAULT));
    ann.suspend();
    name(keeper, false);
    eventually(() -> summary(ben, ward).charter().isKeeper(keeper.user()));
    eventually(() -> texts(keeper, ward).equals(List.of("[urgent] stop dose")));
    assertThat(
            new Reading(keeper, keeper.conversation(ward.id()))
                .overview(summary(keeper, ward))
                .annotations()
                .owedBy(keeper.user()))
        .isEmpty();

    ann.resume();
    saved(chat.send("lunch?"));
    assertThat(summary(ann, chat).members()).doesNotContainKey(keeper.user());
    assertThat(get(ward.remove(keeper.user()).settled()))
        .isEqualTo(refused(Refusal.REMOVES_KEEPER));
    assertThat(get(ward.hold(true).settled())).isEqualTo(refused(Refusal.NOT_THE_KEEPER));
    saved(keeper.conversation(ward.id()).hold(true));
    summary(ann, ward);
    assertThat(get(ward.eraseBefore(2).settled())).isEqualTo(refused(Refusal.ON_HOLD));

    Device next = hospital.device("next");
    name(next, true);
    eventually(
        () ->
            summary(ann, chat).charter().isKeeper(next.user())
                && summary(ann, ward).charter().isKeeper(next.user()));
    assertThat(summary(ann, chat).partner()).contains(ben.user());
    assertThat(summary(ann, ward).members()).doesNotContainKey(keeper.user());
    assertThat(summary(ann, ward).charter().held()).isTrue();
    saved(next.conversation(ward.id()).hold(false));
    summary(ann, ward);
    saved(ward.eraseBefore(2));
  }

  @Test
  void aKeeperOfWardsLeavesTheChatsThatAnEarlierPolicyCovered() {
    name(keeper, true);
    Conversation chat = get(ann.chatWith(ben.user()));
    saved(chat.send("covered"));
    eventually(() -> summary(ann, chat).charter().isKeeper(keeper.user()));

    name(keeper, false);
    eventually(() -> !summary(ann, chat).members().containsKey(keeper.user()));
    Device next = hospital.device("next");
    Conversation ward = get(ann.create("Ward 7", List.of()));
    name(next, false);
    eventually(() -> summary(ann, ward).charter().isKeeper(next.user()));
    saved(chat.send("private"));
    assertThat(summary(ann, chat).members()).containsOnlyKeys(ann.user(), ben.user());

    saved(chat.rename("Bed 9"));
    eventually(() -> summary(ann, chat).charter().isKeeper(next.user()));
  }

  @Test
  void theKeeperFindsAWardAndExtractsItsDatesWithFilesForAnAudit() throws IOException {
    name(keeper, false);
    Conversation ward = get(ann.create("Renal Unit", List.of(ben.user())));
    Conversation other = get(ann.create("Theatres", List.of()));
    saved(IntStream.range(0, 5200).mapToObj(n -> ward.send("early " + n)).toList().getLast());
    byte[] scan = new byte[300_000];
    Attachment file =
        get(
            Attachment.upload(
                ward, new OutgoingFile("scan.bin", "application/octet-stream", scan)));
    saved(Content.of("the scan").with(file).sendTo(ward, SendOptions.DEFAULT));
    saved(ward.remove(ben.user()));
    saved(ward.rename("Dialysis"));
    saved(ward.send("give dose"));
    saved(ward.send("too late"));
    List<Message> last = get(ward.last(3));
    get(keeper.catchUp());
    eventually(
        () ->
            summary(keeper, ward).title().equals("Dialysis")
                && summary(keeper, other).title().equals("Theatres"));
    assertThat(get(keeper.findRecords("unit RENAL", Optional.empty())))
        .map(Summary::id)
        .containsExactly(ward.id());
    assertThat(get(keeper.findRecords("", Optional.of(ben.user()))))
        .map(Summary::id)
        .containsExactly(ward.id());

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Extracted extracted =
        keeper
            .conversation(ward.id())
            .extract(
                Instant.ofEpochMilli(last.get(0).atMillis()),
                Instant.ofEpochMilli(last.get(2).atMillis()),
                out);
    assertThat(extracted)
        .isEqualTo(new Extracted(last.get(0).index(), last.get(1).index(), 2, 0, 1, 0));

    ExtractReading read = new ExtractReading();
    assertThat(get(ben.audit()).check(new ByteArrayInputStream(out.toByteArray()), read))
        .isInstanceOf(Audit.SoundExtract.class);
    assertThat(read.members).containsExactly(ann.user(), ben.user(), keeper.user());
    assertThat(read.texts).containsExactly("the scan", "give dose");
    assertThat(read.files).singleElement().isEqualTo(scan);
  }

  @Test
  void anExtractSaysWhichOfItsMessagesWereCorrectedAfterItsDates() throws IOException {
    name(keeper, false);
    Conversation ward = get(ann.create("Renal Unit", List.of(ben.user())));
    saved(ward.send("nil by mouth"));
    saved(ward.send("5000 units"));
    Message dose = get(ward.last(1)).getFirst();
    saved(Content.of("1000 units").correcting(dose).sendTo(ward, SendOptions.DEFAULT));
    Message correction = get(ward.last(1)).getFirst();
    get(keeper.catchUp());
    eventually(() -> summary(keeper, ward).title().equals("Renal Unit"));

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    keeper
        .conversation(ward.id())
        .extract(Instant.EPOCH, Instant.ofEpochMilli(correction.atMillis()), out);

    assertThat(
            get(ben.audit())
                .check(new ByteArrayInputStream(out.toByteArray()), new ExtractReading()))
        .isInstanceOfSatisfying(
            Audit.SoundExtract.class,
            sound ->
                assertThat(sound.extent().correctedLater())
                    .containsExactly(new Extent.Correction(dose.index(), correction.index())));
  }

  private void name(Device who, boolean chats) {
    hospital.order(authority -> authority.nameKeeper(Optional.of(who.user()), chats));
  }

  private static final class ExtractReading implements Audit.Reader {
    final List<UserId> members = new ArrayList<>();
    final List<String> texts = new ArrayList<>();
    final List<byte[]> files = new ArrayList<>();

    @Override
    public void onStart(Access roster) {
      members.addAll(roster.members().keySet());
    }

    @Override
    public void onEntry(Head head, Entry entry, Disclosure disclosure) {}

    @Override
    public void onEntry(Head head, Entry entry, Disclosure disclosure, List<byte[]> chunks) {
      MessageBody.open(disclosure, entry)
          .flatMap(letter -> Content.in(letter.payload()))
          .ifPresent(
              content -> {
                texts.add(content.text());
                content.file().flatMap(file -> file.assemble(chunks)).ifPresent(files::add);
              });
    }
  }
}
