package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The table in docs/identity.md. The devices' clocks stand in for the two hours. */
class AuthorityOutageTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  private volatile Duration elapsed = Duration.ZERO;

  @Test
  void messagesFlowForTwoHoursWithoutTheAuthorityAndOnlyNewKeysWait() throws IOException {
    Device ann = open(hospital.enrol("ann"));
    Device ben = open(hospital.enrol("ben"));
    Device eve = open(hospital.enrol("eve"));
    Server authority = hospital.cluster().authorityServer();
    authority.kill();
    Send afterRemoval;
    Send founding;
    try {
      for (Server node : hospital.cluster().nodes()) {
        node.kill();
        node.start();
      }
      Conversation ward = found(ann, ben, eve);

      elapsed = Duration.ofHours(2);
      saved(ward.send("give dose"));
      assertThat(texts(ben, ward)).containsExactly("give dose");

      saved(ward.remove(eve.user()));
      afterRemoval = ward.send("without eve");
      eventually(() -> waitsForTheList(ward));
      founding = get(ann.found(NewConversation.ofAdmins("New", List.of(ben.user()))));
      eventually(() -> waitsForTheList(founding.conversation()));
      assertThat(afterRemoval.settled()).isNotDone();
    } finally {
      hospital.cluster().start(List.of(authority));
      hospital.cluster().awaitReady();
    }
    elapsed = Duration.ZERO; // The authority's clock was never moved.
    saved(afterRemoval);
    saved(founding);
  }

  private Device open(Credentials credentials) {
    return hospital.open(
        Device.with(credentials, new MemoryStore()).clock(() -> Instant.now().plus(elapsed)));
  }

  private static boolean waitsForTheList(Conversation conversation) {
    return get(conversation.summary()).status().waitingFor().contains(Status.Wait.REVOCATION_LIST);
  }
}
