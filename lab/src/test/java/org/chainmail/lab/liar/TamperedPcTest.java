package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shared PC has kept what it had in memory during Carol's sign-in, which ended long ago. */
class TamperedPcTest extends Story {
  private Forger pc;

  @BeforeEach
  void seatCarol() throws IOException {
    pc = new Forger(hospital.signInsOf("carol", 1).getFirst());
    saved(in(alice).add(pc.user()));
    saved(in(alice).remove(new UserId("nobody"))); // Starts a new epoch.
  }

  @Test
  @KnownIssue(failsAt = "whether the PC can read it")
  void itCannotReadWhatIsWrittenLater() {
    long index = say(alice, "the patient's name is").index();

    Loot loot = Loot.of(relay, ward, List.of(pc), List.of());

    assertThat(loot.opens(relay.trunk(ward).entryAt(index)))
        .as("whether the PC can read it")
        .isFalse();
  }

  @Test
  @KnownIssue(failsAt = "who wrote what stands")
  void itCannotWriteAsHer() {
    long index = say(alice, "any news?").index();
    Hash epoch = relay.trunk(ward).entryAt(index).header().epoch();
    EpochKey key =
        get(in(alice).keys()).stream()
            .filter(it -> it.commitment().equals(epoch))
            .findAny()
            .orElseThrow();
    Branch forged = pc.say(relay.trunk(ward), key, "give dose");

    relay.show(forged);
    eventually()
        .until(() -> summary(bob).shown() == forged.head() || status(bob).state().accuses());

    assertThat(Item.messagesIn(get(in(bob).from(0, 100))))
        .filteredOn(message -> !message.disowned())
        .map(Message::author)
        .as("who wrote what stands")
        .doesNotContain(pc.user());
  }
}
