package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.ExportWriter;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Eve is a plain member whose device signs whatever she likes. */
class ModifiedMemberTest extends RestoreStory {
  private Forger eve;

  @BeforeEach
  void seatEve() throws IOException {
    eve = new Forger(hospital.enrol("eve", "eve"));
    saved(in(alice).add(eve.user()));
  }

  @Test
  @KnownIssue(failsAt = "a hold that no keeper placed")
  void sheCannotPlaceAHoldInASuccessor() throws IOException {
    announceRestore(alice, bob);
    say(alice, "we go on");
    ConversationId next = inSuccessor(alice).id();

    Summary after = shown(alice, eve.post(relay.trunk(next), new Control.Hold(true)));

    assertThat(after.charter().held()).as("a hold that no keeper placed").isFalse();
  }

  @Test
  @KnownIssue(failsAt = "whether the thief's order is disowned")
  void sheCannotVouchForWhatAThiefWroteAfterTheRevocation() throws IOException {
    Theft theft = new Theft(hospital, hospital.credentialsOf(alice), alice, ward, bob);
    theft.sayAndAdmit("give dose", new UserId("mallory"));
    awaitTexts(bob, "give dose");
    say(bob, "that was not Alice");
    assertThat(isDisowned("give dose")).isTrue();
    Directory directory = hospital.authority().directory().lookup(Lookup.getDefaultInstance());
    Revocation revocation =
        Revocation.decode(directory.getRevocationsList().getLast().toByteArray());
    long seq = relay.trunk(ward).state().lastSeq(alice.certificate().id());
    Control claim = new Control.Revoke(revocation, Optional.of(new Control.Cutoff(seq, seq, 0)));

    shown(bob, eve.post(relay.trunk(ward), claim));

    assertThat(isDisowned("give dose")).as("whether the thief's order is disowned").isTrue();
  }

  @Test
  void aReplacedKeeperWhomSheSeatsGetsNoKey() throws IOException {
    Forger kim = new Forger(hospital.enrol("kim", "kim"));
    Forger colleague = new Forger(hospital.enrol("bob", "bob"));
    List.of(alice, bob).forEach(RestoreStory::goOffline);
    RecordsPolicy replaced = nameKeeper("kim", alice);
    nameKeeper("", alice);
    relay.hold(_ -> true);
    alice.resume();
    eventually().until(() -> get(alice.audit()).revoked().test(replaced.id()));
    Branch trunk = relay.trunk(ward);

    Summary after = shown(alice, eve.post(trunk, replaced.change(trunk.state().access())));
    assertThat(after.members()).containsKey(kim.user());

    // A colleague's wish goes behind hers, so that once it is answered, hers has been refused.
    Hash epoch = trunk.entryAt(1).header().epoch();
    relay.send(alice.user(), kim.wishFor(ward, List.of(epoch)));
    relay.send(alice.user(), colleague.wishFor(ward, List.of(epoch)));
    eventually().until(() -> colleague.keyOf(relay, ward, epoch).isPresent());
    assertThat(kim.keyOf(relay, ward, epoch)).isEmpty();
  }

  @Test
  @KnownIssue(failsAt = "whether Eve is the admin")
  void sheCannotMakeHerselfTheHeirAheadOfBob() {
    Forger admin = new Forger(hospital.credentialsOf(alice));
    alice.suspend();
    Branch vacant =
        admin.post(relay.trunk(ward), new Control.Members(List.of(alice.user()), List.of()));
    assertThat(new Warrant.Vacancy().heirsIn(vacant.state().access())).startsWith(bob.user());

    Summary after = shown(bob, eve.post(vacant, new Warrant.Vacancy().change(eve.user())));

    assertThat(after.isAdmin(eve.user())).as("whether Eve is the admin").isFalse();
  }

  @Test
  @KnownIssue(failsAt = "what the audit proves")
  void anAuditProvesNoTextThatMembersWereShownAsUnreadable() throws IOException {
    Branch before = relay.trunk(ward);
    EpochKey hers = EpochKey.generate(Entropy.SOURCE);
    Letter letter =
        new Letter(
            SendId.random(),
            System.currentTimeMillis(),
            before.head(),
            Payload.ofText("stop dose"));
    byte[] body = MessageBody.seal(hers, ward, eve.device().id(), letter, Entropy.SOURCE);
    Hash epoch = before.entryAt(1).header().epoch();
    Entry entry =
        Entry.unsigned(before.state(), eve.device(), 1, Kind.MESSAGE, epoch, body)
            .signedAfter(before.state().head(), eve.keys().signer().key());
    Branch after = before.forcing(List.of(entry));
    shown(bob, after);
    assertThat(messagesOn(bob).getLast().legibility()).isEqualTo(Message.Legibility.UNREADABLE);

    ByteArrayOutputStream file = new ByteArrayOutputStream();
    ExportWriter export = new ExportWriter(relay.receiptFor(after), eve.keys().signer(), file);
    for (long index = 0; index <= before.head(); index++) {
      export.add(before.entryAt(index), Disclosure.NOTHING);
    }
    export.add(entry, MessageBody.disclose(hers, false, entry));
    export.finish();

    List<Letter> proved = new ArrayList<>();
    Audit.Finding finding =
        get(bob.audit())
            .check(
                new ByteArrayInputStream(file.toByteArray()),
                (_, each, disclosure) -> MessageBody.open(disclosure, each).ifPresent(proved::add));
    if (finding instanceof Audit.SoundExport) {
      assertThat(proved).as("what the audit proves").isEmpty();
    }
  }

  /** Once the device has taken the branch in, or has refused it. */
  private Summary shown(Device device, Branch branch) {
    relay.show(branch);
    return eventually()
        .until(
            () -> get(device.conversation(branch.conversation()).summary()),
            it -> it.shown() >= branch.head() || it.status().state().accuses());
  }

  private boolean isDisowned(String text) {
    return messagesOn(bob).stream()
        .filter(message -> message.content().map(Content::text).equals(Optional.of(text)))
        .findAny()
        .orElseThrow()
        .disowned();
  }

  private List<Message> messagesOn(Device device) {
    return Item.messagesIn(get(in(device).from(0, 100)));
  }
}
