package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.stream.IntStream;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.client.heads.Compared;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Obstacle;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members pass codes, with no witness, and with a relay that proves nothing for them. */
class CompareTest extends Story {
  @BeforeEach
  void stopTheWitness() {
    hospital.stopWitness(0);
  }

  @Test
  void eachSideLearnsWhoseCodeItWasWhoIsBehindAndWhenItIsOver() {
    bob.suspend();
    say(alice, "stop dose");

    Compared bobs = paste(bob, get(alice.heads().code(ward)));
    Compared alices = paste(alice, bobs.reply().text());
    Compared last = paste(bob, alices.reply().text());

    assertThat(bobs.advice("alice")).contains("You are behind", "enter the one that comes back");
    assertThat(alices.headline("bob")).isEqualTo("You and bob have the same messages, up to #1.");
    assertThat(alices.advice("bob")).contains("bob is behind at #1", "To finish");
    assertThat(last.with()).isEqualTo(alice.certificate());
    assertThat(last.advice("alice")).endsWith("The comparison is finished.");
  }

  @Test
  void onesOwnDevicesConfirmNothing() throws IOException {
    Device tablet = hospital.device("bob");
    awaitTexts(tablet, "good morning");
    String own = get(bob.heads().code(ward));

    assertThatThrownBy(() -> paste(bob, own)).hasMessageContaining("own code");
    Compared compared = paste(tablet, own);
    assertThat(compared.relation()).isEqualTo(Compared.Relation.OWN_DEVICE);
    assertThat(compared.advice("bob")).contains("confirms nothing");
    assertThat(status(tablet).state()).isEqualTo(Status.State.UNCONFIRMED);
  }

  @Test
  void aJoinerAgreesWithAHeadAmongTheEntriesJustBeforeItsCheckpoint() throws IOException {
    fillTo(alice, 2030);
    eventually().until(() -> summary(bob).head().index() == 2030);
    bob.suspend();
    Device joiner = joinAt(2080);

    assertThat(compare(joiner, bob)).containsOnly(new Comparison.Agreed(summary(bob).head()));
  }

  @Test
  void aJoinerProvesAForkAmongThoseEntries() throws IOException {
    forkBobAt(2020, 2030);
    Device joiner = joinAt(2080);

    assertThat(compare(bob, joiner)).hasOnlyElementsOfType(Comparison.Forked.class);
    awaitEvidence(bob, joiner);
  }

  @Test
  void aJoinerProvesAForkUnderOneOfItsCheckpointsPeaks() throws IOException {
    forkBobAt(2040, 2050);
    Device joiner = joinAt(3100);

    assertThat(compare(joiner, bob)).hasOnlyElementsOfType(Comparison.Forked.class);
    awaitEvidence(bob, joiner);
  }

  @Test
  void anOlderForkIsProvedOnceTheJoinerHasReadBackToIt() throws IOException {
    forkBobAt(1, 3);
    Device joiner = joinAt(2080);

    assertThat(compare(joiner, bob))
        .containsOnly(new Comparison.Incomparable(Obstacle.JOINED_LATER));
    assertNoAlarm(bob, joiner);

    get(in(joiner).from(0, 1));
    assertThat(compare(bob, joiner)).hasOnlyElementsOfType(Comparison.Forked.class);
    awaitEvidence(bob, joiner);
  }

  @Test
  void aDifferenceThatCannotBeProvedAlarmsBothWithoutFreezingThem() throws IOException {
    forkBobAt(1900, 2030);
    Device joiner = joinAt(2080);

    assertThat(compare(bob, joiner))
        .containsOnly(new Comparison.Incomparable(Obstacle.UNPROVABLE_DIFFERENCE));
    awaitState(Status.State.BROKEN_LINK, joiner, bob);
  }

  private void forkBobAt(long lastShared, long bobsHead) {
    fillTo(alice, lastShared);
    eventually().until(() -> summary(bob).head().index() == lastShared);
    relay.fork(ward, bob.user());
    fillTo(bob, bobsHead);
    bob.suspend();
  }

  private Device joinAt(long head) throws IOException {
    fillTo(alice, head - 1);
    say(alice, "routine"); // Sent alone, it signs the newest checkpoint.
    Device joiner = hospital.device("alice");
    awaitTexts(joiner, "routine");
    assertThat(summary(joiner).oldest()).isEqualTo(head - 128);
    relay.tamper(alice.user(), Lies.noProofs());
    return joiner;
  }

  private void fillTo(Device writer, long head) {
    int count = (int) (head - summary(writer).head().index());
    IntStream.range(0, count)
        .mapToObj(_ -> in(writer).send("routine"))
        .toList()
        .forEach(Story::saved);
  }

  private static Compared paste(Device device, String code) {
    return get(device.heads().paste(code));
  }
}
