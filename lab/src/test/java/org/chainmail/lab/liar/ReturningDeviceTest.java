package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.sqlite.SqliteStore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A device that starts again is spared the witness's listing, and still misses nothing. */
class ReturningDeviceTest extends Story {
  private static final String PROGRESS = "witness-progress";

  @TempDir Path home;
  private final byte[] dataKey = Entropy.bytes(32);
  private Credentials carolsKeys;

  /** A check goes unanswered if the witness takes a whole round to list a new connection. */
  @Override
  CompromisedHospital newHospital(Path folder) throws IOException {
    return new CompromisedHospital(folder, 1, Duration.ofSeconds(3));
  }

  @BeforeEach
  void settleCarolInAWardWithBob() throws IOException {
    carolsKeys = hospital.enrol("carol", "carol");
    try (Device carol = open(carolsKeys)) {
      ward = create(carol, bob);
      awaitConfirmed(carol, say(carol, "good morning").index());
    }
  }

  @Test
  void itHearsOfWhatWasWithheldWhileItWasAway() throws IOException {
    relay.withhold(ward, carolsKeys.signer().certificate().subject());
    say(bob, "stop dose");
    get(bob.heads().check(ward));

    try (Device carol = open(carolsKeys)) {
      get(carol.heads().check(new ConversationId(ward.shard(), Hash.ZERO)));
      get(carol.heads().checkLagging());

      assertThat(status(carol).state()).isEqualTo(Status.State.BEHIND);
    }
  }

  @Test
  void itPostsAHeadThatItsLastProcessCouldNot() throws IOException {
    relay.withhold(ward, bob.user());
    try (Device carol = open(withoutWitness())) {
      say(carol, "stop dose");
    }

    try (Device _ = open(carolsKeys)) {
      awaitState(Status.State.BEHIND, bob);
    }
  }

  @Test
  void itDoesSoEvenIfThatProcessDiedBeforeItSavedItsProgress() throws IOException {
    relay.withhold(ward, bob.user());
    byte[] older;
    try (SqliteStore store = store()) {
      store.begin();
      older = Objects.requireNonNull(store.note(PROGRESS));
      store.commit();
    }
    try (Device carol = open(withoutWitness())) {

      say(carol, "stop dose");
    }
    try (SqliteStore store = store()) {
      store.begin();
      store.putNote(PROGRESS, older);
      store.commit();
    }

    try (Device _ = open(carolsKeys)) {
      awaitState(Status.State.BEHIND, bob);
    }
  }

  private Credentials withoutWitness() {
    return new Credentials(
        carolsKeys.signer(),
        carolsKeys.wrappingKey(),
        carolsKeys.anchor(),
        carolsKeys.relays(),
        List.of());
  }

  private Device open(Credentials keys) throws IOException {
    return Device.with(keys, store()).open();
  }

  private SqliteStore store() throws IOException {
    return new SqliteStore(home.resolve("device.db"), dataKey);
  }
}
