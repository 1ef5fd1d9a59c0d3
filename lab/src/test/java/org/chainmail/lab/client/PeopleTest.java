package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Notice;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.client.Trouble;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.people.Person;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Who is who, as a device tells its user. */
class PeopleTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void namesakesAreToldApartEvenByADeviceThatHasMetOnlyOne() throws IOException {
    Device ann = hospital.device("ann");
    Certificate first = hospital.enrol("js1").signer().certificate();
    hospital.enrol("js2");
    order(
        named("js1", "Jo Šmith-Namesake").setDepartment("ICU"), named("js2", "Jo Smith Namesake"));

    String label = "Jo Šmith-Namesake (ICU, " + first.subject() + ")";
    eventually(() -> ann.colleagues().of(first).label().equals(label));
    assertThat(get(ann.colleagues().search("namesake smith", 1, List.of(first.subject()))))
        .extracting(Person::label)
        .containsExactly("Jo Smith Namesake (" + hospital.user("js2") + ")");
  }

  @Test
  void membersAreToldOfALeaverAndOfAnAdminWhoHasNoDevice() throws IOException {
    Device admin = hospital.device("admin");
    Device ben = hospital.device("ben");
    order(named("admin", "Ada Onlyadmin"));
    Conversation ward = ben.conversation(get(admin.create("Ward 7", List.of(ben.user()))).id());
    Summary summary = get(ward.catchUp());
    assertThat(get(ben.colleagues().audience(summary)).cautions()).isEmpty();
    eventually(() -> ben.colleagues().of(admin.user()).label().equals("Ada Onlyadmin"));

    hospital.order(authority -> authority.revoke(admin.user(), admin.certificate().id()));
    assertThat(get(ben.colleagues().audience(summary)).cautions())
        .endsWith("No admin has a device, so nobody can add or remove members until one enrols.");
    order(named("admin", "").setLeaves(true));

    assertThat(get(ben.colleagues().audience(summary)).cautions())
        .containsExactly(
            "Nobody else can receive messages here.",
            "Ada Onlyadmin has left the hospital, and will get nothing.");
    assertThat(ben.colleagues().of(admin.user()).label()).isEqualTo("Ada Onlyadmin (has left)");
    eventually(() -> admin.trouble().equals(Optional.of(Trouble.REVOKED)));
    assertThat(
            get(
                ben.found(NewConversation.of("", List.of(admin.user())))
                    .thenCompose(Send::settled)))
        .isEqualTo(Hospital.refused(Refusal.UNKNOWN_USER));
  }

  @Test
  void whoeverIsLeftAloneIsToldThatNobodyWillGetWhatTheyWrite() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Conversation chat = get(ann.chatWith(ben.user()));
    Conversation ward = Hospital.found(ann, ben);
    for (Conversation each : List.of(chat, ward)) {
      Hospital.summary(ben, each);
      saved(ben.conversation(each.id()).leave());
    }
    assertThat(get(ann.colleagues().audience(get(ward.catchUp()))).cautions())
        .containsExactly("Nobody else can receive messages here.");
    assertThat(get(ann.colleagues().audience(get(chat.catchUp()))).cautions())
        .satisfiesExactly(
            first -> assertThat(first).startsWith("Nobody else"),
            second ->
                assertThat(second)
                    .startsWith("ben")
                    .endsWith("is no longer in this chat, and will get nothing."));
  }

  @Test
  void someoneWhoIsListedCanBeWrittenToAndReadsItOnceEnrolled() throws IOException {
    Device ann = hospital.device("ann");
    order(named("new", "Nia Newstarter"));

    Conversation chat = get(ann.chatWith(hospital.user("new")));
    saved(chat.send("welcome"));

    assertThat(get(ann.colleagues().audience(get(chat.summary()))).cautions())
        .contains("Nia Newstarter has no device, and will get nothing before enrolling one.");
    Device nia = hospital.device("new");
    eventually(() -> texts(nia, chat).equals(List.of("welcome")));
  }

  @Test
  void aUserIsToldOfEachLaterDeviceAndCanRevokeIt(@TempDir Path home) throws IOException {
    hospital.enrol("ann");
    DeviceFolder.create(home, hospital.enrol("ann"));
    Queue<Notice> heard = new ConcurrentLinkedQueue<>();
    DeviceListener listener =
        new DeviceListener() {
          @Override
          public void onNotice(Notice notice) {
            heard.add(notice);
          }
        };
    Device phone = hospital.open(Device.at(home).listener(listener));
    get(phone.catchUp());
    get(phone.devicesOf(List.of(phone.user())));
    assertThat(heard).isEmpty();

    Device whileOnline = hospital.device("ann");
    eventually(() -> heard.size() == 1);
    get(phone.dismissNotice(heard.remove().id()));
    phone.close();
    String proof = hospital.cluster().invite(whileOnline.user().name());
    Hash whileAway = hospital.enrol("ann").signer().certificate().id();
    Hash cameAndWent = hospital.enrol("ann").signer().certificate().id();
    get(whileOnline.revoke(cameAndWent, proof));
    hospital.awaitDirectory();

    Device reopened = hospital.open(Device.at(home).listener(listener));
    eventually(() -> heard.size() == 2);
    assertThat(get(reopened.notices()))
        .extracting(Notice::id)
        .containsExactlyInAnyOrder(whileAway.toString(), cameAndWent.toString());
    get(reopened.revoke(whileOnline.certificate().id(), proof));
    eventually(() -> whileOnline.trouble().equals(Optional.of(Trouble.REVOKED)));
    assertThat(get(reopened.ownDevices())).hasSize(3).last().returns(whileAway, OwnDevice::id);
  }

  @Test
  void twoPeopleGoOnInOneChatHoweverItWasStartedOrLeft() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    // As when both start one at the same moment.
    for (Device starter : List.of(ann, ben)) {
      saved(get(starter.found(NewConversation.ofAdmins("", List.of(ann.user(), ben.user())))));
    }
    for (Device device : List.of(ann, ben)) {
      eventually(
          () ->
              get(device.conversations()).stream().filter(it -> it.partner().isPresent()).count()
                  == 2);
    }
    Conversation chat = get(ann.chatWith(ben.user()));
    assertThat(get(ben.chatWith(ann.user())).id()).isEqualTo(chat.id());

    get(ben.conversations()).forEach(each -> saved(ben.conversation(each.id()).leave()));
    eventually(() -> get(ann.conversations()).stream().allMatch(it -> it.members().size() == 1));
    assertThat(get(ann.chatWith(ben.user())).id()).isEqualTo(chat.id());
    assertThat(get(chat.summary()).members()).containsKey(ben.user());

    UserId third = hospital.device("cy").user();
    saved(chat.add(third));
    saved(chat.remove(third));
    assertThat(get(chat.summary()).partner()).isEmpty();
    assertThat(get(ann.chatWith(ben.user())).id()).isNotEqualTo(chat.id());
  }

  @Test
  void twoWhoOpenTheirChatAtOnceGetTheSameOne() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");

    for (Device device : List.of(ann, ben)) {
      get(device.catchUp());
      device.suspend();
    }
    var anns = ann.chatWith(ben.user());
    var bens = ben.chatWith(ann.user());
    ann.resume();
    ben.resume();

    assertThat(get(anns).id()).isEqualTo(get(bens).id());
    for (Device device : List.of(ann, ben)) {
      assertThat(get(device.conversationIds())).containsExactly(get(anns).id());
      assertThat(get(device.notices())).isEmpty();
    }
  }

  @Test
  void aNewDeviceThatHasNoKeyYetGoesOnInTheChatThatThereIs() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Conversation chat = get(ann.chatWith(ben.user()));
    ann.suspend();
    ben.suspend();

    assertThat(get(hospital.device("ann").chatWith(ben.user())).id()).isEqualTo(chat.id());
  }

  private Order.Builder named(String user, String name) {
    return Order.newBuilder().setUser(hospital.user(user).name()).setName(name).setRenamed(true);
  }

  private void order(Order.Builder... orders) throws IOException {
    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      authority.draft(Stream.of(orders).map(Order.Builder::build).toList()).apply();
    }
  }
}
