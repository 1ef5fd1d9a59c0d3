package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.chainmail.lab.liar.CompromisedHospital.PATIENCE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.chainmail.authority.Authority;
import org.chainmail.client.Alarm;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.heads.Compared;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.authority.NameKeeper;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.witness.Dossier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Alice and Bob in one ward, and the verbs of the tests. It looks only at what members can see. */
@Execution(ExecutionMode.CONCURRENT)
abstract class Story {
  CompromisedHospital hospital;
  LyingRelay relay;
  Device alice;
  Device bob;
  ConversationId ward;

  @BeforeEach
  void openWard(@TempDir Path folder) throws IOException {
    hospital = newHospital(folder);
    relay = hospital.relay();
    alice = hospital.device("alice");
    bob = hospital.device("bob");
    ward = create(alice, bob);
    say(alice, "good morning");
    awaitTexts(bob, "good morning");
    if (hospital.witnessAddresses().size() == 1) {
      awaitBothHeadsAtTheWitness();
    }
  }

  /** So that no story begins halfway through that. A device that asked would count as confirmed. */
  private void awaitBothHeadsAtTheWitness() {
    Head head = summary(alice).head();
    Outpost outpost = new Outpost(hospital, hospital.signerOf(alice));
    Predicate<Dossier> hasBoth =
        dossier ->
            dossier.getSignedHeadsList().stream()
                    .filter(it -> SignedHead.decode(it.toByteArray()).head().equals(head))
                    .count()
                == 2;
    outpost.askUntil(ward, hasBoth);
    outpost.close();
  }

  @AfterEach
  void closeHospital() throws IOException {
    hospital.close();
  }

  CompromisedHospital newHospital(Path folder) throws IOException {
    return new CompromisedHospital(folder);
  }

  ConversationId create(Device founder, Device... others) {
    return get(founder.create("Ward 7", Stream.of(others).map(Device::user).toList())).id();
  }

  Conversation in(Device device) {
    return device.conversation(ward);
  }

  Outcome.Saved say(Device device, String text) {
    return saved(in(device).send(text));
  }

  /** Names the records keeper, or with "" nobody, and has the relay pass that on to a device. */
  RecordsPolicy nameKeeper(String user, Device told) throws IOException {
    Authority authority = hospital.authority();
    authority.nameKeeper(NameKeeper.newBuilder().setUser(user).build());
    Lookup decrees = Lookup.newBuilder().setDecrees(true).build();
    relay.send(
        told.user(),
        RelayFrame.newBuilder().setDirectory(authority.directory().lookup(decrees)).build());
    return authority.directory().decrees().policy().orElseThrow();
  }

  /** Where nobody writes, a device pauses for up to a minute before it seats a new keeper. */
  void awaitSeat(Device keeper) {
    eventually()
        .atMost(PATIENCE.plusMinutes(1))
        .until(() -> summary(keeper).charter().isKeeper(keeper.user()));
  }

  /** Enough messages that a new device joins at a checkpoint. */
  void fillPastTwoCheckpoints(Device writer) {
    while (summary(writer).head().index() < 2 * Limits.CHECKPOINT_INTERVAL + 32) {
      saved(IntStream.range(0, 64).mapToObj(_ -> in(writer).send("routine")).toList().getLast());
    }
  }

  /** For a change that the relay saves while no witness is there to record it. */
  static Outcome.Saved inForce(Device device, Send change) {
    return (Outcome.Saved)
        eventually()
            .until(
                () -> get(device.outcome(change.id())).orElse(Outcome.PENDING),
                Outcome.Saved.class::isInstance);
  }

  static Outcome.Saved saved(Send send) {
    Outcome outcome = get(send.settled());
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    return (Outcome.Saved) outcome;
  }

