package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.chainmail.client.Alarm;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Entry;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A relay that changes what it delivers is flagged as a broken link, and the lie is not shown. */
class BrokenLinkTest extends Story {
  /** What is done to "stop dose" and "give dose". */
  enum Edit {
    ALTER,
    DROP,
    SWAP,
    REPEAT,
    STRIP_BODY;

    List<Entry> apply(List<Entry> pair) {
      Entry stop = pair.getFirst();
      Entry give = pair.getLast();
      return switch (this) {
        case ALTER -> List.of(Lies.altered(stop), give);
        case DROP -> List.of(give);
        case SWAP -> List.of(give, stop);
        case REPEAT -> List.of(stop, stop, give);
        case STRIP_BODY -> List.of(stop.withBodyErased(), give);
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void anEditedLiveDeliveryIsABrokenLink(Edit edit) {
    relay.withhold(ward, bob.user());
    relay.tamper(bob.user(), Lies.atPair(stopThenGive(), edit::apply));
    relay.reunite(ward);

    awaitAlarm(bob);
    assertThat(texts(bob)).isIn(honestPrefixes());
    assertNoAlarm(alice);
  }

  @ParameterizedTest
  @EnumSource
  void aRewrittenChainUnderFreshReceiptsIsABrokenLink(Edit edit) {
    hospital.stopWitness(0);
    relay.withhold(ward, bob.user());
    long stop = stopThenGive();
    Branch real = relay.trunk(ward);
    relay.show(rewrite(real, stop, edit), bob.user());

    awaitAlarm(bob);
    assertThat(texts(bob)).isIn(honestPrefixes());
  }

  @ParameterizedTest
  @EnumSource
  void anEditInTheHistoryThatANewDeviceReadsIsABrokenLink(Edit edit) throws IOException {
    long stop = stopThenGive();
    say(alice, "later");
    relay.tamper(bob.user(), Lies.atPair(stop, edit::apply));

    awaitAlarm(hospital.device("bob"));
  }

  /** As release 0.2.0 could leave a conversation. */
  @Test
  void anAdminCanContinueAConversationThatAnInvalidEntryHasHalted() {
    Branch real = relay.trunk(ward);
    long last = summary(alice).head().index();
    Branch halted = real.forcing(List.of(Lies.altered(real.entryAt(last))));
    relay.show(halted, alice.user(), bob.user());
    awaitAlarm(alice);
    awaitAlarm(bob);

    Send founding = get(in(alice).continueInSuccessor());

    assertThat(get(founding.settled())).isInstanceOf(Outcome.Saved.class);
    Conversation next = bob.conversation(founding.conversation().id());
    assertThat(get(next.catchUp()).predecessor().orElseThrow().lastAgreed().index())
        .isEqualTo(last);
    assertThat(get(next.send("carrying on").settled())).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aSwapInScrolledBackHistoryIsABrokenLink() throws IOException {
    long stop = stopThenGive();
    fillPastTwoCheckpoints(alice);
    Device tablet = hospital.device("bob");
    awaitTexts(tablet, "routine");
    assertThat(summary(tablet).oldest()).isGreaterThan(stop);
    relay.tamper(bob.user(), Lies.atPair(stop, Edit.SWAP::apply));

    CompletableFuture<List<Item>> older = in(tablet).before(stop + 2, 10);
    awaitAlarm(tablet);
    assertThat(!older.isDone() || older.isCompletedExceptionally()).isTrue();
  }

  @Test
  void anEntryUnderASwappedCertificateIsABrokenLink() throws IOException {
    Certificate other = hospital.enrol("alice", "alice").signer().certificate();
    hospital.stopWitness(0);
    Branch before = relay.trunk(ward);
    relay.withhold(ward, bob.user());
    long index = say(alice, "stop dose").index();
    Entry stop = relay.trunk(ward).entryAt(index);
    relay.show(before.forcing(List.of(Lies.attributedTo(stop, other))), bob.user());

    awaitAlarm(bob);
    assertThat(texts(bob)).containsExactly("good morning");
  }

  @Test
  void entriesWithNoReceiptAreABrokenLinkAndNothingCountsAsSaved() {
    assertNeverSavedUnder(Lies.noReceipts());
  }

  @Test
  void entriesWithAnInvalidReceiptAreABrokenLinkAndNothingCountsAsSaved() {
    assertNeverSavedUnder(Lies.invalidReceipts());
  }

  @Test
  void onceTheRelayIsHonestTheChainMendsAndTheAlarmStaysOnRecord() {
    relay.withhold(ward, bob.user());
    relay.tamper(bob.user(), Lies.atPair(stopThenGive(), Edit.SWAP::apply));
    relay.reunite(ward);
    awaitAlarm(bob);

    relay.tamper(bob.user(), frame -> frame);
    awaitTexts(bob, "good morning", "stop dose", "give dose");
    assertThat(status(bob).alarms()).isNotEmpty();
  }

  private void assertNeverSavedUnder(UnaryOperator<RelayFrame> lie) {
    relay.tamper(alice.user(), lie);
    Send send = in(alice).send("stop dose");

    awaitAlarm(alice);
    assertThat(send.settled()).isNotDone();
    assertThat(texts(alice)).containsExactly("good morning");
  }

  private long stopThenGive() {
    long index = say(alice, "stop dose").index();
    say(alice, "give dose");
    return index;
  }

  private static Branch rewrite(Branch real, long index, Edit edit) {
    return real.through(index - 1)
        .forcing(edit.apply(List.of(real.entryAt(index), real.entryAt(index + 1))));
  }

  /** A shorter read may get past the lie, but nothing may ever show out of order. */
  private static List<List<String>> honestPrefixes() {
    List<String> all = List.of("good morning", "stop dose", "give dose");
    return List.of(all.subList(0, 1), all.subList(0, 2), all);
  }

  private void awaitAlarm(Device device) {
    awaitState(Status.State.BROKEN_LINK, device);
    assertThat(status(device).alarms()).hasOnlyElementsOfType(Alarm.BrokenLink.class);
  }

  @Test
  void aSenderStillChecksItsOwnMessageWhenItComesBack() {
    relay.tamper(
        alice.user(),
        Lies.inDeliveries(
            delivery -> {
              for (int i = 0; i < delivery.getEntriesCount(); i++) {
                byte[] entry = delivery.getEntries(i).toByteArray();
                entry[entry.length - 1] ^= 1; // In the signature, which no hash covers.
                delivery.setEntries(i, Protos.bytes(entry));
              }
            }));
    in(alice).send("stop dose");

    awaitState(Status.State.BROKEN_LINK, alice);
    assertThat(texts(alice)).doesNotContain("stop dose");
  }
}
