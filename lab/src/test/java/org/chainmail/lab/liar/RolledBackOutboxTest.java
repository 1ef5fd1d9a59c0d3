package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A device's disk goes back to when a send waited in a conversation that was then restored. */
class RolledBackOutboxTest extends RestoreStory {
  private static final class Disk extends MemoryStore {
    final List<Consumer<MemoryStore>> writes = new CopyOnWriteArrayList<>();

    @Override
    public void put(View view) {
      super.put(view);
      writes.add(copy -> copy.put(view));
    }

    @Override
    public void put(ConversationId id, List<StoredEntry> entries) {
      super.put(id, entries);
      writes.add(copy -> copy.put(id, entries));
    }

    @Override
    public void put(Outgoing send) {
      super.put(send);
      writes.add(copy -> copy.put(send));
    }

    @Override
    public void putNote(String name, byte[] value) {
      super.putNote(name, value);
      writes.add(copy -> copy.putNote(name, value));
    }
  }

  private final MemoryStore snapshot = new MemoryStore();
  private Credentials credentials;
  private Device carol;
  private Send give;

  @BeforeEach
  void queueOffline() throws IOException {
    credentials = hospital.enrol("carol", "carol");
    Disk store = new Disk();
    carol = open(store);
    saved(in(alice).add(carol.user()));
    awaitTexts(carol, "good morning");
    goOffline(carol);
    give = in(carol).send("give dose", SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)));
    get(give.queued());
    get(carol.thread().perform(_ -> store.writes.forEach(write -> write.accept(snapshot))));
    announceRestore(alice, bob);
    say(bob, "after the restore");
  }

  @Test
  void aSendThatHadMovedAndLandedIsNotSentAgain() {
    carol.resume();
    long index = saved(give).index();

    assertThat(outcomeAfterRollback()).returns(index, it -> ((Outcome.Saved) it).index());
    assertThat(history(bob)).filteredOn(it -> it.author().equals(carol.user())).hasSize(1);
  }

  @Test
  void aSendThatWasCalledCancelledDoesNotGo() {
    give.cancel();
    carol.resume();
    assertThat(get(give.settled())).isEqualTo(new Outcome.Refused(Refusal.CANCELLED));

    assertThat(outcomeAfterRollback()).isInstanceOf(Outcome.Refused.class);
    assertThat(history(bob)).noneMatch(it -> it.author().equals(carol.user()));
  }

  private Outcome outcomeAfterRollback() {
    carol.close();
    carol = open(snapshot);
    return eventually()
        .until(
            () -> get(carol.outcome(give.id())).orElseThrow(), it -> !it.equals(Outcome.PENDING));
  }

  private Device open(MemoryStore disk) {
    return hospital.device(credentials, _ -> Device.with(credentials, disk));
  }
}