  /** What the device shows of the newest entries that it holds, fetching nothing older. */
  List<String> texts(Device device) {
    Summary summary = summary(device);
    if (summary.head().index() < 0) {
      return List.of(); // It may join before the next call, and a read from 0 would fetch it all.
    }
    long from = Math.max(summary.oldest(), summary.head().index() - 16);
    return get(in(device).from(from, 100)).stream()
        .flatMap(
            item ->
                item instanceof Message message
                    ? message.content().map(Content::text).stream()
                    : Stream.empty())
        .toList();
  }

  Summary summary(Device device) {
    return get(in(device).summary());
  }

  Status status(Device device) {
    return summary(device).status();
  }

  void awaitTexts(Device device, String first, String... rest) {
    eventually().untilAsserted(() -> assertThat(texts(device)).endsWith(first, rest));
  }

  void awaitState(Status.State state, Device... devices) {
    for (Device device : devices) {
      eventually()
          .untilAsserted(
              () -> assertThat(status(device).state()).as(device.user().name()).isEqualTo(state));
    }
  }

  void awaitConfirmed(Device device, long throughIndex) {
    eventually()
        .untilAsserted(
            () ->
                assertThat(get(device.heads().check(ward)).map(Confirmation::throughIndex))
                    .contains(throughIndex));
    assertThat(status(device).state()).isEqualTo(Status.State.CONFIRMED);
  }

  /** Each device is frozen, and holds evidence that verifies with the authority's key alone. */
  void awaitEvidence(Device... devices) {
    awaitState(Status.State.FORKED, devices);
    Trust offline = new Trust(hospital.authority().anchor().authorityKey(), Ed25519.portable());
    for (Device device : devices) {
      Evidence evidence = ((Alarm.Fork) status(device).alarms().getLast()).evidence();
      assertThat(Evidence.decode(evidence.encode()).flaw(offline, _ -> false)).isEmpty();
    }
  }

  void assertNoAlarm(Device... devices) {
    for (Device device : devices) {
      assertThat(status(device).alarms()).as(device.user().name()).isEmpty();
    }
  }

  /** Head, head, proof, by pasted codes. Gives both verdicts. */
  List<Comparison> compare(Device first, Device second) {
    Compared seconds = get(second.heads().paste(get(first.heads().code(ward))));
    Compared firsts = get(first.heads().paste(seconds.reply().text()));
    if (!firsts.finished()) {
      seconds = get(second.heads().paste(firsts.reply().text()));
    }
    assertThat(firsts.finished() || seconds.finished()).as("finished in three codes").isTrue();
    return List.of(firsts.verdict(), seconds.verdict());
  }

  /** Alice and Bob both sign for the next position before either is answered. */
  void writeAtOnce() {
    relay.hold(_ -> true);
    in(alice).send("stop dose");
    in(bob).send("give dose");
    Predicate<Attempt> fresh =
        attempt -> attempt.previous().equals(relay.trunk(ward).state().head());
    List.of(awaitAttempt(alice, fresh), awaitAttempt(bob, fresh)).forEach(relay::land);
    relay.hold(_ -> false);
  }

  /** The user's newest attempt, once it has made one that matches. */
  Attempt awaitAttempt(Device device, Predicate<Attempt> which) {
    Supplier<List<Attempt>> made =
        () ->
            relay.attempts().stream()
                .filter(attempt -> attempt.device().equals(device.certificate()))
                .filter(which)
                .toList();
    return eventually().until(made::get, attempts -> !attempts.isEmpty()).getLast();
  }

  static ConditionFactory eventually() {
    return await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(20))
        .ignoreExceptionsMatching(e -> e.getCause() instanceof ChainmailException);
  }

  static <T> T get(CompletableFuture<T> future) {
    return future.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
  }

  /** While the witness is getting a new disk, so that only members can say what came before. */
  final void revokeUndated(Device device) throws IOException {
    device.suspend();
    hospital.stopWitness(0);
    hospital.authority().revoke(device.user(), device.certificate().id());
    hospital.startWitness(0, "witness-with-a-new-disk");
  }
}
