package org.chainmail.connectors.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Statement;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;

class WordingTest {
  @Test
  void aSendThatMovedAtARestoreNamesThePartThatItsIndexIsIn() {
    ConversationId closed = new ConversationId(0, Hash.ZERO);
    ConversationId successor = new ConversationId(1, Hash.ZERO);
    Receipt receipt =
        Receipt.sign(
            new Statement(successor, new Head(7, Hash.ZERO), Hash.ZERO, Hash.ZERO),
            Issuer.generate().newIdentity(Role.RELAY, "n1").signer());

    JsonObject line =
        Wording.json(closed, SendId.random(), new Outcome.Saved(7, Hash.ZERO, receipt));

    assertThat(line.toString()).contains(successor.toString()).doesNotContain(closed.toString());
  }

  @Test
  void sendsAreSaidToWaitForWhatAnOpenConversationLacks() {
    assertThat(Wording.warnings(lackingEntries(Optional.empty())))
        .containsExactly(
            "MESSAGES MISSING: entries 8 to 9 were saved, and the relay has not supplied them. Sends wait.");
  }

  @Test
  void sendsAreNotSaidToWaitForWhatARestoreLost() {
    RestoreNotice notice = new RestoreNotice(0, 1, 0, new byte[0]);

    assertThat(Wording.warnings(lackingEntries(Optional.of(notice))))
        .singleElement()
        .asString()
        .contains("MESSAGES MISSING: entries 8 to 9", "a device that has them")
        .doesNotContain("Sends wait");
  }

  private static Summary lackingEntries(Optional<RestoreNotice> restore) {
    Status behind =
        new Status(
            Status.State.BEHIND,
            List.of(),
            Optional.empty(),
            Optional.of(new Status.Missing(8, 9, 0, true)),
            Set.of(),
            Set.of(),
            OptionalLong.empty());
    return new Summary(
        new ConversationId(0, Hash.ZERO),
        "Ward 7",
        Map.of(),
        Set.of(),
        0,
        Optional.empty(),
        List.of(),
        new Head(7, Hash.ZERO),
        Optional.empty(),
        7,
        0,
        Optional.empty(),
        Charter.NONE,
        Optional.empty(),
        restore,
        Optional.empty(),
        List.of(),
        behind);
  }
}
