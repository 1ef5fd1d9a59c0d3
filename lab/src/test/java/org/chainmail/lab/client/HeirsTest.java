package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;
import static org.chainmail.lab.client.Hospital.texts;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.relay.DeviceFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Wards outlive their admins. */
class HeirsTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void whenTheOnlyAdminLeavesTheHospitalTheLongestServingMemberWithADeviceTakesOver() {
    Device ann = hospital.device("ann");
    Device zoe = hospital.device("zoe");
    Device bob = hospital.device("bob");
    UserId abe = hospital.user("abe");
    hospital.order(authority -> authority.inviteOwner(abe, "Abe", Duration.ofDays(1)));
    Conversation ward = get(ann.create("Ward 7", List.of(abe, zoe.user())));
    saved(ward.add(bob.user()));
    saved(ward.send("stop dose"));
    assertThat(texts(bob, ward)).containsExactly("stop dose");

    hospital.order(authority -> authority.revokeLeaver(ann.user()));
    eventually(() -> summary(bob, ward).isAdmin(zoe.user()));
    assertThat(summary(bob, ward).members()).containsOnlyKeys(abe, zoe.user(), bob.user());
    assertThat(get(bob.conversation(ward.id()).from(0, 9)))
        .filteredOn(MembershipChange.class::isInstance)
        .map(item -> ((MembershipChange) item).cause())
        .endsWith(MembershipChange.Cause.DEPARTURE, MembershipChange.Cause.VACANCY);

    Device cy = hospital.device("cy");
    assertThat(get(bob.conversation(ward.id()).add(cy.user()).settled()))
        .isEqualTo(refused(Refusal.NOT_AN_ADMIN));
    saved(zoe.conversation(ward.id()).add(cy.user()));
    eventually(() -> texts(cy, ward).equals(List.of("stop dose")));
  }

  @Test
  void noServiceInheritsHoweverManyComeFirstAndAWardOfServicesAloneGoesOn() {
    Device ann = hospital.device("ann");
    Device zoe = hospital.device("zoe");
    List<Device> bots = Stream.of("bot1", "bot2", "bot3", "bot4").map(hospital::device).toList();
    List<UserId> services = bots.stream().map(Device::user).toList();
    Conversation ward = get(ann.create("Ward 7", services));
    Conversation feed = get(ann.create("Feed", services));
    saved(ward.add(zoe.user()));
    hospital.order(
        authority -> {
          authority
              .draft(
                  services.stream()
                      .map(it -> Order.newBuilder().setUser(it.name()).setService(true).build())
                      .toList())
              .apply();
          authority.revokeLeaver(ann.user());
        });

    Device bot = bots.getFirst();
    for (Conversation each : List.of(ward, feed)) {
      eventually(() -> !summary(bot, each).members().containsKey(ann.user()));
      saved(bot.conversation(each.id()).send("K+ 5.9"));
      assertThat(services).noneMatch(summary(bot, each)::isAdmin);
    }
    assertThat(summary(bot, ward).isAdmin(zoe.user())).isTrue();
    eventually(() -> texts(zoe, ward).equals(List.of("K+ 5.9")));
  }

  @Test
  void twoAdminsWhoLeaveAtOnceLeaveAnHeirWhoseNewcomersCanJoinALongWard() {
    Cable annsCable = new Cable(hospital);
    Device ann = hospital.device("ann", annsCable);
    Device ben = hospital.device("ben");
    Device cy = hospital.device("cy");
    Conversation ward = Hospital.found(ann, ben);
    saved(ward.add(cy.user()));
    summary(ben, ward);
    annsCable.drop(DeviceFrame::hasAppend);
    long appends = annsCable.appends();
    Send annLeaves = ward.leave();
    eventually(() -> annsCable.appends() > appends);
    saved(ben.conversation(ward.id()).leave());
    annsCable.mend();
    saved(annLeaves);
    eventually(() -> summary(cy, ward).isAdmin(cy.user()));

    Conversation inherited = cy.conversation(ward.id());
    Device dee = hospital.device("dee");
    saved(inherited.add(dee.user()));
    saved(inherited.rename("Ward 8"));
    summary(dee, ward);
    saved(
        IntStream.range(0, 2200)
            .mapToObj(n -> dee.conversation(ward.id()).send("obs " + n))
            .toList()
            .getLast());
    Device eve = hospital.device("eve");
    saved(inherited.remove(hospital.user("nobody")));
    saved(inherited.add(eve.user()));
    saved(eve.conversation(ward.id()).send("here"));
    assertThat(summary(eve, ward).status().checkpointSigners()).contains(dee.user());
    eventually(() -> summary(eve, ward).title().equals("Ward 8"));
  }

  @Test
  void aLeaverWhoComesBackAndIsAddedAgainStays() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Conversation ward = Hospital.found(ann, ben);
    Conversation chat = get(ann.chatWith(ben.user()));
    hospital.order(authority -> authority.revokeLeaver(ben.user()));
    eventually(() -> !summary(ann, ward).members().containsKey(ben.user()));
    assertThat(summary(ann, chat).members()).containsKey(ben.user());

    hospital.order(
        authority ->
            authority
                .draft(
                    List.of(
                        Order.newBuilder().setUser(ben.user().name()).setReturning(true).build()))
                .apply());
    Device back = hospital.device("ben");
    Conversation later = get(ann.create("Ward 9", List.of(back.user())));
    saved(ward.add(back.user()));
    for (Conversation each : List.of(ward, later)) {
      saved(each.send("welcome back"));
      eventually(() -> texts(back, each).contains("welcome back"));
      assertThat(summary(back, each).members()).containsKey(back.user());
    }
  }

  @Test
  void onlyAnAdminRenamesAndSomeoneRemovedCannotReadTheNewTitle() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Device eve = hospital.device("eve");
    Conversation ward = Hospital.found(ann, ben, eve);
    saved(ward.changeRights(List.of(new Control.Seat(ben.user(), false))));
    assertThat(get(ben.conversation(ward.id()).rename("Mine").settled()))
        .isEqualTo(refused(Refusal.NOT_AN_ADMIN));
    saved(ward.remove(eve.user()));
    Outcome.Saved renamed = saved(ward.rename("Ward 7: ICU overflow"));

    assertThat(summary(ben, ward).title()).isEqualTo("Ward 7: ICU overflow");
    assertThat(get(ben.conversationsNamed("Ward 7: ICU overflow")))
        .map(Summary::id)
        .containsExactly(ward.id());
    Control.Rename entry =
        (Control.Rename) Control.of(get(ward.entries(renamed.index(), 1)).getFirst().entry());
    assertThat(get(eve.conversation(ward.id()).keys()))
        .isNotEmpty()
        .map(EpochKey::commitment)
        .doesNotContain(entry.epoch());
  }
}
