package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Rota;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.ListRole;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The relay holds back the policy or rota that would put its accomplice out. */
class WithheldDecreeTest extends Story {
  private Forger kim;

  @BeforeEach
  void enrolKim() throws IOException {
    bob.close();
    kim = new Forger(hospital.enrol("kim", "kim"));
  }

  @Test
  void aReplacedKeeperReadsNothingMore() throws IOException {
    Hash policy = nameKeeper("kim", alice).id();
    eventually().until(() -> isReadByKim(in(alice).send("for the record")));

    relay.tamper(alice.user(), Lies.inDirectory(news -> news.clearRecordsPolicy()));
    nameKeeper("", alice);

    assertNothingIsSentUntilItComes(policy);
  }

  @Test
  void someoneWhoIsOffTheRotaReadsNothingMore() throws IOException {
    Rota rota = Rota.decode(listRole("kim", "bob").getRotas(0).toByteArray());
    ward = get(alice.onCall().writeTo(rota.role())).id();
    assertThat(isReadByKim(in(alice).send("bed 4"))).isTrue();

    relay.tamper(alice.user(), Lies.inDirectory(news -> news.clearDuties()));
    listRole("bob");

    assertNothingIsSentUntilItComes(rota.id());
  }

  @Test
  void aSeatUnderAReplacedRotaEarnsNoKey() throws IOException {
    Forger member = new Forger(hospital.enrol("mal", "mal"));
    Rota old = Rota.decode(listRole("kim", "mal").getRotas(0).toByteArray());
    listRole("mal");
    eventually().until(() -> get(alice.audit()).revoked().test(old.id()));
    ward = get(alice.onCall().writeTo(old.role())).id();
    long index = say(alice, "bed 4").index();
    Branch trunk = relay.trunk(ward);
    List<Hash> epoch = List.of(trunk.entryAt(index).header().epoch());

    relay.hold(_ -> true); // So that kim stays seated.
    relay.show(member.post(trunk, old.seating(trunk.state().access())));
    eventually().until(() -> summary(alice).members().containsKey(kim.user()));
    Forger tablet = new Forger(hospital.enrol("alice", "tablet"));
    relay.send(alice.user(), kim.wishFor(ward, epoch));
    relay.send(alice.user(), tablet.wishFor(ward, epoch));

    eventually().until(() -> tablet.keyOf(relay, ward, epoch.getFirst()).isPresent());
    assertThat(kim.keyOf(relay, ward, epoch.getFirst())).isEmpty();
  }

  private void assertNothingIsSentUntilItComes(Hash replaced) {
    eventually().until(() -> get(alice.audit()).revoked().test(replaced));
    Send send = in(alice).send("the patient's name is");
    eventually()
        .until(
            () ->
                send.settled().isDone() || status(alice).waitingFor().contains(Status.Wait.DECREE));

    relay.tamper(alice.user(), UnaryOperator.identity());
    assertThat(isReadByKim(send)).isFalse();
  }

  private boolean isReadByKim(Send send) {
    long index = saved(send).index();
    Entry message = relay.trunk(ward).entryAt(index);
    return Loot.of(relay, ward, List.of(kim), List.of()).opens(message);
  }

  private Decreed listRole(String... people) throws IOException {
    return hospital
        .authority()
        .listRoles(
            List.of(
                ListRole.newBuilder().setName("Cardiology").addAllPeople(List.of(people)).build()));
  }
}
